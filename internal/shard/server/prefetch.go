package server

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file overlaps the cache misses of a batch of small writes. Nothing in it changes any state. See package prefetch.

// visitQueues calls visit for each of ids whose queue this replica leads.
func (r *replica) visitQueues(ids []fleet.StreamID, visit func(q *queueLeader, number uint64)) {
	for _, id := range ids {
		if q := r.queues[id.Spacecraft]; q != nil {
			visit(q, id.Number)
		}
	}
}

// prefetchAppends precedes handleAppend.
func (r *replica) prefetchAppends(appends []protocol.AppendRequest) {
	ids := r.host.streamIDs[:0]
	for index := range appends {
		ids = append(ids, appends[index].Attachment.Stream)
	}
	r.host.streamIDs = ids
	r.visitQueues(ids, func(q *queueLeader, _ uint64) { prefetch.LoadObject(q) })
	r.visitQueues(ids, func(q *queueLeader, _ uint64) {
		prefetch.LoadObject(q.queueContext)
		prefetch.LoadObject(q.writers)
		prefetch.LoadObject(q.bulk)
	})
	r.visitQueues(ids, func(q *queueLeader, number uint64) { q.writers.byStream.Prefetch(number) })
	r.machine.PrefetchStreams(ids)
	r.visitQueues(ids, func(q *queueLeader, number uint64) { prefetch.LoadObject(q.writers.byStream.Get(number)) })
}

// prefetchCommands precedes applyCommand.
func (r *replica) prefetchCommands(ids []fleet.StreamID) {
	if r.machine.PrefetchStreams(ids); !r.IsServing() {
		return
	}
	r.visitQueues(ids, func(q *queueLeader, _ uint64) { prefetch.LoadObject(q) })
	r.visitQueues(ids, func(q *queueLeader, _ uint64) {
		prefetch.LoadObject(q.queueContext)
		prefetch.LoadObject(q.writers)
		prefetch.LoadObject(q.merges)
		prefetch.LoadObject(q.estimates)
		prefetch.LoadObject(q.receiver)
	})
	r.visitQueues(ids, func(q *queueLeader, number uint64) {
		prefetch.LoadObject(q.Context)
		prefetch.LoadObject(q.writers.reservations)
		q.writers.byStream.Prefetch(number)
		q.merges.PrefetchSlot(number)
	})
	r.visitQueues(ids, func(q *queueLeader, number uint64) {
		prefetch.LoadObject(q.Changes)
		prefetch.LoadObject(q.Spacecraft)
		prefetch.LoadObject(q.writers.byStream.Get(number))
		q.merges.PrefetchTask(number)
		if stream := q.Queue.GetStream(number); stream != nil {
			prefetch.LoadObject(&stream.In)
		}
	})
	r.visitQueues(ids, func(q *queueLeader, number uint64) {
		if w := q.writers.byStream.Get(number); w != nil {
			prefetch.LoadObject(w.totals)
			prefetch.LoadObject(w.creditedBytes)
		}
		q.merges.PrefetchRecentBytes(number)
	})
}
