// Package generate builds the benchmark scenarios of docs/internals/benchmark.md, and
// writes them as workload directories.
//
// A workload depends only on its scenario's name and Options. The functions
// share no state, and are safe for concurrent use.
package generate

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// The limits of Options.
const (
	maxScale           = 100
	maxGatewayCount    = 1000
	maxHeldStreamCount = 1_000_000
)

// Options are the parameters of a scenario. Start from DefaultOptions.
type Options struct {
	Seed uint64
	// Scale repeats the scenario on that many separate fleets, which share the gateways.
	Scale        int
	GatewayCount int
	// DownlinkShare is the share of passes whose downlink is saturated. Single links always are.
	DownlinkShare float64
	// HeldStreamCount streams are added to each fleet's gap traffic, and stay open until the drain.
	HeldStreamCount int
	// SmallWriteStreamCount streams are added too. Each makes WritesPerSecond writes of WriteBytes until the end.
	SmallWriteStreamCount       int
	WriteBytes, WritesPerSecond int64
	// BaseWriteRate is the number of such writes a second of which the overload scenario offers multiples. 0 selects the default.
	BaseWriteRate int
	// HasZipfCustomers draws each spacecraft's customers from those of all fleets by Zipf's law.
	HasZipfCustomers bool
	// HasLiveCommands expedites the commands that are sent during a pass.
	HasLiveCommands bool
	// HasRecorders and HasRecorderFaults select those of the imaging scenario.
	HasRecorders, HasRecorderFaults bool
	// IsShort selects the form of at most 30 s, with a fleet that fits two cores.
	IsShort bool
}

// DefaultOptions returns the options of the standard run.
func DefaultOptions() Options {
	return Options{Seed: 1, Scale: 1, GatewayCount: 3, DownlinkShare: 0.25, WriteBytes: 100, WritesPerSecond: 1, HasRecorders: true, HasRecorderFaults: true}
}

// Scenario is a named kind of workload.
type Scenario struct {
	Name    string
	Summary string
	// addFleet adds one fleet's rows, and sets the duration.
	addFleet func(*builder)
}

// ListScenarios returns every scenario.
func ListScenarios() []Scenario {
	return []Scenario{
		{"standard", "full-length passes, uneven traffic and a mixed fault schedule", addStandard},
		{"field", "standard, on a ground network with delay, loss, rate limits and outages", addField},
		{"mass-los", "many passes end together while stations are paused or cut off", addMassLOS},
		{"overfull-queue", "one spacecraft is offered 56 GB in a gap while other queues fill", addOverfullQueue},
		{"handover-chain", "chains of overlapping contacts with fades and gateway faults", addHandoverChains},
		{"gateway-faults", "every process, network and clock fault on gateways", addGatewayFaults},
		{"gateway-disk-faults", "every disk fault on gateways", addGatewayDiskFaults},
		{"station-faults", "every fault on stations", addStationFaults},
		{"spacecraft-faults", "every fault on spacecraft", addSpacecraftFaults},
		{"payload-outages", "spacecraft restart at random while their payloads are switched off and on", addPayloadOutages},
		{"quorum-loss", "each gateway fails on a schedule of its own, so that faults overlap", addQuorumLoss},
		{"power-loss", "all gateways lose power at once, and so do spacecraft", addPowerLoss},
		{"wrong-plan", "late AOS, early LOS, failed, receive-only, changing and slow passes", addWrongPlan},
		{"short-passes", "passes of 15 to 60 s with small and paced streams, and slow, fast, distant and lossy links", addShortPasses},
		{"link-120ms", "one saturated link with a 120 ms round trip and 1 % loss", addTypicalLink},
		{"link-300ms", "one saturated link with a 300 ms round trip and 10 % loss", addLossyLink},
		{"link-fast", "one saturated link with a 1.2 Gbit/s downlink", addFastLink},
		{"ingest", "30 unpaced pushes saturate the gateways, beside small commands", addIngest},
		{"open-streams", "10,000 streams stay open in a gap while a gateway is killed", addOpenStreams},
		{"leader-kills", "each gateway is killed twice while 30 streams are being saved", addLeaderKills},
		{"imaging", "radios of up to 1.6 Gbit/s behind slower backhauls, with recorders and every fault of those", addImaging},
		{"slow-sites", "spacecraft pass five slow sites, whose recorders fill, lose their disks, or return late or never", addSlowSites},
		{"overload", "three customers offer up to 4 times what the gateways serve, and a gateway is killed", addOverload},
	}
}

// BuildWorkload returns the workload of the scenario called name.
func BuildWorkload(name string, options Options) (*workload.Workload, error) {
	if err := options.validateFields(name); err != nil {
		return nil, err
	}
	var names []string
	for _, scenario := range ListScenarios() {
		if scenario.Name == name {
			return scenario.buildWorkload(options), nil
		}
		names = append(names, scenario.Name)
	}
	return nil, fmt.Errorf("unknown scenario %q, expected one of %s", name, strings.Join(names, ", "))
}

func (o Options) validateFields(name string) error {
	if o.Scale < 1 || o.Scale > maxScale {
		return fmt.Errorf("scale is %d, expected 1 to %d", o.Scale, maxScale)
	}
	if o.GatewayCount < 3 || o.GatewayCount > maxGatewayCount {
		return fmt.Errorf("gateway count is %d, expected 3 to %d", o.GatewayCount, maxGatewayCount)
	}
	if o.HeldStreamCount < 0 || o.HeldStreamCount > maxHeldStreamCount {
		return fmt.Errorf("held stream count is %d, expected 0 to %d", o.HeldStreamCount, maxHeldStreamCount)
	}
	if o.SmallWriteStreamCount < 0 || o.SmallWriteStreamCount > maxHeldStreamCount {
		return fmt.Errorf("small-write stream count is %d, expected 0 to %d", o.SmallWriteStreamCount, maxHeldStreamCount)
	}
	if o.BaseWriteRate < 0 || o.BaseWriteRate > maxHeldStreamCount {
		return fmt.Errorf("base write rate is %d, expected 0 to %d", o.BaseWriteRate, maxHeldStreamCount)
	}
	if (o.SmallWriteStreamCount > 0 || name == "overload") && (min(o.WriteBytes, o.WritesPerSecond) < 1 || max(o.WriteBytes, o.WritesPerSecond) > math.MaxUint16) {
		return fmt.Errorf("write size is %d bytes and write rate %d a second, expected 1 to %d for each", o.WriteBytes, o.WritesPerSecond, math.MaxUint16)
	}
	if isInRange := o.DownlinkShare >= 0 && o.DownlinkShare <= 1; !isInRange {
		return fmt.Errorf("downlink share is %g, expected 0 to 1", o.DownlinkShare)
	}
	return nil
}

func (s Scenario) buildWorkload(options Options) *workload.Workload {
	b := &builder{Options: options, random: rand.New(rand.NewPCG(options.Seed, 0))}
	b.Scenario = workload.Scenario{GatewayCount: options.GatewayCount, BackhaulDelayMS: backhaulDelayMS, QueueLimitBytes: 1e9}
	for b.fleetIndex = range options.Scale {
		s.addFleet(b)
	}
	slices.SortStableFunc(b.Traffic, func(x, y workload.Traffic) int { return cmp.Compare(x.Start, y.Start) })
	slices.SortStableFunc(b.Faults, func(x, y workload.Fault) int { return cmp.Compare(x.At, y.At) })
	return &b.Workload
}
