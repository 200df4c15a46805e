package test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	// auditCancelledLabel marks the streams that one request cancels together.
	auditCancelledLabel = "bulk-cancellation"
	// There is one small writer for this many streams of the burst.
	auditStreamsPerWriter = 100
)

func controlSocket(socket syscall.Conn, action func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = action(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// startReceivers uses the default backlogs of Python's socket and socketserver modules.
func (f *auditFixture) startReceivers(host *auditHost) {
	for port, backlog := range map[int]int{auditPort: 128, auditShortLifetimePort: 5} {
		address := fmt.Sprint("0.0.0.0:", port)
		listener := host.listenTCP(address).(*net.TCPListener)
		requireSuccess(f.t, controlSocket(listener, func(descriptor int) error { return unix.Listen(descriptor, backlog) }))
		go f.receiveDatagrams(host, host.listenUDP(address))
		go func() {
			for acceptIndex := 0; ; acceptIndex++ {
				connection, err := listener.AcceptTCP()
				if err != nil {
					return
				}
				go f.serveConnection(host, connection, acceptIndex, time.Now())
			}
		}()
	}
}

func (f *auditFixture) receiveDatagrams(host *auditHost, socket *net.UDPConn) {
	for buffer := make([]byte, 1<<16); ; {
		length, sender, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if flow := f.record.findFlow(buffer[:auditHeaderBytes]); flow != nil {
			reception := buildReception(buffer[:length], flow.generateRequest(), nil)
			reception.Receiver, reception.Sender, reception.FirstByteTime = host.Address, sender.Addr(), time.Now()
			f.record.applyUpdate(func() { flow.Receptions = append(flow.Receptions, reception) })
		}
	}
}

// configureKeepAlive restores the kernel's default of no probes, except on a payload whose spacecraft can forget the connection.
func configureKeepAlive(host *auditHost, connection *net.TCPConn) {
	_ = connection.SetKeepAlive(host.Spacecraft == auditDiskLossSpacecraft) // The next read reports a closed socket.
}

func (f *auditFixture) serveConnection(host *auditHost, connection *net.TCPConn, acceptIndex int, acceptTime time.Time) {
	f.record.openCount.Add(1)
	defer f.record.openCount.Add(-1)
	defer connection.Close()
	configureKeepAlive(host, connection)
	header := make([]byte, auditHeaderBytes)
	if length, err := io.ReadFull(connection, header); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		f.record.applyUpdate(func() { f.record.UnknownHeaders = append(f.record.UnknownHeaders, header[:length]) })
		return
	} else if err != nil {
		addresses := [2]netip.AddrPort{netip.MustParseAddrPort(connection.RemoteAddr().String()), netip.MustParseAddrPort(connection.LocalAddr().String())}
		f.record.applyUpdate(func() { f.record.EmptyConnections = append(f.record.EmptyConnections, addresses) })
		return
	}
	firstByteTime, flow := time.Now(), f.record.findFlow(header)
	if flow == nil {
		return
	}
	reception := &auditReception{
		Receiver: host.Address, Sender: connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), AcceptIndex: acceptIndex, AcceptTime: acceptTime, FirstByteTime: firstByteTime,
	}
	f.record.applyUpdate(func() { flow.Receptions = append(flow.Receptions, reception) })
	result := readReception(io.MultiReader(bytes.NewReader(header), connection), flow.generateRequest)
	f.record.applyUpdate(func() {
		reception.ByteCount, reception.IsCorrupt, reception.HasFIN, reception.Error = result.ByteCount, result.IsCorrupt, result.HasFIN, result.Error
		reception.LastByteTime, reception.LastBlockTime, reception.SingleByteTimes = result.LastByteTime, result.LastBlockTime, result.SingleByteTimes
	})
	if result.HasFIN {
		_, _ = connection.Write(flow.generateReply()) // The sender records what arrives.
	} else {
		_ = connection.SetLinger(0)
	}
}

// selectByteCount has a log-uniform distribution.
func selectByteCount(random *rand.Rand, maximum float64) int {
	return auditHeaderBytes + int(math.Pow(maximum, random.Float64()))
}

