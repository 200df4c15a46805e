package edge

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

func TestStreamSavedInGapIsDeliveredWithReply(t *testing.T) {
	f, data := startFixture(t, shardtest.NewRecords()), generateBytes(2<<20)
	client := f.saveBytes(data)
	if saved := f.getNewestStream().SavedBytes; saved != uint64(len(data)) {
		t.Fatalf("saved %d bytes, but acknowledged %d", saved, len(data))
	}
	_ = client.CloseWrite()
	f.SetContact(true)
	server := f.acceptFrom(f.listener)
	if actual, expected := server.RemoteAddr().String(), client.LocalAddr().String(); actual != expected {
		t.Errorf("the payload sees %s, expected %s", actual, expected)
	}
	f.expectBytes(server, data)
	f.expectEnd(server, io.EOF)
	go sendAndClose(server, data)
	f.expectBytes(client, data)
	f.expectEnd(client, io.EOF)
	f.expectOutcome(custody.StateDelivered, len(data))
	f.waitForDetachment()
	f.waitUntil("custody is empty", func() bool { return requireValue(f.CountBodies(f.ctx)) == 0 })
}

func TestPayloadOpensConnection(t *testing.T) {
	f, data := startFixture(t, shardtest.NewRecords()), generateBytes(100_000)
	listener := requireValue(f.engineer.ListenTCP(9000))
	sender := f.dialFrom(f.payload, netip.AddrPortFrom(deviceAddress, 9000))
	sendAndClose(sender, data)
	f.SetContact(true)
	receiver := f.acceptFrom(listener)
	f.expectBytes(receiver, data)
	f.expectEnd(receiver, io.EOF)
	sendAndClose(receiver, data[:10])
	f.expectBytes(sender, data[:10])
	f.expectEnd(sender, io.EOF)
	f.waitForDetachment()
}

func TestStreamsConnectInSavedOrder(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	var mutex sync.Mutex
	var ports []uint16
	_ = f.onBoard.Close()
	edgeEnd, payloadEnd := tunnel.NewPipe(tunnel.MTU)
	f.closeAtEnd(payloadEnd)
	payloadEnd.SetReceiver(func(packets [][]byte) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, packet := range packets {
			if port := header.TCP(header.IPv4(packet).Payload()).DestinationPort(); !slices.Contains(ports, port) {
				ports = append(ports, port)
			}
		}
	})
	f.serveSpacecraft(f.newSpaceService(), edgeEnd)
	const streamCount = 100
	for port := range uint16(streamCount) {
		f.openThroughAPI(port+1, nil)
	}
	f.SetContact(true)
	f.waitUntil("every stream has sent a SYN, none of which is answered", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(ports) == streamCount
	})
	if !slices.IsSorted(ports) {
		t.Errorf("first SYNs went to ports %v, expected ascending order", ports)
	}
}

// openThroughAPI saves a complete stream that has no source port.
func (f *fixture) openThroughAPI(port uint16, data []byte) {
	attachment := requireValue(f.Ground.OpenStream(f.ctx, shard.OpenRequest{
		DeviceAddress: netip.AddrPortFrom(deviceAddress, 0), PayloadAddress: netip.AddrPortFrom(payloadService.Addr(), port),
	}))
	attachment.Write(0, data)
	attachment.CloseWrite(uint64(len(data)))
	f.t.Cleanup(attachment.Close)
	f.waitUntil("the stream exists", func() bool { return !requireValue(f.Ground.GetStream(f.ctx, attachment.GetInfo().ID)).IsTentative })
}

func TestPayloadThatIsOffIsRetried(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.openThroughAPI(payloadService.Port(), []byte("command"))
	f.SetContact(true)
	f.waitUntil("two SYNs are lost", func() bool { return f.onBoard.GetCounters().Totals["device_drops"] >= 2 })
	f.startPayload()
	f.expectBytes(f.acceptFrom(f.listener), []byte("command"))
	f.expectOutcome(custody.StateDelivered, len("command"))
}

func TestClosedPortResetsClient(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	_ = f.listener.Close()
	f.SetContact(true)
	client := f.dialFrom(f.engineer, payloadService)
	f.expectEnd(client, syscall.ECONNRESET)
	f.expectOutcome(custody.StateFailed, 0)
	f.waitForDetachment()
}

func TestAbortedUploadDeliversPrefixThenReset(t *testing.T) {
	f, data := startFixture(t, shardtest.NewRecords()), generateBytes(300_000)
	f.saveBytes(data).Abort()
	f.SetContact(true)
	server := f.acceptFrom(f.listener)
	f.expectBytes(server, data)
	requireValue(server.Write([]byte("reply")))
	f.expectEnd(server, syscall.ECONNRESET)
	f.expectOutcome(custody.StateTruncated, len(data))
	if reply, err := f.Ground.ReadReply(f.ctx, f.getNewestStream().ID, 0); string(reply) != "reply" {
		t.Errorf("stored reply is %q with error %v", reply, err)
	}
}

