package loop

import "time"

// SliceLength is the number of items that one callback may process. Longer jobs continue in later turns.
const SliceLength = 256

// delayResolution is the number of wakeups that a WorkQueue needs at most in one delay.
const delayResolution = 8

// WorkQueue handles keys a fixed delay after they were added, in that order, and at most SliceLength in one turn.
// It replaces a timer that scans a set. A key may be handled up to delay/delayResolution late.
type WorkQueue[Key comparable] struct {
	loop     Loop
	delay    time.Duration
	handle   func(Key)
	timer    Timer
	items    []workItem[Key]
	isQueued map[Key]bool
}

type workItem[Key comparable] struct {
	key   Key
	dueAt time.Duration
}

// NewWorkQueue returns an empty queue. handle may add keys, including its own.
func NewWorkQueue[Key comparable](target Loop, delay time.Duration, handle func(Key)) *WorkQueue[Key] {
	queue := &WorkQueue[Key]{loop: target, delay: delay, handle: handle, isQueued: map[Key]bool{}}
	queue.timer = target.NewTimer(queue.handleSlice)
	return queue
}

// Add queues key. A key that is already queued keeps its due time.
func (q *WorkQueue[Key]) Add(key Key) {
	if q.isQueued[key] {
		return
	}
	q.isQueued[key], q.items = true, append(q.items, workItem[Key]{key, q.loop.Now() + q.delay})
	if len(q.items) == 1 {
		q.timer.Reset(q.delay)
	}
}

// CountKeys returns the number of queued keys.
func (q *WorkQueue[Key]) CountKeys() int { return len(q.items) }

func (q *WorkQueue[Key]) handleSlice() {
	for remaining := SliceLength; remaining > 0 && len(q.items) > 0 && q.items[0].dueAt <= q.loop.Now(); remaining-- {
		key := q.items[0].key
		q.items[0], q.items = workItem[Key]{}, q.items[1:]
		delete(q.isQueued, key)
		q.handle(key)
	}
	switch now := q.loop.Now(); {
	case len(q.items) == 0:
		q.items = nil
	case q.items[0].dueAt <= now:
		q.timer.Reset(0)
	default:
		q.timer.Reset(max(q.items[0].dueAt-now, q.delay/delayResolution))
	}
}
