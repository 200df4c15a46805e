package edge

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/handover"
	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file reconciles ownership after each pause or change of the live gateways, and periodically.

const maxPendingAdoptions = 256

type ownershipMonitor struct {
	ticker   loop.Timer
	registry *fleet.Registry
	// known also keeps gateways that have left the registry, since they may still own devices.
	known                    map[string]bool
	live, presumed           []string
	suspicions               handover.SuspicionTable
	nextReconcile, settledAt time.Time
	liveChangedAt            time.Time
	hadQuorum                bool
	// takeover and verification are those of the latest runs, or nil. verifiedSuspension is the suspension that the latter ends.
	takeover, verification *lifetime.Scope
	verifiedSuspension     int64
}

func (g *Gateway) startMonitor() {
	m := &g.monitor
	m.known, m.suspicions = map[string]bool{}, handover.NewSuspicionTable(handover.SuspicionConfig{
		MinTakeoverDelay: g.timing.MinTakeoverDelay, MaxTakeoverDelay: g.timing.MaxTakeoverDelay, FlapMemory: g.timing.FlapMemory,
	})
	main := g.config.MainLoop
	if main != nil {
		recordTick := func() { g.gate.RecordTick(g.config.GetSilenceAllowance()) }
		main.Post(func() { loop.StartTicker(main, 2*g.timing.MonitorInterval, recordTick) })
	}
	m.ticker = g.StartTicker(g.timing.MonitorInterval, func() {
		if main == nil {
			g.gate.RecordTick(0)
		}
		g.monitorOwnership()
		if g.releaseWithheldOutput(); g.isFirstWorker() {
			g.shareSessions()
		}
	})
	g.RunAtEnd(m.stopRuns)
}

func (m *ownershipMonitor) stopRuns() {
	m.takeover.EndLifetime()
	m.verification.EndLifetime()
}

func (g *Gateway) monitorOwnership() {
	m, now := &g.monitor, g.getTime()
	if g.gate.IsStalled() {
		return
	}
	if pause := g.gate.TakePause(); pause > 0 {
		g.logChange("verifying the ownership of devices after a pause", "pause", pause)
		m.nextReconcile, m.settledAt = time.Time{}, now.Add(g.timing.SettleDuration)
	}
	previousRegistry := m.registry
	if current := g.config.Registry(); current == nil {
		return
	} else if current != m.registry {
		g.removeRevokedDevices(current)
		if m.registry == nil || m.registry.GetGrantRevision() != current.GetGrantRevision() {
			g.resetDeniedStreams(current)
		}
		m.registry = current
		for _, record := range current.Gateways {
			m.known[record.Name] = true
		}
	}
	previousLive, previousPresumed := m.live, m.presumed
	m.live = g.service.ListLiveGateways()
	m.presumed = m.suspicions.ListPresumedLive(now, m.live)
	hasQuorum, hasLiveChanged := m.hadQuorum, !slices.Equal(m.live, previousLive)
	if hasLiveChanged || m.registry != previousRegistry {
		hasQuorum = m.registry.CountShards() > 0 && m.registry.HasQuorum(m.live)
	}
	if hasLiveChanged {
		m.liveChangedAt = now
		g.logChange("the live gateways changed", "gateways", m.live)
	}
	if !m.hadQuorum {
		m.nextReconcile, m.settledAt = time.Time{}, now.Add(g.timing.SettleDuration)
	}
	switch {
	case !hasQuorum && m.hadQuorum:
		m.stopRuns()
		g.gate.SuspendTransmission()
	case !hasQuorum, !hasLiveChanged && slices.Equal(m.presumed, previousPresumed) && now.Before(m.nextReconcile):
	case now.Before(m.settledAt):
		m.takeover.EndLifetime()
		m.nextReconcile = m.settledAt
		g.startVerification()
	default:
		m.nextReconcile = now.Add(g.timing.VerifyInterval)
		g.startVerification()
		g.startTakeover()
	}
	m.hadQuorum = hasQuorum
}

// logChange logs what all workers observe.
func (g *Gateway) logChange(message string, attributes ...any) {
	if g.isFirstWorker() && g.config.Logger != nil {
		g.config.Logger.Info(message, attributes...)
	}
}

// startTakeover adopts this gateway's share of the devices of the known gateways that are not presumed live.
func (g *Gateway) startTakeover() {
	m, run := &g.monitor, &lifetime.Scope{Loop: g.Loop}
	m.takeover.EndLifetime()
	m.takeover = run
	for _, name := range slices.Sorted(maps.Keys(m.known)) {
		if live := m.live; !slices.Contains(m.presumed, name) {
			run.RepeatUntilSuccess(g.timing.RetryInterval, func(done func(error)) { g.takeOverDevices(run, name, live, done) })
		}
	}
}

