package edge

import (
	"errors"
	"io"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

var gatewayNames = []string{"gateway-1", "gateway-2", "gateway-3"}

// gatewayGroup models device ownership and liveness for three edges whose streams are in one real host.
type gatewayGroup struct {
	mutex     sync.Mutex
	owners    map[fleet.DeviceID]custody.DeviceOwner
	handlers  sync.Map // The notice handlers, by gateway name.
	edges     [3]testEdge
	endpoints [3]netip.AddrPort
	// isFirstAbsent hides gateway-1 from the others.
	isFirstAbsent atomic.Bool
	// Without hasStableLeader, only a linearizable VisitDevices finds a device, as when the leadership moves during it.
	hasStableLeader atomic.Bool
	// isClaimReplyLost makes each claim time out after its commit.
	isClaimReplyLost atomic.Bool
}

type groupMember struct {
	testService
	group *gatewayGroup
	name  string
}

func startGatewayGroup(t testing.TB, records fleet.Records, modifiers ...func(*fixture)) (*fixture, *gatewayGroup) {
	records.Gateways = append(records.Gateways, fleet.Gateway{Name: gatewayNames[1]}, fleet.Gateway{Name: gatewayNames[2]})
	records.Groups = []fleet.Placement{{Group: 1, Epoch: 1, Replicas: gatewayNames[:]}}
	f, group := startSpaceSegment(t, records), &gatewayGroup{owners: map[fleet.DeviceID]custody.DeviceOwner{}}
	for _, modify := range modifiers {
		modify(f)
	}
	f.startPayload()
	for index, name := range gatewayNames {
		group.edges[index], group.endpoints[index] = f.startGateway(name, groupMember{f.newGroundService(), group, name})
	}
	f.gateway, f.endpoint = group.edges[0], group.endpoints[0]
	f.startEngineer()
	return f, group
}

func (g *gatewayGroup) getOwner(device fleet.DeviceID) custody.DeviceOwner {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.owners[device]
}

func (m groupMember) isAbsent() bool {
	return m.name == gatewayNames[0] && m.group.isFirstAbsent.Load()
}

func (m groupMember) ListLiveGateways() []string {
	switch {
	case m.isAbsent():
		return gatewayNames[:1]
	case m.name != gatewayNames[0] && m.group.isFirstAbsent.Load():
		return gatewayNames[1:]
	default:
		return gatewayNames
	}
}

func (m groupMember) SetNoticeHandler(handler func(shard.Notice)) {
	m.group.handlers.Store(m.name, func(notice shard.Notice) { m.post(func() { handler(notice) }) })
	m.testService.SetNoticeHandler(handler)
}

func (m groupMember) NotifyGateway(gateway string, notice shard.Notice) {
	if handler, isFound := m.group.handlers.Load(gateway); isFound {
		handler.(func(shard.Notice))(notice)
	}
}

func (m groupMember) OpenStream(request shard.OpenRequest, done func(shard.EdgeAttachment, error)) {
	if m.isAbsent() {
		m.post(func() { done(nil, &shard.RefusalError{Reason: shard.ReasonNoQuorum}) })
	} else {
		m.testService.OpenStream(request, done)
	}
}

func (m groupMember) ClaimDevice(claim shard.DeviceClaim, done func(custody.DeviceOwner, error)) {
	m.post(func() { done(m.commitClaim(claim)) })
}

func (m groupMember) commitClaim(claim shard.DeviceClaim) (custody.DeviceOwner, error) {
	device, endpoint, expectedEpoch := claim.Device, claim.Endpoint, claim.ExpectedEpoch
	m.group.mutex.Lock()
	defer m.group.mutex.Unlock()
	owner := m.group.owners[device]
	switch {
	case m.isAbsent():
		return owner, shard.ErrUnavailable
	case expectedEpoch != 0 && expectedEpoch != owner.Epoch:
		return owner, shard.ErrFenced
	case owner.Gateway != m.name:
		owner.Device, owner.Gateway, owner.Epoch = device, m.name, owner.Epoch+1
	}
	if endpoint.IsValid() {
		owner.Endpoint, owner.IsFloating = endpoint, claim.IsFloating
	}
	if m.group.owners[device] = owner; m.group.isClaimReplyLost.Load() {
		return custody.DeviceOwner{}, shard.ErrUnavailable
	}
	return owner, nil
}

func (m groupMember) listDevices(gateway string) ([]custody.DeviceOwner, error) {
	if m.isAbsent() {
		return nil, shard.ErrUnavailable
	}
	m.group.mutex.Lock()
	defer m.group.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(m.group.owners)), func(owner custody.DeviceOwner) bool { return owner.Gateway != gateway }), nil
}

func (m groupMember) VisitDevices(gateway string, isLinearizable bool, visit func([]custody.DeviceOwner), done func(error)) {
	m.post(func() {
		owners, err := m.listDevices(gateway)
		if isLinearizable || m.group.hasStableLeader.Load() {
			visit(owners)
		}
		done(err)
	})
}

