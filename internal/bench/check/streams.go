package check

import (
	"cmp"
	"iter"
	"slices"
)

// checkStream checks P1 for the uplink direction of a stream row.
func (r *run) checkStream(row *row) {
	savedBytes, deliveredBytes := row.acknowledged.getLastValue(), row.delivered.getLastValue()
	isCut := row.findCutTime() != never
	if len(row.acceptTimes) > 1 && !r.isRollbackRepeat(row) {
		r.report.addViolation(PromiseP1, "%v reached the payload on %d connections, at %.3f s", row, len(row.acceptTimes), row.acceptTimes)
	}
	if max(savedBytes, deliveredBytes) > row.getUplinkBytes() {
		r.report.addViolation(PromiseP1, "%v has more bytes than were sent: %d acknowledged, %d delivered", row, savedBytes, deliveredBytes)
	}
	if deliveredBytes < savedBytes && !isCut {
		r.report.addViolation(PromiseP1, "%v lost bytes: %d acknowledged, %d delivered after the drain, and no expiry or failure reported", row, savedBytes, deliveredBytes)
	}
	if row.payloadFINAt != never && deliveredBytes < row.getUplinkBytes() {
		r.report.addViolation(PromiseOutcome, "%v was cut at offset %d, but ended with a FIN at the payload", row, deliveredBytes)
	}
	if row.findArrivalTime() != never && row.payloadFINAt == never && !isCut && row.clientResetAt == never {
		r.report.addViolation(PromiseP1, "%v arrived whole, but its FIN did not", row)
	}
	if row.connectedAt != never && min(row.clientResetAt, row.clientFINAt) == never && (row.findReportTime() != never || row.findEventTime(kindReplyExpired) != never) {
		r.report.addViolation(PromiseOutcome, "%v was reported cut, but its client got neither a FIN nor a RST", row)
	}
	if row.clientResetAt != never && !isCut && row.findEventTime(kindReplyExpired) == never && !r.hasSpacecraftFault(row, isDiskLoss, row.clientResetAt) {
		r.report.addViolation(PromiseOutcome, "%v was reset at %.3f s without an expiry, a failure or a disk fault of its spacecraft", row, row.clientResetAt)
	}
}

// isRollbackRepeat reports whether a second connection is harmless: the first carried no
// byte and no FIN, and the spacecraft's disk was rolled back before a report of it could reach the ground.
func (r *run) isRollbackRepeat(row *row) bool {
	rollbacks := r.faults.selectIntervals(row.Spacecraft, isRollback)
	reportedAt := r.getSpacecraft(row.Spacecraft).twoWay.advanceTime(row.acceptTimes[0], freeLagSeconds)
	return len(row.acceptTimes) == 2 && min(row.delivered.findTime(1), row.payloadFINAt) >= row.acceptTimes[1] &&
		rollbacks.overlapsWindow(interval{row.acceptTimes[0], min(reportedAt, row.acceptTimes[1])})
}

// checkReply checks P1 for the downlink direction of a stream row.
func (r *run) checkReply(row *row) {
	var expectedBytes int64
	if row.isPull() {
		expectedBytes = row.Bytes
	}
	switch receivedBytes := row.received.getLastValue(); {
	case receivedBytes == expectedBytes:
	case receivedBytes > expectedBytes:
		r.report.addViolation(PromiseP1, "%v has more bytes than were sent: a reply of %d, expected %d", row, receivedBytes, expectedBytes)
	case row.clientFINAt != never:
		r.report.addViolation(PromiseOutcome, "the reply of %v was cut at offset %d, but ended with a FIN at the client", row, receivedBytes)
	case row.clientResetAt != never && r.hasSpacecraftFault(row, isRollback, row.clientResetAt):
		// The payload resets a connection that is rebuilt from an earlier state, which custody cannot tell from its own abort.
	case row.findArrivalTime() != never && min(row.findCutTime(), row.findEventTime(kindReplyExpired)) == never:
		r.report.addViolation(PromiseP1, "the reply of %v stopped at offset %d without an event", row, receivedBytes)
	}
}

