package custody

import (
	"cmp"
	"math"
	"net/netip"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps, on the ground, the order in which streams must be connected.

// orderClass is a set of streams whose first SYNs keep the order of opening.
type orderClass struct {
	engineer fleet.EngineerID
	payload  netip.Addr
	priority fleet.Priority
}

// orderKey is a stream that later ones may have to wait for. The zero key is none.
type orderKey struct {
	class            orderClass
	isReleased       bool
	position, number uint64
}

func (k orderKey) isBefore(other orderKey) bool {
	switch {
	case k.class != other.class:
		return cmp.Or(
			cmp.Compare(k.class.engineer, other.class.engineer), k.class.payload.Compare(other.class.payload),
			cmp.Compare(k.class.priority, other.class.priority),
		) < 0
	case k.isReleased != other.isReleased:
		return k.isReleased
	default:
		return k.position < other.position
	}
}

// isMoved reports whether the stream is unreleased, and has its position from moveLateStream.
func (k orderKey) isMoved() bool { return !k.isReleased && k.position != k.number }

func (m *Machine) buildOrderKey(stream *Stream) orderKey {
	isConnected := stream.Out.Delivered > 0 || stream.In.PeerSaved > 0
	if m.isOnBoard || stream.ID.IsFromSpace() || !stream.NeedsLink() || !stream.Out.IsSending() || isConnected {
		return orderKey{}
	}
	priority := stream.getOrderPriority()
	return orderKey{orderClass{stream.Engineer, stream.Spec.PayloadAddress.Addr(), priority}, stream.IsReleased, stream.getOrderPosition(), stream.ID.Number}
}

func (s *Stream) getOrderPriority() fleet.Priority { return *cmp.Or(s.OrderPriority, &s.Spec.Priority) }

func (s *Stream) getOrderPosition() uint64 { return cmp.Or(s.OrderPosition, s.ID.Number) }

// moveLateStream puts a stream at the end of its class if it joins after a later one was released, and returns its key.
// That one does not name it as its predecessor, so all the streams behind that one could overtake it.
// A stream also moves if an older one has moved past it before it joined, so that the two keep their order.
func (t *transaction) moveLateStream(stream *Stream, before, after orderKey) orderKey {
	if after.number == 0 || after.isReleased || before.class == after.class {
		return after
	}
	hasReleasedSuccessor := findNeighbor(t.queue.index.connectOrder.AscendGreaterOrEqual, orderKey{after.class, true, after.position, 0}) != 0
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

// hasNewerSuccessor reports whether an unreleased stream of the class of key has a higher number and a higher position.
func (i *streamIndex) hasNewerSuccessor(key orderKey) (isFound bool) {
	i.connectOrder.AscendRange(key, orderKey{class: key.class, position: math.MaxUint64}, func(later orderKey) bool {
		isFound = later.number > key.number
		return !isFound
	})
	return isFound
}

// hasOlderSuccessor reports whether an unreleased stream of the class of key has a lower number and a higher position.
func (i *streamIndex) hasOlderSuccessor(key orderKey) (isFound bool) {
	i.movedOrder.DescendRange(orderKey{class: key.class, position: math.MaxUint64}, key, func(moved orderKey) bool {
		isFound = moved.number < key.number
		return !isFound
	})
	return isFound
}

// changePriority keeps a released stream in its orderClass. Reports on the link or in a spool name it as a
// predecessor, so in another class it would let the later streams of both classes overtake the earlier ones.
func (t *transaction) changePriority(stream *Stream, priority fleet.Priority) {
	if stream.IsReleased && stream.OrderPriority == nil {
		stream.OrderPriority = new(stream.Spec.Priority)
	}
	stream.Spec.Priority = priority
}

// findNeighbor returns the first released stream of start's class that search visits, or 0.
func findNeighbor(search func(orderKey, btree.ItemIteratorG[orderKey]), start orderKey) (number uint64) {
	search(start, func(found orderKey) bool {
		if found.class == start.class && found.isReleased {
			number = found.number
		}
		return false
	})
	return number
}

// reportSuccessor reports the stream whose Report.After changes if a released stream has left its class.
func (t *transaction) reportSuccessor(before, after orderKey) {
	if before == after || !before.isReleased {
		return
	}
	if number := findNeighbor(t.queue.index.connectOrder.AscendGreaterOrEqual, before); number != 0 {
		t.result.Changed = append(t.result.Changed, number)
	}
}

// findPredecessor returns the latest released stream before stream in its class, or 0.
func (m *Machine) findPredecessor(stream *Stream) (number uint64) {
	key := m.buildOrderKey(stream)
	if key.number == 0 {
		return 0
	}
	return findNeighbor(m.queues[stream.ID.Spacecraft].index.connectOrder.DescendLessOrEqual, orderKey{key.class, true, key.position - 1, 0})
}

// listUnreleasedPredecessors returns the first limit streams between an unreleased stream and its released predecessor.
func (t *transaction) listUnreleasedPredecessors(stream *Stream, limit int) (streams []*Stream) {
	key := t.buildOrderKey(stream)
	if key.number == 0 || key.isReleased {
		return nil
	}
	start := orderKey{class: key.class}
	if predecessor := t.queue.streams[t.findPredecessor(stream)]; predecessor != nil {
		start.position = predecessor.getOrderPosition()
	}
	t.queue.index.connectOrder.AscendRange(start, key, func(earlier orderKey) bool {
		streams = append(streams, t.queue.streams[earlier.number])
		return len(streams) < limit
	})
	return streams
}