func TestSilentClientIsServedAfterItsClaimTimedOut(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client, server := f.connectPair()
	_ = group.edges[0].Close()
	group.isClaimReplyLost.Store(true)
	f.client.SetEndpoint(group.endpoints[1])
	f.waitUntil("the claim is committed", func() bool { return group.getOwner(1).Gateway == gatewayNames[1] })
	time.Sleep(5 * timing.RetryInterval)
	group.isClaimReplyLost.Store(false)
	group.isFirstAbsent.Store(true) // A change of the live gateways starts a verification at once.
	data := generateBytes(100)
	requireValue(server.Write(data))
	f.expectBytes(client, data)
}

func TestSuccessorRebuildsConnectionOfSilentClient(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client, server := f.connectPair()
	data := generateBytes(1 << 20)
	requireValue(server.Write(data[:1000]))
	f.expectBytes(client, data[:1000])
	_ = f.gateway.Close()
	group.isFirstAbsent.Store(true)
	go sendAndClose(server, data[1000:])
	f.expectBytes(client, data[1000:])
	f.expectEnd(client, io.EOF)
	if owner, endpoint := group.getOwner(1), f.client.GetEndpoint(); owner.Epoch != 2 || endpoint != group.endpoints[2] {
		t.Errorf("owner is %+v and the client uses %s, expected gateway-3 at epoch 2", owner, endpoint)
	}
}

// blockedPath stands for a NAT that drops a gateway's messages.
type blockedPath struct{}

func (blockedPath) HandleKeepalive(netip.Addr)                         {}
func (blockedPath) HandleMisdirectedMessage(tunnel.MisdirectedMessage) {}
func (blockedPath) ResendPackets([][]byte)                             {}
func (blockedPath) MayTransmit(netip.Addr, bool) bool                  { return false }

func TestSilentClientMovesToTheOnlyGatewayThatReachesIt(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client, server := f.connectPair()
	group.edges[2].getTunnel().SetSessionHandler(blockedPath{})
	_ = f.gateway.Close()
	group.isFirstAbsent.Store(true)
	sendAndClose(server, []byte("reply"))
	f.expectBytes(client, []byte("reply"))
	if owner := group.getOwner(1); owner.Gateway != gatewayNames[1] {
		t.Errorf("owner is %+v, expected gateway-2", owner)
	}
}

func TestClientThatChangesGatewayFencesTheOldOne(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client, server := f.connectPair()
	f.client.SetEndpoint(group.endpoints[1])
	f.waitUntil("the old gateway is fenced", func() bool {
		counters := f.gateway.GetCounters()
		return counters.Totals["fenced_devices"] == 1 && counters.OpenConnections == 0
	})
	sendAndClose(client, []byte("command"))
	f.expectBytes(server, []byte("command"))
	f.expectEnd(server, io.EOF)
}

func TestPausedGatewayVerifiesOwnershipBeforeSending(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	f.waitUntil("the device is claimed", func() bool { return group.getOwner(1).Epoch == 1 })
	f.gateway.pauseMonitor()
	time.Sleep(timing.StallTimeout + 2*timing.MonitorInterval)
	group.isFirstAbsent.Store(true)
	f.waitUntil("the client roams", func() bool { return f.client.GetEndpoint() == group.endpoints[2] })
	f.gateway.sendPacket(buildPacket(payloadService.Addr(), deviceAddress, 100, 0))
	if count := f.gateway.GetCounters().Totals["suspended_packets"]; count != 1 {
		t.Errorf("the paused gateway suppressed %d packets, expected 1", count)
	}
	group.isFirstAbsent.Store(false)
	f.gateway.resumeMonitor()
	f.waitUntil("the session is removed", func() bool { return f.gateway.getTunnel().CountSessions() == 0 })
	if endpoint := f.client.GetEndpoint(); endpoint != group.endpoints[2] {
		t.Errorf("the client roamed back to %s", endpoint)
	}
}

func TestStreamCutDuringASuspensionIsResetByTheSuccessor(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client := f.saveBytes([]byte("command"))
	f.gateway.pauseMonitor()
	time.Sleep(timing.StallTimeout + 2*timing.MonitorInterval)
	requireValue(f.Ground.CancelStream(f.ctx, f.getNewestStream().ID))
	time.Sleep(1500 * time.Millisecond) // An edge that ignored the suspension would detach within this time.
	group.isFirstAbsent.Store(true)
	f.gateway.resumeMonitor()
	f.expectEnd(client, syscall.ECONNRESET)
}

func TestUnansweredResetIsRepeatedByTheSuccessor(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client := f.saveBytes([]byte("command"))
	f.gateway.getTunnel().SetSessionHandler(blockedPath{})
	requireValue(f.Ground.CancelStream(f.ctx, f.getNewestStream().ID))
	time.Sleep(2 * timing.CutACKTimeout)
	f.client.SetEndpoint(group.endpoints[1])
	f.expectEnd(client, syscall.ECONNRESET)
}

