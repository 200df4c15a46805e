package edge

import (
	"net/netip"
	"sync"
	"time"

	"passvpn/internal/fleet"
	"passvpn/internal/sleep"
)

// This file recovers a misdirected device: one that sends to this gateway on a WireGuard session that is unknown here.

const (
	// Messages of unknown sessions are unauthenticated, so the work that they cause is limited.
	maxMisdirectedSources = 16384
	localCheckInterval    = 50 * time.Millisecond
	lookupInterval        = 500 * time.Millisecond
	failedLookupDelay     = time.Second
	// A device's messages may arrive for inFlightDuration after it has changed its gateway or session.
	inFlightDuration = 400 * time.Millisecond
)

// sourceSet collects UDP addresses, each with the time of its latest message. It is safe for concurrent use.
type sourceSet struct {
	mutex  sync.Mutex
	seenAt map[netip.AddrPort]time.Time
}

func (s *sourceSet) addSource(source netip.AddrPort, seenAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.seenAt == nil {
		s.seenAt = map[netip.AddrPort]time.Time{}
	}
	if len(s.seenAt) < maxMisdirectedSources {
		s.seenAt[source] = seenAt
	}
}

func (s *sourceSet) takeSources() (seenAt map[netip.AddrPort]time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seenAt, s.seenAt = s.seenAt, nil
	return seenAt
}

// HandleUnknownSession implements tunnel.SessionHandler.
func (g *gateway) HandleUnknownSession(source netip.AddrPort) {
	g.misdirected.addSource(source, time.Now())
}

// releasedSession describes a session that this gateway removed. Its endpoint may never have been committed.
type releasedSession struct {
	device     fleet.DeviceID
	endpoint   netip.AddrPort
	releasedAt time.Time
}

func (g *gateway) releaseSession(device *ownedDevice) {
	if endpoint := g.config.Server.GetEndpoint(device.address); endpoint.IsValid() {
		g.releases.Store(device.address, releasedSession{device.device, endpoint, time.Now()})
	}
	g.config.Server.Disconnect(device.address)
}

// recoverMisdirectedDevices starts a handshake with each current or former device of this
// gateway that sends here on an unknown session. By itself, the client would wait for 15 s or more.
func (g *gateway) recoverMisdirectedDevices() {
	handshakeAt := map[netip.AddrPort]time.Time{}
	for sleep.For(g.ctx, localCheckInterval) == nil {
		seenAt := g.misdirected.takeSources()
		if seenAt == nil || !g.gate.isOpen() {
			continue
		}
		for endpoint, start := range handshakeAt {
			if time.Since(start) < inFlightDuration {
				delete(seenAt, endpoint)
			} else {
				delete(handshakeAt, endpoint)
			}
		}
		for _, device := range g.listDevices() {
			endpoint := g.config.Server.GetEndpoint(device.address)
			// After crossed handshakes, the client has another gateway's keys although this session looks active.
			if lastSeen, isSeen := seenAt[endpoint]; isSeen && device.lastReceive.Load() < int64(lastSeen.Sub(g.gate.start)) {
				g.config.Server.RenewSession(device.address)
				handshakeAt[endpoint] = time.Now()
			}
			delete(seenAt, endpoint)
		}
		for _, value := range g.releases.Range {
			released := value.(releasedSession)
			if lastSeen := seenAt[released.endpoint]; lastSeen.Sub(released.releasedAt) < inFlightDuration {
				delete(seenAt, released.endpoint)
			} else {
				g.workers.startTask(func() { g.tryHandshake(released.device, released.endpoint) })
				handshakeAt[released.endpoint] = time.Now()
			}
		}
		for source, lastSeen := range seenAt {
			g.unidentified.addSource(source, lastSeen)
		}
	}
}

// lookUpMisdirectedDevices does the same for other gateways' devices, by their committed endpoints.
func (g *gateway) lookUpMisdirectedDevices() {
	for delay := lookupInterval; sleep.For(g.ctx, delay) == nil; {
		seenAt, registry := g.unidentified.takeSources(), g.config.Registry()
		if delay = lookupInterval; seenAt == nil || registry == nil {
			continue
		}
		delay = failedLookupDelay
		for _, name := range g.service.ListLiveGateways() {
			owners, _ := g.service.ListDevices(g.ctx, name) // The client's next message repeats a failed lookup.
			for _, owner := range owners {
				record := registry.GetDevice(owner.Device)
				if _, isSeen := seenAt[owner.Endpoint]; isSeen && record != nil && g.getDevice(record.Address) == nil {
					delay = lookupInterval
					g.workers.startTask(func() { g.tryHandshake(owner.Device, owner.Endpoint) })
				}
			}
		}
	}
}
