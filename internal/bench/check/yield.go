package check

import (
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

const (
	// minBacklogSeconds is the backlog time below which a pass is not scored.
	minBacklogSeconds = 10.0
	// keepAliveBytes is the largest delivery that does not end a stall: a spacecraft
	// hands a paused stream's payload a few bytes at a time to prevent its timeout.
	keepAliveBytes = 16
	// minStallSeconds and stallCountPerPass select the stalls that a pass's detail lists.
	minStallSeconds   = 0.1
	stallCountPerPass = 5
)

// buildBacklog fills backlog, delivered and progress. It needs each row's isRightlyRefused.
func (s *spacecraft) buildBacklog() {
	var unpaced, paced, replies, files []interval
	for _, row := range s.rows {
		offered := newIntervalSet(findUplinkBacklog(row))
		if row.isPacedPush() && (row.refusedAt == never || row.isRightlyRefused) {
			s.pacedRows = append(s.pacedRows, row)
			offered = newIntervalSet(slices.Collect(row.iterateWaits(row.delivered, offered))...)
			paced = append(paced, s.addUplinkBacklog(offered, s.usable[uplink])...)
		} else {
			unpaced = append(unpaced, s.addUplinkBacklog(offered, s.usable[uplink])...)
		}
		for _, part := range s.staged {
			if stagedBytes := part.countStagedBytes(row); stagedBytes > 0 {
				waiting := offered.clipToWindow(interval{row.startedAt, row.delivered.findTime(stagedBytes)})
				unpaced = append(unpaced, s.addUplinkBacklog(waiting, intervalSet{part.interval})...)
			}
		}
		s.addDeliveries(uplink, row.delivered, row.getUplinkBytes())
		if row.isPull() && row.RateBPS == 0 {
			replies = append(replies, s.findDownlinkBacklog(row))
			s.addDeliveries(downlink, row.received, row.Bytes)
		}
	}
	for _, file := range s.files {
		if file.Bytes > 0 {
			files = append(files, interval{file.startedAt, min(file.stored.findTime(file.Bytes), file.payloadFINAt)})
			s.addDeliveries(downlink, file.stored, file.Bytes)
		}
	}
	s.unsent, s.replyBacklog = newIntervalSet(s.unsent...), newIntervalSet(replies...).subtractSet(newIntervalSet(files...))
	s.unpacedBacklog = [2]intervalSet{newIntervalSet(unpaced...), newIntervalSet(append(replies, files...)...).intersectSet(s.usable[downlink])}
	s.backlog = [2]intervalSet{s.unpacedBacklog[uplink].uniteSet(paced), s.unpacedBacklog[downlink]}
	for _, direction := range directions {
		s.delivered[direction].accumulateDeltas()
		s.progress[direction].sortByTime()
	}
}

// addUplinkBacklog returns the part of linkTime in which one row's bytes were waiting, and adds it to unsent.
func (s *spacecraft) addUplinkBacklog(waiting, linkTime intervalSet) intervalSet {
	for _, wait := range waiting {
		s.unsent = append(s.unsent, linkTime.clipToWindow(interval{wait.start, wait.end - backlogTailSeconds})...)
	}
	return waiting.intersectSet(linkTime)
}

func (s *spacecraft) addDeliveries(direction history.Direction, counter series, totalBytes int64) {
	for next, growth := range counter.iterateChanges() {
		s.delivered[direction] = append(s.delivered[direction], sample{next.time, growth})
		if growth > keepAliveBytes || next.value == totalBytes {
			s.progress[direction] = append(s.progress[direction], next)
		}
	}
}

func findUplinkBacklog(row *row) interval {
	end := row.findArrivalTime()
	switch {
	case row.isRightlyRefused:
		end = min(end, row.refusedAt)
	case row.refusedAt != never:
		end = min(end, row.startedAt+row.Lifetime)
	case row.isDatagram() && end == never:
		// Nothing shows when a lost datagram was transmitted.
		return interval{}
	case row.findReportTime() != never:
		deadline := row.acknowledged.findTime(row.delivered.getLastValue()+1) + row.Lifetime
		end = min(end, deadline, row.findReportTime())
	}
	return interval{row.startedAt, end}
}

// findDownlinkBacklog starts a pull's backlog when its request first had an uplink, so that a delayed request lowers the yield.
func (s *spacecraft) findDownlinkBacklog(row *row) interval {
	end := min(row.received.findTime(row.Bytes), row.findReportTime(), row.findEventTime(kindReplyExpired))
	if row.findArrivalTime() == never {
		end = min(end, findUplinkBacklog(row).end)
	}
	return interval{s.usable[uplink].findNext(row.startedAt), end}
}

// scorePasses computes each pass's detail, and the yield figures.
func (r *run) scorePasses() {
	var yields [2][]Measurement
	for _, craft := range r.spacecraft {
		for _, pass := range craft.passes.clipToWindow(interval{0, r.Duration}) {
			detail := Pass{Spacecraft: craft.name, Start: pass.start, End: pass.end}
			for _, link := range craft.links {
				if link.planned.overlapsWindow(pass) {
					detail.Stations = append(detail.Stations, link.station)
				}
			}
			slices.Sort(detail.Stations)
			// Bytes that crossed the link in this pass may reach the application after LOS.
			deliveryWindow := interval{pass.start, min(craft.passes.findNext(pass.end), r.Duration)}
			for direction, target := range []*PassDirection{uplink: &detail.Uplink, downlink: &detail.Downlink} {
				if directions[direction] == downlink && len(r.sites) > 0 { // What a recorder hands over later is not limited by the backhaul's rate in the pass.
					deliveryWindow.end = min(deliveryWindow.end, pass.end+maxLateSeconds)
				}
				*target = craft.scorePass(directions[direction], pass, deliveryWindow)
				if directions[direction] == downlink && r.countRecordedBytes(craft, interval{0, pass.start}) > 0 { // The bytes may be those of an earlier pass.
					target.Yield = nil
				}
				if target.Yield != nil {
					subject := fmt.Sprintf("%s through %v", craft.name, detail.Stations)
					yields[direction] = append(yields[direction], Measurement{Value: *target.Yield, Time: pass.start, Subject: subject})
				}
			}
			r.report.Passes = append(r.report.Passes, detail)
		}
	}
	r.report.UplinkYield = r.summarizeYields("uplink_yield", yields[uplink])
	r.report.DownlinkYield = r.summarizeYields("downlink_yield", yields[downlink])
}

func (s *spacecraft) scorePass(direction history.Direction, pass, deliveryWindow interval) PassDirection {
	scored := s.backlog[direction].clipToWindow(pass)
	unpaced := s.unpacedBacklog[direction].clipToWindow(pass)
	result := PassDirection{
		BacklogSeconds: scored.getLength(),
		CapacityBytes:  s.computeCapacity(direction, unpaced),
		DeliveredBytes: s.delivered[direction].computeGrowth(deliveryWindow),
	}
	if direction == uplink {
		result.CapacityBytes += s.computePacedCapacity(s.usable[uplink].clipToWindow(pass).subtractSet(unpaced))
		// A station may hold more than the backlog. The time for those bytes is not scored, so neither are they.
		for _, part := range s.listStagedTime().clipToWindow(pass).subtractSet(s.usable[uplink]).subtractSet(unpaced) {
			result.DeliveredBytes -= max(0, s.delivered[uplink].computeGrowth(interval{part.start + frameTransitSeconds, part.end}))
		}
	}
	if result.BacklogSeconds >= minBacklogSeconds && result.CapacityBytes > 0 {
		result.Yield = new(float64(result.DeliveredBytes) / result.CapacityBytes)
	}
	for gap := range s.progress[direction].iterateGaps(scored) {
		if gap.getLength() >= minStallSeconds {
			result.LongestStalls = append(result.LongestStalls, measureInterval(gap, ""))
		}
	}
	result.LongestStalls = selectLargest(result.LongestStalls, stallCountPerPass)
	return result
}

func (r *run) summarizeYields(figure string, yields []Measurement) Yield {
	if len(yields) == 0 {
		return Yield{}
	}
	sortMeasurements(yields)
	r.report.Worst[figure] = yields[:min(len(yields), worstCount)]
	total := 0.0
	for _, yield := range yields {
		total += yield.Value
	}
	return Yield{Mean: new(total / float64(len(yields))), Worst: findPercentile(yields, 1), PassCount: len(yields)}
}
