package gateway

import (
	"testing"
	"time"
)

type loadStep struct {
	name               string
	duration, lateness time.Duration
	cores              float64
	expectedCount      int
}

func requireProcessorCounts(t *testing.T, policy *parallelismPolicy, steps []loadStep) {
	t.Helper()
	for _, step := range steps {
		for range step.duration / loadSampleInterval {
			policy.addSample(loadSample{loadSampleInterval, time.Duration(step.cores * float64(loadSampleInterval)), step.lateness})
		}
		if policy.count != step.expectedCount {
			t.Fatalf("after %s: count is %d, expected %d", step.name, policy.count, step.expectedCount)
		}
	}
}

func TestParallelismFollowsLoad(t *testing.T) {
	requireProcessorCounts(t, newParallelismPolicy(8, false), []loadStep{
		{name: "high load", duration: minLoadWindow, cores: 4, expectedCount: 8},
		{name: "no load", duration: minLoadWindow, expectedCount: 3},
		{name: "rising load", duration: minLoadWindow, cores: 1.4, expectedCount: 5},
		{name: "slightly lower load", duration: minLoadWindow, cores: 1.1, expectedCount: 5},
		{name: "a burst", duration: loadSampleInterval, cores: 4.1, expectedCount: 8},
		{name: "low load", duration: minLoadWindow, cores: 0.5, expectedCount: 3},
		{name: "processors taken by another process", duration: loadSampleInterval, cores: 0.3, lateness: busyLateness, expectedCount: 8},
	})
	requireProcessorCounts(t, newParallelismPolicy(2, false), []loadStep{{name: "no load on two cores", duration: time.Minute, expectedCount: 2}})
}

func TestMinimizedParallelismFollowsLoad(t *testing.T) {
	requireProcessorCounts(t, newParallelismPolicy(4, true), []loadStep{
		{name: "high load", duration: minLoadWindow, cores: 1.5, expectedCount: 4},
		{name: "low load, short of the window", duration: minLoadWindow / 2, cores: 0.8, expectedCount: 4},
		{name: "low load", duration: minLoadWindow / 2, cores: 0.8, expectedCount: 1},
		{name: "immediate saturation", duration: loadSampleInterval, cores: 0.95, expectedCount: 4},
		{name: "low load, short of the doubled window", duration: minLoadWindow, cores: 0.5, expectedCount: 4},
		{name: "lasting low load", duration: time.Minute, cores: 0.5, expectedCount: 1},
		{name: "processor taken by another process", duration: loadSampleInterval, cores: 0.3, lateness: busyLateness, expectedCount: 4},
		{name: "low load for the initial window", duration: minLoadWindow, cores: 0.5, expectedCount: 1},
	})
}
