package edge

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file moves a device to a gateway that has a path to it. A NAT lets only the
// holder of the floating address or of a load balancer's flow through.

const (
	// searchDelay is the adopter's own time for a handshake. Each other gateway then gets searchInterval.
	searchDelay    = time.Second
	searchInterval = 700 * time.Millisecond
	// searchDuration outlasts the health checks that move a floating address.
	searchDuration = 15 * time.Second
	// trialTimeout ends an unanswered handshake before WireGuard would repeat it.
	trialTimeout = 4 * time.Second
)

// searchForPath has the live gateways try a handshake in turn, until the device answers this one or another claims it.
func (g *gateway) searchForPath(device *ownedDevice, endpoint netip.AddrPort) {
	deadline, delay := time.Now().Add(searchDuration), searchDelay
	for turn := 1; sleep.For(device.ctx, delay) == nil; {
		if device.lastReceive.Load() != 0 || time.Now().After(deadline) {
			return
		}
		if delay = searchInterval; !g.mayRepeatHandshake(device) {
			continue
		}
		live := g.service.ListLiveGateways()
		notice := shard.Notice{Kind: shard.NoticeTryHandshake, Device: device.device, Endpoint: endpoint, IsFloating: device.isFloating.Load()}
		g.service.NotifyGateway(live[(slices.Index(live, g.config.Name)+turn)%len(live)], notice)
		turn++
	}
}

// tryHandshake sends one initiation. An answer claims the device, as any authenticated message does.
func (g *gateway) tryHandshake(id fleet.DeviceID, endpoint netip.AddrPort, isFloating bool) {
	address := g.findDeviceAddress(id)
	if !address.IsValid() {
		return
	}
	start := time.Now()
	g.trials.Store(address, start)
	g.connectEndpoint(address, endpoint, isFloating)
	_ = sleep.For(g.ctx, trialTimeout)
	if g.trials.CompareAndDelete(address, start) && g.getDevice(address) == nil && !g.config.Server.AwaitsConfirmation(address) {
		g.config.Server.Disconnect(address)
	}
}
