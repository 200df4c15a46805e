package check

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

const (
	// siteSampleSeconds is the interval of the site records.
	siteSampleSeconds = 1.0
	// minRecordedBytes exceeds what a recorder writes in a pass besides segments, such as its log.
	minRecordedBytes = 256 << 10
	// handOverEfficiency is a lower bound on the recorded bytes in each byte that a site sends.
	handOverEfficiency = 0.9
)

// site holds the counters of a station with a recorder. Their samples have the same times.
type site struct{ recorded, sent series }

func (r *run) addSiteSample(record *history.Record) {
	if r.sites[record.Site.Station] == nil {
		r.sites[record.Site.Station] = &site{}
	}
	target := r.sites[record.Site.Station]
	target.recorded = append(target.recorded, sample{record.Time, record.Site.RecordedBytes})
	target.sent = append(target.sent, sample{record.Time, record.Site.SentBytes})
}

// countRecordedBytes returns what the recorders wrote while their stations had contacts with craft in window.
func (r *run) countRecordedBytes(craft *spacecraft, window interval) (total int64) {
	for _, link := range craft.links {
		total += r.countLinkRecordedBytes(link, window)
	}
	return total
}

func (r *run) countLinkRecordedBytes(link *link, window interval) (total int64) {
	for _, contact := range link.planned.clipToWindow(window) {
		if found := r.sites[link.station]; found != nil {
			if growth := found.recorded.computeGrowth(interval{contact.start, contact.end + maxLateSeconds}); growth >= minRecordedBytes {
				total += growth
			}
		}
	}
	return total
}

// countKeptBytes is countRecordedBytes without what a recorder lost in a wipe, if it had recoverySeconds to report that before knownAt.
func (r *run) countKeptBytes(craft *spacecraft, window interval, knownAt float64) (total int64) {
	for _, link := range craft.links {
		recorder, kept := workload.FormatRecorderName(link.station), window
		reporting := r.faults.stable.subtractSet(r.faults.selectIntervals(recorder, isOutage)).subtractSet(r.network.listOutages(link.station, r.network.gateways...))
		for _, wipe := range r.faults.selectIntervals(recorder, func(action string) bool { return action == history.ActionWipe }) {
			if reporting.advanceTime(wipe.end, recoverySeconds) <= knownAt {
				kept.start = max(kept.start, wipe.start)
			}
		}
		total += r.countLinkRecordedBytes(link, kept)
	}
	return total
}

// hasRecordedAllFiles reports whether the recorders can hold all that the ground lacks of the files of craft at the end of wait, so that its pass has nothing to carry.
func (r *run) hasRecordedAllFiles(craft *spacecraft, wait interval) bool {
	time := wait.end
	heldBytes, gaps := r.countRecordedBytes(craft, interval{0, time}), craft.passes.computeComplement().clipToWindow(interval{0, time})
	missingBytes, missingSince := int64(0), time
	for _, file := range craft.files {
		if byteCount := file.Bytes - file.stored.getValueAt(time); file.startedAt < time && byteCount > 0 {
			missingBytes, missingSince = missingBytes+byteCount, min(missingSince, file.startedAt)
		}
		for _, gap := range gaps { // What is saved between passes has left a recorder.
			heldBytes -= file.stored.computeGrowth(gap)
		}
	}
	// A pass that ended before the oldest of those files was written has recorded none of them.
	if passes := craft.passes.selectEndingAfter(missingSince); len(passes) > 0 {
		heldBytes = min(heldBytes, r.countKeptBytes(craft, interval{min(passes[0].start, time), time}, wait.start))
	}
	return heldBytes > 0 && heldBytes >= missingBytes
}

// measureBackhauls computes the backhaul utilization.
func (r *run) measureBackhauls() {
	var shares []Measurement
	var totalSentBytes, totalCapacity float64
	for _, station := range slices.Sorted(maps.Keys(r.sites)) {
		if sentBytes, capacity := r.measureBackhaul(station); capacity > 0 {
			shares = append(shares, Measurement{Value: sentBytes / capacity, Subject: station})
			totalSentBytes, totalCapacity = totalSentBytes+sentBytes, totalCapacity+capacity
		}
	}
	if r.summarizeYields("backhaul_utilization", shares); totalCapacity > 0 {
		r.report.BackhaulUtilization = new(totalSentBytes / totalCapacity)
	}
}

// measureBackhaul sums over the time in which the recorder certainly held bytes that the ground lacked: those that
// the site later sends outside its contacts, beyond all that it records meanwhile.
func (r *run) measureBackhaul(station string) (sentBytes, capacity float64) {
	var contacts intervalSet
	for _, craft := range r.spacecraft {
		for _, link := range craft.links {
			if link.station == station {
				contacts = contacts.uniteSet(link.planned)
			}
		}
	}
	excluded := r.faults.selectIntervals(station, isPartition).uniteSet(r.faults.selectIntervals(workload.FormatRecorderName(station), isOutage)).
		uniteSet(r.network.listOutages(station, r.network.gateways...))
	counters, heldBytes := r.sites[station], 0.0
	for index := len(counters.sent) - 1; index > 0; index-- {
		step := interval{counters.sent[index-1].time, counters.sent[index].time}
		rate, sentInStep, heldAtEnd := r.network.findLineRate(station, step.start), float64(counters.sent.computeGrowth(step)), heldBytes
		if heldBytes -= float64(counters.recorded.computeGrowth(step)); !contacts.overlapsWindow(step) {
			heldBytes += handOverEfficiency * sentInStep
		}
		heldBytes = max(0, heldBytes)
		// A smaller amount may be only the site's own messages.
		if rate > 0 && min(heldBytes, heldAtEnd) > rate*siteSampleSeconds && step.end <= r.Duration && !excluded.overlapsWindow(step) {
			sentBytes, capacity = sentBytes+sentInStep, capacity+rate*step.getLength()
		}
	}
	return sentBytes, capacity
}
