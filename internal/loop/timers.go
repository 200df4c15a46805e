package loop

import (
	"container/heap"
	"time"
)

// timerQueue orders timers by deadline, then by the order in which they were armed.
type timerQueue struct {
	now          func() time.Duration
	timers       []*queuedTimer
	nextSequence uint64
}

type queuedTimer struct {
	queue    *timerQueue
	callback func()
	deadline time.Duration
	sequence uint64
	index    int // -1 while stopped
}

func (q *timerQueue) newTimer(callback func()) *queuedTimer {
	return &queuedTimer{queue: q, callback: callback, index: -1}
}

// popDue removes and returns the first timer due by limit, or nil.
func (q *timerQueue) popDue(limit time.Duration) *queuedTimer {
	if len(q.timers) == 0 || q.timers[0].deadline > limit {
		return nil
	}
	timer := q.timers[0]
	timer.Stop()
	return timer
}

func (q *timerQueue) Len() int { return len(q.timers) }

func (q *timerQueue) Less(i, j int) bool {
	a, b := q.timers[i], q.timers[j]
	return a.deadline < b.deadline || a.deadline == b.deadline && a.sequence < b.sequence
}

func (q *timerQueue) Swap(i, j int) {
	q.timers[i], q.timers[j] = q.timers[j], q.timers[i]
	q.timers[i].index, q.timers[j].index = i, j
}

func (q *timerQueue) Push(value any) {
	timer := value.(*queuedTimer)
	timer.index = len(q.timers)
	q.timers = append(q.timers, timer)
}

func (q *timerQueue) Pop() any {
	last := len(q.timers) - 1
	timer := q.timers[last]
	q.timers[last] = nil
	q.timers = q.timers[:last]
	timer.index = -1
	return timer
}

// maxDelay keeps deadlines from overflowing.
const maxDelay = 100 * 365 * 24 * time.Hour

func (t *queuedTimer) Reset(delay time.Duration) {
	t.deadline = t.queue.now() + min(max(delay, 0), maxDelay)
	t.sequence = t.queue.nextSequence
	t.queue.nextSequence++
	if t.IsArmed() {
		heap.Fix(t.queue, t.index)
	} else {
		heap.Push(t.queue, t)
	}
}

func (t *queuedTimer) Stop() {
	if t.IsArmed() {
		heap.Remove(t.queue, t.index)
	}
}

func (t *queuedTimer) IsArmed() bool { return t.index >= 0 }
