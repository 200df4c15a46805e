// Package loop is the serial executor on which a node's core runs. Callbacks
// never overlap, but they do not all run on the same goroutine.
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

// Loop runs callbacks one at a time. Now, Post, PostAndRun, CountCallbacks and GetBusyTime may be called from any
// goroutine; everything else only from a callback, or before the loop starts.
type Loop interface {
	// Now returns monotonic time since an arbitrary origin. It includes time
	// during which the process was paused or the machine suspended.
	Now() time.Duration
	// Post schedules callback after those already posted. It never blocks.
	Post(callback func())
	// PostAndRun is Post, except that an idle loop may run callbacks on the calling
	// goroutine, which saves a wakeup. The caller must hold no lock that a callback takes.
	PostAndRun(callback func())
	// PostFrom is Post for a callback of source, another loop of the same kind. An idle
	// loop may run its callbacks on source's goroutine once source is idle, which saves a wakeup.
	PostFrom(source Loop, callback func())
	// NewTimer returns a stopped timer that runs callback on the loop.
	NewTimer(callback func()) Timer
	// RunInBackground runs work off the loop, then done on the loop. Several
	// work functions may run at once and finish in any order; one must never
	// wait for another.
	RunInBackground(work, done func())
	// CountCallbacks returns the number of callbacks that have returned.
	CountCallbacks() uint64
	// GetBusyTime returns the total time for which callbacks have been running, or waiting for a processor.
	GetBusyTime() time.Duration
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
	return Await(ctx, target, func(done func(T, error)) func() {
		done(function(), nil)
		return nil
	})
}

// Await starts an operation on the loop and blocks until it calls done, which
// it must do at most once. If ctx ends first, the operation's cancel function,
// unless nil, runs on the loop, possibly after done. Await must be called from another goroutine.
func Await[T any](ctx context.Context, target Loop, start func(done func(T, error)) (cancel func())) (T, error) {
	return Start(ctx, target, start)()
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
