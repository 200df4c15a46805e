package edge

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// lossyDevice sends only its first SYN, as if the repeats were a long backoff away.
type lossyDevice struct {
	tunnel.Device
	dropsInput atomic.Bool
	firstSYN   atomic.Pointer[[]byte]
}

func (d *lossyDevice) SetReceiver(receive func([][]byte)) {
	d.Device.SetReceiver(func(packets [][]byte) {
		if !d.dropsInput.Load() {
			receive(packets)
		}
	})
}

func (d *lossyDevice) Send(packets [][]byte) {
	d.Device.Send(slices.DeleteFunc(packets, func(packet []byte) bool {
		ip := header.IPv4(packet)
		return ip.TransportProtocol() == header.TCPProtocolNumber && header.TCP(ip.Payload()).Flags() == header.TCPFlagSyn &&
			!d.firstSYN.CompareAndSwap(nil, new(slices.Clone(packet)))
	}))
}

func startLossyFixture(t *testing.T, wrap func(testService) testService) (*fixture, *lossyDevice) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	f.gateway, f.endpoint = f.startGateway(shardtest.GatewayName, wrap(f.newGroundService()))
	return f, f.startLossyEngineer()
}

func (f *fixture) startLossyEngineer() *lossyDevice {
	f.client = requireValue(tunnel.NewClient(f.buildClientConfig(1)))
	device := &lossyDevice{Device: f.client}
	f.engineer = requireValue(tunnel.NewHost(device, deviceAddress))
	f.closeAtEnd(f.engineer)
	return device
}

func (f *fixture) startDial() <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := f.engineer.DialTCP(f.ctx, payloadService)
		result <- err
	}()
	return result
}

func TestLostResetIsRepeatedByTheSuccessorAlthoughTheDeviceWasHeard(t *testing.T) {
	f, device := startLossyFixture(t, func(service testService) testService { return service })
	client := f.saveBytes([]byte("command"))
	device.dropsInput.Store(true)
	requireValue(f.Ground.CancelStream(f.ctx, f.getNewestStream().ID))
	socket := requireValue(f.engineer.DialUDP(payloadService))
	for range 15 {
		requireValue(socket.Write([]byte("datagram")))
		time.Sleep(timing.RetryInterval)
	}
	_ = f.gateway.Close()
	time.Sleep(timing.RetryInterval) // for packets in flight
	device.dropsInput.Store(false)
	f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.expectEnd(client, syscall.ECONNRESET)
	f.waitForDetachment()
}

func TestSuccessorResetsAConnectionThatBecameForbidden(t *testing.T) {
	t.Parallel()
	f, records := startFixture(t, shardtest.NewRecords()), shardtest.NewRecords()
	client := f.saveBytes([]byte("command"))
	_ = f.gateway.Close()
	records.Payloads[0].Customer, records.Payloads[1].Customer, records.Devices = 2, 1, f.Registry.Load().Devices
	f.SetRecords(records)
	f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.expectEnd(client, syscall.ECONNRESET)
	f.waitForDetachment()
}

// abandonedOpens commits each stream after its caller has given it up, and never returns a refusal.
type abandonedOpens struct {
	testService
	ground shard.Service
}

func (s abandonedOpens) OpenStream(request shard.OpenRequest, _ func(shard.EdgeAttachment, error)) {
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	request.Key = "" // The stream is then ended as after a no_quorum refusal.
	_, _ = s.ground.OpenStream(cancelled, request)
}

func TestOwnerDeliversARefusalWithoutARepeatOfTheSYN(t *testing.T) {
	f, _ := startLossyFixture(t, func(service testService) testService {
		return abandonedOpens{service, service.(*hostService).host.(shard.Service)}
	})
	if _, err := f.engineer.DialTCP(f.ctx, payloadService); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("dialling gave %v, expected a refusal", err)
	}
	f.expectOutcome(custody.StateCancelled, 0)
	f.waitForDetachment()
}

// slowlyRejectedClaims rejects each claim after the client's first SYN has had time to arrive.
type slowlyRejectedClaims struct{ testService }

