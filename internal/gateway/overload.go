package gateway

import (
	"fmt"
	"maps"
	"math"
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

// saturationNotification is sent in each tick by a saturated gateway, which slows the commits of all that call it, and by one in a burst.
const saturationNotification rpc.Notification[saturationReport] = "gateway.saturation"

type saturationReport struct {
	// Lateness is that of the tick.
	Lateness time.Duration `cbor:",omitempty"`
	// IsBurst says that the gateway is busy, but not saturated. The key is that of release 0.4.
	IsBurst bool `cbor:"IsDiskBurst,omitempty"`
}

const (
	// A gateway is saturated if it has not caught up for saturationWindow: it has used saturatedProcessorUtilization of its processors,
	// a data or edge loop has been running or runnable for saturatedLoopUtilization of that time, a WireGuard socket has not been empty,
	// or the main loop has run every tick minLateness late.
	// A shorter load is a burst, such as a write tick, a collection, or the work that has waited for a slow disk. See journal/overload.md.
	saturationWindow                                        = overload.MaxWait
	saturatedProcessorUtilization, saturatedLoopUtilization = 0.85, 0.95
	// The main loop's batches shrink until they fill its time, at almost any load. So its utilization does not show a backlog.
	neverSaturated = math.MaxFloat64
	// remoteSaturationTimeout bridges a late notification.
	remoteSaturationTimeout = 3 * overload.TickInterval
	// Downloads treat a gateway as saturated for saturationMemory longer, in which their backlog drains.
	saturationMemory = 5 * time.Second

	// A gateway is busy while a loop or its processors are used for busyShare of the time. The latest tick has utilizationWeight in that mean.
	busyShare, utilizationWeight = 0.85, 0.5
	// A tick that is minLateness or more late on a busy gateway allows every peer latenessFactor times that much silence, for latenessMemory.
	minLateness, latenessMemory, maxSilenceAllowance = 50 * time.Millisecond, 10 * time.Second, 2 * time.Second
	latenessFactor                                   = 8
)

// loadMonitor runs on the main loop.
type loadMonitor struct {
	core        *Core
	resources   []resourceLoad
	sampledAt   time.Duration
	decideTimer loop.Timer
	// lateTickCount counts the consecutive ticks that were minLateness late, so that a pause is only one.
	lateTickCount int
	// isBusy and isSaturated are those of the last tick.
	isBusy, isSaturated   bool
	remoteSaturationUntil time.Duration
	allowance             silenceAllowance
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
	name                 string
	readBusyTime         func() time.Duration
	saturatedUtilization float64
	// samples start with the newest that is at least saturationWindow old.
	samples []busySample
	// burstUtilization is the mean of the last few ticks, and utilization that of samples.
	burstUtilization, utilization float64
}

type busySample struct{ time, busyTime time.Duration }

func (s busySample) computeUtilization(earlier busySample) float64 {
	return min(float64(s.busyTime-earlier.busyTime)/float64(max(s.time-earlier.time, 1)), 1)
}

func (r *resourceLoad) addSample(now time.Duration) {
	sample := busySample{now, r.readBusyTime()}
	r.burstUtilization += utilizationWeight * (sample.computeUtilization(r.samples[len(r.samples)-1]) - r.burstUtilization)
	r.samples = append(r.samples, sample)
	for now-r.samples[1].time >= saturationWindow {
		r.samples = slices.Delete(r.samples, 0, 1)
	}
	r.utilization = sample.computeUtilization(r.samples[0])
}

// addResource counts the time before its call as idle.
func (m *loadMonitor) addResource(name string, readBusyTime func() time.Duration, saturatedUtilization float64) {
	now, busyTime := m.core.config.Loop.Now(), readBusyTime()
	m.resources = append(m.resources, resourceLoad{
		name: name, readBusyTime: readBusyTime, saturatedUtilization: saturatedUtilization, samples: []busySample{{now - saturationWindow, busyTime}, {now, busyTime}},
	})
}

// buildProcessorClock returns a function that returns the CPU time of the process, divided by the processors that it could use at its start.
func buildProcessorClock() func() time.Duration {
	processorCount := time.Duration(runtime.GOMAXPROCS(0))
	return func() time.Duration { return readCPUTime() / processorCount }
}

func (c *Core) startLoadMonitor() {
	main := c.config.Loop
	m := &loadMonitor{core: c, sampledAt: main.Now()}
	m.addResource("main_loop", main.GetBusyTime, neverSaturated)
	for index, dataLoop := range c.config.DataLoops {
		m.addResource(fmt.Sprint("data_loop_", index), dataLoop.GetBusyTime, saturatedLoopUtilization)
	}
	if c.config.ReadProcessorTime != nil {
		m.addResource("processors", c.config.ReadProcessorTime, saturatedProcessorUtilization)
	}
	c.Limiter, c.load, m.decideTimer = overload.NewLimiter(main.Now), m, main.NewTimer(m.decideRequests)
	saturationNotification.Handle(c.Router, func(report saturationReport) {
		if !report.IsBurst {
			m.remoteSaturationUntil = main.Now() + remoteSaturationTimeout
		}
		m.allowance.addLateness(main.Now(), report.Lateness)
	})
	loop.StartTicker(main, overload.TickInterval, m.runTick)
}

// watchEdge may be called from any goroutine.
func (m *loadMonitor) watchEdge(index int, edgeLoop loop.Loop, getInputDelay func() time.Duration) {
	m.core.config.Loop.Post(func() {
		m.addResource(fmt.Sprint("edge_loop_", index), edgeLoop.GetBusyTime, saturatedLoopUtilization)
		m.getInputDelay = getInputDelay
	})
}

func (m *loadMonitor) runTick() {
	c := m.core
	now := c.config.Loop.Now()
	// A paused gateway is late too, but was not busy before.
	var lateness time.Duration
	if m.isBusy {
		lateness = now - m.sampledAt - overload.TickInterval
	}
	m.allowance.addLateness(now, lateness)
	m.sampleLoad(now)
	for _, name := range c.Router.ListLiveGateways() {
		if (m.isBusy || m.isSaturated) && name != c.config.Name {
			saturationNotification.Send(c.Router, name, saturationReport{Lateness: lateness, IsBurst: !m.isSaturated})
		}
	}
	load := overload.Load{IsSaturated: now < m.remoteSaturationUntil, RoundTrip: c.Router.GetLongestRoundTrip()}
	if m.isSaturated {
		load.IsSaturated, load.InputDelay = true, m.inputDelay
		c.saturatedUntil.Store(int64(now + saturationMemory))
	}
	c.Limiter.Tick(load)
	m.decideRequests()
}

func (m *loadMonitor) sampleLoad(now time.Duration) {
	if m.getInputDelay != nil {
		m.inputDelay = m.getInputDelay()
	}
	if m.lateTickCount++; now-m.sampledAt < overload.TickInterval+minLateness {
		m.lateTickCount = 0
	}
	m.sampledAt, m.isBusy = now, false
	m.isSaturated = m.inputDelay >= saturationWindow || m.lateTickCount >= int(saturationWindow/overload.TickInterval)
	for index := range m.resources {
		resource := &m.resources[index]
		resource.addSample(now)
		m.isBusy = m.isBusy || resource.burstUtilization >= busyShare
		m.isSaturated = m.isSaturated || resource.utilization >= resource.saturatedUtilization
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
	var maxUtilization float64
	for _, resource := range m.resources {
		maxUtilization = max(maxUtilization, resource.utilization)
		set.AddGauge("overload_utilization", "Use of the processors, or of an event loop, in the last second.", resource.utilization, metrics.Labels{"resource": resource.name})
	}
	set.AddGauge("cpu_utilization", "Use of the processors, or of the busiest event loop if that is higher.", maxUtilization, nil)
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