// checkOutcome checks that a stream row has exactly one outcome, and that it is true.
func (r *run) checkOutcome(row *row) {
	outcomes := row.listOutcomes()
	if len(outcomes) == 0 {
		if row.acknowledged.getLastValue() > 0 || len(row.acceptTimes) > 0 {
			r.report.addViolation(PromiseOutcome, "%v has no outcome event after the drain", row)
		}
		return
	}
	outcome := outcomes[0]
	opening := interval{row.startedAt, min(row.connectedAt, row.refusedAt) + saveLeadSeconds}
	if len(outcomes) < row.countOutcomeEvents() && !r.faults.failover.overlapsWindow(opening) && !r.faults.unstable.overlapsWindow(opening) {
		r.report.addViolation(PromiseOutcome, "%v left a second, empty stream without a gateway fault", row)
	}
	if len(outcomes) > 1 {
		r.report.addViolation(PromiseOutcome, "%v has %d outcome events: %s of stream %s, then %s of stream %s",
			row, len(outcomes), outcome.Kind, outcome.StreamID, outcomes[1].Kind, outcomes[1].StreamID)
	}
	for _, state := range row.finalStates {
		if state.StreamID == outcome.StreamID && (state.Kind != outcome.Kind || state.DeliveredBytes != outcome.DeliveredBytes) {
			r.report.addViolation(PromiseOutcome, "%v was reported %s at offset %d, but its final state is %s at offset %d",
				row, outcome.Kind, outcome.DeliveredBytes, state.Kind, state.DeliveredBytes)
		}
	}
	r.checkOutcomeOffsets(row, outcome)
	r.checkOutcomeCause(row, outcome)
}

func (r *run) checkOutcomeOffsets(row *row, outcome notice) {
	if savedBytes := row.acknowledged.getLastValue(); outcome.SavedBytes < savedBytes {
		r.report.addViolation(PromiseP1, "%v had %d bytes acknowledged, but its %s event counts %d saved", row, savedBytes, outcome.Kind, outcome.SavedBytes)
	}
	if outcome.Kind == kindDelivered && outcome.DeliveredBytes < row.getUplinkBytes() {
		r.report.addViolation(PromiseOutcome, "%v was reported delivered, but was cut at offset %d", row, outcome.DeliveredBytes)
	}
	readBytes := row.delivered.getLastValue()
	if readBytes < outcome.DeliveredBytes || readBytes > outcome.DeliveredBytes+outcome.InDoubtBytes {
		r.report.addViolation(PromiseOutcome, "%v was reported %s with %d bytes delivered and %d in doubt, but the payload read %d",
			row, outcome.Kind, outcome.DeliveredBytes, outcome.InDoubtBytes, readBytes)
	}
}

// checkOutcomeCause relies on the runner: its senders never cancel, and its payloads never refuse or reset.
func (r *run) checkOutcomeCause(row *row, outcome notice) {
	switch outcome.Kind {
	case kindExpired:
		if reportedAt := row.findReportTime(); reportedAt < row.startedAt+row.Lifetime-clockToleranceSeconds {
			r.report.addViolation(PromiseP5, "%v expired at %.3f s, before the end of its lifetime of %g s", row, reportedAt, row.Lifetime)
		}
		if len(row.acceptTimes) > 0 && min(row.payloadResetAt, row.payloadFINAt) == never && !r.hasSpacecraftFault(row, isDiskLoss, never) {
			r.report.addViolation(PromiseOutcome, "%v expired, but the payload's connection got no RST", row)
		}
	case kindCancelled:
		if outcome.SavedBytes > 0 || min(row.clientResetAt, row.refusedAt) == never {
			r.report.addViolation(PromiseOutcome, "%v was reported cancelled, but its sender did not cancel it", row)
		}
	case kindTruncated:
		if row.clientResetAt > outcome.time {
			r.report.addViolation(PromiseOutcome, "%v was reported truncated at %.3f s, but its sender had not aborted it", row, outcome.time)
		}
	case kindFailed:
		if !r.hasSpacecraftFault(row, isDiskLoss, outcome.time) {
			r.report.addViolation(PromiseOutcome, "%v was reported failed (%s) at %.3f s without a disk fault of its spacecraft", row, outcome.Reason, outcome.time)
		}
	}
}

