package check

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	// restartSeconds is how long a gateway may take to rejoin its shards after a fault is undone.
	restartSeconds = 5.0
	// demotionSeconds is how long a silent gateway may stay a voter. Another's orderly shutdown demotes it at once.
	demotionSeconds = 75.0
	// minTolerantGatewayCount gateways have a majority without any one of them.
	minTolerantGatewayCount = 3
)

// listMajorityLosses returns the time in which a shard may have had no majority. outages are sorted by their start.
func listMajorityLosses(outages []history.Fault) intervalSet {
	var losses []interval
	for index, later := range outages {
		for _, earlier := range outages[:index] {
			end := min(findRejoinTime(earlier, outages), findRejoinTime(later, outages))
			if earlier.Target != later.Target && later.Start < end+restartSeconds {
				losses = append(losses, interval{later.Start, end + recoverySeconds})
			}
		}
	}
	return newIntervalSet(losses...)
}

// findRejoinTime returns when the target of fault can vote again. A restarted replica's disk may be old, so it first needs all other voters.
func findRejoinTime(fault history.Fault, outages []history.Fault) float64 {
	rejoinAt := fault.End
	for _, other := range outages {
		absentSeconds := fault.Start - other.Start
		isDemoted := absentSeconds >= demotionSeconds || fault.Action == history.ActionTerminate && absentSeconds >= recoverySeconds ||
			isDemotedAfterExit(other, fault.Start, outages)
		if isRestart(fault.Action) && !isDemoted && other.Start < rejoinAt+restartSeconds {
			rejoinAt = max(rejoinAt, other.End)
		}
	}
	return rejoinAt
}

// isDemotedAfterExit reports whether the other gateways must have demoted the target of fault by time. They
// see the exit of a process, though not a power loss, and then need recoverySeconds without another outage.
func isDemotedAfterExit(fault history.Fault, time float64, outages []history.Fault) bool {
	hasExited := fault.Action == history.ActionKill || fault.Action == history.ActionTerminate
	return hasExited && time-fault.Start >= recoverySeconds && !slices.ContainsFunc(outages, func(other history.Fault) bool {
		return other != fault && other.Start < time && other.End+restartSeconds > fault.Start
	})
}

// listPartitions describes the outages between gateways as faults. An outage between two counts
// for both, unless one of them reaches no gateway at all.
func (g *groundNetwork) listPartitions() (faults []history.Fault) {
	isolated := map[string]intervalSet{}
	for index, gateway := range g.gateways {
		isolated[gateway] = g.listOutages(gateway, slices.Concat(g.gateways[:index], g.gateways[index+1:])...)
	}
	for _, gateway := range g.gateways {
		var outages intervalSet
		for _, other := range g.gateways {
			if other != gateway {
				outages = outages.uniteSet(g.listOutages(gateway, other).subtractSet(isolated[other].subtractSet(isolated[gateway])))
			}
		}
		for _, outage := range outages {
			faults = append(faults, history.Fault{Action: history.ActionPartition, Target: gateway, Start: outage.start, End: outage.end})
		}
	}
	return faults
}

// listAccessOutages returns the time in which an engineer may not have reached a gateway.
// A client's retransmission timeout can grow to the length of an outage.
func (g *groundNetwork) listAccessOutages() (affected []interval) {
	for _, gateway := range g.gateways {
		for _, outage := range g.listOutages(workload.Engineers, gateway) {
			affected = append(affected, interval{outage.start, outage.end + outage.getLength() + recoverySeconds})
		}
	}
	return affected
}

// lacksQuorum reports whether a gateway that the client of row used may have reached no majority before it refused the row.
func (f *faultSchedule) lacksQuorum(row *row) bool {
	wait := interval{row.startedAt, row.refusedAt}
	return row.refusedAt != never &&
		(f.majorityLost.overlapsWindow(wait) || slices.ContainsFunc(row.gateways, func(gateway string) bool { return f.isolatedByGateway[gateway].overlapsWindow(wait) }))
}