func TestPacketsQueuedBeforeAPauseAreNotSentAfterIt(t *testing.T) {
	var now time.Duration
	g := &Gateway{tunnel: &tunnel.Server{}}
	g.gate.Start(func() time.Duration { return now }, timing)
	now += time.Minute
	if g.gate.RecordTick(0); g.gate.TakePause() == 0 || g.mayTransmit(deviceAddress, false) {
		t.Error("the tunnel may transmit before ownership is verified")
	}
}

func TestGatewayWithoutQuorumRefuses(t *testing.T) {
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client, server := f.connectPair()
	_, _ = group.edges[1].Close(), group.edges[2].Close()
	group.isFirstAbsent.Store(true)
	time.Sleep(4 * timing.MonitorInterval)
	if _, err := f.engineer.DialTCP(f.ctx, payloadService); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("dialling gave %v, expected a refusal", err)
	}
	group.isFirstAbsent.Store(false)
	sendAndClose(server, []byte("reply"))
	f.expectBytes(client, []byte("reply"))
}

type unavailableLookups struct {
	testService
	failureCount *atomic.Int64
}

func (s unavailableLookups) VisitConnections(_ fleet.DeviceID, isLinearizable bool, _ func([]custody.StreamInfo), done func(error)) {
	err := shard.ErrUnavailable
	if !isLinearizable || s.failureCount.Add(1) == 1 {
		err = nil // Recovery finds nothing, so the client's segments are of an unknown flow.
	}
	s.post(func() { done(err) })
}

// stalledLookups has one more shard, which never answers.
type stalledLookups struct{ testService }

func (s stalledLookups) VisitConnections(device fleet.DeviceID, isLinearizable bool, visit func([]custody.StreamInfo), _ func(error)) {
	s.testService.VisitConnections(device, isLinearizable, visit, func(error) {})
}

func TestStalledShardDelaysNoRebuildOnAnother(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	f.saveBytes([]byte("command"))
	_ = f.gateway.Close()
	f.gateway, _ = f.startGateway(shardtest.GatewayName, stalledLookups{f.newGroundService()})
	f.waitUntil("the connection is rebuilt", func() bool { return f.gateway.GetCounters().OpenConnections == 1 })
}

func TestUnknownFlowIsResetOnlyOnCustodysAnswer(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	client, server := f.connectPair()
	_ = f.gateway.Close()
	service := unavailableLookups{f.newGroundService(), new(atomic.Int64)}
	f.gateway, _ = f.startGateway(shardtest.GatewayName, service)
	requireValue(client.Write([]byte("first")))
	f.waitUntil("two lookups have failed", func() bool { return service.failureCount.Load() >= 3 })
	_ = f.gateway.Close()
	f.gateway, _ = f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.expectBytes(server, []byte("first"))

	_ = f.gateway.Close()
	if err := requireValue(f.Ground.Attach(f.ctx, f.getNewestStream().ID, 1)).Detach(f.ctx, shard.Detachment{Stop: custody.StopUnreachable}); err != nil {
		t.Fatal(err)
	}
	f.startGateway(shardtest.GatewayName, f.newGroundService())
	requireValue(client.Write([]byte("second")))
	f.expectEnd(client, syscall.ECONNRESET)
}

func TestRevocationEndsConnections(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	_, server := f.connectPair()
	records := f.Registry.Load().Records
	records.Devices = slices.Clone(records.Devices)
	records.Devices[0].IsRevoked = true
	f.Registry.Store(fleet.NewRegistry(records))
	f.expectEnd(server, syscall.ECONNRESET)
	f.waitForDetachment()
}

// BenchmarkTakeover measures from the detection of a gateway's death until each of its silent clients has received a byte.
func BenchmarkTakeover(b *testing.B) {
	const deviceCount = 700
	for range b.N {
		b.StopTimer()
		records := shardtest.NewRecords()
		for index := range deviceCount {
			address := netip.AddrFrom4([4]byte{10, 145, byte(index / 250), byte(index%250 + 1)})
			records.Devices = append(records.Devices, fleet.Device{ID: fleet.DeviceID(index + 3), Engineer: 1, Address: address})
		}
		f, group := startGatewayGroup(b, records)
		f.SetContact(true)
		var clients, servers []*tunnel.TCPConn
		for _, device := range records.Devices[2:] {
			config, source := f.buildClientConfig(device.ID), device.Address.As4()
			source[0] = 127
			config.ListenAddress = netip.AddrPortFrom(netip.AddrFrom4(source), 0)
			host := requireValue(tunnel.NewHost(requireValue(tunnel.NewLightClient(config)), device.Address))
			f.closeAtEnd(host)
			clients, servers = append(clients, f.dialFrom(host, payloadService)), append(servers, f.acceptFrom(f.listener))
		}
		_ = f.gateway.Close()
		b.StartTimer()
		group.isFirstAbsent.Store(true)
		for _, server := range servers {
			requireValue(server.Write([]byte{1}))
		}
		for _, client := range clients {
			f.expectBytes(client, []byte{1})
		}
		b.StopTimer()
	}
}
