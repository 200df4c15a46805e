package statemachine

import (
	"iter"

	"github.com/google/btree"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// View is a queue at one point of the log. It is created in constant time, and one
// goroutine may read it while the Machine applies further commands.
type View struct {
	// CarriedBytes is the queue's GetCarriedBytes.
	CarriedBytes uint64

	all, pending *btree.BTreeG[*custody.Stream]
	connectOrder *btree.BTreeG[orderKey]
	datagrams    []custody.DatagramBacklog
	capture      *streamCapture
	readCount    int
}

// OpenView returns a view of queue. Until its Close, the Machine copies each stream that it modifies.
func (m *Machine) OpenView(queue *Queue) *View {
	return &View{queue.carriedBytes, queue.index.all.Clone(), queue.index.pending.Clone(), queue.index.connectOrder.Clone(), queue.ListDatagramBacklog(), m.startCapture(), 0}
}

// Close may be called on any goroutine.
func (v *View) Close() { v.capture.finishCapture() }

// IterateStreams yields the unfinished streams, oldest first. Each is valid only until this iteration yields the next.
func (v *View) IterateStreams() iter.Seq[*custody.Stream] { return v.iterateCopies(v.all) }

func (v *View) iterateCopies(tree *btree.BTreeG[*custody.Stream]) iter.Seq[*custody.Stream] {
	return func(yield func(*custody.Stream) bool) {
		var current custody.Stream
		for stream := range iteratePrefetched(iterateTree(tree)) {
			if v.readCount++; !yield(v.capture.copyStream(&current, stream)) {
				return
			}
		}
	}
}

// ListPositions is as for Queue.
func (v *View) ListPositions() []custody.Position {
	return listPositions(v.iterateCopies(v.pending), v.datagrams)
}

// MayHaveBlockedStreams is false if View.ListBlockedStreams would return none.
func (q *Queue) MayHaveBlockedStreams() bool {
	return q.index.dependents.Len() > 0 || q.index.connectOrder.Len() > 1
}

// BlockedStream is on board, and waits there for its predecessor or its dependency.
type BlockedStream struct {
	Number, Dependency uint64
	EstimatedPassEnd   fleet.Time
}

// ListBlockedStreams returns them oldest first, on the ground.
func (v *View) ListBlockedStreams() (blocked []BlockedStream) {
	hasPredecessor, previous := map[uint64]bool{}, orderKey{}
	for key := range iterateTree(v.connectOrder) {
		hasPredecessor[key.number], previous = previous.number != 0 && key.class == previous.class, key
	}
	for stream := range v.IterateStreams() {
		if (stream.Dependency != 0 || hasPredecessor[stream.ID.Number]) && stream.GetOnboardWaitStart() != 0 {
			blocked = append(blocked, BlockedStream{stream.ID.Number, stream.Dependency, stream.EstimatedPassEnd})
		}
	}
	return blocked
}

// CountReads returns how many streams the view has yielded.
func (v *View) CountReads() int { return v.readCount }
