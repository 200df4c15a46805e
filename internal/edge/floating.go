package edge

import (
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file keeps a device that sends to the floating address with the holder of that address.
// A stock client roams to the source of any message, and never returns to its configured endpoint.

func (g *Gateway) announceFloatingAddress() {
	if g.isHolder = g.tunnel.HoldsFloatingAddress(); !g.isHolder {
		return
	}
	g.holderSeenAt = g.getTime()
	for _, name := range g.service.ListLiveGateways() {
		if name != g.config.Name && g.isFirstWorker() {
			g.service.NotifyGateway(name, shard.Notice{Kind: shard.NoticeFloatingHolder, Gateway: g.config.Name})
		}
	}
}

func (g *Gateway) handleHolderNotice(holder string) {
	if g.holderSeenAt = g.getTime(); !g.isHolder && !g.isOffering {
		g.offerDevicesToHolder(holder, g.listDevices())
	}
}

// offerDevicesToHolder asks holder for a handshake with each online device to which this gateway can no longer send, at idleHandshakeRate.
func (g *Gateway) offerDevicesToHolder(holder string, devices []*ownedDevice) {
	index := slices.IndexFunc(devices, func(device *ownedDevice) bool {
		return g.tunnel.UsesFloatingAddress(device.address) && g.countsAsLoad(device) && g.getTime().Sub(device.offeredAt) >= g.timing.TrialTimeout
	})
	if g.isOffering = index >= 0 && !g.isHolder; !g.isOffering {
		return
	}
	g.RunAfter(g.reserveIdleHandshake(), func() {
		device := devices[index]
		if endpoint := g.tunnel.GetEndpoint(device.address); endpoint.IsValid() && !device.IsEnded && !g.isHolder {
			g.service.NotifyGateway(holder, shard.Notice{Kind: shard.NoticeTryHandshake, Device: device.device, Endpoint: endpoint, IsFloating: true})
			device.offeredAt = g.getTime()
		}
		g.offerDevicesToHolder(holder, devices[index+1:])
	})
}

// connectEndpoint is Tunnel.Connect for a device whose last known message went to the floating address if isFloating.
func (g *Gateway) connectEndpoint(address netip.Addr, endpoint netip.AddrPort, isFloating bool) {
	if isFloating && g.getTime().Sub(g.holderSeenAt) < g.timing.HolderTimeout {
		g.tunnel.ConnectFromFloatingAddress(address, endpoint)
	} else {
		g.tunnel.Connect(address, endpoint)
	}
}
