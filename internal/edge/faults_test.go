package edge

import (
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// unreportedAttachment commits no delivery progress, as if its process died first.
type unreportedAttachment struct{ shard.EdgeAttachment }

func (unreportedAttachment) MarkDelivered(uint64, bool) {}

func (unreportedAttachment) Detach(_ shard.Detachment, done func(error)) { done(nil) }

// lateAttachment reads only once delivery progress is committed.
type lateAttachment struct {
	shard.EdgeAttachment
	startRead func()
	observer  shard.StatusObserver
}

func (a *lateAttachment) SetObserver(observer shard.StatusObserver) {
	a.observer = observer
	a.EdgeAttachment.SetObserver(a)
}

func (a *lateAttachment) HandleStatusChange() {
	a.startDueRead()
	a.observer.HandleStatusChange()
}

func (a *lateAttachment) startDueRead() {
	if start := a.startRead; start != nil && a.PeekStatus().Delivered > 0 {
		a.startRead = nil
		start()
	}
}

func (a *lateAttachment) Read(offset, maxBufferedBytes uint64, done func([]byte, error)) (cancel func()) {
	cancelRead := func() { a.startRead = nil }
	a.startRead = func() { cancelRead = a.EdgeAttachment.Read(offset, maxBufferedBytes, done) }
	a.startDueRead()
	return func() { cancelRead() }
}

func (f *fixture) restartSpacecraft(wrap attachmentWrapper) {
	_ = f.onBoard.Close()
	f.resumeSpacecraft(wrappingService{f.newSpaceService(), wrap}, f.listenOnSocket())
}

func TestRebuildSkipsBytesThatThePeersACKFreed(t *testing.T) {
	checkRebuildAfterUnreportedDelivery(t, func(inner shard.EdgeAttachment) shard.EdgeAttachment { return &lateAttachment{EdgeAttachment: inner} })
}

func checkRebuildAfterUnreportedDelivery(t *testing.T, wrap func(shard.EdgeAttachment) shard.EdgeAttachment) {
	f := startFixture(t, shardtest.NewRecords())
	f.restartSpacecraft(func(inner shard.EdgeAttachment) shard.EdgeAttachment { return unreportedAttachment{inner} })
	client, server := f.connectPair()
	requireValue(client.Write([]byte("first")))
	f.expectBytes(server, []byte("first"))
	f.restartSpacecraft(wrap)
	sendAndClose(client, []byte("second"))
	f.expectBytes(server, []byte("second"))
	f.expectOutcome(custody.StateDelivered, len("firstsecond"))
}

// unbufferedAttachment shows no readable byte until delivery progress is committed, like a leader that has lost its buffer.
type unbufferedAttachment struct{ shard.EdgeAttachment }

func (a unbufferedAttachment) PeekStatus() shard.Status {
	status := a.EdgeAttachment.PeekStatus()
	if status.Delivered == 0 {
		status.Readable, status.ReadEnd = 0, custody.EndNone
	}
	return status
}

func TestRebuildCommitsAnACKBeyondTheReadableBytes(t *testing.T) {
	checkRebuildAfterUnreportedDelivery(t, func(inner shard.EdgeAttachment) shard.EdgeAttachment { return unbufferedAttachment{inner} })
}

func TestLosingAPayloadCutsItsStreams(t *testing.T) {
	for name, change := range map[string]func(*fleet.Records){
		"reassigned":         func(records *fleet.Records) { records.Payloads[0].Customer = 2 },
		"removed":            func(records *fleet.Records) { records.Payloads = records.Payloads[1:] },
		"spacecraft removed": func(records *fleet.Records) { records.Payloads, records.Spacecraft = nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			f, records := startFixture(t, shardtest.NewRecords()), shardtest.NewRecords()
			client, server := f.connectPair()
			f.SetContact(false)
			queued := f.saveBytes([]byte("command"))
			_ = queued.CloseWrite()
			requireValue(requireValue(f.engineer.DialUDP(payloadService)).Write([]byte("datagram")))
			f.waitUntil("the FIN and the datagram are saved", func() bool {
				return f.getNewestStream().End == custody.EndFIN && requireValue(f.Ground.ListQueues(f.ctx, 0))[0].Customers[0].DatagramCount == 1
			})
			change(&records)
			records.Devices = f.Registry.Load().Devices
			f.SetRecords(records)
			f.expectEnd(client, syscall.ECONNRESET)
			f.expectEnd(queued, syscall.ECONNRESET)
			if records.Spacecraft == nil {
				return
			}
			f.SetContact(true)
			f.expectEnd(server, syscall.ECONNRESET)
			f.expectOutcome(custody.StateFailed, 0)
			requireValue(f.Ground.RetryStream(f.ctx, f.getNewestStream().ID))
			f.expectOutcome(custody.StateFailed, 0)
			if kept, err := f.Ground.ReadUndelivered(f.ctx, f.getNewestStream().ID, 0); string(kept) != "command" {
				t.Errorf("undelivered bytes are %q with error %v", kept, err)
			}
			f.waitUntil("the datagram is dropped", func() bool { return f.Ground.Counters.UndeliverableNotices.Load() == 1 })
		})
	}
}

