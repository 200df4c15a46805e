package edge

import (
	"log/slog"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialoffer"
	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file finds a peer's connections in custody: all of them for a new peer, and again for each segment that has none.

const (
	maxPacedRebuilds  = 128
	maxPromptRebuilds = 512
	maxPrefetchCount  = 32
	maxLookupCount    = 256
)

// recovery is a peer's state of lookups and rebuilds.
type recovery struct {
	// unknownFlows wait for a lookup. tcp bounds their number.
	unknownFlows    []*tcp.Request
	isLookupRunning bool
	// deferred has the connections that rebuildDeferred will serve. No dial may use their flows.
	deferred      []recordedConnection
	deferredFlows map[tcp.Flow]bool
	isPacing      bool
	// prompt has the streams that attachNextPrompt will attach.
	prompt []*stream
}

// recordedConnection is an established connection that custody has listed.
type recordedConnection struct {
	stream fleet.StreamID
	record tcp.Record
	// mayBeHalfOpen says that custody has no proof that a payload has accepted the connection.
	mayBeHalfOpen bool
	class         dialoffer.Class
}

func (p *peer) isDeferred(flow tcp.Flow) bool { return p.recovery.deferredFlows[flow] }

func (p *peer) handleUnknownFlow(request *tcp.Request) {
	if r := &p.recovery; !p.resolveListedFlow(request) {
		if r.unknownFlows = append(r.unknownFlows, request); !r.isLookupRunning {
			r.isLookupRunning = true
			p.RunAfter(0, p.resolveUnknownFlows)
		}
	}
}

// acquireSlots is that of slots, which are freed after Timing.MaxSlotDuration at the latest.
func (p *peer) acquireSlots(slots *lifetime.SlotPool, count int, start func(free func())) {
	slots.AcquireSlots(&p.Scope, count, func(free func()) {
		timer := p.Loop.NewTimer(free)
		timer.Reset(p.timing.MaxSlotDuration)
		start(func() {
			timer.Stop()
			free()
		})
	})
}

// lookUpConnections passes visit the peer's connections. A device's come as each shard answers, so that a slow shard delays only its own.
// Neither callback runs after the end of the peer.
func (p *peer) lookUpConnections(visit func([]custody.StreamInfo), done func(error)) {
	p.acquireSlots(&p.edge.lookupSlots, 1, func(free func()) {
		p.edge.service.VisitConnections(p.device, true, func(infos []custody.StreamInfo) {
			if !p.IsEnded {
				visit(infos)
			}
		}, func(err error) {
			if free(); !p.IsEnded {
				done(err)
			}
		})
	})
}

// prefetchConnections overlaps a lookup with a slow claim, which saves a commit's duration between distant gateways.
func (p *peer) prefetchConnections() {
	// If the claim is slow because of the load, a second lookup would raise that. So each holds a slot for Timing.MaxSlotDuration.
	if slots := &p.edge.lookupSlots; p.isClaimed() || slots.FreeCount <= maxLookupCount-maxPrefetchCount {
		return
	}
	// recoverConnections repeats the lookup, and paces the streams that wait for a pass.
	isWaiting := func(info custody.StreamInfo) bool { return info.State == custody.StateQueued && info.SavedBytes > 0 }
	p.acquireSlots(&p.edge.lookupSlots, 1, func(func()) {
		p.edge.service.VisitConnections(p.device, false, func(infos []custody.StreamInfo) {
			p.runAfterClaim(func() { p.rebuildConnections(slices.DeleteFunc(infos, isWaiting), false, nil) })
		}, func(error) {})
	})
}

// recoverConnections rebuilds all connections of a new peer, since one that only receives stays silent.
func (p *peer) recoverConnections() {
	rebuild := func(infos []custody.StreamInfo) {
		p.rebuildConnections(infos, !p.isPayload() && len(p.recovery.unknownFlows) == 0, nil)
	}
	p.RepeatUntilSuccess(p.timing.RetryInterval, func(done func(error)) {
		p.lookUpConnections(rebuild, func(err error) {
			if err == nil || !p.isPayload() { // A payload's committed handshakes precede all new dials.
				p.isListed = true
				lifetime.RunCallbacks(&p.onListing)
				p.routeOffers()
			}
			if done(err); err == nil {
				p.resolveUnknownFlows()
			}
		})
	})
}

// resolveUnknownFlows answers all waiting requests with one lookup at a time.
func (p *peer) resolveUnknownFlows() {
	r := &p.recovery
	r.unknownFlows = slices.DeleteFunc(r.unknownFlows, p.resolveListedFlow)
	coveredCount := len(r.unknownFlows) // A later request may belong to a connection that the lookup misses.
	if r.isLookupRunning = coveredCount > 0; !r.isLookupRunning {
		return
	}
	isRecorded := map[tcp.Flow]bool{}
	p.lookUpConnections(func(infos []custody.StreamInfo) { p.rebuildConnections(infos, false, isRecorded) }, func(err error) {
		for _, request := range r.unknownFlows[:coveredCount] {
			if err == nil && !isRecorded[request.Flow] {
				p.edge.counters[unknownFlowResets]++
				request.Reset()
			}
			request.Ignore()
		}
		r.unknownFlows = slices.Delete(r.unknownFlows, 0, coveredCount)
		p.RunAfter(p.timing.RetryInterval, p.resolveUnknownFlows)
	})
}

// resolveListedFlow returns true if an earlier lookup has found the request's flow. The peer is active, so none of its rebuilds stays deferred.
func (p *peer) resolveListedFlow(request *tcp.Request) bool {
	if p.isDeferred(request.Flow) {
		for _, connection := range p.takeDeferred(len(p.recovery.deferred)) {
			p.startRebuild(connection, nil)
		}
	}
	isReserved := p.isReserved(request.Flow)
	if isReserved {
		request.Ignore()
	}
	return isReserved
}

// rebuildConnections serves the peer's established connections among infos, and adds all of its recorded flows to isRecorded,
// unless that is nil. If isPaced is set, the streams that wait for a pass follow later.
func (p *peer) rebuildConnections(infos []custody.StreamInfo, isPaced bool, isRecorded map[tcp.Flow]bool) {
	if len(infos) > 0 {
		p.startHandshake()
	}
	r := &p.recovery
	for index := range infos {
		info := &infos[index]
		record, err := tcp.DecodeRecord(info.Connection)
		if err != nil {
			slog.Warn("cannot decode connection record", "stream", info.ID, "error", err)
		}
		if err != nil || record.Flow.Peer.Addr() != p.address {
			continue
		}
		if isRecorded != nil {
			isRecorded[record.Flow] = true
		}
		switch {
		case !info.IsEstablished:
		case isPaced && info.State == custody.StateQueued:
			r.deferred, r.deferredFlows[record.Flow] = append(r.deferred, recordedConnection{stream: info.ID, record: record}), true
		default:
			mayBeHalfOpen := p.isPayload() && record.IsActive && info.SavedBytes == 0 && info.ReplyDeliveredBytes == 0
			p.startRebuild(recordedConnection{info.ID, record, mayBeHalfOpen, dialoffer.BuildClass(&info.Spec)}, nil)
		}
	}
	if !r.isPacing {
		p.rebuildDeferred()
	}
}

func (p *peer) takeDeferred(maxCount int) (taken []recordedConnection) {
	r := &p.recovery
	count := min(len(r.deferred), maxCount)
	if taken, r.deferred = r.deferred[:count], r.deferred[count:]; len(r.deferred) == 0 {
		r.deferred = nil
	}
	return taken
}

// rebuildDeferred limits the commits in flight for all peers together, so that a takeover of
// thousands of idle connections does not delay live passes. A segment from the peer bypasses it.
func (p *peer) rebuildDeferred() {
	count := min(len(p.recovery.deferred), maxPacedRebuilds/4)
	if p.recovery.isPacing = count > 0; count == 0 {
		return
	}
	p.acquireSlots(&p.edge.rebuildSlots, count, func(free func()) {
		batch, next := p.takeDeferred(count), p.Loop.NewTimer(p.rebuildDeferred)
		next.Reset(p.timing.MaxSlotDuration)
		pendingCount := len(batch) + 1
		finishCommit := func() {
			if pendingCount--; pendingCount == 0 && next.IsArmed() {
				free()
				next.Reset(0)
			}
		}
		for _, connection := range batch {
			p.startRebuild(connection, finishCommit)
		}
		finishCommit()
	})
}

// startRebuild serves a connection unless that is done already. A caller that has a slot passes onCommit, which runs once no commit is pending for that.
func (p *peer) startRebuild(connection recordedConnection, onCommit func()) {
	delete(p.recovery.deferredFlows, connection.record.Flow)
	o := p.openings[connection.record]
	if o != nil && !o.isRefused || p.streams[connection.stream] != nil {
		if onCommit != nil {
			onCommit()
		}
		return
	}
	s := p.reserveStream(connection.stream)
	// Once the peer is listed, new dials have begun, and none of them precedes this connection.
	if s.reserveFlow(connection.record.Flow); connection.mayBeHalfOpen && !p.isListed {
		p.getDialQueue(connection.class).appendCommitted(s, connection.record.Flow)
	}
	if r := &p.recovery; onCommit != nil {
		s.attachStream(onCommit)
	} else if r.prompt = append(r.prompt, s); len(r.prompt) == 1 {
		p.attachNextPrompt()
	}
}

// attachNextPrompt lets the peers take turns. It does not ask the overload.Limiter, because a client can be refused only on a rebuilt connection.
func (p *peer) attachNextPrompt() {
	p.acquireSlots(&p.edge.promptSlots, 1, func(free func()) {
		r := &p.recovery
		s := r.prompt[0]
		if r.prompt[0], r.prompt = nil, r.prompt[1:]; len(r.prompt) > 0 {
			p.attachNextPrompt()
		}
		if s.isEnded {
			free()
		} else {
			s.attachStream(free)
		}
	})
}
