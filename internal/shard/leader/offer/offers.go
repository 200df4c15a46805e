// Package offer asks an edge to connect the streams that the far side opened, in their order, and to serve the connections that have lost their edge.
package offer

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

const (
	RepeatInterval  = time.Second
	maxOrderedCount = 1 << 16
)

// Side is what differs between a gateway and a spacecraft.
type Side interface {
	// IsIncoming reports whether the far side opened the stream.
	IsIncoming(id fleet.StreamID) bool
	// MayAccept reports whether an incoming stream may ever be connected, and MustDelayOffer whether it may not be yet.
	MayAccept(stream *custody.Stream) bool
	// isAwaited says that a later stream waits for its turn.
	MustDelayOffer(stream *custody.Stream, isAwaited bool) bool
	// SendOffer asks the edge to connect stream, and reports whether its successors may then follow for the rest of the leadership.
	SendOffer(stream *custody.Stream, isAttached bool) (isOrderSettled bool)
	// ObserveWaiting follows a change of a stream that waits for its connection, or has just ceased to. stream is nil if it was deleted.
	ObserveWaiting(number uint64, stream *custody.Stream, isWaiting bool)
}

// Offerer decides when the edge is asked to connect the streams that the far side opened.
type Offerer struct {
	*leader.Context
	side               Side
	isAttached         func(number uint64) bool
	isPausedForStorage func(*custody.Stream) bool

	waiting map[uint64]*offer
	// ordered has the streams that this boot offered after all of their predecessors.
	ordered leader.RecentSet
	// successors has, by stream, the waiting streams that a change of that one may unblock.
	successors map[uint64][]uint64
	// siblings has, sorted by position, the waiting dependents that have had no offer.
	siblings map[siblingKey][]sibling
	// candidates has the streams that may be ready for their first offer, and repeats those that have had it.
	candidates, repeats *loop.WorkQueue[uint64]
}

// siblingKey identifies the streams of one payload, engineer and priority that have the same dependency.
type siblingKey struct {
	dependency uint64
	payload    netip.Addr
	engineer   fleet.EngineerID
	priority   fleet.Priority
}

type sibling struct{ position, number uint64 }

type offer struct {
	wasSent bool
	// siblingKey is zero unless offerer.siblings has the stream.
	siblingKey siblingKey
	// awaitsTrickle says that only lacksTrickle delays the offer, so that a successor ends the delay.
	awaitsTrickle bool
	// blockers lists the keys of offerer.successors that have this stream.
	blockers []uint64
}

// NewOfferer takes functions that report whether a stream has an edge, and whether the lack of space has paused it.
func NewOfferer(context *leader.Context, side Side, isAttached func(number uint64) bool, isPausedForStorage func(*custody.Stream) bool) *Offerer {
	o := &Offerer{
		Context: context, side: side, isAttached: isAttached, isPausedForStorage: isPausedForStorage,
		waiting: map[uint64]*offer{}, ordered: leader.RecentSet{Capacity: maxOrderedCount}, successors: map[uint64][]uint64{}, siblings: map[siblingKey][]sibling{},
	}
	o.candidates = loop.NewWorkQueue(o.Loop, 0, func(number uint64) { o.sendOffer(number, false) })
	o.repeats = loop.NewWorkQueue(o.Loop, RepeatInterval, func(number uint64) { o.sendOffer(number, true) })
	return o
}

// RestoreOffer must run for all streams before the first UpdateOffer, so that listBlockers knows every waiting one.
func (o *Offerer) RestoreOffer(stream *custody.Stream) {
	if o.waiting[stream.ID.Number] == nil && o.needsConnection(stream) {
		o.addOffer(stream)
	}
}

func (o *Offerer) addOffer(stream *custody.Stream) *offer {
	entry := &offer{}
	if o.waiting[stream.ID.Number] = entry; stream.GetOrderDependency() != 0 {
		entry.siblingKey = siblingKey{stream.GetOrderDependency(), stream.Spec.PayloadAddress.Addr(), stream.Spec.Engineer, stream.Spec.Priority}
		siblings, added := o.siblings[entry.siblingKey], sibling{stream.GetOrderPosition(), stream.ID.Number}
		index, _ := slices.BinarySearchFunc(siblings, added, func(a, b sibling) int { return cmp.Compare(a.position, b.position) })
		o.siblings[entry.siblingKey] = slices.Insert(siblings, index, added)
	}
	return entry
}