func (g *Gateway) takeOverDevices(run *lifetime.Scope, absent string, live []string, done func(error)) {
	var share []custody.DeviceOwner
	selectShare := func(owners []custody.DeviceOwner) {
		share = append(share, slices.DeleteFunc(owners, func(owner custody.DeviceOwner) bool { return live[int(owner.Device)%len(live)] != g.config.Name })...)
	}
	adoptAsSuccessor := func(owners []custody.DeviceOwner) {
		g.adoptDevices(run, slices.DeleteFunc(owners, func(owner custody.DeviceOwner) bool {
			address := g.findDeviceAddress(owner.Device)
			return !address.IsValid() || g.group.getWorker(address) != g || handover.SelectSuccessor(address, absent, live) != g.config.Name
		}), func() {})
	}
	// A device's successor is where its client goes by itself. The complete list, which waits for the slowest shard, covers what the
	// successors miss. That list waits for their claims, or most devices would be claimed twice.
	g.service.VisitDevices(absent, false, adoptAsSuccessor, func(error) {
		g.adoptDevices(run, nil, func() {
			run.RunAfter(g.timing.SettleDuration, func() {
				g.service.VisitDevices(absent, true, selectShare, func(err error) { g.adoptDevices(run, share, func() { done(err) }) })
			})
		})
	})
}

// startVerification replaces the run in progress, unless that will end the current suspension. Otherwise
// gateways that keep leaving and returning would keep this one suspended.
func (g *Gateway) startVerification() {
	m, suspendedAt := &g.monitor, g.gate.GetSuspension()
	if suspendedAt != 0 && suspendedAt == m.verifiedSuspension {
		return
	}
	run := &lifetime.Scope{Loop: g.Loop}
	m.verification.EndLifetime()
	m.verification, m.verifiedSuspension = run, suspendedAt
	run.RepeatUntilSuccess(g.timing.RetryInterval, func(done func(error)) { g.verifyOwnership(run, suspendedAt, done) })
}

// verifyOwnership fences the devices that have moved, ends the suspension that
// began at suspendedAt, and adopts the devices that an earlier process of this gateway owned.
func (g *Gateway) verifyOwnership(run *lifetime.Scope, suspendedAt int64, done func(error)) {
	unverified := map[fleet.DeviceID]*ownedDevice{}
	for _, device := range g.devices.Iterate {
		if device.isClaimed() {
			unverified[device.device] = device
		}
	}
	var owners []custody.DeviceOwner
	g.service.VisitDevices(g.config.Name, true, func(listed []custody.DeviceOwner) {
		owners = append(owners, listed...)
		for _, owner := range listed {
			if device := unverified[owner.Device]; device != nil && device.epoch == owner.Epoch && !run.IsEnded {
				device.VerifiedSuspension.Store(suspendedAt)
				delete(unverified, owner.Device)
			}
		}
	}, func(err error) {
		if err == nil && !run.IsEnded {
			for _, id := range slices.Sorted(maps.Keys(unverified)) {
				unverified[id].endPeer(shard.ErrFenced)
			}
			g.gate.EndSuspension(suspendedAt)
		}
		g.adoptDevices(run, owners, func() { done(err) })
	})
}

// adoptDevices limits the claims in flight, so that a slow takeover ends with run if the owner returns.
// Unless run ends first, it calls done once these and all earlier adoptions have started.
func (g *Gateway) adoptDevices(run *lifetime.Scope, owners []custody.DeviceOwner, done func()) {
	for _, owner := range owners {
		g.adoptionSlots.AcquireSlots(run, 1, func(free func()) {
			device := g.addDevice(g.config.Registry().GetDevice(owner.Device), &owner)
			if device == nil || device.isClaimed() {
				free()
				return
			}
			device.onClaim = append(device.onClaim, free)
			device.RunAtEnd(free)
			run.RunAtEnd(free)
		})
	}
	g.adoptionSlots.AcquireSlots(run, 0, func(func()) { done() })
}

func (g *Gateway) removeRevokedDevices(registry *fleet.Registry) {
	for _, device := range g.listDevices() {
		if record := registry.GetDevice(device.device); record == nil || record.IsRevoked || record.Address != device.address {
			device.endPeer(shard.ErrRevoked)
		}
	}
}
