package server

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

// getQueryScanner gives each customer its own scanner, so that its queries delay only each other.
func (q *queueLeader) getQueryScanner(customer fleet.CustomerID) *leader.Scanner {
	if q.queries[customer] == nil {
		q.queries[customer] = leader.NewScanner(q.Loop, q.OpenView)
	}
	return q.queries[customer]
}

// scanQueues runs customer's job on the queue of spacecraft, or on all if that is 0, and passes done the items. newJob may return nil.
func scanQueues[Item any](
	r *replica, customer fleet.CustomerID, spacecraft fleet.SpacecraftID, newJob func(*queueLeader) func(*statemachine.View) []Item, done func([]Item),
) (cancel func()) {
	var items []Item
	var isCancelled atomic.Bool
	remainingCount := 1
	addItems := func(added []Item) {
		if items, remainingCount = append(items, added...), remainingCount-1; remainingCount == 0 && !isCancelled.Load() {
			done(items)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.queues)) {
		q := r.queues[id]
		if !shard.MatchesUnlessZero(spacecraft, id) || q.Queue.CountStreams() == 0 {
			continue
		}
		if job := newJob(q); job != nil {
			remainingCount++
			q.getQueryScanner(customer).AddJob(func(view *statemachine.View) func() {
				var added []Item
				if !isCancelled.Load() {
					added = job(view)
				}
				return func() { addItems(added) }
			})
		}
	}
	addItems(nil)
	return func() { isCancelled.Store(true) }
}
