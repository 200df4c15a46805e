// Package maxflow computes the most downlink bytes that any policy could bring to the ground, if it knew the whole workload beforehand.
// That is the maximum flow of a graph with a vertex for each spacecraft, station and recorder in each step of time. The package has no I/O.
package maxflow

import (
	"cmp"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// Files and replies count as offered from the last multiple of offerSeconds, which bounds the number of steps.
const offerSeconds = 1.0

// step is an interval in which no rate changes, and no fault begins or ends.
type step struct {
	*workload.Workload
	start, end float64
}

// ComputeBytes returns the maximum flow of w until its duration. It ignores delays, framing, and the faults of gateways and spacecraft.
// Of the faults that damage a recorder's disk, only a wipe loses bytes.
func ComputeBytes(w *workload.Workload) float64 {
	var g graph
	source, sink := g.addVertex(), g.addVertex()
	stations, _ := w.ListNodes()
	offeredBytes := map[string]map[float64]float64{}
	for _, contact := range w.Contacts {
		offeredBytes[contact.Spacecraft] = map[float64]float64{}
	}
	for _, row := range w.Traffic {
		if offers := offeredBytes[row.Spacecraft]; offers != nil && (row.Kind == workload.KindFile || row.Kind == workload.KindPull) {
			offers[math.Floor(row.Start/offerSeconds)*offerSeconds] += float64(row.Bytes)
		}
	}
	// previous has the vertex of each spacecraft and recorder in the last step.
	previous := map[string]int{}
	addStorage := func(name string, keptBytes float64) int {
		vertex := g.addVertex()
		if earlier, exists := previous[name]; exists {
			g.addEdge(earlier, vertex, keptBytes)
		}
		previous[name] = vertex
		return vertex
	}
	for _, current := range listSteps(w) {
		antennas := map[string]int{}
		for _, station := range stations {
			recorder, antenna, backhaul := workload.FormatRecorderName(station), g.addVertex(), g.addVertex()
			antennas[station] = antenna
			g.addEdge(antenna, backhaul, math.Inf(1))
			g.addEdge(backhaul, sink, current.computeBackhaulBytes(station))
			keptBytes := float64(w.RecorderLimitBytes)
			if current.hasFault(recorder, history.ActionWipe) {
				keptBytes = 0
			}
			if disk := addStorage(recorder, keptBytes); !current.hasFault(recorder, stopActions...) {
				if g.addEdge(antenna, disk, math.Inf(1)); !current.hasFault(recorder, partitionActions...) {
					g.addEdge(disk, backhaul, math.Inf(1))
				}
			}
		}
		for name, offers := range offeredBytes {
			queue, transmitter, bestBytes := addStorage(name, math.Inf(1)), g.addVertex(), 0.0
			for _, contact := range w.Contacts {
				if contact.Spacecraft == name && current.isWithin(contact.Start, contact.End) {
					linkBytes := current.computeLinkBytes(contact)
					g.addEdge(transmitter, antennas[contact.Station], linkBytes)
					bestBytes = max(bestBytes, linkBytes)
				}
			}
			g.addEdge(source, queue, offers[current.start])
			g.addEdge(queue, transmitter, bestBytes)
		}
	}
	return g.computeFlow(source, sink)
}

var (
	partitionActions = []string{history.ActionPartition, history.ActionPartitionIn, history.ActionPartitionOut}
	stopActions      = []string{
		history.ActionKill, history.ActionTerminate, history.ActionPowerLoss, history.ActionPause, history.ActionKillDuringRecovery,
		history.ActionWipe, history.ActionOldDisk, history.ActionTruncateDisk, history.ActionFlipBits,
	}
)

func listSteps(w *workload.Workload) (steps []step) {
	times := []float64{w.Duration}
	for seconds := 0.0; seconds < w.Duration; seconds += offerSeconds {
		times = append(times, seconds)
	}
	for _, contact := range w.Contacts {
		times = append(times, contact.Start, contact.End)
	}
	for _, condition := range w.Radio {
		times = append(times, condition.Start, condition.End)
	}
	for _, path := range w.Network {
		times = append(times, path.Start, path.End)
	}
	for _, fault := range w.Faults {
		times = append(times, fault.At, fault.At+fault.Duration)
	}
	slices.Sort(times)
	for times = slices.Compact(times); len(times) > 1 && times[0] < w.Duration; times = times[1:] {
		if times[0] >= 0 {
			steps = append(steps, step{w, times[0], times[1]})
		}
	}
	return steps
}

func (s step) isWithin(start, end float64) bool { return start <= s.start && s.start < end }

func (s step) hasFault(target string, actions ...string) bool {
	return slices.ContainsFunc(s.Faults, func(fault workload.Fault) bool {
		return fault.Target == target && s.isWithin(fault.At, fault.At+fault.Duration) && slices.Contains(actions, fault.Action)
	})
}

func (s step) computeLinkBytes(contact workload.Contact) float64 {
	if s.hasFault(contact.Station, stopActions...) || s.hasFault(contact.Spacecraft, history.ActionCancelContacts) {
		return 0
	}
	var loss float64
	for _, condition := range s.Radio {
		if condition.Station == contact.Station && condition.Spacecraft == contact.Spacecraft && s.isWithin(condition.Start, condition.End) {
			loss = max(loss, condition.Loss)
		}
	}
	return float64(contact.DownlinkBPS) / 8 * (1 - loss) * (s.end - s.start)
}

// computeBackhaulBytes takes the best path to any gateway. The result may be infinite.
func (s step) computeBackhaulBytes(station string) (best float64) {
	if s.hasFault(station, partitionActions...) {
		return 0
	}
	for _, gateway := range s.ListGateways() {
		if path := s.Network.FindPath(station, gateway, s.start, 0); !path.IsOutage() {
			best = max(best, cmp.Or(float64(path.RateBPS)/8, math.Inf(1))*(1-path.Loss)*(s.end-s.start))
		}
	}
	return best
}
