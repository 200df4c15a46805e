package check

import "github.com/kovarra-orbital/passvpn/internal/bench/history"

const (
	reasonOverloaded = "overloaded"
	// saturatedShare is the busy share of a gateway's CPUs from which they are saturated.
	saturatedShare = 0.8
	// overloadLagSeconds is how long a refusal may outlast its cause: a queue's delay, the measurement of shares, and the merging of events.
	overloadLagSeconds = 5.0
	// A customer is above its share from shareTolerance times that. Gateways can divide only what each of them
	// sees, and TCP merges the writes that wait, so goodput overstates their capacity.
	shareTolerance = 0.75
	// overloadWindowSeconds is the length from which a zero window on saturated gateways needs an event.
	overloadWindowSeconds = 3.0
)

// addCPULoad notes a sample, which describes the second before its time.
func (r *run) addCPULoad(record *history.Record) {
	r.cpuLoads = append(r.cpuLoads, Measurement{Value: record.Share, Time: record.Time, Subject: record.Gateway})
	if record.Share >= saturatedShare {
		r.saturated = append(r.saturated, interval{record.Time - 1, record.Time})
	}
}

// findOverloadCause returns the time whose load can explain a refusal at time.
func findOverloadCause(time float64) interval { return interval{time - overloadLagSeconds, time + 1} }

// isSaturated reports whether the gateways may refuse at time for overload. After a fault, a gateway's queues are old without any load.
func (r *run) isSaturated(time float64) bool {
	return r.saturated.overlapsWindow(findOverloadCause(time)) || r.faults.unstable.containsTime(time)
}

func (r *run) isAboveShare(name string, time float64) bool {
	table, cause := r.getLoad(), findOverloadCause(time)
	customer := table.customers[name]
	for bin := table.findBin(cause.start); customer != nil && bin <= min(table.findBin(cause.end), table.binCount-1); bin++ {
		if demand := customer.getDemand(bin); demand > 0 && demand >= shareTolerance*table.fairShares[bin] {
			return true
		}
	}
	return false
}

// isOverloaded reports whether overload allows refusing row at time, and its sender was given that reason.
func (r *run) isOverloaded(row *row, time float64) bool {
	return r.hasEventSince(row, reasonOverloaded, row.startedAt) && r.isSaturated(time) && r.isAboveShare(row.Customer, time)
}

// checkOverloadEvents judges every refusal with the reason overloaded, however short its zero window was.
func (r *run) checkOverloadEvents() {
	for _, event := range r.overloadEvents {
		switch time := event.OccurredAt; {
		case time >= r.Duration:
			continue
		case !r.isSaturated(time):
			r.report.addViolation(PromiseRefusal, "%s was refused as overloaded at %.3f s, when no gateway's CPUs were saturated", event.Engineer, time)
		case !r.isAboveShare(event.Customer, time):
			r.report.RefusalsWithinShareCount += max(event.Count, 1)
			r.report.addViolation(PromiseRefusal, "%s was refused as overloaded at %.3f s, when %s was within its share", event.Engineer, time, event.Customer)
		}
		r.report.OverloadRefusalCount += max(event.Count, 1)
	}
}

// isOverloadWindow reports whether only overload explains a zero window, which is then a refusal before refusalWindowSeconds. Small writes never exhaust their credit.
func (r *run) isOverloadWindow(row *row, window interval) bool {
	return window.getLength() >= overloadWindowSeconds && row.hasSmallWrites() && r.saturated.overlapsWindow(window) && !r.isLimitReached(row, (window.start+window.end)/2)
}
