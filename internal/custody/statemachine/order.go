package statemachine

import (
	"cmp"
	"math"
	"net/netip"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps, on the ground, the order in which streams must be connected. The release of a stream fixes its position, and those of all earlier streams of its class.

// orderClass is a set of streams whose first SYNs keep the order of opening.
type orderClass struct {
	engineer fleet.EngineerID
	payload  netip.Addr
	priority fleet.Priority
}

// orderKey is a stream that later ones may have to wait for. The zero key is none.
type orderKey struct {
	class            orderClass
	isFixed          bool
	position, number uint64
	// firstPosition is the position without moveLateStream. The stream with the lower one is older.
	firstPosition uint64
}

func (k orderKey) isBefore(other orderKey) bool {
	switch {
	case k.class != other.class:
		return cmp.Or(
			cmp.Compare(k.class.engineer, other.class.engineer), k.class.payload.Compare(other.class.payload),
			cmp.Compare(k.class.priority, other.class.priority),
		) < 0
	case k.isFixed != other.isFixed:
		return k.isFixed
	default:
		return k.position < other.position
	}
}

// isMoved reports whether the position is not fixed, and is from moveLateStream.
func (k orderKey) isMoved() bool { return !k.isFixed && k.position != k.firstPosition }

func (m *Machine) buildOrderKey(stream *custody.Stream) orderKey {
	if m.isOnBoard || stream.ID.IsFromSpace() || !stream.NeedsLink() || !stream.Out.IsSending() || isConnected(stream) {
		return orderKey{}
	}
	priority := getOrderPriority(stream)
	return orderKey{orderClass{stream.Engineer, stream.Spec.PayloadAddress.Addr(), priority}, hasFixedPosition(stream), stream.GetOrderPosition(), stream.ID.Number, getFirstPosition(stream)}
}

func getFirstPosition(s *custody.Stream) uint64 { return s.ID.Number + s.FirstUseOffset<<1 }

// assignFirstPosition puts a stream behind all those that were used before it, also if they were opened later.
func (t *transaction) assignFirstPosition(stream *custody.Stream) {
	if !stream.IsOrderedByFirstUse || stream.IsTentative {
		return
	}
	if stream.IsOrderedByFirstUse = false; stream.Sequence != t.queue.lastSequence {
		t.queue.lastSequence++
		stream.FirstUseOffset = t.queue.lastSequence - stream.Sequence
		stream.OrderPosition = getFirstPosition(stream)
	}
}

func getOrderPriority(s *custody.Stream) fleet.Priority {
	return *cmp.Or(s.OrderPriority, &s.Spec.Priority)
}

// isConnected reports, on the ground, whether the spacecraft has reported a connection with the payload.
func isConnected(s *custody.Stream) bool { return s.Out.Delivered > 0 || s.In.PeerSaved > 0 }

// hasFixedPosition reports whether a report on the link or in a spool may name the stream as a predecessor.
func hasFixedPosition(s *custody.Stream) bool { return s.IsReleased || s.OrderSpanStart != 0 }

// getNumber returns 0 for a nil stream.
func getNumber(s *custody.Stream) uint64 {
	if s == nil {
		return 0
	}
	return s.ID.Number
}

// moveLateStream puts a stream at the end of its class if it joins after a later one was released, and returns its key.
// That one does not name it as its predecessor, so all the streams behind that one could overtake it.
// A stream also moves if an older one has moved past it before it joined, so that the two keep their order.
func (t *transaction) moveLateStream(stream *custody.Stream, before, after orderKey) orderKey {
	if after.number == 0 || after.isFixed || before.class == after.class {
		return after
	}
	hasReleasedSuccessor := findNeighbor(t.queue.index.connectOrder.AscendGreaterOrEqual, orderKey{class: after.class, isFixed: true, position: after.position}) != 0
	if !hasReleasedSuccessor && !t.queue.index.mustFollowMovedStream(before, after) {
		return after
	}
	t.queue.lastSequence++
	stream.OrderPosition = t.queue.lastSequence<<1 + t.computeNumberOffset(stream.RegistryVersion)
	return t.buildOrderKey(stream)
}

// mustFollowMovedStream reports whether a stream whose key changes from before to after belongs behind an older stream that has moved.
// One that only changes its priority was already saved, and so must stay before the newer streams of its new class.
func (i *streamIndex) mustFollowMovedStream(before, after orderKey) bool {
	return i.hasOlderSuccessor(after) && (before.number == 0 || !i.hasNewerSuccessor(after))
}

// hasNewerSuccessor reports whether a stream of the class of key, whose position is not fixed, is newer and has a higher position.
func (i *streamIndex) hasNewerSuccessor(key orderKey) (isFound bool) {
	i.connectOrder.AscendRange(key, orderKey{class: key.class, position: math.MaxUint64}, func(later orderKey) bool {
		isFound = later.firstPosition > key.firstPosition
		return !isFound
	})
	return isFound
}

// hasOlderSuccessor reports whether a stream of the class of key, whose position is not fixed, is older and has a higher position.
func (i *streamIndex) hasOlderSuccessor(key orderKey) (isFound bool) {
	i.movedOrder.DescendRange(orderKey{class: key.class, position: math.MaxUint64}, key, func(moved orderKey) bool {
		isFound = moved.firstPosition < key.firstPosition
		return !isFound
	})
	return isFound
}

// changePriority keeps a stream with a fixed position in its orderClass. Reports on the link or in a spool name it as a
// predecessor, so in another class it would let the later streams of both classes overtake the earlier ones.
func (t *transaction) changePriority(stream *custody.Stream, priority fleet.Priority) {
	if hasFixedPosition(stream) && stream.OrderPriority == nil {
		stream.OrderPriority = new(stream.Spec.Priority)
	}
	stream.Spec.Priority = priority
}

// findNeighbor returns the first stream with a fixed position in start's class that search visits, or 0.
func findNeighbor(search func(orderKey, btree.ItemIteratorG[orderKey]), start orderKey) (number uint64) {
	search(start, func(found orderKey) bool {
		if found.class == start.class && found.isFixed {
			number = found.number
		}
		return false
	})
	return number
}

// reportSuccessors reports the streams whose Report.After or Wait.Expiries may name stream, if that had a fixed position and has left its class.
func (t *transaction) reportSuccessors(stream *custody.Stream, before, after orderKey) {
	if before == after || !before.isFixed {
		return
	}
	count := 0
	t.queue.index.connectOrder.AscendRange(before, orderKey{class: before.class}, func(later orderKey) bool {
		t.result.Changed, count = append(t.result.Changed, later.number), count+1
		return count < maxSpanCount && t.queue.streams.Get(later.number).Spec.ConnectDeadline < stream.Spec.ConnectDeadline
	})
}

// findFixedStreamBefore returns the last stream of class with a fixed position below position, or nil.
func (q *Queue) findFixedStreamBefore(class orderClass, position uint64) *custody.Stream {
	return q.streams.Get(findNeighbor(q.index.connectOrder.DescendLessOrEqual, orderKey{class: class, isFixed: true, position: position - 1}))
}

// findPredecessor is findFixedStreamBefore for the class and position of stream.
func (m *Machine) findPredecessor(stream *custody.Stream) *custody.Stream {
	key := m.buildOrderKey(stream)
	if key.number == 0 {
		return nil
	}
	return m.queues.Get(stream.ID.Spacecraft).findFixedStreamBefore(key.class, key.position)
}

// listUnfixedPredecessors returns the first limit streams between the result of findPredecessor and stream.
func (t *transaction) listUnfixedPredecessors(stream *custody.Stream, limit int) (streams []*custody.Stream) {
	key := t.buildOrderKey(stream)
	if key.number == 0 || key.isFixed {
		return nil
	}
	start := orderKey{class: key.class}
	if predecessor := t.findPredecessor(stream); predecessor != nil {
		start.position = predecessor.GetOrderPosition()
	}
	t.queue.index.connectOrder.AscendRange(start, key, func(earlier orderKey) bool {
		streams = append(streams, t.queue.streams.Get(earlier.number))
		return len(streams) < limit
	})
	return streams
}