func (s slowlyRejectedClaims) ClaimDevice(_ shard.DeviceClaim, done func(custody.DeviceOwner, error)) {
	s.runAfterWait(func() { time.Sleep(timing.ClaimTimeout / 2) }, func() { done(custody.DeviceOwner{}, shard.ErrFenced) })
}

func TestSYNAtAFencedGatewayIsAnsweredByTheOwner(t *testing.T) {
	f, _ := startLossyFixture(t, func(service testService) testService { return slowlyRejectedClaims{service} })
	result := f.startDial()
	f.waitUntil("the gateway is fenced", func() bool { return f.gateway.GetCounters().Totals["fenced_devices"] > 0 })
	_ = f.gateway.Close()
	_, endpoint := f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.client.SetEndpoint(endpoint)
	if err := <-result; err != nil {
		t.Fatal(err)
	}
}

// suspendedRefusals refuses each stream once suspend has closed its gateway's transmit gate.
type suspendedRefusals struct {
	testService
	suspend func()
}

func (s suspendedRefusals) OpenStream(_ shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	s.runAfterWait(func() {
		s.suspend()
		time.Sleep(timing.StallTimeout + 2*timing.MonitorInterval)
	}, func() { done(nil, &shard.RefusalError{Reason: shard.ReasonQueueFull}) })
}

func (m groupMember) NotifyOwner(notice shard.Notice) {
	if handler, isFound := m.group.handlers.Load(m.group.getOwner(notice.Device).Gateway); isFound {
		handler.(func(shard.Notice))(notice)
	}
}

// lateOpens commits each stream after delay has returned, even if its peer has ended.
type lateOpens struct {
	testService
	delay func()
}

func (s lateOpens) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	s.runAfterWait(s.delay, func() { s.testService.OpenStream(request, done) })
}

func TestSYNThatIsCommittedAfterTheNewOwnersLookupIsOfferedToIt(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	_, _ = f.engineer.Close(), f.gateway.Close()
	started, fenced := make(chan struct{}), make(chan struct{})
	f.gateway, f.endpoint = f.startGateway(gatewayNames[0], lateOpens{groupMember{f.newGroundService(), group, gatewayNames[0]}, func() {
		close(started)
		<-fenced
		time.Sleep(2 * timing.RetryInterval) // for the new owner's lookup
	}})
	f.startLossyEngineer()
	result := f.startDial()
	<-started
	f.client.SetEndpoint(group.endpoints[1])
	f.waitUntil("the device has moved", func() bool { return group.getOwner(1).Gateway == gatewayNames[1] })
	groupMember{group: group}.NotifyGateway(gatewayNames[0], shard.Notice{Kind: shard.NoticeDeviceLost, Device: 1, OwnerEpoch: group.getOwner(1).Epoch})
	f.waitUntil("the first gateway is fenced", func() bool { return f.gateway.GetCounters().Totals["fenced_devices"] > 0 })
	close(fenced)
	if err := <-result; err != nil {
		t.Fatal(err)
	}
}

func TestSYNThatIsRefusedDuringASuspensionIsAnsweredAfterIt(t *testing.T) {
	for name, expected := range map[string]error{"same owner": syscall.ECONNREFUSED, "new owner": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, group := startGatewayGroup(t, shardtest.NewRecords())
			_, _ = f.engineer.Close(), f.gateway.Close()
			var first atomic.Pointer[testEdge]
			suspend := func() { first.Load().pauseMonitor() }
			f.gateway, f.endpoint = f.startGateway(gatewayNames[0], suspendedRefusals{groupMember{f.newGroundService(), group, gatewayNames[0]}, suspend})
			first.Store(new(f.gateway))
			f.startLossyEngineer()
			result := f.startDial()
			f.waitUntil("the SYN is refused", func() bool { return f.gateway.GetCounters().Totals["refused_connections"] == 1 })
			if expected == nil {
				group.isFirstAbsent.Store(true)
				f.waitUntil("the device has moved", func() bool { return group.getOwner(1).Gateway != gatewayNames[0] })
				group.isFirstAbsent.Store(false)
			}
			f.gateway.resumeMonitor()
			if err := <-result; !errors.Is(err, expected) {
				t.Fatalf("dialling gave %v, expected %v", err, expected)
			}
		})
	}
}