// removeSibling lets the next stream with the same dependency be offered.
func (o *Offerer) removeSibling(number uint64, entry *offer) {
	key, siblings := entry.siblingKey, o.siblings[entry.siblingKey]
	if entry.siblingKey = (siblingKey{}); len(siblings) <= 1 {
		delete(o.siblings, key)
		return
	}
	index := slices.IndexFunc(siblings, func(other sibling) bool { return other.number == number })
	o.siblings[key] = slices.Delete(siblings, index, index+1)
	o.candidates.Add(o.siblings[key][0].number)
}

// awaitsDependency reports whether stream cannot be offered before another's delivery. Later streams overtake it meanwhile, except its siblings.
func awaitsDependency(stream *custody.Stream) bool { return stream.Dependency != 0 && !stream.In.IsCut }

func (o *Offerer) needsConnection(stream *custody.Stream) bool {
	return o.side.IsIncoming(stream.ID) && !stream.IsEstablished && !stream.IsDetached &&
		stream.In.Stop == custody.StopNone && stream.Device != fleet.InboxDevice && o.side.MayAccept(stream)
}

// WasOffered reports whether a stream that waits for its connection has had its first offer.
func (o *Offerer) WasOffered(number uint64) bool { return o.waiting[number].wasSent }

// UpdateOffer follows a change of a stream, which is nil if it was deleted.
func (o *Offerer) UpdateOffer(number uint64, stream *custody.Stream) {
	switch entry := o.waiting[number]; {
	case stream != nil && o.needsConnection(stream):
		if entry == nil {
			entry = o.addOffer(stream)
		}
		if !entry.wasSent {
			o.candidates.Add(number)
		}
		o.side.ObserveWaiting(number, stream, true)
	case entry != nil:
		o.setBlockers(number, nil)
		o.removeSibling(number, entry)
		delete(o.waiting, number)
		o.side.ObserveWaiting(number, stream, false)
	}
	o.wakeSuccessors(number)
}

func (o *Offerer) wakeSuccessors(number uint64) {
	for _, successor := range o.successors[number] {
		o.candidates.Add(successor)
	}
}

func (o *Offerer) setBlockers(number uint64, blockers []uint64) {
	entry := o.waiting[number]
	for _, blocker := range entry.blockers {
		o.successors[blocker] = slices.DeleteFunc(o.successors[blocker], func(successor uint64) bool { return successor == number })
		if len(o.successors[blocker]) == 0 {
			delete(o.successors, blocker)
		}
	}
	for _, blocker := range blockers {
		o.successors[blocker] = append(o.successors[blocker], number)
		if earlier := o.waiting[blocker]; earlier != nil && earlier.awaitsTrickle {
			o.candidates.Add(blocker)
		}
	}
	entry.blockers = blockers
}

// listBlockers returns nil if the edge has stream number and all of its predecessors, and otherwise the streams on which that depends.
// ConnectAfter is also 0 for a stream that has left the ground's order. Its successor then waits for the ground to name another predecessor.
func (o *Offerer) listBlockers(number uint64, now fleet.Time) (chain []uint64) {
	for number != 0 && !o.ordered.ContainsNumber(number) {
		stream, entry := o.Queue.GetStream(number), o.waiting[number]
		if entry != nil && entry.wasSent && stream != nil && !stream.In.IsCut {
			return nil
		}
		chain = append(chain, number)
		isChainKnown := stream != nil && (stream.ConnectAfter != 0 || isUnusedConnection(stream) || wasDialled(stream) && !o.hasUnsentOfferBefore(stream))
		if (entry != nil || !isChainKnown) && (stream == nil || !awaitsDependency(stream)) {
			return chain
		}
		predecessor := o.getPredecessor(stream, now)
		if predecessor >= number && slices.Contains(chain, predecessor) {
			return chain
		}
		number = predecessor
	}
	return nil
}

// getPredecessor skips the streams that can no longer be connected.
func (o *Offerer) getPredecessor(stream *custody.Stream, now fleet.Time) uint64 {
	number := stream.ConnectAfter
	for _, expiry := range stream.ConnectExpiries {
		if earlier := o.Queue.GetStream(number); now <= expiry.Deadline || o.ordered.ContainsNumber(number) || earlier != nil && !earlier.In.IsCut {
			break
		}
		number = expiry.After
	}
	return number
}

