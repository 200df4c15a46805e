package server

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// scanPausePerStream keeps the scans of one queue to a fraction of a core, however many are requested.
const scanPausePerStream = 4 * time.Microsecond

// scanner runs the jobs that read a whole queue, off the loop and one at a time.
type scanner struct {
	loop     loop.Loop
	openView func() *custody.View
	// jobs starts with the one that is running, or whose pause has not ended.
	jobs       []scanJob
	pauseTimer loop.Timer
}

// scanJob runs on another goroutine. The function that it returns runs on the loop.
type scanJob func(*custody.View) (finish func())

func newScanner(target loop.Loop, openView func() *custody.View) *scanner {
	s := &scanner{loop: target, openView: openView}
	s.pauseTimer = target.NewTimer(func() {
		if s.jobs[0], s.jobs = nil, s.jobs[1:]; len(s.jobs) > 0 {
			s.startFirstJob()
		}
	})
	return s
}

func (s *scanner) addJob(job scanJob) {
	if s.jobs = append(s.jobs, job); len(s.jobs) == 1 {
		s.startFirstJob()
	}
}

func (s *scanner) startFirstJob() {
	var finish func()
	job, view := s.jobs[0], s.openView()
	s.loop.RunInBackground(func() {
		defer view.Close()
		finish = job(view)
	}, func() {
		s.pauseTimer.Reset(time.Duration(view.CountReads()) * scanPausePerStream)
		finish()
	})
}

// getQueryScanner gives each customer its own scanner, so that its queries delay only each other.
func (q *queueLeader) getQueryScanner(customer fleet.CustomerID) *scanner {
	if q.queries[customer] == nil {
		q.queries[customer] = newScanner(q.loop, q.openView)
	}
	return q.queries[customer]
}

// scanQueues runs customer's job on the queue of spacecraft, or on all if that is 0, and passes done the items. newJob may return nil.
func scanQueues[Item any](
	r *replica, customer fleet.CustomerID, spacecraft fleet.SpacecraftID, newJob func(*queueLeader) func(*custody.View) []Item, done func([]Item),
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
		if !shard.MatchesUnlessZero(spacecraft, id) || q.queue.CountStreams() == 0 {
			continue
		}
		if job := newJob(q); job != nil {
			remainingCount++
			q.getQueryScanner(customer).addJob(func(view *custody.View) func() {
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
