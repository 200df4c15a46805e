package gateway

import (
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/metrics"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// This file tells the overload.Limiter whether a gateway lacks CPU time, and reports its state.

// saturationNotification is sent in each tick by a saturated gateway, which slows the commits of all that call it.
const saturationNotification rpc.Notification[saturationReport] = "gateway.saturation"

type saturationReport struct {
	// Lateness is that of the tick.
	Lateness time.Duration `cbor:",omitempty"`
	// IsDiskBurst is the result of loadMonitor.isDiskBurst.
	IsDiskBurst bool `cbor:",omitempty"`
}

const (
	// A gateway is saturated while it uses this part of its processors, or one of its loops is running or runnable for this part of the time.
	// The second condition covers a single hot loop, and processors that other programs take.
	saturatedUtilization = 0.85
	// utilizationWeight is the weight of the latest tick in the mean.
	utilizationWeight = 0.5
	// remoteSaturationTimeout bridges a late notification.
	remoteSaturationTimeout = 3 * overload.TickInterval
	// Downloads treat a gateway as saturated once it has been so for half of about saturationWindow, and for saturationMemory longer, in which their backlog drains.
	saturationWindow, saturationMemory = time.Second, 5 * time.Second
	// A disk counts as slow for slowDiskMemory after a write has taken slowWriteTime without waiting for a processor.
	slowWriteTime, slowDiskMemory = 200 * time.Millisecond, 3 * time.Second

	// A tick that is minLateness or more late on a saturated gateway allows every peer latenessFactor times that much silence, for latenessMemory.
	minLateness, latenessMemory, maxSilenceAllowance = 50 * time.Millisecond, 10 * time.Second, 2 * time.Second
	latenessFactor                                   = 8
)

// loadMonitor runs on the main loop.
type loadMonitor struct {
	core        *Core
	resources   []resourceLoad
	sampledAt   time.Duration
	decideTimer loop.Timer
	// utilization and sustainedUtilization are those of the busiest resource.
	utilization, sustainedUtilization    float64
	saturatedShare                       float64
	remoteSaturationUntil, slowDiskUntil time.Duration
	allowance                            silenceAllowance
	// getInputDelay is nil until the edge runs. inputDelay is its latest result.
	getInputDelay func() time.Duration
	inputDelay    time.Duration
}

// silenceAllowance extends the liveness timeouts while gateways wait for a processor. A killed one is still noticed at once, by its connections.
type silenceAllowance struct{ duration, expiresAt time.Duration }

func (a *silenceAllowance) getDuration(now time.Duration) time.Duration {
	if now >= a.expiresAt {
		return 0
	}
	return a.duration
}

func (a *silenceAllowance) addLateness(now, lateness time.Duration) {
	if duration := min(latenessFactor*lateness, maxSilenceAllowance); lateness >= minLateness && duration >= a.getDuration(now)/2 {
		a.duration, a.expiresAt = max(duration, a.getDuration(now)), now+latenessMemory
	}
}

// getSilenceAllowance runs on the main loop.
func (c *Core) getSilenceAllowance() time.Duration {
	if c.load == nil { // NewCore has not finished.
		return 0
	}
	return c.load.allowance.getDuration(c.config.Loop.Now())
}

// wasRecentlySaturated is safe for concurrent use.
func (c *Core) wasRecentlySaturated() bool {
	return c.config.Loop.Now() < time.Duration(c.saturatedUntil.Load())
}

// resourceLoad describes a loop, or all processors.
type resourceLoad struct {
	readBusyTime func() time.Duration
	busyTime     time.Duration
	// sustainedUtilization is the mean over about saturationWindow.
	utilization, sustainedUtilization float64
}

// buildProcessorClock returns a function that returns the CPU time of the process, divided by the processors that it could use at its start.
func buildProcessorClock() func() time.Duration {
	processorCount := time.Duration(runtime.GOMAXPROCS(0))
	return func() time.Duration { return readCPUTime() / processorCount }
}

func (c *Core) startLoadMonitor() {
	main := c.config.Loop
	m := &loadMonitor{core: c, sampledAt: main.Now()}
	for _, target := range append([]loop.Loop{main}, c.config.DataLoops...) {
		m.resources = append(m.resources, resourceLoad{readBusyTime: target.GetBusyTime})
	}
	if c.config.ReadProcessorTime != nil {
		m.resources = append(m.resources, resourceLoad{readBusyTime: c.config.ReadProcessorTime})
	}
	c.Limiter, c.load, m.decideTimer = overload.NewLimiter(main.Now), m, main.NewTimer(m.decideRequests)
	saturationNotification.Handle(c.Router, func(report saturationReport) {
		if !report.IsDiskBurst {
			m.remoteSaturationUntil = main.Now() + remoteSaturationTimeout
		}
		m.allowance.addLateness(main.Now(), report.Lateness)
	})
	loop.StartTicker(main, overload.TickInterval, m.runTick)
}

// watchEdge may be called from any goroutine.
func (m *loadMonitor) watchEdge(edgeLoop loop.Loop, getInputDelay func() time.Duration) {
	m.core.config.Loop.Post(func() {
		m.resources, m.getInputDelay = append(m.resources, resourceLoad{readBusyTime: edgeLoop.GetBusyTime}), getInputDelay
	})
}

func (m *loadMonitor) runTick() {
	c := m.core
	now := c.config.Loop.Now()
	// A paused gateway is late too, but was not saturated before.
	var lateness time.Duration
	if m.utilization >= saturatedUtilization {
		lateness = now - m.sampledAt - overload.TickInterval
	}
	m.allowance.addLateness(now, lateness)
	m.utilization, m.sustainedUtilization = 0, 0
	sustainedWeight, maxSample := min(float64(now-m.sampledAt)/float64(saturationWindow), 1), 0.0
	for index := range m.resources {
		load := &m.resources[index]
		busyTime := load.readBusyTime()
		sample := min(float64(busyTime-load.busyTime)/float64(now-m.sampledAt), 1)
		load.busyTime, load.utilization = busyTime, load.utilization+utilizationWeight*(sample-load.utilization)
		load.sustainedUtilization += sustainedWeight * (sample - load.sustainedUtilization)
		m.utilization, m.sustainedUtilization, maxSample = max(m.utilization, load.utilization), max(m.sustainedUtilization, load.sustainedUtilization), max(maxSample, sample)
	}
	if maxSample < saturatedUtilization && c.Replication.GetDiskStallTime() >= max(slowWriteTime, now-m.sampledAt) {
		m.slowDiskUntil = now + slowDiskMemory
	}
	m.recordSaturation(now, sustainedWeight)
	if m.sampledAt = now; m.getInputDelay != nil {
		m.inputDelay = m.getInputDelay()
	}
	isSaturated := m.utilization >= saturatedUtilization
	isDiskBurst := m.isDiskBurst(now)
	for _, name := range c.Router.ListLiveGateways() {
		if isSaturated && name != c.config.Name {
			saturationNotification.Send(c.Router, name, saturationReport{Lateness: lateness, IsDiskBurst: isDiskBurst})
		}
	}
	load := overload.Load{IsSaturated: now < m.remoteSaturationUntil, RoundTrip: c.Router.GetLongestRoundTrip()}
	if !isDiskBurst {
		load.IsSaturated, load.InputDelay = load.IsSaturated || isSaturated, m.inputDelay
	}
	c.Limiter.Tick(load)
	m.decideRequests()
}

// isDiskBurst reports whether a slow disk explains the current load. The work that has waited for a write runs at once, and so saturates
// the gateway for part of a second, between idle periods. Only a load or a backlog that lasts longer shows a lack of CPU time.
func (m *loadMonitor) isDiskBurst(now time.Duration) bool {
	return now < m.slowDiskUntil && m.sustainedUtilization < saturatedUtilization && m.inputDelay < saturationWindow
}

func (m *loadMonitor) recordSaturation(now time.Duration, weight float64) {
	var sample float64
	if m.utilization >= saturatedUtilization {
		sample = 1
	}
	if m.saturatedShare += weight * (sample - m.saturatedShare); m.saturatedShare >= 0.5 {
		m.core.saturatedUntil.Store(int64(now + saturationMemory))
	}
}

func (m *loadMonitor) decideRequests() {
	if m.core.Limiter.DecideRequests() {
		m.decideTimer.Reset(0)
	}
}

func (m *loadMonitor) addMetrics(set *metrics.Set) {
	status := m.core.Limiter.GetStatus()
	set.AddCounters("overload", &status.Counters)
	set.AddGauge("cpu_utilization", "Use of the processors, or of the busiest event loop if that is higher.", m.utilization, nil)
	set.AddGauge("overload_commit_delay_seconds", "Mean time from the admission of customers' traffic to its commit.", status.CommitDelay.Seconds(), nil)
	set.AddGauge("overload_input_delay_seconds", "Time for which a WireGuard socket has not been empty.", m.inputDelay.Seconds(), nil)
	set.AddGauge("overload_window_cost", "Work that may wait for its commit, in small writes.", float64(status.WindowCost), nil)
	set.AddGauge("overload_queued_cost", "Work that waits for admission, in small writes.", float64(status.QueuedCost), nil)
	set.AddGauge("overload_refused_customers", "Customers that were refused as overloaded in the last 10 s.", float64(len(status.RefusedCustomers)), nil)
}

func (c *Core) listOverloadedCustomers() (names []string) {
	for _, id := range c.Limiter.GetStatus().RefusedCustomers {
		if customer := c.Control.GetRegistry().GetCustomer(id); customer != nil {
			names = append(names, customer.Name)
		}
	}
	return names
}

func (r routeReports) describeOverload(status *api.Status) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if customers := r[name].OverloadedCustomers; len(customers) > 0 {
			addProblem(status, api.SeverityWarning, "gateway_overloaded", "add gateways or cores, or ask those customers to send less",
				"%s refuses traffic of %s for lack of CPU time", name, strings.Join(customers, ", "))
		}
	}
}