func TestOlderRegistryCutsNoStream(t *testing.T) {
	current, older := shardtest.NewRecords(), shardtest.NewRecords()
	current.Version, older.Version, older.Payloads = 2, 1, nil
	f := startFixture(t, current)
	client, server := f.connectPair()
	older.Devices = f.Registry.Load().Devices
	f.SetRecords(older) // As a new leader whose registry lags would see it.
	sendAndClose(client, []byte("command"))
	f.expectBytes(server, []byte("command"))
	f.expectOutcome(custody.StateDelivered, len("command"))
}

func TestDatagramToOfflineDeviceIsCounted(t *testing.T) {
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.SetContact(true)
	socket := requireValue(f.payload.DialUDP(netip.AddrPortFrom(deviceAddress, 9000)))
	f.waitUntil("a datagram to a device without an owner is counted", func() bool {
		requireValue(socket.Write([]byte("telemetry")))
		return f.Ground.Counters.UndeliverableNotices.Load() > 0
	})
	f.startEngineer()
	f.connectPair()
	_ = f.engineer.Close()
	_ = f.gateway.Close()
	f.gateway, _ = f.startGateway(shardtest.GatewayName, f.newGroundService())
	// The engineer may have answered a late datagram of the first socket with "port unreachable".
	socket = requireValue(f.payload.DialUDP(netip.AddrPortFrom(deviceAddress, 9000)))
	f.waitUntil("a datagram to a device without a session is counted", func() bool {
		requireValue(socket.Write([]byte("telemetry")))
		return f.gateway.GetCounters().Totals["undeliverable_notices"] > 10
	})
}

// floatingAddress relays the client's messages to holder.
type floatingAddress struct {
	endpoint netip.AddrPort
	holder   atomic.Pointer[netip.AddrPort]
	// dropsInitiations leaves recovery to the gateway.
	dropsInitiations atomic.Bool
	// lastMessage is the latest that was forwarded to the holder.
	lastMessage atomic.Pointer[[]byte]
}

func (f *fixture) moveClientToFloatingAddress(firstHolder netip.AddrPort) *floatingAddress {
	floating := requireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(loopback)))
	f.closeAtEnd(floating)
	address := &floatingAddress{endpoint: floating.LocalAddr().(*net.UDPAddr).AddrPort()}
	address.holder.Store(&firstHolder)
	go func() {
		clientEndpoint, message := netip.AddrPortFrom(loopback.Addr(), f.client.GetPort()), make([]byte, 2048)
		for {
			length, source, err := floating.ReadFromUDPAddrPort(message)
			switch holder := *address.holder.Load(); {
			case err != nil:
				return
			case source == holder:
				_, _ = floating.WriteToUDPAddrPort(message[:length], clientEndpoint)
			case source == clientEndpoint && (!address.dropsInitiations.Load() || message[0] != device.MessageInitiationType):
				_, _ = floating.WriteToUDPAddrPort(message[:length], holder)
				address.lastMessage.Store(new(append([]byte(nil), message[:length]...)))
			}
		}
	}()
	time.Sleep(300 * time.Millisecond) // A packet on the direct path would make the client roam back.
	f.client.SetEndpoint(address.endpoint)
	return address
}

