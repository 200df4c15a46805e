package statemachine

import (
	"iter"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
)

// PrefetchStreams starts to load what an append to each of ids reads. It changes nothing, and skips unknown streams.
func (m *Machine) PrefetchStreams(ids []fleet.StreamID) {
	m.queues.PrefetchAll()
	visitQueues := func(visit func(queue *Queue, number uint64)) {
		for _, id := range ids {
			if queue := m.queues.Get(id.Spacecraft); queue != nil {
				visit(queue, id.Number)
			}
		}
	}
	visitQueues(func(queue *Queue, _ uint64) { prefetch.LoadFields(&queue.streams, &queue.passLog) })
	visitQueues(func(queue *Queue, number uint64) {
		queue.streams.Prefetch(number)
		queue.usage.PrefetchAll()
		if passes := queue.passLog.Passes; queue.HasOpenPass() {
			prefetch.LoadSlice(passes[max(len(passes)-1, 0):])
		}
	})
	visitQueues(func(queue *Queue, number uint64) {
		if stream := queue.streams.Get(number); stream != nil {
			prefetch.LoadFields(&stream.ID, &stream.Out)
		}
	})
	visitQueues(func(queue *Queue, number uint64) {
		if stream := queue.streams.Get(number); stream != nil {
			extents := stream.Out.Extents
			prefetch.LoadSlice(extents[:min(len(extents), 1)])
			prefetch.LoadSpareCapacity(extents, 1)
			prefetch.LoadObject(queue.usage.Get(stream.Spec.Customer))
		}
	})
}

// iteratePrefetched yields streams, each some elements after it has prefetched it.
func iteratePrefetched(streams iter.Seq[*custody.Stream]) iter.Seq[*custody.Stream] {
	const leadCount = 8
	return func(yield func(*custody.Stream) bool) {
		var ring [leadCount]*custody.Stream
		next := 0
		replaceOldest := func(stream *custody.Stream) bool {
			prefetch.LoadObject(stream)
			oldest := ring[next]
			ring[next], next = stream, (next+1)%leadCount
			return oldest == nil || yield(oldest)
		}
		for stream := range streams {
			if !replaceOldest(stream) {
				return
			}
		}
		for range leadCount {
			if !replaceOldest(nil) {
				return
			}
		}
	}
}
