// Package loop is the single-threaded executor on which a node's core runs.
//
// Code that takes time, timers and blocking work only from a Loop runs
// unchanged in production (Real) and in the seeded simulator (Virtual). Such
// code needs no locks, and must not start goroutines, block, or let map order
// decide an output.
package loop

import (
	"context"
	"time"
)

// Loop runs callbacks one at a time. Now and Post may be called from any
// goroutine; everything else only from a callback, or before the loop starts.
type Loop interface {
	// Now returns monotonic time since an arbitrary origin. It includes time
	// during which the process was paused or the machine suspended.
	Now() time.Duration
	// Post schedules callback after those already posted. It never blocks.
	Post(callback func())
	// NewTimer returns a stopped timer that runs callback on the loop.
	NewTimer(callback func()) Timer
	// RunInBackground runs work off the loop, then done on the loop. Several
	// work functions may run at once and finish in any order; one must never
	// wait for another.
	RunInBackground(work, done func())
}

// Timer is a one-shot timer. After Stop or Reset the earlier deadline never fires.
type Timer interface {
	// Reset arms the timer to fire after delay.
	Reset(delay time.Duration)
	Stop()
	IsArmed() bool
}

// Call runs function on the loop and returns its result. It must be called from
// another goroutine. If ctx ends first, function may still run.
func Call[T any](ctx context.Context, target Loop, function func() T) (T, error) {
	results := make(chan T, 1)
	target.Post(func() { results <- function() })
	select {
	case result := <-results:
		return result, nil
	case <-ctx.Done():
		var zero T
		return zero, ctx.Err()
	}
}

// StartTicker runs callback every interval until the returned timer is stopped.
func StartTicker(target Loop, interval time.Duration, callback func()) Timer {
	var timer Timer
	timer = target.NewTimer(func() {
		timer.Reset(interval)
		callback()
	})
	timer.Reset(interval)
	return timer
}
