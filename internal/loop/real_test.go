package loop

import (
	"testing"
	"time"
)

func TestBusyTimeCountsCallbacksButNotIdleTime(t *testing.T) {
	const duration = 20 * time.Millisecond
	target := NewReal()
	go target.Run(t.Context())
	busyTime, _ := Call(t.Context(), target, func() time.Duration {
		before := target.GetBusyTime()
		time.Sleep(duration)
		return target.GetBusyTime() - before
	})
	if busyTime < duration {
		t.Errorf("a callback of %s added %s", duration, busyTime)
	}
	for previous := time.Duration(0); previous != target.GetBusyTime(); time.Sleep(time.Millisecond) { // It ends once the loop is idle.
		previous = target.GetBusyTime()
	}
}

func TestRunOnCallerReturnsAfterItsCallbackWhileTheLoopIsBusy(t *testing.T) {
	target, count := NewReal(), 0
	go target.Run(t.Context())
	_, _ = Call(t.Context(), target, func() Timer { return StartTicker(target, 0, func() {}) })
	for expected := 1; expected <= 100; expected++ {
		if target.RunOnCaller(func() { count++ }); count != expected {
			t.Fatalf("%d callbacks have run, expected %d", count, expected)
		}
	}
}

func TestTimerThatRunAloneArmsFires(t *testing.T) {
	target, fired := NewReal(), make(chan struct{})
	go target.Run(t.Context())
	timer, _ := Call(t.Context(), target, func() Timer { return target.NewTimer(func() { close(fired) }) })
	target.RunAlone(func() { timer.Reset(time.Millisecond) })
	<-fired
}

func TestRunOnCallerRunsBetweenTheCallbacksOfALongTurn(t *testing.T) {
	const callbackCount = 5000
	target, started, finishedCount, hasCallerRun := NewReal(), make(chan struct{}), 0, false
	target.Post(func() { close(started) })
	for range callbackCount {
		target.Post(func() {
			if finishedCount++; !hasCallerRun {
				time.Sleep(timeSlice)
			}
		})
	}
	go target.Run(t.Context())
	<-started
	target.RunOnCaller(func() {
		if hasCallerRun = true; finishedCount == callbackCount {
			t.Errorf("the caller has waited for all %d callbacks of the turn", callbackCount)
		}
	})
}
