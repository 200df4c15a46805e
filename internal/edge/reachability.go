package edge

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/fleet"
	"passvpn/internal/sleep"
)

// This file moves a device to a gateway that has a path to it. A NAT lets only the
// holder of the floating address through, and no gateway knows which one that is.

const (
	// searchDelay is the adopter's own time for a handshake. Each other gateway then gets searchInterval.
	searchDelay    = time.Second
	searchInterval = 700 * time.Millisecond
	// searchDuration outlasts the health checks that move a floating address.
	searchDuration = 15 * time.Second
	// trialTimeout ends an unanswered handshake before WireGuard would repeat it.
	trialTimeout = 4 * time.Second

	// Messages of unknown sessions are unauthenticated, so the work that they cause is limited.
	maxMisdirectedSources = 16384
	lookupInterval        = 500 * time.Millisecond
	failedLookupDelay     = time.Second
	// A device's last messages may arrive for inFlightDuration after it has moved away.
	inFlightDuration = time.Second
)

// searchForPath has the live gateways try a handshake in turn, until the device answers this one or another claims it.
func (g *gateway) searchForPath(device *ownedDevice, endpoint netip.AddrPort) {
	deadline, delay := time.Now().Add(searchDuration), searchDelay
	for turn := 1; sleep.For(device.ctx, delay) == nil; turn++ {
		if device.lastReceive.Load() != 0 || time.Now().After(deadline) {
			return
		}
		live := g.service.ListLiveGateways()
		g.service.ReportUnreachable(live[(slices.Index(live, g.config.Name)+turn)%len(live)], device.device, endpoint)
		delay = searchInterval
	}
}

// tryHandshake sends one initiation. An answer claims the device, as any authenticated message does.
func (g *gateway) tryHandshake(id fleet.DeviceID, endpoint netip.AddrPort) {
	registry := g.config.Registry()
	if registry == nil || registry.GetDevice(id) == nil {
		return
	}
	address, start := registry.GetDevice(id).Address, time.Now()
	g.trials.Store(address, start)
	g.config.Server.Connect(address, endpoint)
	_ = sleep.For(g.ctx, trialTimeout)
	if g.trials.CompareAndDelete(address, start) && g.getDevice(address) == nil {
		g.config.Server.Disconnect(address)
	}
}

// misdirectedSources collects the UDP addresses that send here on another gateway's session.
type misdirectedSources struct {
	mutex  sync.Mutex
	seenAt map[netip.AddrPort]time.Time
	// releasedAt has, by device ID, when this gateway's ownership last ended.
	releasedAt sync.Map
}

// HandleUnknownSession implements tunnel.SessionHandler.
func (g *gateway) HandleUnknownSession(source netip.AddrPort) {
	m := &g.misdirected
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.seenAt == nil {
		m.seenAt = map[netip.AddrPort]time.Time{}
	}
	if len(m.seenAt) < maxMisdirectedSources {
		m.seenAt[source] = time.Now()
	}
}

func (m *misdirectedSources) takeSources() (seenAt map[netip.AddrPort]time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	seenAt, m.seenAt = m.seenAt, nil
	return seenAt
}

// recoverMisdirectedDevices starts a handshake with each device whose committed endpoint
// sends here without a session. By itself, the client would wait for 15 s or more.
func (g *gateway) recoverMisdirectedDevices() {
	for delay := lookupInterval; sleep.For(g.ctx, delay) == nil; {
		seenAt := g.misdirected.takeSources()
		if delay = lookupInterval; seenAt == nil || g.config.Registry() == nil || !g.gate.isOpen() {
			continue
		}
		delay = failedLookupDelay
		for _, name := range g.service.ListLiveGateways() {
			owners, _ := g.service.ListDevices(g.ctx, name) // The client's next message repeats a failed lookup.
			for _, owner := range owners {
				if lastSeen, isSeen := seenAt[owner.Endpoint]; isSeen {
					delay = lookupInterval
					g.workers.startTask(func() { g.replaceSession(owner, lastSeen) })
				}
			}
		}
	}
}

// replaceSession starts a handshake with a device that used an unknown session at lastSeen, unless that is out of date.
func (g *gateway) replaceSession(owner custody.DeviceOwner, lastSeen time.Time) {
	if releasedAt, wasOwned := g.misdirected.releasedAt.Load(owner.Device); wasOwned && lastSeen.Sub(releasedAt.(time.Time)) < inFlightDuration {
		return
	}
	registry := g.config.Registry()
	if registry == nil || registry.GetDevice(owner.Device) == nil {
		return
	}
	if device := g.getDevice(registry.GetDevice(owner.Device).Address); device != nil {
		if device.lastReceive.Load() > int64(lastSeen.Sub(g.gate.start)) {
			return
		}
		// After crossed handshakes, the client has another gateway's keys although this session looks active.
		g.config.Server.Disconnect(device.address)
	}
	g.tryHandshake(owner.Device, owner.Endpoint)
}
