package controlplane

import (
	"cmp"
	"hash/crc32"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	startupSubscribeInterval = 100 * time.Millisecond
	subscribeInterval        = time.Second
	fetchTimeout             = time.Second
	// Repeating the fetch of a large plan too early slows the one in progress.
	fetchTimeoutPerContact = 6 * time.Microsecond
	// A follower subscribes to this many gateways that answer, whatever the size of the cluster.
	liveSourceCount = 3
	sourceLifetime  = 2500 * time.Millisecond
	// maxQueuedUpdates bounds the updates that wait while another is applied.
	maxQueuedUpdates = 64
)

// FollowerConfig describes a station's control plane.
type FollowerConfig struct {
	// Name spreads the followers over the gateways.
	Name    string
	Loop    loop.Loop
	Network transport.Network
	// Store holds the last view across restarts.
	Store Store
	// MarkStore, unless nil, holds the last traffic mark.
	MarkStore Store
	// Gateways names the gateways to ask, besides those in the registry.
	Gateways []string
	// RestoredGeneration is that of the cluster's last restore when Gateways was written, or 0.
	RestoredGeneration uint64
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
	mark           markFile
	subscribeTimer loop.Timer
	fetchDeadline  time.Duration
	isApplying     bool
	// isPreferredSource selects the gateways to fetch from at once. Any other serves from fallbackTime on.
	isPreferredSource func(gateway string) bool
	// fallbackTime is one fetch timeout after the first notice of awaitedRevision.
	fallbackTime    time.Duration
	awaitedRevision uint64
	// needsFullUpdate is set after a difference did not apply.
	needsFullUpdate bool
	// sources are the gateways of the last round of subscriptions.
	sources []string
	// sourceExpiry holds when each gateway stops counting as one that answers.
	sourceExpiry map[string]time.Duration
	roundCount   int
	// fetchSource is the gateway that has yet to answer the fetch fetchNumber, or "".
	fetchSource  string
	fetchNumber  uint64
	updates      []message
	acceptsPush  bool
	confirmation confirmation
	// summary applies while the view is below summaryRevision.
	summary         planSummary
	summaryRevision uint64
}

// NewFollower loads the stored view, and starts to follow. It handles transport.ProtocolControl.
func NewFollower(config FollowerConfig) *Follower {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	follower := startFollower(config, newPublisher(config.Loop, control.NewView()), nil)
	follower.acceptsPush, follower.cache.storedChange = true, follower.GetRegistry().GetLastChange().ComputeID()
	if config.MarkStore != nil {
		follower.mark.loadMark()
	}
	follower.cache.onChangeStored = func() { follower.subscribeTimer.Reset(0) }
	follower.listUpstream, follower.sources = follower.ListGateways, follower.ListGateways()
	config.Network.SetHandler(transport.ProtocolControl, func(from transport.Peer, data []byte) {
		if received, isValid := follower.decodeMessage(data); isValid {
			follower.handleMessage(from, received)
		}
	})
	return follower
}

func startFollower(config FollowerConfig, target *publisher, listUpstream func() []string) *Follower {
	follower := &Follower{publisher: target, config: config, listUpstream: listUpstream, isPreferredSource: func(string) bool { return true }}
	follower.sourceExpiry, follower.mark.config = map[string]time.Duration{}, &follower.config
	follower.cache = &viewCache{loop: config.Loop, store: config.Store, logger: config.Logger}
	target.publishView(follower.cache.loadView())
	var loggedVersion uint64
	target.OnChange(func() {
		if version := target.GetPlan().GetVersion(); version != loggedVersion {
			loggedVersion = version
			config.Logger.Info("plan changed", "version", version, "contact_count", target.GetPlan().CountContacts())
		}
	})
	follower.subscribeTimer = config.Loop.NewTimer(follower.sendSubscriptions)
	follower.subscribeTimer.Reset(0)
	config.Network.OnDisconnect(func(peer transport.Peer) { follower.endFetch(peer.Name) })
	return follower
}

