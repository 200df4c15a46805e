package check

import (
	"math"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
)

// Latency is normal in a second in which the commands' 90th percentile is at most normalLatencyFactor
// times the 99th of the first phase, or minNormalLatencySeconds.
const (
	normalLatencyFactor     = 2
	minNormalLatencySeconds = 0.1
)

// Phase holds the figures of one row of phases.csv. Rates are in operations a second.
type Phase struct {
	history.Phase
	OfferedRate float64 `json:"offered_per_s"`
	GoodputRate float64 `json:"goodput_per_s"`
	// GoodputRatio divides GoodputRate by the peak of this and the earlier phases. It is nil if less than that peak is offered.
	GoodputRatio *float64 `json:"goodput_ratio"`
	// CPUBusyShare is the mean over the running gateways.
	CPUBusyShare   float64 `json:"cpu_busy_share"`
	AnswerDelayMax float64 `json:"answer_delay_max_s"`
	// CommandLatencyP99 is from a command's SYN to the ACK of its last byte. It is infinite for a refused one.
	CommandLatencyP99 *float64 `json:"command_latency_p99_s"`
	RefusedRowCount   int      `json:"refused_row_count"`
	LeaderChangeCount int      `json:"leader_change_count"`
}

// measureAnswers computes the answer delay, and the figures of the phases.
func (r *run) measureAnswers() {
	var delays, latencies []Measurement
	for _, phase := range r.phases {
		r.report.Phases = append(r.report.Phases, Phase{Phase: phase})
	}
	stable := r.faults.stable.clipToWindow(interval{0, r.Duration})
	for _, row := range r.rows {
		if row.isDatagram() || row.startedAt == never {
			continue
		}
		var longest interval
		for _, wait := range row.listAnswerWaits(stable) {
			if wait.getLength() > longest.getLength() {
				longest = wait
			}
			for index := range r.report.Phases {
				if phase := &r.report.Phases[index]; wait.start < phase.End && phase.Start < wait.end {
					phase.AnswerDelayMax = max(phase.AnswerDelayMax, min(wait.end, phase.End)-wait.start)
				}
			}
		}
		delays = append(delays, measureInterval(longest, row.String()))
		if row.Kind == history.KindCommand {
			latencies = append(latencies, measureInterval(interval{row.startedAt, row.acknowledged.findTime(row.Bytes)}, ""))
		}
	}
	r.report.AnswerDelayMax = r.report.recordWorst("answer_delay", delays...)
	if len(r.phases) > 0 {
		r.measurePhases(latencies)
		r.measureRecovery(latencies)
	}
}

// listAnswerWaits returns the parts of windows in which the row's SYN, or one of its writes, had neither an ACK nor a refusal.
func (r *row) listAnswerWaits(windows intervalSet) []interval {
	waits := windows.clipToWindow(interval{r.startedAt, min(r.connectedAt, r.refusedAt)})
	sending := r.findSendingInterval()
	open := windows.clipToWindow(interval{max(sending.start, r.firstByteAt), sending.end}).subtractSet(r.listZeroWindows())
	waits = slices.AppendSeq(waits, r.iterateWaits(r.acknowledged, open))
	// ACKs that arrive steadily can still be late for their writes. Larger writes may wait in the client, for its congestion window.
	if r.hasSmallWrites() {
		for _, saved := range r.acknowledged {
			if parts := open.clipToWindow(interval{r.findWriteTime(saved.value - 1), saved.time}); len(parts) > 0 {
				waits = append(waits, parts[len(parts)-1])
			}
		}
	}
	return waits
}

func selectMeasurements(measurements []Measurement, window interval) (selected []Measurement) {
	for _, measurement := range measurements {
		if window.start <= measurement.Time && measurement.Time < window.end {
			selected = append(selected, measurement)
		}
	}
	return selected
}

func (r *run) measurePhases(latencies []Measurement) {
	peakRate, leaderChanges := 0.0, r.listLeaderChanges()
	for index := range r.report.Phases {
		phase := &r.report.Phases[index]
		window := interval{phase.Start, phase.End}
		phase.OfferedRate = r.getLoad().computeRate(window, func(load *customerLoad) []float64 { return load.offered })
		phase.GoodputRate = r.getLoad().computeRate(window, func(load *customerLoad) []float64 { return load.served })
		// A phase that also serves the backlog of an earlier one sets no peak above what it offers.
		if peakRate = max(peakRate, min(phase.GoodputRate, phase.OfferedRate)); peakRate > 0 && phase.OfferedRate >= peakRate {
			phase.GoodputRatio = new(min(1, phase.GoodputRate/peakRate))
			isFaultless := !r.faults.failover.overlapsWindow(interval{phase.Start, phase.End - maxHarnessLagSeconds})
			if lowest := r.report.GoodputRatioMin; isFaultless && (lowest == nil || *phase.GoodputRatio < *lowest) {
				r.report.GoodputRatioMin = phase.GoodputRatio
			}
		}
		loads := selectMeasurements(r.cpuLoads, interval{phase.Start + 1, phase.End})
		for _, load := range loads {
			phase.CPUBusyShare += load.Value / float64(len(loads))
		}
		phase.CommandLatencyP99 = findPercentile(selectMeasurements(latencies, window), 99)
		phase.LeaderChangeCount = len(selectMeasurements(leaderChanges, window))
		for _, row := range r.rows {
			if phase.Start <= row.refusedAt && row.refusedAt < phase.End {
				phase.RefusedRowCount++
			}
		}
	}
	r.report.LeaderChangeCount = new(0)
	for _, change := range leaderChanges {
		if change.Time < r.Duration && !r.faults.failover.containsTime(change.Time) {
			*r.report.LeaderChangeCount++
			r.report.addExample("leader_change", change.Time, change.Subject)
		}
	}
}

// listLeaderChanges leaves out the first leader of each group, and changes to a gateway that has been out, which gets its groups back.
func (r *run) listLeaderChanges() (changes []Measurement) {
	firstAt := map[string]float64{}
	for _, record := range r.leaderRecords {
		if time, isFound := firstAt[record.Detail]; !isFound || record.Time < time {
			firstAt[record.Detail] = record.Time
		}
	}
	for _, record := range r.leaderRecords {
		isHandedBack := r.faults.selectIntervals(record.Gateway, isOutage).overlapsWindow(interval{0, record.Time})
		if record.Time > firstAt[record.Detail] && !isHandedBack {
			changes = append(changes, Measurement{Time: record.Time, Subject: record.Detail + " to " + record.Gateway})
		}
	}
	return changes
}

// measureRecovery computes the time from the start of the last phase until the latency of commands stays normal.
func (r *run) measureRecovery(latencies []Measurement) {
	baseline, last := r.report.Phases[0].CommandLatencyP99, r.report.Phases[len(r.report.Phases)-1]
	if baseline == nil || last.CommandLatencyP99 == nil || len(r.phases) < 2 {
		return
	}
	bySecond := map[float64][]Measurement{}
	for _, latency := range selectMeasurements(latencies, interval{last.Start, last.End}) {
		second := math.Floor(latency.Time - last.Start)
		bySecond[second] = append(bySecond[second], latency)
	}
	recoveredAt, observedUntil := 0.0, 0.0
	for second, measurements := range bySecond {
		if observedUntil = max(observedUntil, second+1); *findPercentile(measurements, 90) > max(minNormalLatencySeconds, normalLatencyFactor**baseline) {
			recoveredAt = max(recoveredAt, second+1)
		}
	}
	if recoveredAt == observedUntil {
		recoveredAt = Infinite
	}
	r.report.LatencyRecovery = &recoveredAt
}
