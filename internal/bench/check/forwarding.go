package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

const (
	// maxLateSeconds is the bound of P2.
	maxLateSeconds = 2.0
	// frameTransitSeconds is how far a running station's frame may miss a contact's start or end on its way to the modem.
	frameTransitSeconds = 0.25
)

// checkForwarding checks P2, and computes the late forwarding figure.
func (r *run) checkForwarding() {
	type pauseKey struct {
		link  *link
		start float64
	}
	excusedPauses := map[pauseKey]bool{}
	var latest Measurement
	slices.SortStableFunc(r.frameRecords, func(a, b history.Record) int { return cmp.Compare(a.Time, b.Time) })
	for _, record := range r.frameRecords {
		link := r.getSpacecraft(record.Link.Spacecraft).getLink(record.Link.Station)
		subject := fmt.Sprintf("%s to %s", link.station, record.Link.Spacecraft)
		lateness := min(link.computeLateness(record.Time), Infinite)
		if record.Type == history.TypeLateFrame {
			r.report.LateFrameCount += record.Link.FrameCount
			latest.keepLonger(interval{record.Time - lateness, record.Time}, subject)
			if lateness > maxLateSeconds {
				r.report.addViolation(PromiseP2, "%s: a frame was forwarded at %.3f s, %.3f s after LOS", subject, record.Time, lateness)
			}
			continue
		}

		r.report.RejectedFrameCount += record.Link.FrameCount
		if lateness <= frameTransitSeconds {
			continue
		}
		pauses := r.faults.selectIntervals(link.station, func(action string) bool { return action == history.ActionPause })
		pauses = pauses.selectEndingAfter(record.Time - maxLateSeconds)
		isAtPause := len(pauses) > 0 && pauses[0].start <= record.Time
		isWrittenInTime := link.computeLateness(record.Time-record.Link.TransitSeconds) <= frameTransitSeconds
		if !isAtPause && isWrittenInTime {
			continue // The station wrote in time, and an overloaded radio read late.
		}
		cancellations := r.faults.selectIntervals(record.Link.Spacecraft, isCancellation)
		if lateness <= maxLateSeconds && cancellations.containsTime(record.Time) {
			continue // The new plan reached the radio before the station.
		}
		// A pause can fall between the station's check of LOS and its write, unless it began long after LOS.
		if isAtPause && (isWrittenInTime || link.computeLateness(pauses[0].start) <= maxLateSeconds) && !excusedPauses[pauseKey{link, pauses[0].start}] {
			excusedPauses[pauseKey{link, pauses[0].start}] = true
			continue
		}
		r.report.addViolation(PromiseP2, "%s: the modem rejected a write at %.3f s, %.3f s after LOS, that was not in progress at a pause", subject, record.Time, lateness)
	}
	r.report.LateForwardingMax = r.report.recordWorst("late_forwarding", latest)
}

// computeLateness returns how long before time the link last lost carrier, or its planned
// contact began without one. It returns 0 with carrier, and never before the first contact.
func (l *link) computeLateness(time float64) float64 {
	if l.carrier.overlapsWindow(interval{time, time + frameTransitSeconds}) {
		return 0
	}
	lostAt := math.Inf(-1)
	if endedCount := len(l.carrier) - len(l.carrier.selectEndingAfter(time)); endedCount > 0 {
		lostAt = l.carrier[endedCount-1].end
	}
	if begun := l.planned.clipToWindow(interval{math.Inf(-1), time}); len(begun) > 0 {
		lostAt = max(lostAt, begun[len(begun)-1].start)
	}
	return time - lostAt
}
