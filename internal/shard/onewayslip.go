package shard

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// oneWayPass is an uplink-only pass with lock that no complete two-way pass has followed.
// The leader logs no slip for what it may have delivered. Custody reports one when the spacecraft's tallies prove it.
type oneWayPass struct {
	contact *fleet.Contact
	locks   []custody.Interval
}

func (p oneWayPass) getLockEnd() fleet.Time { return p.locks[len(p.locks)-1].End }

type oneWayPasses []oneWayPass

func listOneWayPasses(queue *custody.Queue, now fleet.Time) (passes oneWayPasses) {
	for _, record := range queue.ListPasses(0, plan.MaxTime, now) {
		contact, pass := record.Contact, oneWayPass{record.Contact, record.Locks}
		hasDownlink := slices.ContainsFunc(contact.Rates, func(rate fleet.RateSegment) bool { return rate.DownlinkBPS > 0 })
		hasUplink := custody.CountPlannedBits(contact, contact.Start, contact.End) > 0
		switch {
		case len(record.Locks) == 0 || !hasUplink:
		case !hasDownlink:
			if record.IsLocked && !record.IsEnded {
				pass.locks[len(pass.locks)-1].End = contact.End
			}
			passes = append(passes, pass)
		case record.IsEnded:
			passes = slices.DeleteFunc(passes, func(earlier oneWayPass) bool { return earlier.getLockEnd() <= pass.getLockEnd() })
		}
	}
	return passes
}

// countVolumeBytes returns the planned volume during lock before end.
func (passes oneWayPasses) countVolumeBytes(end fleet.Time) (byteCount uint64) {
	for _, pass := range passes {
		for _, lock := range pass.locks {
			byteCount += custody.CountPlannedBits(pass.contact, lock.Start, min(lock.End, end)) / 8
		}
	}
	return byteCount
}

// oneWayArrivals has, by stream number, the start of the first oneWayPass that can have completed the stream.
type oneWayArrivals map[uint64]fleet.Time

func (passes oneWayPasses) computeArrivals(view *custody.View, now fleet.Time) oneWayArrivals {
	if len(passes) == 0 {
		return nil
	}
	arrivals, volumes := oneWayArrivals{}, make([]uint64, len(passes))
	for index, pass := range passes {
		volumes[index] = passes.countVolumeBytes(pass.getLockEnd())
	}
	for number, endBytes := range view.ListCompletions(now, slices.Max(volumes), passes.countVolumeBytes) {
		arrivals[number] = passes[slices.IndexFunc(volumes, func(volumeBytes uint64) bool { return endBytes <= volumeBytes })].contact.Start
	}
	return arrivals
}

// mayHaveDelivered reports whether a stream can have arrived by the pass that was planned to end at passEnd.
func (arrivals oneWayArrivals) mayHaveDelivered(number uint64, passEnd fleet.Time) bool {
	start, exists := arrivals[number]
	return exists && start < passEnd
}

// mergeEstimates appends changed to reported, except for the streams that the pass of their reported estimate may have delivered.
func (arrivals oneWayArrivals) mergeEstimates(reported, changed []custody.Estimate) (merged []custody.Estimate) {
	isPresumed := map[uint64]bool{}
	for index, estimate := range slices.Concat(reported, changed) {
		if isPresumed[estimate.Number] {
			continue
		}
		if merged = append(merged, estimate); index < len(reported) {
			isPresumed[estimate.Number] = arrivals.mayHaveDelivered(estimate.Number, estimate.PassEnd)
		}
	}
	return merged
}
