package controlplane

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"passvpn/internal/control"
	"passvpn/internal/fleet"
	"passvpn/internal/loop"
	"passvpn/internal/transport"
	"passvpn/internal/wire"
)

const (
	startupSubscribeInterval = 100 * time.Millisecond
	subscribeInterval        = time.Second
	fetchTimeout             = time.Second
)

// FollowerConfig describes a station's control plane.
type FollowerConfig struct {
	Loop    loop.Loop
	Network transport.Network
	// Store holds the last view across restarts.
	Store Store
	// Gateways names the gateways to ask, besides those in the registry.
	Gateways []string
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Follower keeps a node's part of the plan and the registry up to date. See
// control.ComputeStationUpdate for a station's part.
type Follower struct {
	*publisher
	config         FollowerConfig
	listUpstream   func() []string
	cache          *viewCache
	subscribeTimer loop.Timer
	fetchDeadline  time.Duration
	isApplying     bool
	// isPreferredSource selects the gateways to fetch from at once. Any other serves from fallbackTime on.
	isPreferredSource func(gateway string) bool
	// fallbackTime is fetchTimeout after the first notice of awaitedRevision.
	fallbackTime    time.Duration
	awaitedRevision uint64
	// needsFullUpdate is set after a difference did not apply.
	needsFullUpdate bool
}

// NewFollower loads the stored view, and starts to follow. It handles transport.ProtocolControl.
func NewFollower(config FollowerConfig) *Follower {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	follower := startFollower(config, newPublisher(config.Loop, control.NewView()), nil)
	follower.listUpstream = follower.ListGateways
	config.Network.SetHandler(transport.ProtocolControl, func(from transport.Peer, data []byte) {
		if received, isValid := follower.decodeMessage(data); isValid {
			follower.handleMessage(from, received)
		}
	})
	return follower
}

func startFollower(config FollowerConfig, target *publisher, listUpstream func() []string) *Follower {
	follower := &Follower{publisher: target, config: config, listUpstream: listUpstream, isPreferredSource: func(string) bool { return true }}
	follower.cache = &viewCache{loop: config.Loop, store: config.Store, logger: config.Logger}
	target.publishView(follower.cache.loadView())
	follower.subscribeTimer = config.Loop.NewTimer(follower.sendSubscriptions)
	follower.subscribeTimer.Reset(0)
	return follower
}

// ListGateways returns the configured and the registered gateways, sorted.
func (f *Follower) ListGateways() []string {
	names := slices.Clone(f.config.Gateways)
	for _, gateway := range f.GetRegistry().Gateways {
		names = append(names, gateway.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (f *Follower) sendSubscriptions() {
	subscription := wire.Encode(message{Kind: kindSubscribe, Revision: f.GetView().GetRevision()})
	for _, name := range f.listUpstream() {
		f.config.Network.Send(name, transport.ProtocolControl, transport.ClassUrgent, subscription)
	}
	if f.IsCurrent() {
		f.subscribeTimer.Reset(subscribeInterval)
	} else {
		f.subscribeTimer.Reset(startupSubscribeInterval)
	}
}

func (f *Follower) handleMessage(from transport.Peer, received message) {
	switch {
	case received.Kind != kindNotice && received.Kind != kindUpdate:
	case from.Role != fleet.RoleGateway || !slices.Contains(f.listUpstream(), from.Name):
		f.droppedCount.Add(1)
	case received.Kind == kindNotice:
		f.handleNotice(from.Name, received.Revision)
	case f.GetView().GetRevision() >= f.confirmedRevision:
		f.fetchDeadline = 0 // The log has overtaken the update.
	case f.isApplying:
		f.droppedCount.Add(1)
	default:
		f.applyUpdate(received.payload)
	}
}

func (f *Follower) handleNotice(gateway string, noticedRevision uint64) {
	revision, now := f.GetView().GetRevision(), f.config.Loop.Now()
	if noticedRevision < revision {
		// That gateway is behind, so it cannot confirm that this view is current.
		return
	}
	f.confirmRevision(noticedRevision)
	if noticedRevision == revision || f.isApplying || now < f.fetchDeadline {
		return
	}
	if revision >= f.awaitedRevision {
		f.awaitedRevision, f.fallbackTime = noticedRevision, now+fetchTimeout
	}
	if f.IsCurrent() && now < f.fallbackTime && !f.isPreferredSource(gateway) {
		return
	}
	if f.needsFullUpdate {
		revision = 0
	}
	f.fetchDeadline = now + fetchTimeout
	f.config.Network.Send(gateway, transport.ProtocolControl, transport.ClassUrgent, wire.Encode(message{Kind: kindFetch, Revision: revision}))
}

func (f *Follower) applyUpdate(encoded []byte) {
	f.isApplying = true
	view := f.GetView()
	var err error
	f.config.Loop.RunInBackground(func() { view, err = applyEncodedUpdate(view, encoded) }, func() {
		f.isApplying, f.needsFullUpdate = false, err != nil
		if err != nil {
			f.droppedCount.Add(1)
			f.config.Logger.Warn("a plan and registry update did not apply; requesting a full one", "error", err)
			return
		}
		f.fetchDeadline = 0
		f.publishView(view)
		f.cache.saveView(f.GetView())
		if f.GetView().GetRevision() < f.confirmedRevision {
			f.sendSubscriptions()
		}
	})
}

func applyEncodedUpdate(base control.View, encoded []byte) (control.View, error) {
	var update control.Update
	if _, err := wire.Decode(encoded, &update); err != nil {
		return control.View{}, err
	}
	return base.ApplyUpdate(update)
}
