package congestion

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	ms             = time.Millisecond
	unlimitedBytes = math.MaxInt / 2
)

func runOnPaths(t *testing.T, paths []testPath, check func(t *testing.T, path *testPath)) {
	for _, path := range paths {
		name := fmt.Sprintf("%gMbit,%s,queue=%s,loss=%gx%d", path.rate/megabit, path.roundTrip, path.queueDelay, path.loss, path.burstPackets)
		if path.jitter > 0 {
			name += fmt.Sprintf(",jitter=%s/%s", path.jitter, path.jitterPeriod)
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, startPath(path))
		})
	}
}

func requireRange(t *testing.T, name string, value, low, high float64) {
	t.Helper()
	if t.Logf("%s is %.3f", name, value); value < low || value > high {
		t.Errorf("%s is %.3f, expected %g to %g", name, value, low, high)
	}
}

func TestOneFlowFillsThePathWithoutOverflowingIt(t *testing.T) {
	runOnPaths(t, []testPath{
		{rate: 50 * megabit, roundTrip: ms, queueDelay: 100 * ms, loss: 0.01},
		{rate: 50 * megabit, roundTrip: 80 * ms, queueDelay: 100 * ms},
		{rate: 50 * megabit, roundTrip: 80 * ms, queueDelay: 3 * ms},
		{rate: 50 * megabit, roundTrip: 150 * ms, queueDelay: 100 * ms, loss: 0.001},
		{rate: 50 * megabit, roundTrip: 300 * ms, queueDelay: 100 * ms, loss: 0.02},
		{rate: 50 * megabit, roundTrip: 300 * ms, queueDelay: 100 * ms, loss: 0.02, burstPackets: 20},
		{rate: 50 * megabit, roundTrip: 600 * ms, queueDelay: 100 * ms, loss: 0.005},
		{rate: 20 * megabit, roundTrip: 50 * ms, queueDelay: 100 * ms, loss: 0.02, burstPackets: 10},
		{rate: 20 * megabit, roundTrip: 80 * ms, queueDelay: 100 * ms, loss: 0.1},
		{rate: 4 * megabit, roundTrip: 80 * ms, queueDelay: 100 * ms, loss: 0.005},
		{rate: 4 * megabit, roundTrip: 1500 * ms, queueDelay: 100 * ms},
	}, func(t *testing.T, path *testPath) {
		flow := path.startFlow(0, unlimitedBytes)
		path.scheduler.RunFor(15 * path.roundTrip)
		requireRange(t, "utilization", path.measureShares(40*time.Second, flow)[0]/(1-path.loss), 0.94, 1.02)
		requireRange(t, "added loss", float64(flow.lostBytes)/float64(flow.lostBytes+flow.deliveredBytes)-path.loss, -0.01, 0.07)
	})
}

func TestJitterDoesNotTurnRandomLossIntoCongestion(t *testing.T) {
	var paths []testPath
	for _, period := range []time.Duration{3 * ms, 30 * ms, 300 * ms} {
		for _, loss := range []testPath{
			{loss: 0.0001, jitter: 30 * ms}, {loss: 0.001, jitter: 30 * ms}, {loss: 0.0001, jitter: 70 * ms},
			{loss: 0.01, jitter: 30 * ms}, {loss: 0.01, jitter: 10 * ms}, {loss: 0.001, burstPackets: 10, jitter: 10 * ms},
		} {
			paths = append(paths, testPath{
				rate: 200 * megabit, roundTrip: 30 * ms, queueDelay: 100 * ms, loss: loss.loss, burstPackets: loss.burstPackets, jitter: loss.jitter, jitterPeriod: period,
			})
		}
	}
	runOnPaths(t, paths, func(t *testing.T, path *testPath) {
		flow := path.startFlow(80*megabit, unlimitedBytes)
		path.scheduler.RunFor(time.Second)
		requireRange(t, "utilization", path.measureShares(6*time.Second, flow)[0], 0.85, 1.01)

		flow.backlogBytes = 0
		loop.StartTicker(path.scheduler.NewLoop(), 10*ms, func() {
			flow.backlogBytes += 10 * testPacketBytes
			flow.sendPackets()
		})
		path.scheduler.RunFor(10 * time.Second)
		flow.backlogBytes = unlimitedBytes
		requireRange(t, "after a low demand", path.measureShares(time.Second, flow)[0], 0.7, 1.01)

		if path.jitter > maxHostDelay { // After real congestion, this delay looks like a competing flow's queue.
			return
		}
		path.rate /= 5
		path.scheduler.RunFor(3 * time.Second)
		path.rate *= 5
		path.scheduler.RunFor(3 * time.Second)
		requireRange(t, "after a low rate", path.measureShares(2*time.Second, flow)[0], 0.8, 1.01)
	})
}

var sharedPaths = []testPath{
	{rate: 20 * megabit, roundTrip: 20 * ms, queueDelay: 100 * ms},
	{rate: 20 * megabit, roundTrip: 80 * ms, queueDelay: 100 * ms},
	{rate: 20 * megabit, roundTrip: 80 * ms, queueDelay: 25 * ms},
	{rate: 20 * megabit, roundTrip: 40 * ms, queueDelay: 400 * ms},
	{rate: 50 * megabit, roundTrip: 150 * ms, queueDelay: 100 * ms},
	{rate: 20 * megabit, roundTrip: 300 * ms, queueDelay: 100 * ms},
	{rate: 4 * megabit, roundTrip: 80 * ms, queueDelay: 100 * ms},
}

