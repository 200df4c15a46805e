package check

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	// reportDelaySeconds is how long after a deadline, outside gateway faults, its event must have been read.
	reportDelaySeconds = 10.0
	// minUsableSeconds is the link time from which a pass counts as usable for a waiting byte.
	minUsableSeconds = 5.0
	// minUsedShare is the share of a pass below which traffic ahead does not explain why a byte waited.
	// It is far below the yield target, because P5 is about skipped passes and not about speed.
	minUsedShare = 0.25
	// bucketBufferSeconds is the 3 s for which a gateway keeps a stalled file in memory for its bucket, and one poll of the inbox.
	bucketBufferSeconds = 4.0
)

// checkDeadlines checks that each saved byte was delivered or reported by its deadline (P5).
func (r *run) checkDeadlines(row *row) {
	reportedAt := min(row.findReportTime(), r.endAt)
	for _, saved := range row.acknowledged {
		deadline := saved.time + row.Lifetime
		dueAt := r.faults.stable.advanceTime(deadline, reportDelaySeconds)
		if dueAt >= reportedAt {
			return
		}
		if row.delivered.getValueAt(dueAt) < saved.value {
			r.report.addViolation(PromiseP5, "%v passed its deadline at %.3f s, and was neither delivered nor reported by %.3f s", row, deadline, dueAt)
			return
		}
	}
}

// checkUplinkPassUsed checks that bytes which waited through pass had traffic ahead of them (P5).
// It examines the oldest such byte of each customer, for bulk and for higher priorities.
func (r *run) checkUplinkPassUsed(craft *spacecraft, pass interval) {
	type waiter struct {
		row     *row
		savedAt float64
	}
	oldest := [2]map[string]waiter{{}, {}}
	for _, row := range craft.rows {
		savedAt := row.acknowledged.findTime(row.delivered.getValueAt(pass.end+maxLateSeconds) + 1)
		if savedAt >= pass.end || min(savedAt+row.Lifetime, row.findReportTime()-reportDelaySeconds) < pass.end {
			continue
		}
		group := oldest[row.getPriorityRank()/rankBulk]
		if other, isFound := group[row.Customer]; !isFound || savedAt < other.savedAt {
			group[row.Customer] = waiter{row, savedAt}
		}
	}
	for _, group := range oldest {
		for _, customer := range slices.Sorted(maps.Keys(group)) {
			r.checkWait(craft, group[customer].row, interval{max(pass.start, group[customer].savedAt), pass.end})
		}
	}
}

func (r *run) checkWait(craft *spacecraft, waiting *row, wait interval) {
	usable := craft.twoWay.clipToWindow(wait).intersectSet(r.faults.stable).subtractSet(r.faults.selectIntervals(craft.name, isPayloadOff))
	capacity := craft.computeCapacity(uplink, usable)
	if usable.getLength() < minUsableSeconds || capacity < smallStreamBytes {
		return
	}
	deliveredBytes := craft.delivered[uplink].computeGrowth(interval{wait.start, wait.end + maxLateSeconds})
	if float64(deliveredBytes) < minUsedShare*capacity {
		r.report.addViolation(PromiseP5, "%v waited from %.3f s to %.3f s in a usable pass that delivered %d of %.0f possible bytes",
			waiting, wait.start, wait.end, deliveredBytes, capacity)
		return
	}
	if waiting.getPriorityRank() == rankBulk {
		return
	}
	var bulkBytes int64
	for _, row := range craft.rows {
		if row.Customer == waiting.Customer && row.getPriorityRank() == rankBulk {
			bulkBytes += row.delivered.computeGrowth(interval{wait.start + maxLateSeconds, wait.end})
		}
	}
	if float64(bulkBytes) > minUsedShare*craft.computeCapacity(uplink, intervalSet{wait}) {
		r.report.addViolation(PromiseP5, "%v waited from %.3f s to %.3f s behind %d bulk bytes of its own customer", waiting, wait.start, wait.end, bulkBytes)
	}
}

// checkDownlinkPassUsed checks that a pass through which one of rows waited carried other downlink bytes (P5).
// rows are the spacecraft's streams or its files. Only for a file do the bytes count that a recorder has taken.
func (r *run) checkDownlinkPassUsed(craft *spacecraft, rows []*row, pass interval) {
	var oldest *row
	wait := interval{pass.end, pass.end}
	for _, row := range rows {
		offered := interval{row.startedAt, min(row.stored.findTime(row.Bytes), row.payloadFINAt)}
		if row.Kind != history.KindFile {
			offered = interval{row.findArrivalTime(), min(row.received.findTime(row.Bytes), row.clientFINAt, row.clientResetAt, row.findCutTime(), row.findEventTime(kindReplyExpired))}
		}
		// The bytes of a paced pull may wait on the ground, so only its first one is due in the pass.
		if row.RateBPS > 0 {
			offered.end = min(offered.end, row.received.findTime(row.received.getValueAt(pass.start)+1))
		}
		if (row.isPull() || row.Kind == history.KindFile) && offered.start < wait.start && offered.end > pass.end+maxLateSeconds {
			oldest, wait.start = row, offered.start
		}
	}
	wait.start = max(wait.start, pass.start)
	usable := craft.twoWay.clipToWindow(wait).intersectSet(r.faults.stable)
	if usable.getLength() < minUsableSeconds {
		return
	}
	capacity := craft.integrateRate(usable, func(part period) float64 {
		return min(part.bestRate[downlink], r.network.findBestRate(workload.Engineers, part.start)/float64(len(r.spacecraft)))
	})
	var deliveredBytes int64
	for _, row := range slices.Concat(craft.rows, craft.files) {
		deliveredBytes += row.getDownlinkCounter().computeGrowth(interval{wait.start, wait.end + maxLateSeconds})
	}
	if oldest.Kind == history.KindFile {
		if deliveredBytes += r.countRecordedBytes(craft, wait); r.hasRecordedAllFiles(craft, wait) {
			return
		}
		deliveredBytes = max(deliveredBytes, r.countBufferedFileBytes(craft, wait))
	}
	if deliveredBytes == 0 || capacity >= smallStreamBytes && float64(deliveredBytes) < minUsedShare*capacity {
		r.report.addViolation(PromiseP5, "the downlink bytes of %v waited from %.3f s to %.3f s in a usable pass that delivered %d of %.0f possible bytes",
			oldest, wait.start, wait.end, deliveredBytes, capacity)
	}
}

// countBufferedFileBytes returns the bytes that a pass has carried to the gateways, including those that then waited for a bucket in a gateway's memory.
// It leaves out all that could have come from an earlier recording or from the next pass.
func (r *run) countBufferedFileBytes(craft *spacecraft, wait interval) (total int64) {
	if !r.HasBucket {
		return 0
	}
	window := interval{wait.start, wait.end + maxLateSeconds + bucketBufferSeconds}
	if later := craft.passes.selectEndingAfter(wait.end); len(later) > 0 {
		window.end = min(window.end, max(later[0].start, wait.end))
	}
	for _, file := range craft.files {
		total += file.stored.computeGrowth(window)
	}
	return total - r.countRecordedBytes(craft, interval{0, wait.start})
}
