package loop

import "time"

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
	case len(q.far) > 0 && (len(q.near) == 0 || q.far[0].isBefore(&q.near[0])):
		return q.far[0].timer
	case len(q.near) > 0:
		return q.near[0].timer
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

// heapArity halves the depth of a binary heap. An entry's children are adjacent, so they share cache lines.
const heapArity = 4

// timerHeap holds each timer's order beside it, so that sifting reads no timer: those of idle streams are in no cache.
type timerHeap []heapEntry

type heapEntry struct {
	deadline time.Duration
	sequence uint64
	timer    *queuedTimer
}

func (e *heapEntry) isBefore(other *heapEntry) bool {
	return e.deadline < other.deadline || e.deadline == other.deadline && e.sequence < other.sequence
}

// siftEntry replaces the entry at index, and restores the order.
func (h timerHeap) siftEntry(index int, entry heapEntry) {
	for parent := (index - 1) / heapArity; index > 0 && entry.isBefore(&h[parent]); parent = (index - 1) / heapArity {
		h.setEntry(index, h[parent])
		index = parent
	}
	for firstChild := heapArity*index + 1; firstChild < len(h); firstChild = heapArity*index + 1 {
		earliest := firstChild
		for child := firstChild + 1; child < min(firstChild+heapArity, len(h)); child++ {
			if h[child].isBefore(&h[earliest]) {
				earliest = child
			}
		}
		if !h[earliest].isBefore(&entry) {
			break
		}
		h.setEntry(index, h[earliest])
		index = earliest
	}
	h.setEntry(index, entry)
}

func (h timerHeap) setEntry(index int, entry heapEntry) { h[index], entry.timer.index = entry, index }

func (h *timerHeap) removeEntry(index int) {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	if (*h)[lastIndex], *h = (heapEntry{}), (*h)[:lastIndex]; index < lastIndex {
		h.siftEntry(index, last)
	}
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
		t.heap, t.index = target, len(*target)
		*target = append(*target, heapEntry{})
	}
	t.deadline = t.queue.now() + min(max(delay, 0), maxDelay)
	target.siftEntry(t.index, heapEntry{t.deadline, t.queue.nextSequence, t})
	t.queue.nextSequence++
}

func (t *queuedTimer) Stop() {
	if t.IsArmed() {
		t.heap.removeEntry(t.index)
		t.heap = nil
	}
}

func (t *queuedTimer) IsArmed() bool { return t.heap != nil }
