package edge

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/device"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// rejectedClaims rejects all claims until accepting is closed.
type rejectedClaims struct {
	testService
	accepting chan struct{}
}

func (s rejectedClaims) ClaimDevice(claim shard.DeviceClaim, done func(custody.DeviceOwner, error)) {
	select {
	case <-s.accepting:
		s.testService.ClaimDevice(claim, done)
	default:
		s.post(func() { done(custody.DeviceOwner{}, shard.ErrFenced) })
	}
}

func TestGatewayRestoresAFreedSessionWhoseEndpointWasNeverCommitted(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	service := rejectedClaims{f.newGroundService(), make(chan struct{})}
	gateway, endpoint := f.startGateway(shardtest.GatewayName, service)
	f.startEngineer()
	floating := f.moveClientToFloatingAddress(endpoint)
	f.waitUntil("the session is released", func() bool { return gateway.GetCounters().Totals["fenced_devices"] > 0 })
	floating.dropsInitiations.Store(true)
	close(service.accepting)
	f.saveBytes([]byte("command"))
}

// partialView is gateway-3 just after a partition: it hears gateway-2, but not yet gateway-1.
type partialView struct{ groupMember }

func (partialView) ListLiveGateways() []string { return gatewayNames[1:] }

func TestGatewayThatJustGainedQuorumAdoptsNoDevice(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	f.waitUntil("the device is claimed", func() bool { return group.getOwner(1).Epoch == 1 })
	_ = group.edges[2].Close()
	start := time.Now()
	f.startGateway(gatewayNames[2], partialView{groupMember{f.newGroundService(), group, gatewayNames[2]}})
	f.waitUntil("the device is adopted", func() bool { return group.getOwner(1).Epoch > 1 })
	if elapsed := time.Since(start); elapsed < timing.SettleDuration {
		t.Errorf("the device was adopted after %v, expected at least %v", elapsed, timing.SettleDuration)
	}
}

func TestOnlyTheSuccessorThatItsClientWouldChooseAdoptsADevice(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	client, server := f.connectPair()
	_ = f.gateway.Close()
	group.hasStableLeader.Store(true)
	group.isFirstAbsent.Store(true)
	sendAndClose(server, []byte("reply"))
	f.expectBytes(client, []byte("reply"))
	successor := handover.SelectSuccessor(deviceAddress, gatewayNames[0], gatewayNames)
	if owner := group.getOwner(1); owner.Gateway != successor || owner.Epoch != 2 {
		t.Errorf("owner is %+v, expected %s at epoch 2", owner, successor)
	}
}

// delayedClaims signals started at each claim, and then waits until released is closed.
type delayedClaims struct {
	groupMember
	started, released chan struct{}
}

func (s delayedClaims) ClaimDevice(claim shard.DeviceClaim, done func(custody.DeviceOwner, error)) {
	s.runAfterWait(func() {
		select {
		case s.started <- struct{}{}:
		case <-s.released:
		}
		<-s.released
	}, func() { s.groupMember.ClaimDevice(claim, done) })
}

func TestNewOwnerReachesASilentClientThatLeftDuringTheClaim(t *testing.T) {
	t.Parallel()
	f, group := startGatewayGroup(t, shardtest.NewRecords())
	_, _ = f.engineer.Close(), group.edges[1].Close()
	service := delayedClaims{groupMember{f.newGroundService(), group, gatewayNames[1]}, make(chan struct{}), make(chan struct{})}
	_, endpoint := f.startGateway(gatewayNames[1], service)
	// Unlike wireguard-go, this client forgets its previous session after only one change of gateway.
	light := requireValue(tunnel.NewLightClient(f.buildClientConfig(1)))
	f.engineer = requireValue(tunnel.NewHost(light, deviceAddress))
	f.closeAtEnd(f.engineer)
	client, server := f.connectPair()

	light.SetEndpoint(endpoint)
	<-service.started
	light.SetEndpoint(group.endpoints[0])
	requireValue(server.Write([]byte("first")))
	f.expectBytes(client, []byte("first"))
	close(service.released)
	f.waitUntil("the old gateway is fenced", func() bool { return f.gateway.GetCounters().Totals["fenced_devices"] > 0 })
	sendAndClose(server, []byte("second"))
	_ = client.SetDeadline(time.Now().Add(device.KeepaliveTimeout - time.Second)) // A keepalive would end the silence.
	f.expectBytes(client, []byte("second"))
}