// ListGateways returns the configured and the registered gateways, sorted, without those that were removed.
func (f *Follower) ListGateways() []string {
	names := slices.DeleteFunc(slices.Clone(f.config.Gateways), f.IsRemoved)
	for _, gateway := range f.GetRegistry().Gateways {
		names = append(names, gateway.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsRemoved reports whether name is retired. A restore that is later than the view may have brought a configured gateway back.
func (f *Follower) IsRemoved(name string) bool {
	registry := f.GetRegistry()
	isRestored := fleet.GetGeneration(registry.Version) < f.config.RestoredGeneration && slices.Contains(f.config.Gateways, name)
	return !isRestored && slices.Contains(registry.RetiredNames, name)
}

// ListSources returns the gateways that this node follows: liveSourceCount that answer, or else all.
func (f *Follower) ListSources() []string { return f.sources }

// selectSources splits the gateways, in an order of this node's own, after the last live source that it needs.
func (f *Follower) selectSources() (sources, others []string) {
	names := f.listUpstream()
	offset := int(crc32.ChecksumIEEE([]byte(f.config.Name)) % uint32(max(len(names), 1)))
	names = slices.Concat(names[offset:], names[:offset])
	if index := slices.IndexFunc(names, f.isPreferredSource); index > 0 {
		names[0], names[index] = names[index], names[0]
	}
	liveCount := 0
	for index, name := range names {
		if liveCount == liveSourceCount {
			return names[:index], names[index:]
		}
		if f.config.Loop.Now() < f.sourceExpiry[name] {
			liveCount++
		}
	}
	return names, nil
}

func (f *Follower) sendSubscriptions() {
	subscription := wire.Encode(message{
		Kind: kindSubscribe, Revision: f.GetView().GetRevision(), SoftwareVersion: fleet.GetSoftwareVersion(), AcceptsPush: f.acceptsPush, SentAt: f.config.Loop.Now(),
		Change: f.cache.storedChange, TrafficMark: f.mark.latest,
	})
	var others []string
	// Each round also asks one of the others, because all sources may be cut off from the control group.
	if f.sources, others = f.selectSources(); len(others) > 0 {
		f.roundCount++
		others = others[f.roundCount%len(others):][:1]
	}
	names := slices.Concat(f.sources, others)
	if f.fetchSource != "" && !slices.Contains(names, f.fetchSource) {
		names = append(names, f.fetchSource)
	}
	for _, name := range names {
		f.config.Network.Send(name, transport.ProtocolControl, transport.ClassUrgent, subscription)
	}
	if f.IsCurrent() && !f.IsConfirmationPending() {
		f.subscribeTimer.Reset(subscribeInterval)
	} else {
		f.subscribeTimer.Reset(startupSubscribeInterval)
	}
}

func (f *Follower) handleMessage(from transport.Peer, received message) {
	switch {
	case received.Kind != kindNotice && received.Kind != kindUpdate && received.Kind != kindLogRequest:
	case from.Role != fleet.RoleGateway || !slices.Contains(f.listUpstream(), from.Name):
		f.droppedCount.Add(1)
	case received.Kind == kindLogRequest:
		f.sendStationLog(from.Name, received.Revision)
	case received.Kind == kindNotice:
		f.handleNotice(from.Name, received)
	default:
		if received.FetchNumber == f.fetchNumber || received.FetchNumber == 0 && received.Revision == 0 {
			f.endFetch(from.Name)
		}
		if len(f.updates) == maxQueuedUpdates {
			f.droppedCount.Add(1)
			return
		}
		if f.updates = append(f.updates, received); !f.isApplying {
			f.applyNextUpdate()
		}
	}
}

// endFetch permits a new fetch, if gateway has the one in progress.
func (f *Follower) endFetch(gateway string) {
	if gateway == f.fetchSource {
		f.fetchSource, f.fetchDeadline = "", 0
	}
}

func (f *Follower) handleNotice(gateway string, notice message) {
	revision, now := f.GetView().GetRevision(), f.config.Loop.Now()
	if notice.Revision <= revision {
		f.endFetch(gateway)
	}
	if notice.Revision < revision {
		// That gateway is behind, so it cannot confirm that this view is current.
		return
	}
	// A reply that is retransmitted twice takes this long.
	replyTime := 3 * transport.GetBaseRoundTrip(f.config.Network, gateway)
	timeout := fetchTimeout + time.Duration(notice.ContactCount)*fetchTimeoutPerContact + replyTime
	f.sourceExpiry[gateway] = now + sourceLifetime + replyTime
	f.confirmRevision(notice.Revision)
	f.mark.recordMark(notice.TrafficMark)
	f.recordConfirmation(notice)
	f.recordSummary(notice)
	// Another gateway would send a second copy of an update that may only be slow.
	isFetchingElsewhere := gateway != f.fetchSource && now < f.sourceExpiry[f.fetchSource]
	if notice.Revision == revision || f.isApplying || now < f.fetchDeadline || isFetchingElsewhere {
		return
	}
	if revision >= f.awaitedRevision {
		f.awaitedRevision, f.fallbackTime = notice.Revision, now+timeout
	}
	// A gateway that has skipped this revision would send the whole view.
	index, hasBase := slices.BinarySearch(notice.BaseRevisions, revision)
	if now < f.fallbackTime && (index > 0 && !hasBase || f.IsCurrent() && !f.isPreferredSource(gateway)) {
		return
	}
	if f.needsFullUpdate {
		revision = 0
	}
	if f.fetchDeadline = now + timeout; gateway != f.fetchSource {
		f.fetchSource, f.fetchNumber = gateway, f.fetchNumber+1
	}
	f.config.Network.Send(gateway, transport.ProtocolControl, transport.ClassUrgent, wire.Encode(message{Kind: kindFetch, Revision: revision, FetchNumber: f.fetchNumber}))
}

// applyNextUpdate skips the updates that another update or the log has overtaken.
func (f *Follower) applyNextUpdate() {
	revision := f.GetView().GetRevision()
	for len(f.updates) > 0 {
		next := f.updates[0]
		f.updates = slices.Delete(f.updates, 0, 1)
		if len(next.body) > 0 && revision < next.Revision && (next.BaseRevision == 0 || next.BaseRevision == revision) {
			f.applyUpdate(next.body)
			return
		}
	}
	if revision < f.confirmedRevision && f.fetchSource == "" && !f.needsFullUpdate {
		f.sendSubscriptions()
	}
}

func (f *Follower) applyUpdate(encoded []byte) {
	f.isApplying = true
	view := f.received
	var err error
	var hasContent bool
	f.config.Loop.RunInBackground(func() { view, hasContent, err = applyEncodedUpdate(view, encoded) }, func() {
		f.isApplying, f.needsFullUpdate = false, err != nil
		if err != nil {
			f.droppedCount.Add(1)
			f.config.Logger.Warn("a plan and registry update did not apply; requesting a full one", "error", err)
		} else if f.publishView(view); hasContent {
			f.cache.saveView(f.received)
		}
		f.applyNextUpdate()
	})
}

// applyEncodedUpdate reports in hasContent whether a record or a contact changed.
func applyEncodedUpdate(base control.View, encoded []byte) (view control.View, hasContent bool, err error) {
	var update control.Update
	if _, err := wire.Decode(encoded, &update); err != nil {
		return view, false, err
	}
	view, err = base.ApplyUpdate(update)
	return view, len(update.Plan.Changes) > 0 || !reflect.ValueOf(update.Registry).IsZero() || update.UTCOffset != base.Registry.UTCOffset, err
}
