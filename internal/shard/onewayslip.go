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
	end, lockEnd fleet.Time
	// volumeBytes is the planned volume during lock, with that of the oneWayPasses before it.
	volumeBytes uint64
}

type oneWayPasses []oneWayPass

func listOneWayPasses(queue *custody.Queue, now fleet.Time) (passes oneWayPasses) {
	var volumeBytes uint64
	for _, record := range queue.ListPasses(0, plan.MaxTime, now) {
		contact := record.Contact
		hasDownlink := slices.ContainsFunc(contact.Rates, func(rate fleet.RateSegment) bool { return rate.DownlinkBPS > 0 })
		hasUplink := custody.CountPlannedBits(contact, contact.Start, contact.End) > 0
		switch {
		case len(record.Locks) == 0 || !hasUplink:
		case !hasDownlink:
			lastLock := &record.Locks[len(record.Locks)-1]
			if record.IsLocked && !record.IsEnded {
				lastLock.End = contact.End
			}
			for _, lock := range record.Locks {
				volumeBytes += custody.CountPlannedBits(contact, lock.Start, lock.End) / 8
			}
			passes = append(passes, oneWayPass{contact.End, lastLock.End, volumeBytes})
		case record.IsEnded:
			passes, volumeBytes = nil, 0
		}
	}
	return passes
}

// mayHaveDelivered reports whether the pass of a stream's logged estimate can have carried all of it.
func (passes oneWayPasses) mayHaveDelivered(position custody.Position) bool {
	return position.UnreleasedBytes == 0 && slices.ContainsFunc(passes, func(pass oneWayPass) bool {
		return pass.end == position.EstimatedPassEnd && position.ReleasedAt < pass.lockEnd && position.Bytes <= pass.volumeBytes
	})
}

// mergeEstimates appends changed to reported, except for the streams that the pass of their reported estimate may have delivered.
func (passes oneWayPasses) mergeEstimates(reported, changed []custody.Estimate, positions map[uint64]custody.Position) (merged []custody.Estimate) {
	isPresumed := map[uint64]bool{}
	for index, estimate := range slices.Concat(reported, changed) {
		if isPresumed[estimate.Number] {
			continue
		}
		if merged = append(merged, estimate); index < len(reported) {
			position := positions[estimate.Number]
			position.EstimatedPassEnd = estimate.PassEnd
			isPresumed[estimate.Number] = passes.mayHaveDelivered(position)
		}
	}
	return merged
}
