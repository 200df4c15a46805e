package loop

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxTurnCount bounds the turns for which PostAndRun keeps its caller.
	maxTurnCount = 8
	// Waking a goroutine costs as much as a short turn. So the goroutine that ran PostFrom runs the target
	// loop next, if it expects to be done with both within maxChainTime. See journal/data-loops.md.
	maxChainTime = 500 * time.Microsecond
	// The runtime preempts a goroutine only after 10 to 20 ms. A commit passes through ten, and on a saturated processor each would wait that
	// long for every loop. So a loop yields after timeSlice, which also gives the readers of sockets priority. See journal/overload.md.
	timeSlice = 2 * time.Millisecond
	// runTimeWeight is the inverse of a run's weight in Real.meanRunTime.
	runTimeWeight = 4
)

// Real is a Loop in real time. A turn runs the posted callbacks, then the due timers. Turns never
// overlap, but they run on the goroutine of Run, of any caller of PostAndRun or RunOnCaller, or of a loop that called PostFrom.
type Real struct {
	// NeverYields keeps the processor for longer than timeSlice. Set it before Run, for a loop on which all others wait, if there are processors for those.
	NeverYields bool

	wakeup     chan struct{}
	sleepTimer *time.Timer
	// meanRunTime is the time.Duration of recent calls of runTurns.
	meanRunTime atomic.Int64
	// isChaining says that one of the goroutines of Run is running other loops.
	isChaining      atomic.Bool
	hasSleepExpired atomic.Bool
	callbackCount   atomic.Uint64

	mutex  sync.Mutex
	posted []func()
	// isIdle says that Run has started, and that no goroutine runs turns or was woken to do so.
	isIdle bool
	// busyTime is the total time without isIdle, up to busySince.
	busyTime, busySince time.Duration

	// turnMutex is held during turns. callbackMutex is too, except while they yield, and guards the following fields.
	turnMutex     sync.Mutex
	callbackMutex sync.Mutex
	ctx           context.Context
	timers        timerQueue
	batch         []func()
	sleepDeadline time.Duration
	// successors lists the idle loops that callbacks have posted to. They are woken at chainDeadline.
	successors    []*Real
	chainDeadline time.Duration
	yieldAt       time.Duration
}

// NewReal returns a loop that does nothing until Run is called.
func NewReal() *Real {
	return &Real{busySince: ReadBootTime(), timers: timerQueue{now: ReadBootTime}, wakeup: make(chan struct{}, 1), sleepTimer: time.NewTimer(maxDelay)}
}

// Now implements Loop.
func (r *Real) Now() time.Duration { return ReadBootTime() }

// Post implements Loop. Callers bound what they have outstanding.
func (r *Real) Post(callback func()) {
	if r.enqueueCallback(callback) {
		r.signalWakeup()
	}
}

// PostFrom implements Loop.
func (r *Real) PostFrom(source Loop, callback func()) {
	predecessor := source.(*Real)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.posted = append(r.posted, callback); r.isIdle && !slices.Contains(predecessor.successors, r) {
		predecessor.successors = append(predecessor.successors, r)
	}
}

// claimIfDue reports whether the loop is idle despite posted callbacks. The caller must then run or wake it.
func (r *Real) claimIfDue() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.posted) > 0 && r.leaveIdleState()
}

// leaveIdleState requires r.mutex.
func (r *Real) leaveIdleState() (wasIdle bool) {
	if wasIdle = r.isIdle; wasIdle {
		r.isIdle, r.busySince = false, r.Now()
	}
	return wasIdle
}

// runChain runs or wakes each of loops, and those that they post to.
func runChain(loops []*Real, deadline time.Duration) {
	for ; len(loops) > 0; loops = loops[1:] {
		switch next := loops[0]; {
		case !next.claimIfDue():
		case next.Now()+time.Duration(next.meanRunTime.Load()) > deadline:
			next.signalWakeup()
		default:
			loops = append(loops, next.runTurns(deadline)...)
		}
	}
}

// finishCallback lets other loops and goroutines run if they have waited too long.
func (r *Real) finishCallback() {
	r.callbackCount.Add(1)
	now := r.Now()
	if len(r.successors) > 0 && now > r.chainDeadline {
		runChain(r.successors, 0)
		r.successors = r.successors[:0]
	}
	if now > r.yieldAt && !r.NeverYields {
		r.callbackMutex.Unlock()
		runtime.Gosched()
		r.callbackMutex.Lock()
		r.yieldAt = r.Now() + timeSlice
	}
}

// PostAndRun implements Loop.
func (r *Real) PostAndRun(callback func()) {
	if r.enqueueCallback(callback) {
		runChain(r.runTurns(0), 0) // The caller's next input must not wait for another loop.
	}
}

