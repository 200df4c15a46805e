package loop

import (
	"context"
	"sync"
	"time"
)

// Real is a Loop that runs on one goroutine in real time.
type Real struct {
	timers timerQueue
	wakeup chan struct{}

	mutex  sync.Mutex
	posted []func()
}

// NewReal returns a loop that does nothing until Run is called.
func NewReal() *Real {
	return &Real{timers: timerQueue{now: ReadBootTime}, wakeup: make(chan struct{}, 1)}
}

// Now implements Loop.
func (r *Real) Now() time.Duration { return ReadBootTime() }

// Post implements Loop. Callers bound what they have outstanding.
func (r *Real) Post(callback func()) {
	r.mutex.Lock()
	r.posted = append(r.posted, callback)
	r.mutex.Unlock()
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// NewTimer implements Loop.
func (r *Real) NewTimer(callback func()) Timer { return r.timers.newTimer(callback) }

// RunInBackground implements Loop.
func (r *Real) RunInBackground(work, done func()) {
	go func() {
		work()
		r.Post(done)
	}()
}

// Run executes callbacks until ctx ends. If a callback ends ctx, no other runs after it.
func (r *Real) Run(ctx context.Context) {
	sleepTimer := time.NewTimer(maxDelay)
	defer sleepTimer.Stop()
	var batch []func()
	for {
		r.mutex.Lock()
		batch, r.posted = r.posted, batch[:0]
		r.mutex.Unlock()
		for index, callback := range batch {
			if ctx.Err() != nil {
				return
			}
			callback()
			batch[index] = nil
		}
		now := r.Now()
		for timer := r.timers.popDue(now); timer != nil && ctx.Err() == nil; timer = r.timers.popDue(now) {
			timer.callback()
		}
		if r.timers.Len() > 0 {
			sleepTimer.Reset(r.timers.timers[0].deadline - r.Now())
		}
		select {
		case <-r.wakeup:
		case <-sleepTimer.C:
		case <-ctx.Done():
			return
		}
	}
}