func TestOwnerReplacesSessionAfterCrossedHandshakes(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client, server := f.connectPair()
	floating := f.moveClientToFloatingAddress(group.endpoints[0])
	f.waitUntil("the new endpoint is committed", func() bool { return group.getOwner(1).Endpoint == floating.endpoint })
	floating.holder.Store(new(f.startServerWithoutEdge()))
	f.client.SetEndpoint(floating.endpoint)
	requireValue(f.engineer.Ping(f.ctx, payloadService.Addr()))
	floating.dropsInitiations.Store(true)
	floating.holder.Store(&group.endpoints[0])
	sendAndClose(client, []byte("command"))
	f.expectBytes(server, []byte("command"))
}

func TestDeviceFollowsFloatingAddressBetweenLiveGateways(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client, server := f.connectPair()
	floating := f.moveClientToFloatingAddress(group.endpoints[0])
	f.waitUntil("the new endpoint is committed", func() bool { return group.getOwner(1).Endpoint == floating.endpoint })
	floating.dropsInitiations.Store(true)
	floating.holder.Store(&group.endpoints[1])
	sendAndClose(client, []byte("command"))
	f.expectBytes(server, []byte("command"))
	if owner := group.getOwner(1); owner.Gateway != gatewayNames[1] {
		t.Errorf("owner is %+v, expected gateway-2", owner)
	}
}

type unreadableAttachment struct{ shard.EdgeAttachment }

func (a unreadableAttachment) Read(offset, maxBufferedBytes uint64, done func([]byte, error)) (cancel func()) {
	return a.EdgeAttachment.Read(offset, maxBufferedBytes, func([]byte, error) { done(nil, shard.ErrFreed) })
}

func TestReadFailureOnBoardIsNotReportedAsExpiry(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	f.restartSpacecraft(func(inner shard.EdgeAttachment) shard.EdgeAttachment { return unreadableAttachment{inner} })
	client, _ := f.connectPair()
	sendAndClose(client, []byte("command"))
	if info := requireValue(f.Ground.WaitForOutcome(f.ctx, f.getNewestStream().ID)); info.State != custody.StateFailed {
		t.Errorf("stream is %+v, expected state failed", info)
	}
}

// lateEstablishedAttachment holds the commit of a handshake until proceed is closed, even if its edge has ended.
type lateEstablishedAttachment struct {
	shard.EdgeAttachment
	reached, proceed chan struct{}
}

func (a lateEstablishedAttachment) SaveConnection(request custody.Attach, done func(error)) {
	if !request.IsEstablished {
		a.EdgeAttachment.SaveConnection(request, done)
		return
	}
	go func() {
		close(a.reached)
		<-a.proceed
		a.EdgeAttachment.SaveConnection(request, done)
	}()
}

func TestHandshakeThatADeadGatewayCommitsLateIsAnnounced(t *testing.T) {
	f, reached, proceed := startSpaceSegment(t, shardtest.NewRecords()), make(chan struct{}), make(chan struct{})
	f.startPayload()
	f.gateway, f.endpoint = f.startGateway(gatewayNames[0], wrappingService{f.newGroundService(), func(inner shard.EdgeAttachment) shard.EdgeAttachment {
		return lateEstablishedAttachment{inner, reached, proceed}
	}})
	f.startEngineer()
	f.connectPair()
	requireValue(f.engineer.ListenTCP(9000))
	f.dialFrom(f.payload, netip.AddrPortFrom(deviceAddress, 9000))
	<-reached
	_ = f.gateway.Close()
	var isAnnounced atomic.Bool
	f.Ground.SetNoticeHandler(func(notice shard.Notice) {
		go func() {
			if info, _ := f.Ground.GetStream(f.ctx, notice.Stream); info.IsEstablished {
				isAnnounced.Store(true)
			}
		}()
	})
	close(proceed)
	f.waitUntil("the device's owner gets a notice of the established stream", isAnnounced.Load)
}
