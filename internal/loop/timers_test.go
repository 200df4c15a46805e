package loop

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTimersFireByDeadlineAndThenInTheOrderOfArming(t *testing.T) {
	type expiry struct {
		deadline    time.Duration
		step, timer int
	}
	var now time.Duration
	random, queue, armed := rand.New(rand.NewPCG(1, 2)), timerQueue{now: func() time.Duration { return now }}, map[int]expiry{}
	var timers []*queuedTimer
	var fired []int
	for index := range 50 {
		timers = append(timers, queue.newTimer(func() { fired = append(fired, index) }))
	}
	for step := range 5000 {
		index, delay := random.IntN(len(timers)), time.Duration(random.IntN(30))*25*time.Millisecond
		if timers[index].Reset(delay); random.IntN(5) > 0 {
			armed[index] = expiry{now + delay, step, index}
		} else {
			timers[index].Stop()
			delete(armed, index)
		}
		now, fired = now+time.Duration(random.IntN(2))*25*time.Millisecond, nil
		for timer := queue.popDue(now); timer != nil; timer = queue.popDue(now) {
			timer.callback()
		}
		var expected []int
		for _, next := range slices.SortedFunc(maps.Values(armed), func(a, b expiry) int { return cmp.Or(cmp.Compare(a.deadline, b.deadline), a.step-b.step) }) {
			if next.deadline <= now {
				expected = append(expected, next.timer)
				delete(armed, next.timer)
			}
		}
		if !slices.Equal(fired, expected) {
			t.Fatalf("step %d fired the timers %v, expected %v", step, fired, expected)
		}
	}
}

// BenchmarkImmediateTimer runs beside the keepalive timers of a loop's connections.
func BenchmarkImmediateTimer(b *testing.B) {
	queue := timerQueue{now: func() time.Duration { return 0 }}
	for range 5000 {
		queue.newTimer(nil).Reset(time.Second + rand.N(time.Minute))
	}
	for timer := queue.newTimer(nil); b.Loop(); queue.popDue(0) {
		timer.Reset(0)
	}
}

// BenchmarkPeriodicTimers fires and rearms the timers of 100,000 streams, whose objects are scattered over the heap.
func BenchmarkPeriodicTimers(b *testing.B) {
	var now time.Duration
	queue := timerQueue{now: func() time.Duration { return now }}
	for range 100_000 {
		queue.newTimer(nil).Reset(time.Second + rand.N(time.Second))
	}
	for b.Loop() {
		timer := queue.popDue(maxDelay)
		now = timer.deadline
		timer.Reset(time.Second + rand.N(time.Second))
	}
}