// RunOnCaller runs callback as a callback of the loop, unless that has ended, and then a turn of those that are due. Run must have started.
// Unlike a posted callback it waits for no other goroutine to be scheduled, which on a saturated processor takes tens of milliseconds.
func (r *Real) RunOnCaller(callback func()) {
	if !r.turnMutex.TryLock() {
		r.RunAlone(callback)
		return
	}
	r.enqueueCallback(callback)
	runChain(r.runLockedTurns(0), 0)
}

// RunAlone is RunOnCaller that leaves all other callbacks to the loop's own goroutine, so that the caller keeps its share of a saturated processor.
// It may run callback between two callbacks of a long turn.
func (r *Real) RunAlone(callback func()) {
	r.callbackMutex.Lock()
	if r.ctx.Err() == nil {
		callback()
	}
	r.callbackMutex.Unlock()
	r.Post(func() {}) // callback may have armed a timer.
}

func (r *Real) enqueueCallback(callback func()) (wasIdle bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.posted = append(r.posted, callback)
	return r.leaveIdleState()
}

func (r *Real) signalWakeup() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// CountCallbacks implements Loop.
func (r *Real) CountCallbacks() uint64 { return r.callbackCount.Load() }

// GetBusyTime implements Loop.
func (r *Real) GetBusyTime() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isIdle {
		return r.busyTime
	}
	return r.busyTime + r.Now() - r.busySince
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

// Run executes callbacks until ctx ends. If a callback ends ctx, no other runs after it. None runs after Run returns.
func (r *Real) Run(ctx context.Context) {
	defer r.sleepTimer.Stop()
	r.ctx = ctx
	r.signalWakeup()
	// One goroutine stays available while the other runs other loops.
	var spare sync.WaitGroup
	spare.Go(r.serveWakeups)
	r.serveWakeups()
	spare.Wait()
	r.runTurns(0) // It runs no callback, but waits for one on another goroutine.
}

func (r *Real) serveWakeups() {
	for {
		select {
		case <-r.wakeup:
		case <-r.sleepTimer.C:
			r.hasSleepExpired.Store(true)
		case <-r.ctx.Done():
			return
		}
		deadline := r.Now() + maxChainTime
		if successors := r.runTurns(deadline); r.isChaining.Swap(true) {
			runChain(successors, 0)
		} else {
			runChain(successors, deadline)
			r.isChaining.Store(false)
		}
	}
}

// runTurns leaves the loop idle, or wakes Run to continue. The caller must pass its result to runChain.
func (r *Real) runTurns(chainDeadline time.Duration) (successors []*Real) {
	r.turnMutex.Lock()
	return r.runLockedTurns(chainDeadline)
}

// runLockedTurns is runTurns for the holder of turnMutex, which it unlocks.
func (r *Real) runLockedTurns(chainDeadline time.Duration) (successors []*Real) {
	defer r.turnMutex.Unlock()
	r.callbackMutex.Lock()
	defer r.callbackMutex.Unlock()
	startedAt, isIdle := r.Now(), false
	r.chainDeadline, r.yieldAt = chainDeadline, startedAt+timeSlice
	for count := 0; count < maxTurnCount && !isIdle; count++ {
		r.runTurn()
		isIdle = r.armSleepTimer() && r.enterIdleState()
	}
	if !isIdle {
		r.signalWakeup()
	}
	r.meanRunTime.Add((int64(r.Now()-startedAt) - r.meanRunTime.Load()) / runTimeWeight)
	successors, r.successors = r.successors, nil
	return successors
}

func (r *Real) runTurn() {
	r.mutex.Lock()
	r.batch, r.posted = r.posted, r.batch[:0]
	r.leaveIdleState()
	r.mutex.Unlock()
	for index, callback := range r.batch {
		if r.ctx.Err() != nil {
			return
		}
		callback()
		r.batch[index] = nil
		r.finishCallback()
	}
	now := r.Now()
	for timer := r.timers.popDue(now); timer != nil && r.ctx.Err() == nil; timer = r.timers.popDue(now) {
		timer.callback()
		r.finishCallback()
	}
}

// armSleepTimer returns false if a timer is already due. Resetting a runtime timer can wake a thread, so it skips an unchanged deadline.
func (r *Real) armSleepTimer() bool {
	first := r.timers.peekFirst()
	if first == nil {
		return true
	}
	deadline := first.deadline
	delay := deadline - r.Now()
	if delay > 0 && (r.hasSleepExpired.Swap(false) || deadline != r.sleepDeadline) {
		r.sleepDeadline = deadline
		r.sleepTimer.Reset(delay)
	}
	return delay > 0
}

func (r *Real) enterIdleState() (isIdle bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isIdle = len(r.posted) == 0; r.isIdle {
		r.busyTime += r.Now() - r.busySince
	}
	return r.isIdle
}