func TestAbortedReplyDeliversPrefixThenReset(t *testing.T) {
	f, data := startFixture(t, shardtest.NewRecords()), generateBytes(300_000)
	client, server := f.connectPair()
	f.SetContact(false)
	requireValue(server.Write(data))
	f.waitUntil("the reply is saved on board", func() bool {
		return requireValue(f.Space[1].GetStream(f.ctx, f.getNewestStream().ID)).SavedBytes == uint64(len(data))
	})
	server.Abort()
	f.SetContact(true)
	f.expectBytes(client, data)
	f.expectEnd(client, syscall.ECONNRESET)
	f.waitForDetachment()
}

func TestCancellationResetsBothEnds(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	client, server := f.connectPair()
	requireValue(client.Write([]byte("first")))
	f.expectBytes(server, []byte("first"))
	f.SetContact(false)
	sendAndClose(client, []byte("second"))
	f.waitUntil("the FIN is saved", func() bool { return f.getNewestStream().End == custody.EndFIN })
	requireValue(f.Ground.CancelStream(f.ctx, f.getNewestStream().ID))
	f.expectEnd(client, syscall.ECONNRESET)
	f.SetContact(true)
	f.expectEnd(server, syscall.ECONNRESET)
	f.expectOutcome(custody.StateCancelled, len("first"))
}

func TestFullQueueClosesWindowUntilNextPass(t *testing.T) {
	records := shardtest.NewRecords()
	records.Spacecraft[0].QueueLimitBytes = 1 << 20
	f, data := startFixture(t, records), generateBytes(3<<20)
	client := f.dialFrom(f.engineer, payloadService)
	go sendAndClose(client, data)
	f.waitUntil("the refusal is recorded", func() bool {
		events, _, _ := f.Ground.ListEvents(f.ctx, shard.EventFilter{})
		return len(events) > 0 && events[0].Kind == custody.EventRefused
	})
	if acked, _ := client.GetAckedBytes(); acked > min(f.getNewestStream().SavedBytes, 1<<20) {
		t.Fatalf("acknowledged %d bytes, more than were saved or fit", acked)
	}
	f.SetContact(true)
	f.expectBytes(f.acceptFrom(f.listener), data)
}

func TestRefusedAndForbiddenConnectionsAreReset(t *testing.T) {
	records := shardtest.NewRecords()
	records.Customers[0].PortRules = []fleet.PortRule{{Port: payloadService.Port(), IsLiveOnly: true}}
	f := startFixture(t, records)
	for _, remote := range []netip.AddrPort{payloadService, otherService, netip.MustParseAddrPort("10.144.0.2:22")} {
		if _, err := f.engineer.DialTCP(f.ctx, remote); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("dialling %s gave %v, expected a refusal", remote, err)
		}
	}
	if streams := requireValue(f.Ground.ListStreams(f.ctx, shard.StreamFilter{})); len(streams) != 0 {
		t.Errorf("refused connections left streams: %+v", streams)
	}
}

func TestConnectionSurvivesRestartsOfBothEdges(t *testing.T) {
	const partBytes, partCount = 1 << 20, 6
	f, data := startFixture(t, shardtest.NewRecords()), generateBytes(partBytes*partCount)
	client, server := f.connectPair()
	for index := range partCount {
		part := data[index*partBytes:][:partBytes]
		var writers sync.WaitGroup
		writers.Go(func() { _, _ = client.Write(part) })
		writers.Go(func() { _, _ = server.Write(part) })
		f.expectBytes(server, part[:1000])
		if index%2 == 0 {
			_ = f.gateway.Close()
			f.gateway, _ = f.startGateway(shardtest.GatewayName, f.newGroundService())
		} else {
			_ = f.onBoard.Close()
			f.startSpacecraft()
		}
		f.expectBytes(server, part[1000:])
		f.expectBytes(client, part)
		writers.Wait()
	}
	_, _ = client.CloseWrite(), server.CloseWrite()
	f.expectEnd(client, io.EOF)
	f.expectEnd(server, io.EOF)
	f.expectOutcome(custody.StateDelivered, len(data))
	f.waitForDetachment()
}

// pausedService makes attached streams look as if more bytes were on the ground, until resumed is closed.
type pausedService struct {
	testService
	resumed chan struct{}
}

type pausedAttachment struct {
	shard.EdgeAttachment
	service pausedService
}

// Attach waits for the stream's FIN.
func (s pausedService) Attach(id fleet.StreamID, epoch uint64, done func(shard.EdgeAttachment, error)) {
	s.testService.Attach(id, epoch, func(attachment shard.EdgeAttachment, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		finishIfComplete := func() {
			if attachment.PeekStatus().ReadEnd == custody.EndFIN {
				attachment.SetObserver(nil)
				done(pausedAttachment{attachment, s}, nil)
			}
		}
		attachment.SetObserver(statusObserverFunc(finishIfComplete))
		finishIfComplete()
	})
}

