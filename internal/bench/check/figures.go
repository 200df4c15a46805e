package check

import (
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// measureCommands computes the command delay and save latency figures.
func (r *run) measureCommands() {
	var delays, liveDelays, latencies []Measurement
	for _, row := range r.rows {
		if row.Kind != history.KindCommand || row.isRightlyRefused {
			continue
		}
		if len(row.listZeroWindows()) > 0 && r.isLimitReached(row, row.connectedAt) {
			continue
		}
		saving := interval{row.firstByteAt, row.acknowledged.findTime(row.Bytes)}
		if saving.start < r.Duration && !r.faults.active.overlapsWindow(saving) {
			latencies = append(latencies, measureInterval(saving, row.String()))
		}
		if row.getPriorityRank() != rankExpedited {
			continue
		}
		if delay, isLive := r.measureLiveCommand(row); isLive {
			liveDelays = append(liveDelays, delay)
		}
		wait := interval{r.getSpacecraft(row.Spacecraft).findNextAOS(row), row.findArrivalTime()}
		if wait.start < min(r.Duration, row.startedAt+row.Lifetime) && wait.start <= wait.end {
			delays = append(delays, measureInterval(wait, row.String()))
		}
	}
	r.report.CommandDelayP99 = findPercentile(delays, 99)
	r.report.LiveCommandDelayP99 = findPercentile(liveDelays, 99)
	r.report.recordWorst("live_command_delay", liveDelays...)
	r.report.SaveLatencyP99 = findPercentile(latencies, 99)
	r.report.recordWorst("command_delay", delays...)
	r.report.recordWorst("save_latency", latencies...)
	r.measureIngest(latencies)
}

// measureLiveCommand returns the delay of a command beyond that of its path. A command
// is live if it is sent on a usable uplink that outlasts that path's delay by backlogTailSeconds.
func (r *run) measureLiveCommand(row *row) (delay Measurement, isLive bool) {
	craft, sentAt := r.getSpacecraft(row.Spacecraft), row.firstByteAt
	if !craft.usable[uplink].containsTime(sentAt) {
		return delay, false
	}
	dueAt := sentAt + r.findPathDelay(craft, sentAt)
	if dueAt+backlogTailSeconds > min(r.Duration, craft.usable[uplink].selectEndingAfter(sentAt)[0].end) {
		return delay, false
	}
	return measureInterval(interval{dueAt, row.findArrivalTime()}, row.String()), true
}

// findNextAOS returns the first instant after the start of row at which a pass first has an uplink for it, or never.
func (s *spacecraft) findNextAOS(row *row) float64 {
	usable := s.usable[uplink]
	for _, part := range s.staged {
		if part.countStagedBytes(row) >= max(row.Bytes, 1) {
			usable = usable.uniteSet(intervalSet{part.interval})
		}
	}
	for _, pass := range s.passes.selectEndingAfter(row.startedAt) {
		if aos := usable.findNext(pass.start); row.startedAt <= aos && aos < pass.end {
			return aos
		}
	}
	return never
}

// countBrokenConnections counts the established connections that neither ended with a FIN nor expired.
func (r *run) countBrokenConnections() {
	for _, row := range r.rows {
		if row.connectedAt == never || row.clientFINAt != never {
			continue
		}
		isExpired := row.findEventTime(kindExpired, kindUnconfirmed, kindReplyExpired) != never
		if isExpired && row.clientResetAt >= row.startedAt+row.Lifetime-clockToleranceSeconds {
			continue
		}
		r.report.ConnectionResetCount++
		if row.clientResetAt == never {
			r.report.addExample("connection_reset", row.startedAt, row.String()+" never ended")
		} else {
			r.report.addExample("connection_reset", row.clientResetAt, row.String()+" was reset")
		}
	}
}

func (r *run) measureDatagrams() {
	eligibleCount, arrivedCount := 0, 0
	for _, row := range r.rows {
		lifetime := interval{row.startedAt, min(row.startedAt+row.Lifetime, r.Duration)}
		if !row.isDatagram() || row.isRightlyRefused || !r.getSpacecraft(row.Spacecraft).usable[uplink].overlapsWindow(lifetime) {
			continue
		}
		eligibleCount++
		if row.arrivalCount > 0 {
			arrivedCount++
		} else {
			r.report.addExample("datagram_delivery", row.startedAt, row.String()+" did not arrive")
		}
	}
	if eligibleCount > 0 {
		r.report.DatagramDeliveryRatio = new(float64(arrivedCount) / float64(eligibleCount))
	}
}

func (r *run) countTotals() {
	totals := &r.report.Totals
	totals.RowCount = len(r.rows) + len(r.files)
	for _, file := range r.files {
		totals.DownlinkBytes += r.getScoredBytes(file).getValueAt(r.Duration)
	}
	for _, row := range r.rows {
		totals.SavedBytes += row.acknowledged.getValueAt(r.Duration)
		totals.UplinkBytes += row.delivered.getValueAt(r.Duration)
		totals.DownlinkBytes += row.received.getValueAt(r.Duration)
		if row.refusedAt != never {
			totals.RefusedRowCount++
		}
		for _, outcome := range row.listOutcomes() {
			totals.OutcomeCounts[outcome.Kind]++
		}
	}
}

// usageJitterSeconds is how late the usage samples for time 0 and for the duration may be taken.
const usageJitterSeconds = 0.25

// measureGateways computes the memory and CPU figures. It needs the totals.
func (r *run) measureGateways() {
	type cpuRange struct{ first, last float64 }
	var ranges []cpuRange
	var peaks []Measurement
	indexByProcess := map[string]int{}
	for _, record := range r.usageRecords {
		usage := record.Usage
		r.report.Totals.GatewayRSSWithDrainBytes = max(r.report.Totals.GatewayRSSWithDrainBytes, usage.RSSBytes)
		if record.Time > r.Duration+usageJitterSeconds {
			continue
		}
		process := fmt.Sprintf("%s, process %d", usage.Node, usage.ProcessID)
		index, isFound := indexByProcess[process]
		if !isFound {
			index = len(ranges)
			indexByProcess[process] = index
			ranges, peaks = append(ranges, cpuRange{}), append(peaks, Measurement{})
		}
		if record.Time <= usageJitterSeconds {
			ranges[index].first = max(ranges[index].first, usage.CPUSeconds)
		}
		ranges[index].last = max(ranges[index].last, usage.CPUSeconds)
		if rssBytes := float64(usage.RSSBytes); rssBytes > peaks[index].Value {
			peaks[index] = Measurement{Value: rssBytes, Time: record.Time, Subject: process}
		}
	}
	if len(ranges) == 0 {
		return
	}
	r.report.GatewayRSSMaxBytes = new(int64(r.report.recordWorst("gateway_rss", peaks...)))
	totals := &r.report.Totals
	for _, used := range ranges {
		totals.GatewayCPUSeconds += used.last - used.first
	}
	if deliveredBytes := totals.UplinkBytes + totals.DownlinkBytes; deliveredBytes > 0 {
		r.report.GatewayCPUPerGB = new(totals.GatewayCPUSeconds / (float64(deliveredBytes) / 1e9))
	}
}
