package gateway

import (
	"testing"
	"time"
)

func TestParallelismFollowsLoad(t *testing.T) {
	var policy parallelismPolicy
	for _, step := range []struct {
		name               string
		duration, lateness time.Duration
		cores              float64
		isSerial           bool
	}{
		{name: "high load", duration: minLoadWindow, cores: 1.5},
		{name: "low load, short of the window", duration: minLoadWindow / 2, cores: 0.8},
		{name: "low load", duration: minLoadWindow / 2, cores: 0.8, isSerial: true},
		{name: "immediate saturation", duration: loadSampleInterval, cores: 0.95},
		{name: "low load, short of the doubled window", duration: minLoadWindow, cores: 0.5},
		{name: "lasting low load", duration: time.Minute, cores: 0.5, isSerial: true},
		{name: "processor taken by another process", duration: loadSampleInterval, cores: 0.3, lateness: busyLateness},
		{name: "low load for the initial window", duration: minLoadWindow, cores: 0.5, isSerial: true},
	} {
		for range step.duration / loadSampleInterval {
			policy.addSample(loadSample{loadSampleInterval, time.Duration(step.cores * float64(loadSampleInterval)), step.lateness})
		}
		if policy.isSerial != step.isSerial {
			t.Fatalf("after %s: isSerial is %t, expected %t", step.name, policy.isSerial, step.isSerial)
		}
	}
}
