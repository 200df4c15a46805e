package loop

import (
	"container/heap"
	"time"
)

// nearDelay separates the few timers that fire all the time from the thousands of timeouts, through which they would otherwise be sifted.
const nearDelay = 200 * time.Millisecond

// timerQueue orders timers by deadline, then by the order in which they were armed.
type timerQueue struct {
	now func() time.Duration
	// near has the timers that were armed with less than nearDelay.
	near, far    timerHeap
	nextSequence uint64
}

type queuedTimer struct {
	queue    *timerQueue
	callback func()
	deadline time.Duration
	sequence uint64
	// heap is nil while the timer is stopped.
	heap  *timerHeap
	index int
}

func (q *timerQueue) newTimer(callback func()) *queuedTimer {
	return &queuedTimer{queue: q, callback: callback}
}

// peekFirst returns nil if no timer is armed.
func (q *timerQueue) peekFirst() *queuedTimer {
	switch {
	case len(q.far) > 0 && (len(q.near) == 0 || q.far[0].isBefore(q.near[0])):
		return q.far[0]
	case len(q.near) > 0:
		return q.near[0]
	default:
		return nil
	}
}

// popDue removes and returns the first timer due by limit, or nil.
func (q *timerQueue) popDue(limit time.Duration) *queuedTimer {
	timer := q.peekFirst()
	if timer == nil || timer.deadline > limit {
		return nil
	}
	timer.Stop()
	return timer
}

// timerHeap implements heap.Interface.
type timerHeap []*queuedTimer

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].isBefore((*h)[j]) }

func (h *timerHeap) Swap(i, j int) {
	timers := *h
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].index, timers[j].index = i, j
}

func (h *timerHeap) Push(value any) {
	timer := value.(*queuedTimer)
	timer.heap, timer.index = h, len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last], *h, timer.heap = nil, (*h)[:last], nil
	return timer
}

func (t *queuedTimer) isBefore(other *queuedTimer) bool {
	return t.deadline < other.deadline || t.deadline == other.deadline && t.sequence < other.sequence
}

// maxDelay keeps deadlines from overflowing.
const maxDelay = 100 * 365 * 24 * time.Hour

func (t *queuedTimer) Reset(delay time.Duration) {
	target := &t.queue.far
	if delay < nearDelay {
		target = &t.queue.near
	}
	if t.heap != target {
		t.Stop()
	}
	t.deadline = t.queue.now() + min(max(delay, 0), maxDelay)
	t.sequence = t.queue.nextSequence
	t.queue.nextSequence++
	if t.IsArmed() {
		heap.Fix(target, t.index)
	} else {
		heap.Push(target, t)
	}
}

func (t *queuedTimer) Stop() {
	if t.IsArmed() {
		heap.Remove(t.heap, t.index)
	}
}

func (t *queuedTimer) IsArmed() bool { return t.heap != nil }