func (f *auditFixture) buildFlow(random *rand.Rand, kind auditKind, payload *auditHost) *auditFlow {
	return buildAuditFlow(random, kind, f.laptopByCustomer[payload.Customer], payload)
}

func buildAuditFlow(random *rand.Rand, kind auditKind, laptop, payload *auditHost) *auditFlow {
	flow := &auditFlow{
		Kind: kind, Source: laptop, Destination: payload, Port: auditPort, Priority: "normal",
		RequestBytes: selectByteCount(random, 100e3), ReplyBytes: selectByteCount(random, 1e6),
	}
	if kind == auditKindAPI {
		flow.Priority = selectRandomElement(random, []string{"expedited", "normal", "normal", "bulk"})
		flow.IsUnstaged = random.IntN(20) == 0
		switch random.IntN(4) {
		case 0:
			flow.CancelDelay = selectRandomDuration(random, 1, 15*time.Second)
		case 1:
			flow.Lifetime = selectRandomDuration(random, 2*time.Second, 45*time.Second)
		}
		return flow
	}
	if random.IntN(4) == 0 {
		flow.Port, flow.Lifetime = auditShortLifetimePort, auditShortLifetime
	}
	if random.IntN(3) == 0 {
		flow.Source, flow.Destination, flow.RequestBytes, flow.ReplyBytes = flow.Destination, flow.Source, flow.ReplyBytes, flow.RequestBytes
	}
	if kind == auditKindDatagram {
		flow.RequestBytes, flow.ReplyBytes = selectByteCount(random, 3000), 0
	} else {
		flow.SourcePort, flow.IsAborted = uint16(10_000+flow.Source.dialCount.Add(1)), random.IntN(10) == 0
	}
	return flow
}

func (f *auditFixture) startTraffic(ctx context.Context, workers *sync.WaitGroup) {
	for index, payload := range f.payloads {
		workers.Go(func() {
			random := createAuditRandom(100 + index)
			for sleep.For(ctx, selectRandomDuration(random, 0, 300*time.Millisecond)) == nil {
				f.startFlow(f.buildFlow(random, selectRandomElement(random, []auditKind{auditKindAPI, auditKindTCP, auditKindDatagram, auditKindDatagram}), payload))
			}
		})
		if percentage := map[string]int{auditBurstSpacecraft: 40, auditDiskLossSpacecraft: 10}[payload.Spacecraft]; percentage > 0 {
			workers.Go(func() { f.sendBurst(ctx, createAuditRandom(200+index), payload, *auditBurstCount*percentage/100) })
		}
		workers.Go(func() { f.runDownloads(ctx, createAuditRandom(300+index), payload) })
		for customer, laptop := range f.laptopByCustomer {
			if customer != payload.Customer {
				workers.Go(func() { f.sendForbiddenFlows(ctx, createAuditRandom(400+index), payload, laptop) })
			}
		}
	}
	for index := range *auditBurstCount / auditStreamsPerWriter {
		workers.Go(func() { f.runSmallWriter(ctx, createAuditRandom(1000+index)) })
	}
}

// sendBurst queues small commands. A quarter of them expire at one instant, and one request cancels another quarter.
func (f *auditFixture) sendBurst(ctx context.Context, random *rand.Rand, payload *auditHost, streamCount int) {
	const concurrentSendCount = 300
	var results []<-chan struct{}
	var labelledFlows []*auditFlow
	deadline := time.Now().Add(min(*auditDuration/2, time.Minute))
	for index := 0; index < streamCount && ctx.Err() == nil; index++ {
		flow := f.buildFlow(random, auditKindAPI, payload)
		flow.RequestBytes, flow.ReplyBytes, flow.CancelDelay, flow.Lifetime = selectByteCount(random, 1000), 0, 0, 0
		switch index % 4 {
		case 0:
			flow.Label, labelledFlows = auditCancelledLabel, append(labelledFlows, flow)
		case 1:
			flow.Lifetime = max(time.Until(deadline), 5*time.Second)
		}
		sent, _ := f.startFlow(flow)
		if results = append(results, sent); index >= concurrentSendCount {
			<-results[index-concurrentSendCount]
		}
	}
	f.record.recordCancelTime(labelledFlows...)
	filter := client.StreamFilter{Target: payload.Spacecraft, Label: auditCancelledLabel, Limit: 10_000}
	if _, err := f.laptopByCustomer[payload.Customer].client.CancelStreams(f.ctx, filter); err != nil {
		f.t.Logf("the bulk cancellation for %s returned: %v", payload.Address, err)
	}
}

