package check

import "github.com/kovarra-orbital/passvpn/internal/bench/history"

const (
	// refusalWindowSeconds is the length from which a zero window is a refusal and not flow control.
	refusalWindowSeconds = 10.0
	// maxSilenceSeconds is the documented 8 s in which a write is answered, and 0.5 s for the path to the client.
	maxSilenceSeconds = 8.5
	// probeIntervalSeconds and maxProbeCount set how often the accounting is consulted during a zero window.
	probeIntervalSeconds = 1.0
	maxProbeCount        = 10_000
)

// checkRefusals checks P3 for row, and sets its isRightlyRefused.
func (r *run) checkRefusals(row *row) {
	switch {
	case row.refusedAt != never:
		r.checkRefusedRow(row)
	case row.isDatagram():
		if row.findEventTime(kindRefused) != never && r.computeSaveProbability(row) == 1 {
			r.report.addViolation(PromiseP3, "%v has a refused event, but its client got no ICMP error", row)
		}
	case row.connectedAt == never:
		r.report.addViolation(PromiseP3, "%v was neither accepted nor refused", row)
	default:
		for _, window := range row.listZeroWindows().clipToWindow(interval{0, r.Duration}).intersectSet(r.faults.stable) {
			if window.getLength() >= refusalWindowSeconds || r.isOverloadWindow(row, window) {
				r.checkZeroWindow(row, window)
			}
		}
		r.checkSilentStalls(row)
	}
}

func (r *run) checkRefusedRow(row *row) {
	row.isRightlyRefused = r.faults.lacksQuorum(row) || r.isRefusedByFullDisk(row) || r.isLimitReached(row, row.refusedAt) || r.isLimitReached(row, row.startedAt) ||
		r.isOverloaded(row, row.refusedAt)
	if !row.isRightlyRefused {
		r.report.addViolation(PromiseRefusal, "%v was refused at %.3f s with quorum, queue space and contact volume; its customer held at most %d bytes",
			row, row.refusedAt, r.getUsedBytes(row, row.refusedAt))
	}
	r.requireEvent(row, kindRefused)
	if len(row.delivered) > 0 || len(row.acceptTimes) > 0 {
		r.report.addViolation(PromiseOutcome, "%v was refused at %.3f s, but reached the payload", row, row.refusedAt)
	}
}

// isRefusedByFullDisk reports whether a gateway's disk was filled when row started or was refused, and its sender was given that reason.
func (r *run) isRefusedByFullDisk(row *row) bool {
	isFull := r.faults.gatewayDiskFull.containsTime(row.startedAt) || r.faults.gatewayDiskFull.containsTime(row.refusedAt)
	return isFull && r.hasEventSince(row, reasonDiskFull, row.startedAt)
}

func (r *run) checkZeroWindow(row *row, window interval) {
	if !r.hasEventSince(row, kindRefused, row.startedAt) {
		r.report.addViolation(PromiseP3, "%v had a zero window from %.3f s to %.3f s without a refused event", row, window.start, window.end)
	}
	probeCount := int(min(maxProbeCount, window.getLength()/probeIntervalSeconds))
	justifiedAt := window.start
	for probe := 1; probe <= probeCount; probe++ {
		time := window.start + window.getLength()*float64(probe)/float64(probeCount)
		if r.isOverloaded(row, time) || r.isLimitReached(row, time) {
			justifiedAt = time
		} else if time-justifiedAt >= refusalWindowSeconds {
			r.report.addViolation(PromiseRefusal, "%v had a zero window from %.3f s to %.3f s with quorum, queue space and contact volume; its customer held at most %d bytes",
				row, justifiedAt, time, r.getUsedBytes(row, time))
			return
		}
	}
}

// checkSilentStalls finds bytes that were neither acknowledged nor refused by a zero window. The fault of one gateway excuses none.
func (r *run) checkSilentStalls(row *row) {
	answering := r.faults.quorate
	if r.GatewayCount < minTolerantGatewayCount {
		answering = r.faults.stable
	}
	sending := newIntervalSet(row.findSendingInterval()).clipToWindow(interval{row.firstByteAt, r.Duration})
	for gap := range row.iterateWaits(row.acknowledged, sending.intersectSet(answering).subtractSet(row.listZeroWindows())) {
		if gap.getLength() >= maxSilenceSeconds {
			r.report.addViolation(PromiseP3, "%v got neither an ACK nor a zero window from %.3f s to %.3f s", row, gap.start, gap.end)
			return
		}
	}
}

func (r *run) getUsedBytes(row *row, time float64) int64 {
	return r.getSpacecraft(row.Spacecraft).getAccounting().customers[row.Customer].sumBytesAbove(rankCount, time)
}

// hasEventSince reports whether the row's sender read an event of a kind, or a refusal with a reason, that can stand for an occurrence at time.
func (r *run) hasEventSince(row *row, kind string, time float64) bool {
	readAt, isFound := r.lastEventAt[eventKey{kind, row.Engineer, row.Spacecraft}]
	return isFound && readAt >= time
}

// checkQueueLimit checks that a full queue did refuse: a lower bound on its bytes must stay within the limit.
func (r *run) checkQueueLimit(craft *spacecraft) {
	var held series
	for _, row := range craft.rows {
		if row.isDatagram() || row.findCutTime() != never {
			continue
		}
		for next, growth := range row.acknowledged.iterateChanges() {
			held = append(held, sample{next.time, growth})
		}
		for next, growth := range row.delivered.iterateChanges() {
			// The payload's TCP acknowledges a byte before its program reads it.
			held = append(held, sample{next.time - history.GetSampleInterval(row.Traffic) - saveLeadSeconds, -growth})
		}
	}
	held.accumulateDeltas()
	peak := held.findPeak()
	excessBytes := peak.value - r.QueueLimitBytes
	if excessBytes > 0 {
		excessBytes -= craft.getAccounting().findPeakCredit(r.faults.failover.clipToWindow(interval{0, peak.time}))
	}
	if excessBytes > 0 {
		r.report.addViolation(PromiseP3, "%s held %d undelivered bytes at %.3f s, over its limit of %d", craft.name, peak.value, peak.time, r.QueueLimitBytes)
	}
}
