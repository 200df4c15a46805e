package check

import "github.com/kovarra-orbital/passvpn/internal/sim/workload"

// Datagrams share frames and fades, so their losses are not independent. A run may lose lossFactor times
// the expected number, plus excessLossShare of all and excessLossCount.
const (
	lossFactor      = 2
	excessLossShare = 0.05
	excessLossCount = 5
)

// checkDatagram checks P4, and P5 for a datagram whose lifetime has ended.
func (r *run) checkDatagram(row *row) {
	if row.arrivalCount > 1 {
		r.report.addViolation(PromiseP4, "%v arrived %d times, first at %.3f s and %.3f s", row, row.arrivalCount, row.delivered[0].time, row.delivered[1].time)
	}
	if row.arrivalCount > 0 && row.delivered.getLastValue() != row.Bytes {
		r.report.addViolation(PromiseP4, "%v arrived with %d bytes", row, row.delivered.getLastValue())
	}
	deadline := row.startedAt + row.Lifetime
	expiredAt := min(row.timeExceededAt, row.findEventTime(kindDatagramExpired))
	if expiredAt != never && row.arrivalCount > 0 {
		r.report.addViolation(PromiseOutcome, "%v was reported expired at %.3f s, but arrived at %.3f s", row, expiredAt, row.delivered[0].time)
	}
	if expiredAt < deadline-clockToleranceSeconds {
		r.report.addViolation(PromiseP5, "%v expired at %.3f s, before the end of its lifetime of %g s", row, expiredAt, row.Lifetime)
	}
	if row.arrivalCount > 0 {
		return
	}
	r.getRowTally(row, kindRefused).missingCount++
	r.getRowTally(row, kindDatagramExpired).missingCount++
	if row.refusedAt != never || r.faults.stable.advanceTime(deadline, reportDelaySeconds) >= r.endAt {
		return
	}
	mayBeLost := r.getSpacecraft(row.Spacecraft).usable[uplink].overlapsWindow(interval{row.startedAt - maxLateSeconds, deadline + clockToleranceSeconds}) ||
		r.computeSaveProbability(row) < 1
	if expiredAt != never || !mayBeLost {
		r.requireEvent(row, kindDatagramExpired)
	}
	if expiredAt != never || !mayBeLost || r.isLossReportDue(row) {
		r.requireEvent(row, kindDatagramLost)
	}
}

// isLossReportDue reports whether a datagram was certainly saved, and the link's receipts have had time to show its loss.
// That takes a two-way pass after its last possible transmission, and no fault until then: a killed process reports nothing.
func (r *run) isLossReportDue(row *row) bool {
	dueAt := r.getSpacecraft(row.Spacecraft).twoWay.advanceTime(row.startedAt+row.Lifetime, minUsableSeconds) + reportDelaySeconds
	window := interval{row.startedAt - recoverySeconds, dueAt}
	return dueAt < r.endAt && r.computeSaveProbability(row) == 1 && !r.faults.active.overlapsWindow(window) && !r.faults.unstable.overlapsWindow(window)
}

// computeSaveProbability returns a lower bound. A datagram may be lost on its way to a gateway, or by one that fails before it commits.
func (r *run) computeSaveProbability(row *row) float64 {
	if r.faults.unstable.overlapsWindow(interval{row.startedAt, row.startedAt + saveLeadSeconds}) {
		return 0
	}
	probability := 1.0
	for _, gateway := range r.network.gateways {
		path := r.network.FindPath(workload.Engineers, gateway, row.startedAt, 0)
		if probability = min(probability, 1-path.Loss); path.RateBPS > 0 {
			return 0
		}
	}
	return probability
}

// computeRadioProbability returns a lower bound for the arrival of a saved datagram, which is transmitted soon after it has an uplink.
func (r *run) computeRadioProbability(row *row) float64 {
	craft := r.getSpacecraft(row.Spacecraft)
	start := craft.usable[uplink].findNext(row.startedAt - maxLateSeconds)
	window := interval{start, max(start, row.startedAt) + maxLateSeconds}
	if window.end > min(r.endAt, row.startedAt+row.Lifetime) || r.faults.unstable.overlapsWindow(window) ||
		craft.twoWay.clipToWindow(window).getLength() < window.getLength() {
		return 0
	}
	probability := 1.0
	for _, link := range craft.links {
		if len(link.planned.clipToWindow(window).subtractSet(link.available)) > 0 {
			return 0
		}
		for _, condition := range link.conditions {
			if condition.Start < window.end && window.start < condition.End {
				probability = min(probability, 1-condition.Loss)
			}
		}
	}
	return probability
}

// checkDatagramLoss checks that frame loss and faults explain the datagrams that were neither delivered nor reported (P5).
func (r *run) checkDatagramLoss() {
	var count, lostCount, expectedCount float64
	for _, row := range r.rows {
		if !row.isDatagram() || row.startedAt == never || min(row.refusedAt, row.timeExceededAt) != never {
			continue
		}
		if probability := r.computeSaveProbability(row) * r.computeRadioProbability(row); probability > 0 {
			if count, expectedCount = count+1, expectedCount+1-probability; row.arrivalCount == 0 {
				lostCount++
			}
		}
	}
	if lostCount > lossFactor*expectedCount+excessLossShare*count+excessLossCount {
		r.report.addViolation(PromiseP5, "%.0f of %.0f datagrams that met no fault were neither delivered nor reported, but loss explains %.1f", lostCount, count, expectedCount)
	}
}
