package check

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/bench/maxflow"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
)

// maxExpeditedFileBytes is the largest file whose delay is scored.
const maxExpeditedFileBytes = 10e6

// checkFile checks P1 for a file. Its payload sends it again after any failure, so it must always arrive.
func (r *run) checkFile(file *row) {
	collectedBytes, isCollected := file.received.getLastValue(), file.clientFINAt != never
	if r.HasBucket {
		collectedBytes, isCollected = file.objects.getLastValue(), len(file.objects) > 0
	}
	switch {
	case len(file.objects) > 1:
		r.report.addViolation(PromiseP1, "%v was stored %d times, first at %.3f s and %.3f s", file, len(file.objects), file.objects[0].time, file.objects[1].time)
	case file.startedAt == never, collectedBytes == file.Bytes && isCollected:
	case file.payloadFINAt == never && !isCollected:
		r.report.addViolation(PromiseP5, "%v was not confirmed by the end of the drain; the ground had saved %d bytes", file, file.stored.getLastValue())
	default:
		r.report.addViolation(PromiseP1, "%v was confirmed at %.3f s, but %d bytes were collected", file, file.payloadFINAt, collectedBytes)
	}
}

// getScoredBytes returns the counter by which a file is on the ground: that of the inbox, or its object.
func (r *run) getScoredBytes(file *row) series {
	if r.HasBucket {
		return file.objects
	}
	return file.stored
}

// measureFiles computes the age of the files, and the delay of the expedited ones.
func (r *run) measureFiles() {
	var ages, delays []Measurement
	for _, file := range r.files {
		savedAt := r.getScoredBytes(file).findTime(file.Bytes)
		if file.startedAt == never || file.Bytes == 0 {
			continue
		}
		ages = append(ages, measureInterval(interval{file.startedAt, savedAt}, file.String()))
		reachableAt := r.getSpacecraft(file.Spacecraft).usable[downlink].findNext(file.startedAt)
		if file.getPriorityRank() == rankExpedited && file.Bytes <= maxExpeditedFileBytes && reachableAt < r.Duration {
			delays = append(delays, measureInterval(interval{min(reachableAt, savedAt), savedAt}, file.String()))
		}
	}
	r.report.FileAgeP90, r.report.ExpeditedFileDelayP99 = findPercentile(ages, 90), findPercentile(delays, 99)
	r.report.recordWorst("file_age", ages...)
	r.report.recordWorst("expedited_file_delay", delays...)
}

// measureRadioYield divides the verified downlink bytes by what the radios could carry, whatever the backhauls and nodes did, and by the maximum flow.
func (r *run) measureRadioYield() {
	var yields []Measurement
	var totalBytes, totalCapacity float64
	for _, craft := range r.spacecraft {
		var offeredBytes, groundBytes int64
		for _, row := range slices.Concat(craft.rows, craft.files) {
			switch {
			case row.Start >= r.Duration:
			case row.isPull():
				offeredBytes, groundBytes = offeredBytes+row.Bytes, groundBytes+row.received.getValueAt(r.Duration)
			case row.Kind == history.KindFile:
				offeredBytes, groundBytes = offeredBytes+row.Bytes, groundBytes+min(r.getScoredBytes(row).getValueAt(r.Duration), row.received.getLastValue())
			}
		}
		capacity := min(float64(offeredBytes), craft.integrateRate(intervalSet{{0, r.Duration}}, func(part period) float64 { return part.radioDownlinkRate }))
		if capacity > 0 {
			yields = append(yields, Measurement{Value: float64(groundBytes) / capacity, Subject: craft.name})
			totalBytes, totalCapacity = totalBytes+float64(groundBytes), totalCapacity+capacity
		}
	}
	if r.summarizeYields("downlink_radio_yield", yields); totalCapacity > 0 {
		r.report.DownlinkRadioYield = new(totalBytes / totalCapacity)
	}
	if r.RecorderLimitBytes > 0 {
		if flowBytes := maxflow.ComputeBytes(r.buildWorkload()); flowBytes > 0 {
			r.report.DownlinkFlowYield = new(totalBytes / flowBytes)
		}
	}
}

// buildWorkload returns the run's workload, with the times at which its faults really held.
func (r *run) buildWorkload() *workload.Workload {
	built := &workload.Workload{Network: r.network.Network}
	built.Duration, built.GatewayCount, built.RecorderLimitBytes = r.Duration, r.GatewayCount, r.RecorderLimitBytes
	for _, craft := range r.spacecraft {
		for _, link := range craft.links {
			built.Contacts, built.Radio = append(built.Contacts, link.contacts...), append(built.Radio, link.conditions...)
		}
		for _, row := range slices.Concat(craft.rows, craft.files) {
			built.Traffic = append(built.Traffic, *row.Traffic)
		}
	}
	for _, fault := range r.faults.list {
		built.Faults = append(built.Faults, workload.Fault{Action: fault.Action, Target: fault.Target, At: fault.Start, Duration: fault.End - fault.Start})
	}
	return built
}
