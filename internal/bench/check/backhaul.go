package check

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	// stagingLeadSeconds is how long before a backhaul outage a byte must be saved to be backlog during it.
	stagingLeadSeconds  = 30.0
	defaultRadioDelayMS = 10.0
)

// groundNetwork describes the paths between the ground's nodes.
type groundNetwork struct {
	workload.Network
	gateways        []string
	backhaulDelayMS float64
	// end is the time from which every path is perfect.
	end float64
}

// findBestRate returns rate x (1 - loss) of the best path from node to a gateway, in bytes a second. It may be infinite.
func (g *groundNetwork) findBestRate(node string, time float64) (best float64) {
	if time >= g.end {
		return never
	}
	for _, gateway := range g.gateways {
		if path := g.FindPath(node, gateway, time, 0); !path.IsOutage() {
			best = max(best, cmp.Or(float64(path.RateBPS)/8, never)*(1-path.Loss))
		}
	}
	return best
}

// findLineRate returns the highest rate limit between station and a gateway, in bytes a second, or 0 if a path has none.
func (g *groundNetwork) findLineRate(station string, time float64) (highest float64) {
	for _, gateway := range g.gateways {
		if path := g.FindPath(station, gateway, time, 0); !path.IsOutage() {
			if highest = max(highest, float64(path.RateBPS)/8); path.RateBPS == 0 {
				return 0
			}
		}
	}
	return highest
}

// findDelay returns the shortest one-way delay from an engineer to station, in seconds.
func (g *groundNetwork) findDelay(station string, time float64) float64 {
	delayMS := never
	for _, gateway := range g.gateways {
		access, backhaul := g.FindPath(workload.Engineers, gateway, time, 0), g.FindPath(station, gateway, time, g.backhaulDelayMS)
		if !access.IsOutage() && !backhaul.IsOutage() {
			delayMS = min(delayMS, access.DelayMS+backhaul.DelayMS)
		}
	}
	return delayMS / 1000
}

// listChanges returns the sorted times at which a path between node and a gateway may change.
func (g *groundNetwork) listChanges(node string) (times []float64) {
	for _, path := range g.Network {
		if slices.ContainsFunc(g.gateways, func(gateway string) bool { return path.HasEnds(node, gateway) }) {
			times = append(times, min(path.Start, g.end), min(path.End, g.end))
		}
	}
	slices.Sort(times)
	return times
}

// listOutages returns the time in which node reached none of gateways.
func (g *groundNetwork) listOutages(node string, gateways ...string) intervalSet {
	var outages []interval
	for times := g.listChanges(node); len(times) > 1; times = times[1:] {
		if !slices.ContainsFunc(gateways, func(gateway string) bool { return !g.FindPath(node, gateway, times[0], 0).IsOutage() }) {
			outages = append(outages, interval{times[0], times[1]})
		}
	}
	return newIntervalSet(outages...)
}

// stagedInterval is link time without a backhaul. The station can transmit what was saved until savedBy.
type stagedInterval struct {
	interval
	savedBy, passEnd float64
}

// listStagedIntervals returns the parts of operating that lie in outages, up to a restart of the station or the spacecraft.
func listStagedIntervals(operating, outages, restarts intervalSet) (staged []stagedInterval) {
	for _, outage := range outages {
		for _, part := range operating.clipToWindow(interval{outage.start, min(outage.end, restarts.findNext(outage.start))}) {
			staged = append(staged, stagedInterval{interval: part, savedBy: outage.start - stagingLeadSeconds})
		}
	}
	return staged
}

// countStagedBytes returns the length of the prefix of row that the station must hold.
func (s stagedInterval) countStagedBytes(row *row) int64 {
	if row.startedAt+row.Lifetime <= s.passEnd {
		return 0
	}
	return row.acknowledged.getValueAt(s.savedBy)
}

// findPathDelay returns the shortest one-way delay from an engineer to craft, in seconds.
func (r *run) findPathDelay(craft *spacecraft, time float64) float64 {
	delay := never
	for _, link := range craft.links {
		radioDelayMS := defaultRadioDelayMS
		for _, condition := range link.conditions {
			if condition.Start <= time && time < condition.End {
				radioDelayMS = condition.DelayMS
			}
		}
		if link.available.containsTime(time) {
			delay = min(delay, r.network.findDelay(link.station, time)+radioDelayMS/1000)
		}
	}
	return delay
}

func (s *spacecraft) listStagedTime() intervalSet {
	var parts []interval
	for _, part := range s.staged {
		parts = append(parts, part.interval)
	}
	return newIntervalSet(parts...)
}
