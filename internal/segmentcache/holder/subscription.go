package holder

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/store"
)

// This file applies requests, and decides which subscription has each stream.

type subscription struct {
	spacecraft            *spacecraft
	gateway               string
	isLeader, isSaturated bool
	fence                 fleet.Fence
	keyID                 uint32
	epoch, requestCount   uint64
	// limitBytes and sentBytes count from the start of the epoch.
	limitBytes, sentBytes uint64
	// It last sent a delivery at deliveredAt, and a segment at sentAt.
	expiry, deliveredAt, sentAt time.Duration
	// cursors has the streams that were sent or requested, until they are finished. Those of a client's gateway are its streams.
	cursors map[uint64]cursor
	// unanswered has the streams that a leader was sent from their first held position, and that no request has listed since.
	unanswered map[uint64]bool
	// unannounced has the streams for segment.Delivery.Announced.
	unannounced []*store.Stream

	scheduler schedule.Scheduler[*stream]
	item      schedule.Item[*subscription]
	// pendingBytes is the sum of its streams'.
	pendingBytes uint64
	// delivery collects segments until the end of the turn.
	delivery      segment.Delivery
	deliveryBytes int
}

type cursor struct {
	next, committed, ownerEpoch uint64
	// isRewound says that no gap may be skipped.
	isRewound, isPaused bool
}

// stream is the state of a store.Stream.
type stream struct {
	held *store.Stream
	// owner is nil while no subscription may get the stream.
	owner *subscription
	item  schedule.Item[*stream]
	// pendingBytes is 0 unless the stream can be sent. It includes the gaps that may be skipped.
	pendingBytes uint64
}

func (s *subscription) getCursor(stream uint64) cursor { return s.cursors[stream] }

// getPosition returns the position below which the owner has been sent the stream.
func (s *stream) getPosition() uint64 {
	if s.owner == nil {
		return 0
	}
	return s.owner.cursors[s.held.Key.Number].next
}

func (h *Holder) applyRequest(gateway string, request *segment.Request) {
	now, target := h.config.Loop.Now(), h.ensureSpacecraft(request.Spacecraft)
	isReplaced := func(old *subscription) bool { return old.gateway == gateway && old.isLeader == request.IsLeader }
	if !request.IsLeader && h.config.MayServeClient != nil && !h.config.MayServeClient(target.id, gateway) {
		h.removeSubscriptions(target, isReplaced)
		return
	}
	if request.Number == 0 {
		h.removeSubscriptions(target, isReplaced)
		added := &subscription{
			spacecraft: target, gateway: gateway, isLeader: request.IsLeader, fence: request.Fence, keyID: request.KeyID, epoch: request.Epoch,
			cursors: map[uint64]cursor{}, unanswered: map[uint64]bool{}, deliveredAt: now - segment.RenewalInterval,
		}
		added.scheduler.AllowanceBytes = allowanceBytes
		added.item.Value, target.subscriptions = added, append(target.subscriptions, added)
	}
	index := slices.IndexFunc(target.subscriptions, isReplaced)
	if index < 0 || target.subscriptions[index].epoch != request.Epoch || target.subscriptions[index].requestCount != request.Number {
		h.sendDelivery(gateway, &segment.Delivery{Spacecraft: target.id, Epoch: request.Epoch, IsLeader: request.IsLeader, IsOutOfSync: true})
		return
	}
	current := target.subscriptions[index]
	current.requestCount, current.limitBytes, current.fence = request.Number+1, request.LimitBytes, request.Fence
	current.expiry, current.isSaturated = now+request.GetTimeout(), request.IsSaturated
	h.applyPositions(current, request)
	h.selectLeader(target)
	h.rankSubscription(current, true)
	if h.scheduleSending(); now-current.deliveredAt >= segment.RenewalInterval {
		h.flushDelivery(current)
	}
}

func (h *Holder) applyPositions(current *subscription, request *segment.Request) {
	target, previous := current.spacecraft, current.cursors
	findStream := func(number uint64) *store.Stream {
		return h.store.GetStream(target.id, store.StreamKey{KeyID: current.keyID, Number: number})
	}
	for _, discarded := range request.Discards {
		if held := findStream(discarded.Stream); held != nil {
			h.store.Counters.DamagedBytes += h.store.DropRange(held, discarded.Start, discarded.End)
		}
	}
	if !current.isLeader {
		current.cursors = make(map[uint64]cursor, len(request.Positions))
	}
	for _, position := range request.Positions {
		delete(current.unanswered, position.Stream)
		next := previous[position.Stream]
		if position.IsRewound || position.Next > next.next {
			next.next, next.isRewound = position.Next, next.isRewound || position.IsRewound
		}
		next.committed, next.isPaused, next.ownerEpoch = position.Committed, position.IsPaused, position.OwnerEpoch
		if current.cursors[position.Stream] = next; position.Committed == segment.Finished {
			delete(current.cursors, position.Stream)
		}
		if held := findStream(position.Stream); held != nil {
			if h.store.DropRange(held, 0, position.Committed) > 0 {
				target.committedAt[held.Customer] = h.config.Loop.Now()
			}
			h.followStream(held)
		}
	}
	if !current.isLeader {
		h.followStreams(current, previous)
	}
}