// hasSpacecraftFault reports whether a matching fault before time can have affected row. The
// ground learns of a new boot only over the link, so the fault may be older than the row.
func (r *run) hasSpacecraftFault(row *row, matches func(action string) bool, time float64) bool {
	twoWay := r.getSpacecraft(row.Spacecraft).twoWay
	return slices.ContainsFunc(r.faults.selectIntervals(row.Spacecraft, matches), func(fault interval) bool {
		return fault.start < time && row.startedAt < twoWay.advanceTime(fault.end, recoverySeconds)
	})
}

// payloadReconnectSeconds covers the repeat of a SYN that was lost before the payload reconnected.
const payloadReconnectSeconds = 0.5

// checkSYNOrder checks the order of the first SYNs, and of the accepted connections.
func (r *run) checkSYNOrder(craft *spacecraft) {
	restarts := r.faults.selectIntervals(craft.name, isRestart)
	for later, earlier := range iterateInversions(craft.rows, func(row *row) float64 { return row.synAt }) {
		// SYNs are lost until the payload has reconnected to a restarted spacecraft, and their repeats have no order.
		isReconnection := later.attachedAt <= later.synAt && slices.ContainsFunc(restarts, func(restart interval) bool { return restart.start < later.attachedAt })
		if !isReconnection || later.synAt > later.attachedAt+payloadReconnectSeconds {
			r.report.addViolation(PromiseSYNOrder, "the SYN of %v arrived at %.6f s, before that of %v at %.6f s", later, later.synAt, earlier, earlier.synAt)
		}
	}
	getAcceptTime := func(row *row) float64 { return slices.Min(append([]float64{never}, row.acceptTimes...)) }
	for later, earlier := range iterateInversions(craft.rows, getAcceptTime) {
		if acceptedAt := later.acceptTimes[0]; acceptedAt < earlier.acceptTimes[0] {
			r.report.addViolation(PromiseSYNOrder, "%v was accepted at %.3f s, before %v at %.3f s", later, acceptedAt, earlier, earlier.acceptTimes[0])
		}
	}
}

// iterateInversions yields each row whose getTime precedes that of an earlier row, and that row. An earlier
// row has the same engineer and priority, and its first byte was acknowledged before the later one started.
func iterateInversions(rows []*row, getTime func(*row) float64) iter.Seq2[*row, *row] {
	type orderKey struct{ engineer, priority string }
	byStart := slices.DeleteFunc(slices.Clone(rows), func(row *row) bool { return getTime(row) == never })
	bySave := slices.Clone(byStart)
	slices.SortStableFunc(byStart, func(a, b *row) int { return cmp.Compare(a.startedAt, b.startedAt) })
	slices.SortStableFunc(bySave, func(a, b *row) int { return cmp.Compare(a.acknowledged.findTime(1), b.acknowledged.findTime(1)) })
	return func(yield func(later, earlier *row) bool) {
		latest := map[orderKey]*row{}
		for _, later := range byStart {
			for ; len(bySave) > 0 && bySave[0].acknowledged.findTime(1) < later.startedAt; bySave = bySave[1:] {
				saved := bySave[0]
				key := orderKey{saved.Engineer, saved.Priority}
				if latest[key] == nil || getTime(saved) > getTime(latest[key]) {
					latest[key] = saved
				}
			}
			if earlier := latest[orderKey{later.Engineer, later.Priority}]; earlier != nil && getTime(later) < getTime(earlier) && !yield(later, earlier) {
				return
			}
		}
	}
}