func TestClaimFencesAnotherGatewayThatServesTheConnectionWithoutOne(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	_, _, _ = f.engineer.Close(), group.edges[0].Close(), group.edges[1].Close()
	var claims [2]delayedClaims
	for index := range claims {
		claims[index] = delayedClaims{groupMember{f.newGroundService(), group, gatewayNames[index]}, make(chan struct{}), make(chan struct{})}
		group.edges[index], group.endpoints[index] = f.startGateway(gatewayNames[index], claims[index])
	}
	releaseSecondClaim := sync.OnceFunc(func() { close(claims[1].released) })
	defer releaseSecondClaim()
	defer close(claims[0].released)
	f.endpoint = group.endpoints[0]
	device := f.startLossyEngineer()
	client, server := f.connectPair()
	// This forbidden datagram follows the handshake's last ACK. At the second gateway, that ACK would block its flow until the claim.
	requireValue(requireValue(f.engineer.DialUDP(netip.MustParseAddrPort("10.128.99.2:7"))).Write([]byte("barrier")))
	f.waitUntil("the first gateway has the last ACK", func() bool { return group.edges[0].GetCounters().Totals["forbidden_packets"] > 0 })
	f.waitUntil("the second gateway serves the connection", func() bool {
		if f.client.GetEndpoint() != group.endpoints[1] { // Any packet of the first gateway makes the client roam back.
			f.client.SetEndpoint(group.endpoints[1])
		}
		f.client.Send([][]byte{slices.Clone(*device.firstSYN.Load())})
		return group.edges[1].GetCounters().OpenConnections == 1
	})
	requireValue(client.Write([]byte("command")))
	f.expectBytes(server, []byte("command"))
	releaseSecondClaim()
	f.waitUntil("the first gateway is fenced", func() bool { return group.edges[0].GetCounters().OpenConnections == 0 })
	sendAndClose(server, []byte("reply"))
	f.expectBytes(client, []byte("reply"))
}

// staleOpens returns attachments that learn of no fence, and read only once proceed is closed.
type staleOpens struct {
	testService
	proceed chan struct{}
}

func (s staleOpens) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	s.testService.OpenStream(request, wrapResult(func(inner shard.EdgeAttachment) shard.EdgeAttachment { return staleAttachment{inner, s} }, done))
}

type staleAttachment struct {
	shard.EdgeAttachment
	opens staleOpens
}

func (staleAttachment) PeekStatus() shard.Status { return shard.Status{Credit: 1000, Readable: 1} }

func (a staleAttachment) Read(_, _ uint64, done func([]byte, error)) (cancel func()) {
	a.opens.runAfterWait(func() { <-a.opens.proceed }, func() { done(nil, shard.ErrFreed) })
	return func() {}
}

func TestFormerOwnerDoesNotResetAConnectionWhoseBytesItsSuccessorFreed(t *testing.T) {
	for name, isDetached := range map[string]bool{"in progress": false, "complete": true} {
		t.Run(name, func(t *testing.T) {
			proceed := make(chan struct{})
			f, _ := startLossyFixture(t, func(service testService) testService { return staleOpens{service, proceed} })
			client := f.dialFrom(f.engineer, payloadService)
			successor := requireValue(f.Ground.Attach(f.ctx, f.getNewestStream().ID, 2))
			if isDetached {
				requireValue(0, successor.Detach(f.ctx, shard.Detachment{Stop: custody.StopComplete}))
			}
			close(proceed)
			f.waitUntil("the connection is dropped", func() bool { return f.gateway.GetCounters().OpenConnections == 0 })
			_ = client.SetDeadline(time.Now().Add(2 * timing.RetryInterval))
			if _, err := client.Read(make([]byte, 1)); errors.Is(err, syscall.ECONNRESET) {
				t.Error("the former owner reset the connection")
			}
		})
	}
}