func (a pausedAttachment) PeekStatus() shard.Status {
	status := a.EdgeAttachment.PeekStatus()
	select {
	case <-a.service.resumed:
	default:
		status.HasMore, status.ReadEnd = true, custody.EndNone
	}
	return status
}

func (a pausedAttachment) SetObserver(observer shard.StatusObserver) {
	a.EdgeAttachment.SetObserver(observer)
	a.service.runAfterWait(func() { <-a.service.resumed }, observer.HandleStatusChange)
}

func TestPausedUploadIsHeldBackAndTrickled(t *testing.T) {
	for name, test := range map[string]struct {
		interval                  time.Duration
		savedBytes, expectedBytes int
	}{
		"headers": {time.Hour, 1000, 1000},
		"held":    {time.Hour, 10_000, requestHeaderBytes},
		"trickle": {time.Millisecond, 5000, 5000},
	} {
		t.Run(name, func(t *testing.T) {
			f, data := startSpaceSegment(t, shardtest.NewRecords()), generateBytes(test.savedBytes)
			_ = f.onBoard.Close()
			service := pausedService{f.newSpaceService(), make(chan struct{})}
			f.timing = timeouts.NewTiming()
			f.timing.TrickleInterval = test.interval
			f.serveSpacecraft(service, f.listenOnSocket())
			f.startPayload()
			start := time.Now()
			f.openThroughAPI(payloadService.Port(), data)
			f.SetContact(true)
			server := f.acceptFrom(f.listener)
			f.expectBytes(server, data[:test.expectedBytes])
			if elapsed := time.Since(start); name == "trickle" && elapsed < holdBackBytes*test.interval {
				t.Errorf("the held bytes lasted %s, less than one interval each", elapsed)
			}
			_ = server.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			if count, err := server.Read(make([]byte, 1)); !os.IsTimeout(err) {
				t.Fatalf("read %d further bytes with error %v, expected a timeout", count, err)
			}
			_ = server.SetReadDeadline(time.Now().Add(testTimeout))
			close(service.resumed)
			f.expectBytes(server, data[test.expectedBytes:])
			f.expectEnd(server, io.EOF)
		})
	}
}

func BenchmarkDownload(b *testing.B) {
	f, data := startFixture(b, shardtest.NewRecords()), generateBytes(16<<20)
	client, server := f.connectPair()
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		go func() { _, _ = server.Write(data) }()
		f.expectBytes(client, data)
	}
}

func (f *fixture) waitForEvent(kind custody.EventKind, reason string) {
	f.t.Helper()
	f.waitUntil("there is an event of kind "+string(kind)+" with reason "+reason, func() bool {
		events, _, _ := f.Ground.ListEvents(f.ctx, shard.EventFilter{})
		return slices.ContainsFunc(events, func(event custody.Event) bool { return event.Kind == kind && event.Reason == reason })
	})
}

func TestLiveOnlyConnectionIsResetByAWriteInAGap(t *testing.T) {
	records := shardtest.NewRecords()
	records.Customers[0].PortRules = []fleet.PortRule{{Port: payloadService.Port(), IsLiveOnly: true}}
	f := startFixture(t, records)
	client, server := f.connectPair()
	requireValue(client.Write([]byte("in the pass")))
	f.expectBytes(server, []byte("in the pass"))
	f.SetContact(false)
	requireValue(client.Write([]byte("in the gap")))
	f.expectEnd(client, syscall.ECONNRESET)
	f.waitForEvent(custody.EventRefused, shard.ReasonNotInContact)
	f.SetContact(true)
	_ = server.CloseWrite()
	f.expectEnd(server, syscall.ECONNRESET)
}

func TestConnectionOutlastsItsDeadlineUntilTheOutcomeIsKnown(t *testing.T) {
	t.Parallel()
	records := shardtest.NewRecords()
	records.Customers[0].PortRules = []fleet.PortRule{{Port: payloadService.Port(), Lifetime: 3 * time.Second}}
	f := startSpaceSegment(t, records)
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	client := f.saveBytes([]byte("command"))
	_ = client.CloseWrite()
	f.SetContact(true)
	f.waitUntil("the stream is on board", func() bool {
		info, _ := f.Space[1].GetStream(f.ctx, f.getNewestStream().ID)
		return info.ReplyEnd == custody.EndFIN
	})
	f.SetContact(false)
	f.startPayload()
	server := f.acceptFrom(f.listener)
	f.expectBytes(server, []byte("command"))
	f.waitForEvent(custody.EventUnconfirmed, "lifetime_exceeded")
	sendAndClose(server, []byte("reply"))
	time.Sleep(2 * timing.DeviceLinger)
	f.SetContact(true)
	f.expectBytes(client, []byte("reply"))
	f.expectEnd(client, io.EOF)
	f.expectOutcome(custody.StateDelivered, len("command"))
}