func TestCubicKeepsItsShare(t *testing.T) {
	runOnPaths(t, sharedPaths, func(t *testing.T, path *testPath) {
		cubic := path.startCubicFlow()
		path.scheduler.RunFor(5 * time.Second)
		flow := path.startFlow(80*megabit, unlimitedBytes)
		path.scheduler.RunFor(10 * time.Second)
		shares := path.measureShares(100*time.Second, flow, cubic)
		requireRange(t, "own share", shares[0], 0.15, 0.7)
		requireRange(t, "Cubic's share", shares[1], 0.3, 0.85)
	})
}

func TestTwoFlowsConverge(t *testing.T) {
	runOnPaths(t, sharedPaths, func(t *testing.T, path *testPath) {
		first := path.startFlow(0, unlimitedBytes)
		path.scheduler.RunFor(5 * time.Second)
		second := path.startFlow(0, unlimitedBytes)
		path.scheduler.RunFor(20 * time.Second)
		shares := path.measureShares(60*time.Second, first, second)
		requireRange(t, "second share", shares[1], 0.2, 0.7)
		requireRange(t, "utilization", shares[0]+shares[1], 0.93, 1.01)
	})
}

func TestIdleFlowReachesItsInitialRateAtOnce(t *testing.T) {
	runOnPaths(t, []testPath{
		{rate: 100 * megabit, roundTrip: 150 * ms, queueDelay: 100 * ms, loss: 0.02},
		{rate: 100 * megabit, roundTrip: 600 * ms, queueDelay: 100 * ms, loss: 0.005},
	}, func(t *testing.T, path *testPath) {
		flow := path.startFlow(80*megabit, 0)
		loop.StartTicker(path.scheduler.NewLoop(), time.Second, func() {
			flow.backlogBytes += testPacketBytes
			flow.sendPackets()
		})
		path.scheduler.RunFor(10 * time.Minute)
		flow.backlogBytes = unlimitedBytes
		flow.sendPackets()
		path.scheduler.RunFor(path.roundTrip)
		requireRange(t, "share in the first second", path.measureShares(time.Second, flow)[0], 0.7, 1)
	})
}

func TestModelFollowsAChangedPath(t *testing.T) {
	for name, change := range map[string]func(*testPath){
		"higher rate":        func(path *testPath) { path.rate *= 5 },
		"lower rate":         func(path *testPath) { path.rate /= 5 },
		"longer round trip":  func(path *testPath) { path.roundTrip *= 4 },
		"shorter round trip": func(path *testPath) { path.roundTrip /= 4 },
		"higher loss":        func(path *testPath) { path.loss = 0.03 },
	} {
		t.Run(name, func(t *testing.T) {
			path := startPath(testPath{rate: 20 * megabit, roundTrip: 80 * ms, queueDelay: 100 * ms, loss: 0.002})
			flow := path.startFlow(80*megabit, unlimitedBytes)
			path.scheduler.RunFor(10 * time.Second)
			change(path)
			requireRange(t, "utilization during the change", path.measureShares(15*time.Second, flow)[0], 0.3, 1.05)
			requireRange(t, "utilization", path.measureShares(10*time.Second, flow)[0], 0.9, 1.02)
		})
	}
}

func TestStallingReceiverDoesNotRatchetTheRateDown(t *testing.T) {
	for _, interval := range []time.Duration{700 * ms, 1100 * ms, 2300 * ms} {
		path := startPath(testPath{rate: 400 * megabit, roundTrip: 180 * ms, queueDelay: 30 * ms, loss: 0.0005})
		flow := path.startFlow(80*megabit, unlimitedBytes)
		loop.StartTicker(path.scheduler.NewLoop(), interval, func() { path.busyUntil = path.scheduler.Now() + 70*ms })
		path.scheduler.RunFor(8 * time.Second)
		requireRange(t, "utilization", path.measureShares(4*time.Second, flow)[0], 0.8, 1)
	}
}

// A flow uses a quarter of its path. At a failover, its hosts add over 100 ms for two seconds, and its demand rises.
func TestRareLossDuringAHostDelayDoesNotSlowThePath(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			path := startPath(testPath{rate: 400 * megabit, roundTrip: 32 * ms, queueDelay: 100 * ms, loss: 0.0001, jitter: 30 * ms, jitterPeriod: 50 * ms})
			path.random = rand.New(rand.NewPCG(seed, 2))
			flow := path.startFlow(80*megabit, unlimitedBytes)
			path.scheduler.RunFor(time.Second)
			flow.backlogBytes = 0
			loop.StartTicker(path.scheduler.NewLoop(), 10*ms, func() {
				flow.backlogBytes += 80 * testPacketBytes
				flow.sendPackets()
			})
			path.scheduler.RunFor(2 * time.Second)
			path.roundTrip += 90 * ms
			path.scheduler.RunFor(2 * time.Second)
			path.roundTrip, flow.backlogBytes = 32*ms, unlimitedBytes
			requireRange(t, "utilization", path.measureShares(2*time.Second, flow)[0], 0.6, 1.05)
		})
	}
}