// followStreams follows a change of the streams that a client's gateway lists.
func (h *Holder) followStreams(client *subscription, cursors map[uint64]cursor) {
	for _, number := range slices.Sorted(maps.Keys(cursors)) {
		if held := h.store.GetStream(client.spacecraft.id, store.StreamKey{KeyID: client.keyID, Number: number}); held != nil {
			h.followStream(held)
		}
	}
}

// repeatUnanswered sends the unanswered streams again. A leader lists only the streams whose labels it has read, so nothing else would release one that has ended.
func (h *Holder) repeatUnanswered(leader *subscription) {
	forgotten := make(map[uint64]cursor, len(leader.unanswered))
	for number := range leader.unanswered {
		forgotten[number] = leader.cursors[number]
		delete(leader.cursors, number)
	}
	clear(leader.unanswered)
	h.followStreams(leader, forgotten)
	h.scheduleSending()
}

func (h *Holder) endSubscriptions(isEnded func(*subscription) bool) {
	for _, id := range slices.Sorted(maps.Keys(h.spacecraft)) {
		h.removeSubscriptions(h.spacecraft[id], isEnded)
	}
}

func (h *Holder) removeSubscriptions(target *spacecraft, isRemoved func(*subscription) bool) {
	for index := slices.IndexFunc(target.subscriptions, isRemoved); index >= 0; index = slices.IndexFunc(target.subscriptions, isRemoved) {
		removed := target.subscriptions[index]
		target.subscriptions = slices.Delete(target.subscriptions, index, index+1)
		if h.selectLeader(target); !removed.isLeader {
			h.followStreams(removed, removed.cursors)
		}
		h.scheduleSending()
	}
}

func (h *Holder) selectLeader(target *spacecraft) {
	var leader *subscription
	for _, candidate := range target.subscriptions {
		if candidate.isLeader && (leader == nil || leader.fence.IsBelow(candidate.fence)) {
			leader = candidate
		}
	}
	if leader == target.leader {
		return
	}
	if target.leader = leader; leader != nil && leader.keyID != target.keyID {
		target.keyID, target.keySince, target.hasOtherKeys = leader.keyID, h.config.Loop.Now(), true
	}
	for _, held := range h.store.ListStreams(target.id) {
		h.followStream(held)
	}
}

// findOwner returns the gateway that was the last to take over the stream's client, or else the leader.
func (s *spacecraft) findOwner(key store.StreamKey) (owner *subscription) {
	for _, client := range s.subscriptions {
		listed, isListed := client.cursors[key.Number]
		if !client.isLeader && isListed && client.keyID == key.KeyID && (owner == nil || listed.ownerEpoch >= owner.cursors[key.Number].ownerEpoch) {
			owner = client
		}
	}
	if owner == nil && s.leader != nil && s.leader.keyID == key.KeyID {
		return s.leader
	}
	return owner
}

// followStream puts a stream into its owner's scheduler, if it can be sent. It follows every change of its ranges, cursors or subscriptions.
func (h *Holder) followStream(held *store.Stream) {
	target := h.ensureSpacecraft(held.Spacecraft)
	current := target.streams[held]
	if current == nil {
		current = &stream{held: held}
		current.item.Value, target.streams[held] = current, current
		if _, exists := target.committedAt[held.Customer]; !exists {
			target.committedAt[held.Customer] = h.config.Loop.Now()
		}
	}
	owner := target.findOwner(held.Key)
	if held.IsEmpty() {
		delete(target.streams, held)
		owner = nil
	}
	if previous := current.owner; previous != owner && previous != nil {
		h.rankStream(current, schedule.Rank{}, 0)
		if previous.isLeader && owner != nil && !owner.isLeader {
			// If the stream returns, the leader continues from what is committed.
			previous.cursors[held.Key.Number] = cursor{committed: previous.cursors[held.Key.Number].committed}
		}
	}
	if owner != current.owner && owner != nil && owner.isLeader && h.config.IsRecorder {
		owner.unannounced = append(owner.unannounced, held)
	}
	if current.owner = owner; owner == nil {
		return
	}
	state := owner.cursors[held.Key.Number]
	position, arrival, exists := held.FindPosition(state.next)
	if !exists || state.isPaused || state.isRewound && position > state.next {
		h.rankStream(current, schedule.Rank{}, 0)
		return
	}
	pendingBytes := min(held.GetEnd()-position, held.CountHeldBytes())
	if state.isRewound {
		pendingBytes = held.FindGap(position) - position
	}
	if !held.IsAwaited {
		arrival |= 1 << 63
	}
	h.rankStream(current, schedule.Rank{Customer: held.Customer, Priority: held.Priority, IsShort: pendingBytes <= schedule.MaxShortBytes, Sequence: arrival}, pendingBytes)
}

func (h *Holder) rankStream(current *stream, rank schedule.Rank, pendingBytes uint64) {
	current.owner.pendingBytes += pendingBytes - current.pendingBytes
	current.pendingBytes = pendingBytes
	current.owner.scheduler.Update(&current.item, rank, pendingBytes > 0)
	h.rankSubscription(current.owner, true)
}

// rankSubscription puts a subscription into the holder's scheduler if mayWait is true, and it has credit and a stream to send.
func (h *Holder) rankSubscription(current *subscription, mayWait bool) {
	if next := current.scheduler.Peek(); next != nil && mayWait && current.sentBytes+uint64(current.deliveryBytes) < current.limitBytes {
		h.scheduler.Update(&current.item, next.GetRank(), true)
	} else {
		h.scheduler.Update(&current.item, schedule.Rank{}, false)
	}
}