// startFlow returns channels that are closed when the request has been sent or has failed, and when the sender has returned.
func (f *auditFixture) startFlow(flow *auditFlow) (<-chan struct{}, <-chan struct{}) {
	f.record.applyUpdate(func() {
		flow.Index, flow.StartTime = len(f.record.Flows), time.Now()
		f.record.Flows = append(f.record.Flows, flow)
	})
	sent, ended := make(chan struct{}), make(chan struct{})
	recordSend := func(savedBytes int, isRefused bool, err error) {
		f.record.applyUpdate(func() {
			flow.SavedBytes, flow.IsRefused, flow.SendError = savedBytes, isRefused, formatOptionalError(err)
			if savedBytes == flow.RequestBytes {
				flow.SavedTime = time.Now()
			}
		})
		close(sent)
	}
	f.record.openCount.Add(1)
	go func() {
		defer f.record.openCount.Add(-1)
		switch flow.Kind {
		case auditKindAPI:
			f.runAPIFlow(flow, recordSend)
		case auditKindTCP:
			f.runTCPFlow(flow, recordSend)
		case auditKindDatagram:
			recordSend(0, false, f.sendDatagram(flow))
		}
		f.record.applyUpdate(func() { flow.IsEnded, flow.EndTime = true, time.Now() })
		close(ended)
	}()
	return sent, ended
}

type auditSendRecorder func(savedBytes int, isRefused bool, err error)

func (f *auditFixture) runAPIFlow(flow *auditFlow, recordSend auditSendRecorder) {
	engineer, request := flow.Source.client, api.OpenStreamRequest{
		Target: flow.Destination.Spacecraft, Port: flow.Port, Priority: flow.Priority, LifetimeSeconds: flow.Lifetime.Seconds(),
		IdempotencyKey: fmt.Sprint("flow-", flow.Index), Label: flow.Label, ExpectedBytes: uint64(flow.RequestBytes), IsUnstaged: flow.IsUnstaged,
	}
	var stream api.Stream
	for isInDoubt := false; f.ctx.Err() == nil; {
		result, err := engineer.Send(f.ctx, request, bytes.NewReader(flow.generateRequest()))
		if result.ID != "" {
			stream = result
		}
		cause, _ := errors.AsType[*api.Error](err)
		isInDoubt = isInDoubt || cause == nil || cause.Code != api.CodeRefused
		// A keyed stream that was opened stays open until it is resumed. Without a quorum, a refusal says nothing about an earlier call.
		isRefused := cause != nil && cause.Code == api.CodeRefused && stream.ID == "" && (!isInDoubt || cause.Reason != api.ReasonNoQuorum)
		if err == nil || isRefused || cause != nil && cause.Code == api.CodeStreamCut {
			f.record.applyUpdate(func() { flow.StreamID = stream.ID })
			recordSend(int(stream.SavedBytes), isRefused, err)
			break
		}
		f.record.mutex.Lock() // A repeated failure is not progress.
		if flow.SendError = err.Error(); !isTransientAPIError(cause) {
			flow.UnexpectedErrors = append(flow.UnexpectedErrors, flow.SendError)
		}
		f.record.mutex.Unlock()
		time.Sleep(time.Second)
	}
	if stream.ID != "" && flow.CancelDelay > 0 {
		time.Sleep(flow.CancelDelay)
		f.record.recordCancelTime(flow)
		if result, err := engineer.CancelStream(f.ctx, stream.ID); err == nil {
			f.record.applyUpdate(func() { flow.Cancellation = &result })
		}
	}
	if stream.ID != "" && flow.ReplyBytes > 0 {
		var reply bytes.Buffer
		_, err := engineer.ReadReply(f.ctx, stream.ID, 0, &reply)
		reception := buildReception(reply.Bytes(), flow.generateReply(), err)
		f.record.applyUpdate(func() { flow.Reply = reception })
	}
}

