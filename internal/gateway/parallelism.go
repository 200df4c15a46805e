package gateway

import (
	"context"
	"os"
	"runtime"
	"time"
)

// With an idle processor, the Go scheduler wakes another thread for each goroutine that becomes runnable.
// That takes a quarter of the CPU of a gateway whose load fits on one core. With Config.MinimizeCPU it runs on one
// processor, and takes the others as soon as that is busy. See journal/gateway-cpu.md.
const (
	loadSampleInterval = 100 * time.Millisecond
	// One processor is busy at this utilization, or if the sampling goroutine waits this long for it.
	busyCores    = 0.9
	busyLateness = 25 * time.Millisecond
	// A load of up to maxSerialCores on all processors is about 0.7 on one.
	maxSerialCores = 1.0
	// The load is averaged over a window that doubles whenever one processor sufficed for less than minLoadWindow.
	minLoadWindow = 2 * time.Second
	maxLoadWindow = 32 * time.Second
)

// loadSample describes one interval. lateness is the part of elapsed beyond the intended length.
type loadSample struct{ elapsed, cpuTime, lateness time.Duration }

func (s loadSample) getUtilization() float64 { return s.cpuTime.Seconds() / s.elapsed.Seconds() }

// parallelismPolicy chooses between one processor and all. The zero value uses all.
type parallelismPolicy struct {
	isSerial bool
	window   time.Duration
	// total sums the samples since the last decision.
	total loadSample
}

func (p *parallelismPolicy) addSample(sample loadSample) {
	p.total.elapsed += sample.elapsed
	p.total.cpuTime += sample.cpuTime
	switch {
	case p.isSerial && (sample.getUtilization() >= busyCores || sample.lateness >= busyLateness):
		if p.window = min(2*max(p.window, minLoadWindow), maxLoadWindow); p.total.elapsed >= minLoadWindow {
			p.window = minLoadWindow
		}
		p.isSerial, p.total = false, loadSample{}
	case !p.isSerial && p.total.elapsed >= max(p.window, minLoadWindow):
		p.isSerial, p.total = p.total.getUtilization() <= maxSerialCores, loadSample{}
	}
}

// adjustParallelism applies a parallelismPolicy to the process until ctx ends, unless the environment sets GOMAXPROCS.
func adjustParallelism(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	var policy parallelismPolicy
	for ctx.Err() == nil {
		startedAt, initialCPUTime, wasSerial := time.Now(), readCPUTime(), policy.isSerial
		time.Sleep(loadSampleInterval)
		elapsed := time.Since(startedAt)
		sample := loadSample{elapsed, readCPUTime() - initialCPUTime, elapsed - loadSampleInterval}
		if policy.addSample(sample); policy.isSerial == wasSerial {
			continue
		}
		if policy.isSerial {
			runtime.GOMAXPROCS(1)
		} else {
			runtime.SetDefaultGOMAXPROCS()
		}
	}
}
