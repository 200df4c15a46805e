package edge

import (
	"cmp"
	"errors"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file commits that this gateway owns a device, and keeps the committed endpoint current.

// Initiations to devices without a connection are limited to this rate per second.
const idleHandshakeRate, idleHandshakeBurst = 500, 100

// claim is the state of a device's ownership record.
type claim struct {
	// isBusy says that a call is in progress, or the delay after one.
	isBusy bool
	// hasActivity says that an authenticated message has preceded the claim, or differed from endpoint or isFloating.
	hasActivity bool
	// adopted is the listed owner of a device that is taken over. nextAdoption is from a later list, which found the device here already.
	adopted, nextAdoption *custody.DeviceOwner
	// Traffic before staleBefore does not count for an adoption. sentAt is the time of the latest call. suspendedAt
	// is that of the transmitgate.Gate before the first. All are transmitgate.Gate times.
	staleBefore, sentAt, suspendedAt int64
	// endpoint and isFloating are committed.
	endpoint   netip.AddrPort
	isFloating bool
	// isPathCurrent says that the tunnel had no other path when Tunnel.CountPathChanges returned pathChangeCount.
	isPathCurrent   bool
	pathChangeCount uint64
}

func (g *Gateway) startClaim(device *ownedDevice, adopted *custody.DeviceOwner) {
	device.RunAfter(g.timing.PrefetchDelay, device.prefetchConnections)
	if device.claim = (claim{adopted: adopted, suspendedAt: g.gate.GetSuspension()}); adopted != nil {
		g.sendClaim(device)
	}
}

// advanceClaim starts the call that a message or an adoption has made due, if any.
func (g *Gateway) advanceClaim(device *ownedDevice) {
	switch c := &device.claim; {
	case c.isBusy:
	case c.hasActivity && device.isClaimed():
		c.hasActivity = false
		g.commitEndpoint(device)
	case c.hasActivity:
		c.hasActivity = false
		g.sendClaim(device)
	case c.nextAdoption != nil && !device.isClaimed():
		c.adopted, c.nextAdoption, c.staleBefore = c.nextAdoption, nil, c.sentAt
		g.sendClaim(device)
	}
}

func (g *Gateway) advanceClaimAfter(device *ownedDevice, delay time.Duration) {
	device.RunAfter(delay, func() {
		device.claim.isBusy = false
		g.advanceClaim(device)
	})
}

// getTrafficAge returns the time since the device's latest authenticated message, or 0 if there was none.
func (g *Gateway) getTrafficAge(device *ownedDevice) time.Duration {
	lastReceive := device.LastReceive.Load()
	if lastReceive == 0 {
		return 0
	}
	return time.Duration(max(g.gate.GetTime()-lastReceive, 1))
}

func (g *Gateway) buildClaim(device *ownedDevice) shard.DeviceClaim {
	return shard.DeviceClaim{
		Device: device.device, Endpoint: g.tunnel.GetEndpoint(device.address), IsFloating: g.tunnel.UsesFloatingAddress(device.address), TrafficAge: g.getTrafficAge(device),
	}
}

// sendClaim fails if another gateway has a later message from the device. An adoption
// without traffic succeeds only if the device has not moved since it was listed.
func (g *Gateway) sendClaim(device *ownedDevice) {
	c, request := &device.claim, g.buildClaim(device)
	if c.adopted != nil && (request.TrafficAge == 0 || device.LastReceive.Load() < c.staleBefore) {
		request.TrafficAge, request.ExpectedEpoch, request.IsFloating = 0, c.adopted.Epoch, c.adopted.IsFloating
	}
	c.isBusy, c.sentAt = true, g.gate.GetTime()
	g.service.ClaimDevice(request, func(owner custody.DeviceOwner, err error) {
		switch isFenced := errors.Is(err, shard.ErrFenced); {
		case device.IsEnded:
		case err == nil:
			g.finishClaim(device, &owner)
		case isFenced && device.LastReceive.Load() > c.sentAt: // The device sent here during the call.
			g.sendClaim(device)
		case isFenced:
			device.endPeer(err)
		case request.TrafficAge == 0:
			device.RunAfter(g.timing.RetryInterval, func() { g.sendClaim(device) })
		default: // The failed claim may have committed, or the owner may crash. A silent device then needs an adoption.
			g.advanceClaimAfter(device, g.timing.RetryInterval)
		}
	})
}

// finishClaim starts the recovery of the device's connections.
func (g *Gateway) finishClaim(device *ownedDevice, owner *custody.DeviceOwner) {
	c := &device.claim
	device.VerifiedSuspension.Store(c.suspendedAt)
	device.epoch, c.endpoint, c.isFloating, c.isPathCurrent, c.isBusy = owner.Epoch, owner.Endpoint, owner.IsFloating, false, false
	if c.adopted != nil {
		g.counters[adoptedDevices]++
	}
	if c.adopted != nil || owner.Epoch > 1 {
		g.startConnecting(device, owner.Endpoint, c.adopted != nil)
	}
	lifetime.RunCallbacks(&device.onClaim)
	device.recoverConnections()
	g.advanceClaim(device)
}

// hasNewPath reports whether the device's latest message differs from its committed endpoint.
func (g *Gateway) hasNewPath(device *ownedDevice) bool {
	c, changeCount := &device.claim, g.tunnel.CountPathChanges(device.address)
	if c.isPathCurrent && c.pathChangeCount == changeCount {
		return false
	}
	endpoint := g.tunnel.GetEndpoint(device.address)
	c.pathChangeCount = changeCount
	c.isPathCurrent = !endpoint.IsValid() || endpoint == c.endpoint && g.tunnel.UsesFloatingAddress(device.address) == c.isFloating
	return !c.isPathCurrent
}

// commitEndpoint commits a change of the device's endpoint, for a successor to use.
func (g *Gateway) commitEndpoint(device *ownedDevice) {
	if !g.hasNewPath(device) {
		return
	}
	c, request := &device.claim, g.buildClaim(device)
	c.isBusy, request.ExpectedEpoch = true, device.epoch
	g.service.ClaimDevice(request, func(_ custody.DeviceOwner, err error) {
		if err == nil {
			c.endpoint, c.isFloating, c.isPathCurrent = request.Endpoint, request.IsFloating, false
		} else if errors.Is(err, shard.ErrFenced) {
			device.endPeer(err)
		}
		g.advanceClaimAfter(device, g.timing.EndpointCheckInterval)
	})
}

func (g *Gateway) connectDevice(device *ownedDevice, committed netip.AddrPort) {
	g.connectEndpoint(device.address, cmp.Or(g.tunnel.GetEndpoint(device.address), committed), device.claim.isFloating)
}

// startConnecting makes the client roam here: as soon as it has a connection, and otherwise at idleHandshakeRate.
func (g *Gateway) startConnecting(device *ownedDevice, committed netip.AddrPort, isAdopted bool) {
	claimedAt := g.gate.GetTime()
	device.connect = func() {
		if g.connectDevice(device, committed); isAdopted {
			g.searchForPath(device, committed)
		}
		g.repeatConnect(device, committed, claimedAt, g.timing.FirstConnectDelay)
	}
	if device.LastReceive.Load() != 0 {
		device.startHandshake()
	} else {
		device.RunAfter(g.reserveIdleHandshake(), device.startHandshake)
	}
}

// reserveIdleHandshake returns the delay after which idleHandshakes allows one.
func (g *Gateway) reserveIdleHandshake() time.Duration {
	now := g.getTime()
	return g.idleHandshakes.ReserveN(now, 1).DelayFrom(now)
}

// mayRepeatHandshake charges idleHandshakes if the device has no connection and has not answered.
func (g *Gateway) mayRepeatHandshake(device *ownedDevice) bool {
	return device.LastReceive.Load() != 0 || len(device.streams) > 0 || g.idleHandshakes.AllowN(g.getTime(), 1)
}

func (g *Gateway) repeatConnect(device *ownedDevice, committed netip.AddrPort, claimedAt int64, delay time.Duration) {
	isDue := func() bool {
		return delay <= g.timing.LastConnectDelay || delay <= g.timing.LastUnansweredDelay && device.LastReceive.Load() == 0
	}
	if !isDue() {
		return
	}
	device.RunAfter(delay+time.Duration(g.random.Int64N(int64(delay/4)+1)), func() {
		switch lastReceive := device.LastReceive.Load(); {
		case !isDue() || !g.mayRepeatHandshake(device):
		case lastReceive != 0 && lastReceive < claimedAt: // The client may have left during the claim, and forgotten this session.
			g.tunnel.RenewSession(device.address, netip.AddrPort{})
		default:
			g.connectDevice(device, committed)
		}
		g.repeatConnect(device, committed, claimedAt, 2*delay)
	})
}