// isTransientAPIError reports whether a fault or a limit explains cause, which is nil if no gateway answered.
func isTransientAPIError(cause *api.Error) bool {
	return cause == nil || slices.Contains([]api.ErrorCode{api.CodeRefused, api.CodeUnavailable, api.CodeOutcomeUnknown, api.CodeTooManyRequests}, cause.Code)
}

func (f *auditFixture) dialFlow(network string, localAddress net.Addr, flow *auditFlow) (connection net.Conn, err error) {
	flow.Source.runInside(func() error {
		dialer := net.Dialer{LocalAddr: localAddress}
		connection, err = dialer.DialContext(f.ctx, network, netip.AddrPortFrom(flow.Destination.Address, flow.Port).String())
		return nil
	})
	return connection, err
}

func (f *auditFixture) sendDatagram(flow *auditFlow) error {
	socket, err := f.dialFlow("udp4", nil, flow)
	if err != nil {
		return err
	}
	defer socket.Close()
	_, err = socket.Write(flow.generateRequest())
	return err
}

func (f *auditFixture) runTCPFlow(flow *auditFlow, recordSend auditSendRecorder) {
	socket, err := f.dialFlow("tcp4", &net.TCPAddr{Port: int(flow.SourcePort)}, flow)
	if err != nil {
		recordSend(0, errors.Is(err, syscall.ECONNREFUSED), err)
		return
	}
	connection := socket.(*net.TCPConn)
	defer connection.Close()
	configureKeepAlive(flow.Source, connection)
	if err = writeAuditRequest(connection, flow); err == nil && !flow.IsAborted {
		err = connection.CloseWrite()
	}
	recordSend(waitForAcknowledgement(connection, flow.RequestBytes), false, err)
	if err != nil || flow.IsAborted {
		_ = connection.SetLinger(0) // It fails only if the connection has been reset.
		return
	}
	reception := readReception(connection, flow.generateReply)
	f.record.applyUpdate(func() { flow.Reply = reception })
}

func writeAuditRequest(connection *net.TCPConn, flow *auditFlow) error {
	for part := range slices.Chunk(flow.generateRequest(), cmp.Or(flow.WriteBytes, flow.RequestBytes)) {
		if _, err := connection.Write(part); err != nil {
			return err
		}
		time.Sleep(flow.WriteInterval)
	}
	return nil
}

// waitForAcknowledgement returns the kernel's count of acknowledged bytes, once that is byteCount or the connection has ended.
func waitForAcknowledgement(connection *net.TCPConn, byteCount int) int {
	for ; ; time.Sleep(50 * time.Millisecond) {
		var info *unix.TCPInfo
		if controlSocket(connection, func(descriptor int) (err error) {
			info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			return err
		}) != nil {
			return 0
		}
		// Bytes_acked includes the SYN and the FIN.
		if count := min(int(info.Bytes_acked)-1, byteCount); count == byteCount || info.State == unix.BPF_TCP_CLOSE {
			return count
		}
	}
}

// waitForDrain returns when no socket is open and no stream is pending, or after a timeout without progress.
func (f *auditFixture) waitForDrain() {
	const progressTimeout = 130 * time.Second // The kernel's retransmission timeout is at most 120 s.
	start, lastProgressTime, lastProgressCount := time.Now(), time.Now(), int64(0)
	for ; ; time.Sleep(time.Second) {
		pending, err := f.operator.ListStreams(f.ctx, client.StreamFilter{IsPending: true, IncludesAll: true, Limit: 10_000})
		openCount := f.record.openCount.Load()
		if err == nil && len(pending.Streams) == 0 && openCount == 0 {
			f.t.Logf("the drain took %.0f s", time.Since(start).Seconds())
			return
		}
		if count := f.record.progressCount.Load(); count != lastProgressCount {
			lastProgressTime, lastProgressCount = time.Now(), count
		} else if time.Since(lastProgressTime) > progressTimeout {
			f.t.Errorf("P5: no progress for %s of a pass, with %d senders and receivers open; pending: %+v (%v)", progressTimeout, openCount, pending.Streams[:min(3, len(pending.Streams))], err)
			return
		}
	}
}