// hasPendingExpiry reports whether the time alone may still change the predecessor of stream number.
func (o *Offerer) hasPendingExpiry(number uint64, now fleet.Time) bool {
	stream := o.Queue.GetStream(number)
	return stream != nil && len(stream.ConnectExpiries) > 0 && stream.ConnectExpiries[len(stream.ConnectExpiries)-1].Deadline >= now
}

// hasUnsentOfferBefore reports whether an older stream of the same payload, engineer and priority has yet to be offered.
func (o *Offerer) hasUnsentOfferBefore(stream *custody.Stream) bool {
	for number, entry := range o.waiting {
		if entry.wasSent || number >= stream.ID.Number {
			continue
		}
		if older := o.Queue.GetStream(number); older != nil && !awaitsDependency(older) && older.Spec.Engineer == stream.Spec.Engineer &&
			older.Spec.Priority == stream.Spec.Priority && older.Spec.PayloadAddress.Addr() == stream.Spec.PayloadAddress.Addr() {
			return true
		}
	}
	return false
}

// wasDialled reports whether any process has connected stream or failed to, which it did only after the offers of all predecessors.
func wasDialled(stream *custody.Stream) bool {
	return stream.IsEstablished || slices.Contains([]custody.Stop{custody.StopRefused, custody.StopReset, custody.StopUnreachable}, stream.In.Stop)
}

// isUnusedConnection reports whether stream is established, but has carried no byte, and so remains in the ground's order.
func isUnusedConnection(stream *custody.Stream) bool {
	return stream.IsEstablished && stream.In.Delivered == 0 && stream.Out.Saved == 0 &&
		!stream.In.IsCut && stream.In.Stop == custody.StopNone
}

func (o *Offerer) sendOffer(number uint64, isRepeat bool) {
	entry, stream := o.waiting[number], o.Queue.GetStream(number)
	if entry == nil || stream == nil || entry.wasSent && !isRepeat {
		return
	}
	if siblings := o.siblings[entry.siblingKey]; stream.Dependency != 0 || len(siblings) > 0 && siblings[0].number != number {
		return
	}
	isAwaited := o.isAwaited(number, entry)
	isDelayed := o.side.MustDelayOffer(stream, isAwaited)
	entry.awaitsTrickle = !isDelayed && !entry.wasSent && !isAwaited && o.lacksTrickle(stream)
	if isDelayed = isDelayed || entry.awaitsTrickle; entry.wasSent || isDelayed {
		o.repeats.Add(number)
	}
	if isDelayed || !o.MayConnectStream(stream) {
		return
	}
	now := o.GetTime()
	if o.setBlockers(number, o.listBlockers(o.getPredecessor(stream, now), now)); entry.blockers != nil {
		// A blocker that waits itself repeats its own offer, and wakes this one.
		if o.hasPendingExpiry(number, now) || slices.ContainsFunc(entry.blockers, func(blocker uint64) bool {
			return (o.waiting[blocker] == nil || o.waiting[blocker].siblingKey != siblingKey{}) && o.hasPendingExpiry(blocker, now)
		}) {
			o.repeats.Add(number)
		}
		return
	}
	// An edge that has retracted the handshake of an earlier process is attached, but waits for its first offer.
	if entry.wasSent = true; o.side.SendOffer(stream, o.isAttached(number) && o.ordered.ContainsNumber(number)) {
		o.ordered.AddNumber(number)
	}
	o.repeats.Add(number)
	o.removeSibling(number, entry)
	o.wakeSuccessors(number)
}

// isAwaited reports whether stream number holds up a stream that could otherwise be offered.
func (o *Offerer) isAwaited(number uint64, entry *offer) bool {
	return len(o.successors[number]) > 0 || slices.ContainsFunc(o.siblings[entry.siblingKey], func(later sibling) bool {
		stream := o.Queue.GetStream(later.number)
		return later.number != number && stream != nil && !o.side.MustDelayOffer(stream, len(o.successors[later.number]) > 0)
	})
}

// lacksTrickle reports whether a connected server could time out before the rest of an upload arrives, as after a missed pass.
// A stream that storage has paused gets no more bytes without its connection.
func (o *Offerer) lacksTrickle(stream *custody.Stream) bool {
	in, heldBytes := &stream.In, o.Machine.GetHoldBackBytes(stream)
	return heldBytes > 0 && in.IsReceiving() && in.Saved < min(in.PeerSaved, custody.OpeningBytes-custody.HoldBackBytes+heldBytes) && !o.isPausedForStorage(stream)
}
