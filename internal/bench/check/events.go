package check

import (
	"cmp"
	"maps"
	"slices"
)

// eventTally compares the counts of one sender's events with what its clients and payloads saw.
type eventTally struct {
	reportedCount int64
	// requiredCount occurrences were observed or are certain. first is the row of one.
	requiredCount int64
	first         *row
	// missingCount datagrams did not arrive, so no more can have been refused or have expired.
	missingCount int64
}

type tallyKey struct {
	eventKey
	traffic string
}

const (
	trafficDatagrams   = "datagrams"
	trafficConnections = "connections"
)

func (r *run) getTally(key eventKey, isDatagram bool) *eventTally {
	fullKey := tallyKey{key, trafficConnections}
	if isDatagram {
		fullKey.traffic = trafficDatagrams
	}
	if r.tallies[fullKey] == nil {
		r.tallies[fullKey] = &eventTally{}
	}
	return r.tallies[fullKey]
}

func (r *run) getRowTally(row *row, kind string) *eventTally {
	return r.getTally(eventKey{kind, row.Engineer, row.Spacecraft}, row.isDatagram())
}

// requireEvent notes that an event of kind must count row.
func (r *run) requireEvent(row *row, kind string) {
	tally := r.getRowTally(row, kind)
	tally.requiredCount, tally.first = tally.requiredCount+1, cmp.Or(tally.first, row)
}

// checkEventCounts checks that the events count every refusal (P3) and datagram expiry (P5), and no datagram that arrived.
func (r *run) checkEventCounts() {
	for _, key := range slices.SortedFunc(maps.Keys(r.tallies), func(a, b tallyKey) int {
		return cmp.Or(cmp.Compare(a.engineer, b.engineer), cmp.Compare(a.spacecraft, b.spacecraft), cmp.Compare(a.kind, b.kind), cmp.Compare(a.traffic, b.traffic))
	}) {
		tally, promise := r.tallies[key], PromiseP5
		if key.kind == kindRefused {
			promise = PromiseP3
		}
		if tally.reportedCount < tally.requiredCount {
			r.report.addViolation(promise, "%d of %d %s were left without a %s event; the first of all is %v",
				tally.requiredCount-tally.reportedCount, tally.requiredCount, key.traffic, key.kind, tally.first)
		}
		// A datagram whose outcome is unknown may have arrived.
		if key.traffic == trafficDatagrams && key.kind != kindDatagramLost && tally.reportedCount > tally.missingCount {
			r.report.addViolation(PromiseOutcome, "the %s events of %s for %s count %d datagrams, but only %d did not arrive",
				key.kind, key.engineer, key.spacecraft, tally.reportedCount, tally.missingCount)
		}
	}
}
