package edge

import (
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file moves a device to a gateway that has a path to it. A NAT lets only the
// holder of the floating address or of a load balancer's flow through.

// searchForPath has the live gateways try a handshake in turn, until the device answers this one or another claims it.
func (g *Gateway) searchForPath(device *ownedDevice, endpoint netip.AddrPort) {
	deadline, turn := g.getTime().Add(g.timing.SearchDuration), 0
	var askNextGateway func()
	askNextGateway = func() {
		if device.LastReceive.Load() != 0 || g.getTime().After(deadline) {
			return
		}
		if device.RunAfter(g.timing.SearchInterval, askNextGateway); g.mayRepeatHandshake(device) {
			turn++
			live := g.service.ListLiveGateways()
			notice := shard.Notice{Kind: shard.NoticeTryHandshake, Device: device.device, Endpoint: endpoint, IsFloating: device.claim.isFloating}
			g.service.NotifyGateway(live[(slices.Index(live, g.config.Name)+turn)%len(live)], notice)
		}
	}
	device.RunAfter(g.timing.SearchDelay, askNextGateway)
}

// tryHandshake sends one initiation. An answer claims the device, as any authenticated message does.
func (g *Gateway) tryHandshake(id fleet.DeviceID, endpoint netip.AddrPort, isFloating bool) {
	address, start := g.findDeviceAddress(id), g.getTime()
	if !address.IsValid() || g.group.getWorker(address) != g { // The registry may have changed since the worker was selected.
		return
	}
	g.trials[address] = start
	g.connectEndpoint(address, endpoint, isFloating)
	g.RunAfter(g.timing.TrialTimeout, func() {
		if !g.trials[address].Equal(start) {
			return
		}
		if delete(g.trials, address); g.getDevice(address) == nil && !g.tunnel.AwaitsConfirmation(address) {
			g.tunnel.Disconnect(address)
		}
	})
}
