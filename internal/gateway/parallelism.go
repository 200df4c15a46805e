package gateway

import (
	"context"
	"math"
	"runtime"
	"time"
)

// With an idle processor, the Go scheduler wakes another thread for each goroutine that becomes runnable, on a core with cold
// caches. That takes a quarter of the CPU time of a lightly loaded gateway. So it runs on a number of processors
// that follows its load, and takes all as soon as those are busy. See journal/gateway-cpu.md.
const (
	loadSampleInterval = 100 * time.Millisecond
	// The processors are busy at this utilization, or if the sampling goroutine waits this long for one.
	busyUtilization = 0.8
	busyLateness    = 25 * time.Millisecond
	// Work comes in bursts, behind which a command must not wait. So there are processorsPerCore for each core of load, and one more.
	processorsPerCore, minProcessorCount = 3, 3
	// With Config.MinimizeCPU, a load of up to maxSerialCores gets one processor, on which it takes about 0.7.
	maxSerialCores = 1.0
	// The load is averaged over a window that doubles whenever fewer processors sufficed for less than minLoadWindow.
	minLoadWindow = 2 * time.Second
	maxLoadWindow = 32 * time.Second
)

// loadSample describes one interval. lateness is the part of elapsed beyond the intended length.
type loadSample struct{ elapsed, cpuTime, lateness time.Duration }

func (s loadSample) getCores() float64 { return s.cpuTime.Seconds() / s.elapsed.Seconds() }

// parallelismPolicy chooses count, the number of processors.
type parallelismPolicy struct {
	count, maxCount int
	minimizesCPU    bool
	window          time.Duration
	// limitedTime has passed since count was maxCount.
	limitedTime time.Duration
	// total sums the samples since the last decision.
	total loadSample
}

func newParallelismPolicy(maxCount int, minimizesCPU bool) *parallelismPolicy {
	return &parallelismPolicy{count: maxCount, maxCount: maxCount, minimizesCPU: minimizesCPU, window: minLoadWindow}
}

func (p *parallelismPolicy) addSample(sample loadSample) {
	p.total.elapsed += sample.elapsed
	p.total.cpuTime += sample.cpuTime
	if p.limitedTime += sample.elapsed; p.count == p.maxCount {
		p.limitedTime = 0
	}
	switch {
	case p.count < p.maxCount && (sample.getCores() >= busyUtilization*float64(p.count) || sample.lateness >= busyLateness):
		if p.window = min(2*p.window, maxLoadWindow); p.limitedTime >= minLoadWindow {
			p.window = minLoadWindow
		}
		p.count, p.total = p.maxCount, loadSample{}
	case p.total.elapsed >= p.window:
		// A change stops all goroutines, so a load at a boundary must not cause one in each window.
		if count := p.computeCount(p.total.getCores()); count != p.count-1 || count == 1 {
			p.count = count
		}
		p.total = loadSample{}
	}
}

func (p *parallelismPolicy) computeCount(cores float64) int {
	if p.minimizesCPU && cores <= maxSerialCores {
		return 1
	}
	return min(max(int(math.Round(processorsPerCore*cores))+1, minProcessorCount), p.maxCount)
}

// adjustParallelism applies a parallelismPolicy to the process until ctx ends. It must follow all code that sizes itself by GOMAXPROCS.
func adjustParallelism(ctx context.Context, minimizesCPU bool) {
	policy := newParallelismPolicy(runtime.GOMAXPROCS(0), minimizesCPU)
	for ctx.Err() == nil && policy.computeCount(0) < policy.maxCount {
		startedAt, initialCPUTime, previousCount := time.Now(), readCPUTime(), policy.count
		time.Sleep(loadSampleInterval)
		elapsed := time.Since(startedAt)
		if policy.addSample(loadSample{elapsed, readCPUTime() - initialCPUTime, elapsed - loadSampleInterval}); policy.count != previousCount {
			runtime.GOMAXPROCS(policy.count)
		}
	}
}
