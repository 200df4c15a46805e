package check

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// recoverySeconds is how long after a fault is undone its effects are attributed to it.
const recoverySeconds = 10.0

// faultSchedule holds the faults of a run, and the time sets derived from them.
type faultSchedule struct {
	list []history.Fault
	// active is the time in which any fault of a node held.
	active intervalSet
	// failover is the time of gateway faults and their recovery.
	failover intervalSet
	// unstable is the time in which the ground may not work: after a gateway fault begins or ends, and without a majority.
	unstable, stable intervalSet
	// quorate is the time in which clients reach a majority that can write. It includes the fault of a single gateway.
	quorate intervalSet
	// isolatedByGateway is the time in which a running gateway may have reached no majority.
	isolatedByGateway map[string]intervalSet
	// majorityLost is the time in which a shard may have had no majority at all.
	majorityLost intervalSet
	// gatewayDiskFull is the time in which a gateway may have found its disk full.
	gatewayDiskFull intervalSet
}

func isPartition(action string) bool {
	return action == history.ActionPartition || action == history.ActionPartitionIn || action == history.ActionPartitionOut
}

func isPayloadOff(action string) bool { return action == history.ActionPayloadOff }

func isCancellation(action string) bool { return action == history.ActionCancelContacts }

// isOutage reports whether action stops a node or cuts it off.
func isOutage(action string) bool { return isStop(action) || isPartition(action) }

func isDiskFull(action string) bool { return action == history.ActionFillDisk }

// preventsCommits reports whether action keeps a node from writing its log.
func preventsCommits(action string) bool { return isStop(action) || isDiskFull(action) }

// isStop reports whether action keeps a node's process from running.
func isStop(action string) bool { return action == history.ActionPause || isRestart(action) }

func isRestart(action string) bool {
	return slices.Contains([]string{history.ActionKill, history.ActionTerminate, history.ActionPowerLoss, history.ActionKillDuringRecovery}, action) || isDiskLoss(action)
}

// isRollback reports whether action can leave a node with an earlier state of its disk.
func isRollback(action string) bool { return isDiskLoss(action) && action != history.ActionWipe }

func isDiskLoss(action string) bool {
	return slices.Contains([]string{history.ActionWipe, history.ActionOldDisk, history.ActionTruncateDisk, history.ActionFlipBits}, action)
}

func (f *faultSchedule) buildIndexes(network *groundNetwork) {
	for _, fault := range f.list {
		if !isCancellation(fault.Action) {
			f.active = f.active.uniteSet(intervalSet{{fault.Start, fault.End}})
		}
	}
	var outages []history.Fault
	var transitions []interval
	f.isolatedByGateway = map[string]intervalSet{}
	for _, fault := range slices.Concat(f.list, network.listPartitions()) {
		if !workload.IsGateway(fault.Target) {
			continue
		}
		withRecovery := intervalSet{{fault.Start, fault.End + recoverySeconds}}
		f.failover = f.failover.uniteSet(withRecovery)
		transitions = append(transitions, interval{fault.Start, fault.Start + recoverySeconds}, interval{fault.End, fault.End + recoverySeconds})
		if isPartition(fault.Action) {
			f.isolatedByGateway[fault.Target] = f.isolatedByGateway[fault.Target].uniteSet(withRecovery)
		}
		if isDiskFull(fault.Action) {
			f.gatewayDiskFull = f.gatewayDiskFull.uniteSet(intervalSet{{fault.Start, fault.End + freeLagSeconds}})
		}
		if isDiskFull(fault.Action) || isOutage(fault.Action) {
			outages = append(outages, fault)
		}
	}
	slices.SortStableFunc(outages, func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	f.majorityLost = listMajorityLosses(outages)
	unavailable := f.majorityLost.uniteSet(f.gatewayDiskFull).uniteSet(network.listAccessOutages())
	f.unstable = unavailable.uniteSet(transitions)
	f.stable, f.quorate = f.unstable.computeComplement(), unavailable.computeComplement()
}

// selectIntervals returns the time in which target had a fault whose action matches.
func (f *faultSchedule) selectIntervals(target string, matches func(action string) bool) intervalSet {
	var intervals []interval
	for _, fault := range f.list {
		if fault.Target == target && matches(fault.Action) {
			intervals = append(intervals, interval{fault.Start, fault.End})
		}
	}
	return newIntervalSet(intervals...)
}
