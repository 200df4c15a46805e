package loop

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// Scheduler runs any number of Virtual loops on the calling goroutine, in
// virtual time. The same seed and inputs give the same order of callbacks.
type Scheduler struct {
	// Random is the source for everything random in one simulation.
	Random *rand.Rand

	now    time.Duration
	timers timerQueue
}

// NewScheduler returns a scheduler at time zero.
func NewScheduler(seed uint64) *Scheduler {
	scheduler := &Scheduler{Random: rand.New(rand.NewPCG(seed, 0))}
	scheduler.timers.now = scheduler.Now
	return scheduler
}

// Now returns the virtual time since the scheduler was created.
func (s *Scheduler) Now() time.Duration { return s.now }

// Schedule runs callback after delay, outside any loop.
func (s *Scheduler) Schedule(delay time.Duration, callback func()) {
	s.timers.newTimer(callback).Reset(delay)
}

// RunFor advances virtual time by duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil advances virtual time until condition holds, or by timeout, and
// reports whether it holds. It evaluates condition after every callback.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	limit := s.now + timeout
	for !condition() {
		timer := s.timers.popDue(limit)
		if timer == nil {
			s.now = limit
			return condition()
		}
		s.now = timer.deadline
		timer.callback()
	}
	return true
}

// Virtual is a Loop of a simulated process. It is not safe for concurrent use.
type Virtual struct {
	// MaxBackgroundDelay bounds the random delay before background work runs,
	// and again before its completion is delivered.
	MaxBackgroundDelay time.Duration
	// MaxHandoverDelay bounds the random time for which PostFrom finds this loop busy.
	MaxHandoverDelay time.Duration

	scheduler *Scheduler
	// parent is nil for the main loop of a process.
	parent   *Virtual
	origin   time.Duration
	isKilled bool
	// busyUntil delays posted callbacks.
	busyUntil     time.Duration
	isPaused      bool
	deferred      []func()
	callbackCount uint64
}

// NewLoop returns a running loop whose monotonic clock has a random origin.
func (s *Scheduler) NewLoop() *Virtual {
	origin := time.Hour + time.Duration(s.Random.Int64N(int64(time.Hour)))
	return &Virtual{MaxBackgroundDelay: time.Millisecond, scheduler: s, origin: origin}
}

// NewChild returns another loop of the same process. It has the clock and the background delay of v, and is
// killed and paused with it. Pausing only the child imitates a long turn.
func (v *Virtual) NewChild() *Virtual {
	return &Virtual{scheduler: v.scheduler, parent: v, origin: v.origin}
}

// ContinueClock gives a new loop the monotonic clock of earlier, like two processes in one boot of a machine.
func (v *Virtual) ContinueClock(earlier *Virtual) { v.origin = earlier.origin }

// Kill discards every pending and future callback, as SIGKILL does.
func (v *Virtual) Kill() { v.isKilled, v.deferred = true, nil }

// Pause defers callbacks until Resume, as SIGSTOP does.
func (v *Virtual) Pause() { v.isPaused = true }

// Resume runs the callbacks deferred since Pause.
func (v *Virtual) Resume() {
	deferred := v.deferred
	v.isPaused, v.deferred = false, nil
	for _, callback := range deferred {
		v.dispatchCallback(callback)
	}
}

func (v *Virtual) dispatchCallback(callback func()) {
	switch {
	case v.isKilled:
	case v.isPaused:
		v.deferred = append(v.deferred, callback)
	case v.parent != nil:
		v.parent.dispatchCallback(callback)
		v.callbackCount++
	default:
		callback()
		v.callbackCount++
	}
}

func (v *Virtual) postAfter(delay time.Duration, callback func()) {
	v.scheduler.Schedule(delay, func() { v.dispatchCallback(callback) })
}

// Now implements Loop.
func (v *Virtual) Now() time.Duration { return v.origin + v.scheduler.now }

// CountCallbacks implements Loop. It includes the callbacks that a paused parent has deferred.
func (v *Virtual) CountCallbacks() uint64 { return v.callbackCount }

// GetBusyTime implements Loop. A callback takes no virtual time.
func (v *Virtual) GetBusyTime() time.Duration { return 0 }

// Post implements Loop.
func (v *Virtual) Post(callback func()) { v.postAfter(v.busyUntil-v.scheduler.now, callback) }

// PostFrom implements Loop.
func (v *Virtual) PostFrom(_ Loop, callback func()) {
	if now := v.scheduler.now; v.MaxHandoverDelay > 0 && v.busyUntil < now {
		v.busyUntil = now + time.Duration(v.scheduler.Random.Int64N(int64(v.MaxHandoverDelay)))
	}
	v.Post(callback)
}

// PostAndRun implements Loop.
func (v *Virtual) PostAndRun(callback func()) { v.Post(callback) }

// RunInBackground implements Loop.
func (v *Virtual) RunInBackground(work, done func()) {
	drawDelay := func() time.Duration {
		return time.Duration(v.scheduler.Random.Int64N(int64(cmp.Or(v.parent, v).MaxBackgroundDelay) + 1))
	}
	v.postAfter(drawDelay(), func() {
		work()
		v.postAfter(drawDelay(), done)
	})
}

// NewTimer implements Loop.
func (v *Virtual) NewTimer(callback func()) Timer {
	timer := &virtualTimer{}
	fire := func() {
		if timer.isDue {
			timer.isDue = false
			callback()
		}
	}
	timer.queued = v.scheduler.timers.newTimer(func() {
		timer.isDue = true
		v.dispatchCallback(fire)
	})
	return timer
}

// virtualTimer can still be stopped after it became due during a pause.
type virtualTimer struct {
	queued *queuedTimer
	isDue  bool
}

func (t *virtualTimer) Reset(delay time.Duration) {
	t.isDue = false
	t.queued.Reset(delay)
}

func (t *virtualTimer) Stop() {
	t.isDue = false
	t.queued.Stop()
}

func (t *virtualTimer) IsArmed() bool { return t.isDue || t.queued.IsArmed() }
