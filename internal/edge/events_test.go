package edge

import (
	"bytes"
	"io"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/reply"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// countAllEvents is countEvents that includes streams, and the events without an engineer.
func (f *fixture) countAllEvents(kind custody.EventKind, reason string) (count uint64) {
	events, _, err := f.Ground.ListEvents(f.ctx, shard.EventFilter{Limit: 1000})
	for _, event := range requireValue(events, err) {
		if event.Kind == kind && event.Reason == reason {
			count += event.Count
		}
	}
	return count
}

func (f *fixture) expectDownlinkDelivery(byteCount int) {
	f.t.Helper()
	info := requireValue(f.Ground.WaitForOutcome(f.ctx, f.getNewestStream().ID))
	if info.State != custody.StateDelivered || info.ReplyDeliveredBytes != uint64(byteCount) {
		f.t.Fatalf("the stream is %s after %d bytes, expected it to be delivered after %d", info.State, info.ReplyDeliveredBytes, byteCount)
	}
}

func TestReceiverWithoutCreditIsRefusedOnlyOnceItSends(t *testing.T) {
	t.Parallel()
	f := startFixture(t, shardtest.NewRecords())
	f.connectPair() // The payload's socket is connected after this.
	f.Plan.Store(requireValue(plan.New(1, f.Now().Add(2*fleet.DefaultStreamLifetime), nil)))
	listener := requireValue(f.engineer.ListenTCP(alertService.Port()))

	sendAndClose(f.dialFrom(f.payload, alertService), []byte("alert"))
	silent := f.acceptFrom(listener)
	f.expectBytes(silent, []byte("alert"))
	f.expectEnd(silent, io.EOF)
	if count := f.countAllEvents(custody.EventRefused, shard.ReasonContactVolume); count != 0 {
		t.Fatalf("%d refusals were reported, expected none for a receiver that sends nothing", count)
	}
	_ = silent.CloseWrite()
	f.expectDownlinkDelivery(len("alert"))

	sender, answer := f.dialFrom(f.payload, alertService), generateBytes(1000)
	requireValue(sender.Write([]byte("question")))
	replying := f.acceptFrom(listener)
	go sendAndClose(replying, answer)
	f.waitUntil("the reply has its event", func() bool { return f.countAllEvents(custody.EventRefused, shard.ReasonContactVolume) == 1 })
	if acked, _ := replying.GetAckedBytes(); acked != 0 {
		t.Errorf("%d refused bytes are acknowledged", acked)
	}
	f.Plan.Store(&plan.Plan{})
	f.expectBytes(sender, answer)
	f.expectEnd(sender, io.EOF)
}

func TestDatagramToTheInboxIsForbiddenOnBoard(t *testing.T) {
	t.Parallel()
	f, icmpErrors := startFixture(t, shardtest.NewRecords()), make(chan tunnel.ICMPError, 1)
	f.connectPair()
	f.payload.SetICMPErrorHandler(func(message tunnel.ICMPError) { icmpErrors <- message })
	requireValue(requireValue(f.payload.DialUDP(netip.AddrPortFrom(fleet.InboxAddress, 9))).Write([]byte("data")))
	f.waitUntil("the datagram is answered or reported", func() bool {
		return len(icmpErrors) > 0 || f.countAllEvents(custody.EventDatagramExpired, shard.ReasonUnreachable) > 0
	})
	if len(icmpErrors) == 0 {
		t.Fatal("the datagram crossed the link and expired, expected an ICMP error")
	}
	if message := <-icmpErrors; message.Code != uint8(reply.Forbidden.Code) {
		t.Errorf("the datagram got %+v, expected %+v", message, reply.Forbidden)
	}
}

// mutedDevice drops its output while isMuted is set, and remembers the latest SYN that it has received.
type mutedDevice struct {
	tunnel.Device
	isMuted atomic.Bool
	syn     atomic.Pointer[[]byte]
	receive func([][]byte)
}

func (d *mutedDevice) SetReceiver(receive func([][]byte)) {
	d.receive = receive
	d.Device.SetReceiver(func(packets [][]byte) {
		for _, packet := range packets {
			if ip := header.IPv4(packet); ip.TransportProtocol() == header.TCPProtocolNumber && header.TCP(ip.Payload()).Flags() == header.TCPFlagSyn {
				d.syn.Store(new(slices.Clone(packet)))
			}
		}
		receive(packets)
	})
}

func (d *mutedDevice) Send(packets [][]byte) {
	if !d.isMuted.Load() {
		d.Device.Send(packets)
	}
}

// receiveLaterSYN passes the host a SYN of the latest flow, with the later ISN that a former owner can choose.
func (d *mutedDevice) receiveLaterSYN() {
	packet := bytes.Clone(*d.syn.Load())
	segment := header.TCP(header.IPv4(packet).Payload())
	segment.SetSequenceNumber(segment.SequenceNumber() + 0xffff) // This step keeps the checksum.
	d.receive([][]byte{packet})
}

func TestStreamIsDeliveredIfItsLastACKIsLostAndAFormerOwnersSYNArrives(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	device := &mutedDevice{Device: requireValue(tunnel.NewClient(f.buildClientConfig(1)))}
	f.engineer = requireValue(tunnel.NewHost(device, deviceAddress))
	f.closeAtEnd(f.engineer)
	f.connectPair()
	listener, sender := requireValue(f.engineer.ListenTCP(alertService.Port())), f.dialFrom(f.payload, alertService)
	receiver := f.acceptFrom(listener)
	_ = listener.Close()
	_ = receiver.CloseWrite() // The receiver closes first, so the sender's FIN starts its TIME-WAIT.
	f.expectEnd(sender, io.EOF)

	f.waitUntil("the receiver's FIN is acknowledged", receiver.IsFINAcked)
	device.isMuted.Store(true)
	content := generateBytes(100)
	sendAndClose(sender, content)
	f.expectBytes(receiver, content)
	_ = receiver.SetReadDeadline(time.Now().Add(500 * time.Millisecond))
	_, _ = receiver.Read(make([]byte, 1)) // It returns early if the FIN arrives.
	device.receiveLaterSYN()
	device.isMuted.Store(false)
	f.waitUntil("the connection has ended", func() bool { return f.getNewestStream().IsDetached || f.getNewestStream().State.IsOutcome() })
	if count := f.countAllEvents(custody.EventAbandoned, "client_disconnected"); count != 0 {
		t.Fatal("the received stream is abandoned")
	}
	f.expectDownlinkDelivery(len(content))
}
