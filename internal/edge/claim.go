package edge

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file commits that this gateway owns a device, and keeps the committed endpoint current.

const (
	// After a change of owner, the handshake or a keepalive is repeated at doubling delays. That
	// repairs a lost message, and a last message of the old owner that made the client roam back.
	firstConnectDelay     = 250 * time.Millisecond
	lastConnectDelay      = refusalTimeout
	lastUnansweredDelay   = 64 * time.Second
	endpointCheckInterval = 250 * time.Millisecond
	// Initiations to devices without a connection are limited to this rate per second.
	idleHandshakeRate, idleHandshakeBurst = 500, 100
)

// claimDevice commits the ownership, starts the recovery of connections, and returns the committed endpoint.
func (g *gateway) claimDevice(device *ownedDevice, adopted *custody.DeviceOwner) (netip.AddrPort, error) {
	device.workers.startTask(device.prefetchConnections)
	suspendedAt := g.gate.suspendedAt.Load()
	owner, err := g.commitClaim(device, adopted)
	if err != nil {
		return netip.AddrPort{}, err
	}
	device.verifiedSuspension.Store(suspendedAt)
	device.epoch.Store(owner.Epoch)
	device.isFloating.Store(owner.IsFloating)
	if adopted != nil {
		g.incrementCounter(adoptedDevices)
	}
	if adopted != nil || owner.Epoch > 1 {
		g.startConnecting(device, owner.Endpoint, adopted != nil)
	}
	close(device.claimed)
	device.workers.startTask(device.recoverConnections)
	return owner.Endpoint, nil
}

func (g *gateway) connectDevice(device *ownedDevice, committed netip.AddrPort) {
	g.connectEndpoint(device.address, cmp.Or(g.config.Server.GetEndpoint(device.address), committed), device.isFloating.Load())
}

// startConnecting makes the client roam here: as soon as it has a connection, and otherwise at idleHandshakeRate.
func (g *gateway) startConnecting(device *ownedDevice, committed netip.AddrPort, isAdopted bool) {
	claimedAt := g.gate.getTime()
	connect := sync.OnceFunc(func() {
		// Connect may wait behind other devices, which must not count as this one's silence.
		if g.connectDevice(device, committed); isAdopted {
			device.workers.startTask(func() { g.searchForPath(device, committed) })
		}
		device.workers.startTask(func() { g.repeatConnect(device, committed, claimedAt) })
		if device.ctx.Err() != nil { // Connect may have raced with serveDevice's freeSession.
			g.freeSession(device)
		}
	})
	device.connect.Store(&connect)
	device.workers.startTask(func() {
		if device.lastReceive.Load() != 0 || g.idleHandshakes.Wait(device.ctx) == nil {
			connect()
		}
	})
}

// mayRepeatHandshake charges idleHandshakes if the device has no connection and has not answered.
func (g *gateway) mayRepeatHandshake(device *ownedDevice) bool {
	return device.lastReceive.Load() != 0 || device.hasStreams() || g.idleHandshakes.Allow()
}

func (g *gateway) repeatConnect(device *ownedDevice, committed netip.AddrPort, claimedAt int64) {
	isDue := func(delay time.Duration) bool {
		return delay <= lastConnectDelay || delay <= lastUnansweredDelay && device.lastReceive.Load() == 0
	}
	for delay := firstConnectDelay; isDue(delay) && sleep.For(device.ctx, delay+rand.N(delay/4)) == nil; delay *= 2 {
		if !isDue(delay) || !g.mayRepeatHandshake(device) {
			continue
		}
		if lastReceive := device.lastReceive.Load(); lastReceive != 0 && lastReceive < claimedAt {
			// The client may have left during the claim, and forgotten this session.
			g.config.Server.RenewSession(device.address, netip.AddrPort{})
		} else {
			g.connectDevice(device, committed)
		}
	}
	if device.ctx.Err() != nil { // Connect may have raced with serveDevice's freeSession.
		g.freeSession(device)
	}
}

// getTrafficAge returns the time since the device's latest authenticated message, or 0 if there was none.
func (g *gateway) getTrafficAge(device *ownedDevice) time.Duration {
	lastReceive := device.lastReceive.Load()
	if lastReceive == 0 {
		return 0
	}
	return time.Duration(max(g.gate.getTime()-lastReceive, 1))
}

func (g *gateway) buildClaim(device *ownedDevice) shard.DeviceClaim {
	server := g.config.Server
	return shard.DeviceClaim{
		Device: device.device, Endpoint: server.GetEndpoint(device.address), IsFloating: server.UsesFloatingAddress(device.address), TrafficAge: g.getTrafficAge(device),
	}
}

// commitClaim fails if another gateway has a later message from the device. An adoption
// without traffic succeeds only if the device has not moved since it was listed.
func (g *gateway) commitClaim(device *ownedDevice, adopted *custody.DeviceOwner) (owner custody.DeviceOwner, err error) {
	if adopted == nil && !waitForSignal(device.ctx, device.activity) {
		return owner, device.ctx.Err()
	}
	for staleBefore := int64(0); ; {
		start := g.gate.getTime()
		claim := g.buildClaim(device)
		if adopted != nil && (claim.TrafficAge == 0 || device.lastReceive.Load() < staleBefore) {
			claim.TrafficAge, claim.ExpectedEpoch, claim.IsFloating = 0, adopted.Epoch, adopted.IsFloating
		}
		owner, err = g.service.ClaimDevice(device.ctx, claim)
		switch isFenced := errors.Is(err, shard.ErrFenced); {
		case isFenced && device.lastReceive.Load() > start: // The device sent here during the call.
		case err == nil, isFenced, sleep.For(device.ctx, retryInterval) != nil:
			return owner, err
		case claim.TrafficAge != 0:
			// The failed claim may have committed, or the owner may crash. A silent device then needs an adoption.
			select {
			case <-device.activity:
			case adopted = <-device.adoptions:
				staleBefore = start
			case <-device.ctx.Done():
				return owner, err
			}
		}
	}
}

// followEndpoint commits each change of the device's endpoint, for a successor to use, until ownership ends.
func (g *gateway) followEndpoint(device *ownedDevice, committed netip.AddrPort) error {
	for device.committedEndpoint.Store(new(committed)); waitForSignal(device.ctx, device.activity); device.committedEndpoint.Store(new(committed)) {
		if claim := g.buildClaim(device); claim.Endpoint.IsValid() && (claim.Endpoint != committed || claim.IsFloating != device.isFloating.Load()) {
			claim.ExpectedEpoch = device.epoch.Load()
			if _, err := g.service.ClaimDevice(device.ctx, claim); err == nil {
				committed = claim.Endpoint
				device.isFloating.Store(claim.IsFloating)
			} else if errors.Is(err, shard.ErrFenced) {
				return err
			}
		}
		_ = sleep.For(device.ctx, endpointCheckInterval)
	}
	return nil
}