func TestGatewayRecoversAnotherGatewaysDeviceAtAnUnknownEndpoint(t *testing.T) {
	t.Parallel()
	f := startSpaceSegment(t, shardtest.NewRecords())
	_, endpoint := f.startGateway(shardtest.GatewayName, f.newGroundService())
	f.startEngineer()
	floating := f.moveClientToFloatingAddress(f.startServerWithoutEdge())
	requireValue(f.engineer.Ping(f.ctx, payloadService.Addr()))
	floating.dropsInitiations.Store(true)
	floating.holder.Store(&endpoint)
	f.saveBytes([]byte("command"))
}

// startServerWithoutEdge stands for a gateway that completes a handshake, and commits no claim.
func (f *fixture) startServerWithoutEdge() netip.AddrPort {
	private, _ := deriveKeys(0)
	server := requireValue(tunnel.NewServer(tunnel.ServerConfig{PrivateKey: private, ListenAddress: loopback, Registry: f.Registry.Load}))
	f.closeAtEnd(requireValue(tunnel.NewHost(server, payloadService.Addr())))
	go func() {
		for sleep.For(f.ctx, timing.MonitorInterval) == nil {
			for _, session := range server.TakeNewSessions() {
				session.Gateway = "failed"
				f.firstServer.ImportSession(session)
			}
		}
	}()
	return netip.AddrPortFrom(loopback.Addr(), server.GetPort())
}

// blockedClaims lists owners, and answers no claim.
type blockedClaims struct {
	testService
	owners     []custody.DeviceOwner
	claimCount *atomic.Int64
}

func (s blockedClaims) VisitDevices(_ string, _ bool, visit func([]custody.DeviceOwner), done func(error)) {
	s.post(func() {
		visit(slices.Clone(s.owners))
		done(nil)
	})
}

func (s blockedClaims) ClaimDevice(shard.DeviceClaim, func(custody.DeviceOwner, error)) {
	s.claimCount.Add(1)
}

func TestAdoptionLimitsItsPendingClaims(t *testing.T) {
	records, owners := shardtest.NewRecords(), []custody.DeviceOwner(nil)
	records.Devices = nil
	for id, address := fleet.DeviceID(1), deviceAddress; id <= 2*maxPendingAdoptions; id, address = id+1, address.Next() {
		records.Devices = append(records.Devices, fleet.Device{ID: id, Engineer: 1, Address: address})
		owners = append(owners, custody.DeviceOwner{Device: id, Epoch: 1})
	}
	f := startSpaceSegment(t, records)
	var claimCount atomic.Int64
	f.startGateway(shardtest.GatewayName, blockedClaims{f.newGroundService(), owners, &claimCount})
	f.waitUntil("the first claims are pending", func() bool { return claimCount.Load() >= maxPendingAdoptions })
	if time.Sleep(timing.RetryInterval); claimCount.Load() > maxPendingAdoptions {
		t.Errorf("%d claims are pending, expected %d", claimCount.Load(), maxPendingAdoptions)
	}
}

func TestRebuildDoesNotWaitBehindItsCustomersBacklog(t *testing.T) {
	records := shardtest.NewRecords()
	f, group := startGatewayGroup(t, records, func(f *fixture) { f.limiter = overload.NewLimiter(func() time.Duration { return 0 }) })
	client, server := f.connectPair()
	f.limiter.Submit(&overload.Request{Customer: records.Customers[0].ID}, 10*f.limiter.GetStatus().WindowCost)
	_ = f.gateway.Close()
	group.isFirstAbsent.Store(true)
	requireValue(server.Write([]byte("reply")))
	f.expectBytes(client, []byte("reply"))
}
