// Package deterministic runs the production cores of gateways, stations, recorders and
// spacecraft, with the simulated radio, on a virtual clock, network and disk.
//
// A seed draws the cluster, the plan, the workload and the faults, and replays
// them exactly. A run has a fault phase, in which the promises must hold, and a
// recovery phase, in which all traffic must settle, replicas must converge and
// disk space must be freed. Devices and payloads are applications on
// package tcp (host.go). Only WireGuard is a model (tunnel.go).
//
// A run uses only the calling goroutine. Runs share nothing.
package deterministic

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"runtime/debug"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// startTime is the true time at which every run begins.
var startTime = fleet.FromTime(time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC))

// maxCallbacksPerInstant detects code that keeps posting work without letting time advance.
const maxCallbacksPerInstant = 2_000_000

// Property names what a Violation breaks.
type Property string

// The properties. P1 to P5 are those of docs/guarantees.md.
const (
	PropertyDelivery    Property = "P1"
	PropertyForwarding  Property = "P2"
	PropertyRefusal     Property = "P3"
	PropertyDatagrams   Property = "P4"
	PropertyOutcomes    Property = "P5"
	PropertyOrder       Property = "order"
	PropertyConvergence Property = "convergence"
	PropertyNoCrash     Property = "crash"
)

// Violation is the first failed check of a run.
type Violation struct {
	Property Property
	Time     time.Duration
	Detail   string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %s: %s", v.Property, v.Time, v.Detail) }

// Options selects a run.
type Options struct {
	Seed uint64
	// Fleet, if not nil, replaces the small cluster that Seed would draw.
	Fleet *FleetOptions
	// Log, if not nil, receives the nodes' logs, the faults and the sockets' events.
	Log io.Writer
	// LosesCounters adds faults of the counter to the restarts of the spacecraft.
	LosesCounters bool
}

// FirstSaturationSeed starts the seeds, up to FirstBackfillSeed, in which gateways lack CPU time during large downloads.
const FirstSaturationSeed = 3_750_000_000

// FirstBackfillSeed starts the seeds, up to FirstOrderSeed, in which gateways fail while another lacks bodies.
const FirstBackfillSeed = 7_500_000_000

// FirstOrderSeed starts the seeds, up to FirstRoamingSeed, that have many small streams, some with dependencies, and uplink-only passes.
const FirstOrderSeed = 15_000_000_000

// FirstRoamingSeed starts the seeds, up to FirstUplinkOnlySeed, in which devices often change their gateway while payloads dial them.
const FirstRoamingSeed = 30_000_000_000

// FirstUplinkOnlySeed starts the seeds, up to FirstOverrideSeed, in which half of the passes have no downlink.
const FirstUplinkOnlySeed = 60_000_000_000

// FirstOverrideSeed starts the seeds, up to FirstClockSeed, in which a recovery override continues from an old disk.
const FirstOverrideSeed = 125_000_000_000

// FirstClockSeed starts the seeds, up to FirstDownloadSeed, in which all wall clocks are wrong and are corrected, with restarts or reboots of all gateways.
const FirstClockSeed = 250_000_000_000

// FirstDownloadSeed starts the seeds, up to FirstRecorderSeed, that have a few large downloads instead of many small streams.
const FirstDownloadSeed = 500_000_000_000

// FirstRecorderSeed starts the seeds, up to FirstRestartSeed, whose sites have recorders.
const FirstRecorderSeed = 750_000_000_000

// FirstRestartSeed starts the seeds whose node faults all hit a spacecraft, while most payloads are switched off.
const FirstRestartSeed = 1_000_000_000_000

// Result describes a run.
type Result struct {
	// Violation is nil if every check passed.
	Violation *Violation
	// TraceHash covers the time, endpoints and content of every message.
	TraceHash uint32
	Duration  time.Duration
	// Counts has the number of faults, outcomes and refusals of each kind, and of bytes delivered.
	Counts map[string]int
}

type simulation struct {
	*scenario
	scheduler *loop.Scheduler
	random    randomSource
	logger    *slog.Logger
	network   *network
	result    Result

	gateways, stations, spacecraft []*node
	recorders                      []*node
	devices                        []*host
	hosts                          map[netip.Addr]*host
	access                         accessNetwork
	workload                       workloadState
	faults                         faultState
	observed                       map[fleet.StreamID]observedOutcome
	leaders                        map[fleet.GroupID]observedLeader
}

func newSimulation(options Options) *simulation {
	s := &simulation{
		scheduler: loop.NewScheduler(options.Seed), result: Result{Counts: map[string]int{}}, observed: map[fleet.StreamID]observedOutcome{},
		leaders: map[fleet.GroupID]observedLeader{},
		// The scheduler has its own source, so that a change of the product's timing leaves a seed's scenario as it was.
		random: newRandomSource(options.Seed),
	}
	s.logger = s.newLogger(options.Log)
	return s
}

// Run simulates one seed.
func Run(options Options) (result Result) {
	s := newSimulation(options)
	defer func() {
		if cause := recover(); cause != nil {
			s.reportViolation(PropertyNoCrash, "panic: %v\n%s", cause, debug.Stack())
		}
		result = s.result
		result.Duration = s.scheduler.Now()
	}()
	if options.Fleet != nil {
		s.scenario = buildFleetScenario(s.random, *options.Fleet)
	} else {
		s.scenario = drawSmallScenario(s.random, options.Seed)
	}
	if options.Seed >= FirstRestartSeed {
		s.targetsSpacecraft, s.offProbability = true, 0.7
	} else if options.Seed >= FirstRecorderSeed {
		s.addRecorders(s.random)
	} else if options.Seed >= FirstDownloadSeed {
		s.hasLargeDownloads, s.maxDownlinkBytes, s.streamCount = true, 24<<20, 5+s.streamCount/4
	} else if options.Seed >= FirstClockSeed {
		s.stepsClocks, s.targetsSpacecraft = true, true
	} else if options.Seed >= FirstRoamingSeed && options.Seed < FirstUplinkOnlySeed {
		s.roamsDevices, s.faultCount, s.streamCount, s.maxUplinkBytes, s.maxDownlinkBytes, s.accessLoss = true, 120, 3*s.streamCount, 32<<10, 32<<10, 0.05
		s.segmentBytes = max(s.segmentBytes, 256<<10) // The history of so many streams would fill a smaller one.
	} else if options.Seed >= FirstBackfillSeed && options.Seed < FirstOrderSeed {
		s.delaysBackfill, s.faultCount, s.streamCount = true, 6+s.faultCount/4, 20+s.streamCount
		s.segmentBytes = max(s.segmentBytes, 256<<10)
	} else if options.Seed >= FirstSaturationSeed && options.Seed < FirstBackfillSeed {
		s.hasSaturation, s.hasLargeDownloads, s.maxDownlinkBytes, s.streamCount = true, true, 24<<20, 5+s.streamCount/4
	}
	s.losesCounters = options.LosesCounters
	s.network = newNetwork(s)
	s.createNodes()
	s.scheduleWorkload()
	s.scheduleFaults()
	s.startNodes()
	s.runMonitor()
	s.runUntil(s.faultDuration, func() bool { return false })
	s.checkRecovery()
	for _, member := range slices.Concat(s.gateways, s.recorders) {
		s.countDownlinkBytes(member.process)
	}
	return s.result
}

func (s *simulation) newLogger(output io.Writer) *slog.Logger {
	if output == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.String(slog.TimeKey, fmt.Sprintf("%.4f", s.scheduler.Now().Seconds()))
			}
			return attribute
		},
	}))
}

