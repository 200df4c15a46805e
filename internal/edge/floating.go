package edge

import (
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// This file keeps a device that sends to the floating address with the holder of that address.
// A stock client roams to the source of any message, and never returns to its configured endpoint.

const (
	holderNoticeInterval = 500 * time.Millisecond
	// If no gateway has held the address for holderTimeout, its devices get handshakes from the gateways' own addresses.
	holderTimeout = 7 * time.Second
)

func (g *gateway) announceFloatingAddress() {
	for sleep.For(g.ctx, holderNoticeInterval) == nil {
		isHolder := g.config.HoldsFloatingAddress()
		if g.isHolder.Store(isHolder); !isHolder {
			continue
		}
		g.holderSeenAt.Store(g.gate.getTime())
		for _, name := range g.service.ListLiveGateways() {
			if name != g.config.Name {
				g.service.NotifyGateway(name, shard.Notice{Kind: shard.NoticeFloatingHolder, Gateway: g.config.Name})
			}
		}
	}
}

// offerDevicesToHolder asks holder for a handshake with each online device to which this gateway can no longer send.
func (g *gateway) offerDevicesToHolder(holder string) {
	if g.holderSeenAt.Store(g.gate.getTime()); g.isHolder.Load() || !g.offerMutex.TryLock() {
		return
	}
	defer g.offerMutex.Unlock()
	for _, device := range g.listDevices() {
		if !g.isOnline(device) || !g.config.Server.UsesFloatingAddress(device.address) || time.Since(device.offeredAt) < trialTimeout {
			continue
		}
		if g.idleHandshakes.Wait(g.ctx) != nil || g.isHolder.Load() {
			return
		}
		if endpoint := g.config.Server.GetEndpoint(device.address); endpoint.IsValid() && device.ctx.Err() == nil {
			g.service.NotifyGateway(holder, shard.Notice{Kind: shard.NoticeTryHandshake, Device: device.device, Endpoint: endpoint, IsFloating: true})
			device.offeredAt = time.Now()
		}
	}
}

// connectEndpoint is tunnel.Server.Connect for a device whose last known message went to the floating address if isFloating.
func (g *gateway) connectEndpoint(address netip.Addr, endpoint netip.AddrPort, isFloating bool) {
	if isFloating && time.Duration(g.gate.getTime()-g.holderSeenAt.Load()) < holderTimeout {
		g.config.Server.ConnectFromFloatingAddress(address, endpoint)
	} else {
		g.config.Server.Connect(address, endpoint)
	}
}
