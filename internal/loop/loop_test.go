package loop

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"
)

func TestPausedLoopDefersCallbacksAndHonorsStop(t *testing.T) {
	scheduler := NewScheduler(1)
	virtual := scheduler.NewLoop()
	var fired []string
	stopped := virtual.NewTimer(func() { fired = append(fired, "stopped") })
	stopped.Reset(2 * time.Second)
	virtual.NewTimer(func() {
		fired = append(fired, "first")
		stopped.Stop()
	}).Reset(time.Second)
	virtual.Pause()
	if scheduler.RunFor(time.Minute); fired != nil {
		t.Fatalf("%v fired during the pause", fired)
	}
	virtual.Resume()
	virtual.Post(func() { fired = append(fired, "killed") })
	virtual.Kill()
	if scheduler.RunFor(time.Minute); !slices.Equal(fired, []string{"first"}) {
		t.Fatalf("%v fired", fired)
	}
}

func TestRealLoopFiresTimersInDeadlineOrder(t *testing.T) {
	realLoop := NewReal()
	go realLoop.Run(t.Context())
	order, err := Await(t.Context(), realLoop, func(done func([]int, error)) func() {
		var fired []int
		last := realLoop.NewTimer(func() { done(append(fired, 2), nil) })
		last.Reset(0)
		realLoop.NewTimer(func() { fired = append(fired, 1) }).Reset(time.Millisecond)
		last.Reset(5 * time.Millisecond)
		return nil
	})
	if err != nil || !slices.Equal(order, []int{1, 2}) {
		t.Fatalf("the order is %v, %v", order, err)
	}
}

func TestAwaitCancelsItsOperation(t *testing.T) {
	realLoop := NewReal()
	go realLoop.Run(t.Context())
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := make(chan struct{})
	_, err := Await(ctx, realLoop, func(func(int, error)) func() {
		cancel()
		return func() { close(cancelled) }
	})
	if <-cancelled; !errors.Is(err, context.Canceled) {
		t.Fatalf("Await returned %v", err)
	}
}

func TestRealLoopRunsNothingAfterItsContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	realLoop := NewReal()
	realLoop.Post(cancel)
	realLoop.Post(func() { t.Error("a posted callback ran after the cancellation") })
	realLoop.NewTimer(func() { t.Error("a timer fired after the cancellation") }).Reset(0)
	realLoop.Run(ctx)
}