func (s *simulation) getTrueTime() fleet.Time { return startTime.Add(s.scheduler.Now()) }

func (s *simulation) reportViolation(property Property, format string, arguments ...any) {
	s.result.Violation = cmp.Or(s.result.Violation, &Violation{property, s.scheduler.Now(), fmt.Sprintf(format, arguments...)})
}

// runUntil evaluates condition once a virtual second, and reports whether it held before timeout and any violation.
func (s *simulation) runUntil(timeout time.Duration, condition func() bool) bool {
	var instant time.Duration
	callbackCount := 0
	hasViolation := func() bool {
		if callbackCount++; s.scheduler.Now() != instant {
			instant, callbackCount = s.scheduler.Now(), 0
		} else if callbackCount > maxCallbacksPerInstant {
			s.reportViolation(PropertyNoCrash, "livelock: %d callbacks at one instant", callbackCount)
		}
		return s.result.Violation != nil
	}
	for deadline := s.scheduler.Now() + timeout; s.scheduler.Now() < deadline; {
		if s.scheduler.RunUntil(min(time.Second, deadline-s.scheduler.Now()), hasViolation) {
			return false
		}
		if condition() {
			return true
		}
	}
	return false
}

// runMonitor checks the leaders' state for the rest of the run.
func (s *simulation) runMonitor() {
	s.scheduler.Schedule(s.monitorInterval, s.runMonitor)
	s.checkLeaders()
	s.checkClusterTime()
}
