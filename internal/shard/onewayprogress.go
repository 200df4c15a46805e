package shard

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// oneWayPass is an uplink-only pass with lock that no complete two-way pass has followed.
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

// oneWayProgress is what uplink-only passes have carried since the spacecraft could last report. Those bytes are still pending, and estimates must not count them again.
type oneWayProgress struct {
	spacecraft string
	// plan has the passes, and locks their disjoint intervals with lock since then.
	plan  *plan.Plan
	locks []custody.Interval
	// awaitsReport says that a downlink has just begun, so the pending bytes may or may not include those of the passes.
	awaitsReport bool
	// carriedBytes has, by stream number, the part of its position that was carried when the passes had a volume of volumeBytes.
	carriedBytes map[uint64]uint64
	volumeBytes  uint64
	// sentBytes has the part of carriedBytes that is the stream's own.
	sentBytes map[uint64]uint64
	// confirmedBytes is the queue's GetCarriedBytes at that time.
	confirmedBytes uint64
}

func (passes oneWayPasses) buildProgress(queue *custody.Queue, now fleet.Time) (progress oneWayProgress) {
	if len(passes) == 0 {
		return progress
	}
	var start fleet.Time
	for _, record := range queue.ListPasses(0, plan.MaxTime, now) {
		if len(record.Locks) == 0 || !slices.ContainsFunc(record.Contact.Rates, func(rate fleet.RateSegment) bool { return rate.DownlinkBPS > 0 }) {
			continue
		}
		if start = max(start, record.Locks[len(record.Locks)-1].End); record.IsLocked && !record.IsEnded {
			start = max(start, record.Contact.End)
		}
		progress.awaitsReport = progress.awaitsReport || now.Sub(record.Locks[0].Start) < estimateInterval
	}
	var contacts []fleet.Contact
	var locks []custody.Interval
	for _, pass := range passes {
		contacts, locks = append(contacts, *pass.contact), append(locks, pass.locks...)
	}
	passPlan, err := plan.New(1, 0, contacts)
	if err != nil { // Contacts of different plans can conflict.
		return progress
	}
	progress.spacecraft, progress.plan = contacts[0].Spacecraft, passPlan
	slices.SortFunc(locks, func(a, b custody.Interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, lock := range locks {
		if lock.End > start {
			progress.locks, start = append(progress.locks, custody.Interval{Start: max(lock.Start, start), End: lock.End}), lock.End
		}
	}
	return progress
}

// countVolumeBytes returns the usable volume before end, as what the plan's remaining volume loses during the locks.
func (p oneWayProgress) countVolumeBytes(end fleet.Time) (byteCount uint64) {
	for _, lock := range p.locks {
		if lock.Start < end {
			before, _ := p.plan.GetUplinkVolume(p.spacecraft, lock.Start, plan.MaxTime)
			after, _ := p.plan.GetUplinkVolume(p.spacecraft, min(lock.End, end), plan.MaxTime)
			byteCount += before - min(before, after)
		}
	}
	return byteCount
}

// replayPasses returns p with the carriedBytes of positions, which are those of view.
func (p oneWayProgress) replayPasses(view *custody.View, positions []custody.Position, now fleet.Time) oneWayProgress {
	if p.volumeBytes = p.countVolumeBytes(now); p.volumeBytes == 0 {
		return p
	}
	remaining := indexPositions(view.ListRemainingPositions(now, p.countVolumeBytes))
	p.carriedBytes, p.sentBytes, p.confirmedBytes = make(map[uint64]uint64, len(positions)), make(map[uint64]uint64, len(positions)), view.CarriedBytes
	for _, position := range positions {
		p.carriedBytes[position.Number] = position.Bytes - min(position.Bytes, remaining[position.Number].Bytes)
		p.sentBytes[position.Number] = position.PendingBytes - remaining[position.Number].PendingBytes
	}
	return p
}

// countFurtherBytes returns the volume between the replay and now.
func (p oneWayProgress) countFurtherBytes(now fleet.Time) uint64 {
	return max(p.countVolumeBytes(now), p.volumeBytes) - p.volumeBytes
}

// countRemainingBytes returns the part of a stream's positionBytes that the link has yet to carry at now.
func (p oneWayProgress) countRemainingBytes(number, positionBytes uint64, now fleet.Time) uint64 {
	carriedBytes, isKnown := p.carriedBytes[number]
	if isKnown {
		carriedBytes += p.countFurtherBytes(now)
	}
	return positionBytes - min(positionBytes, carriedBytes)
}

// estimatePosition is forecast.estimateQueued for the remaining bytes of position, or estimateWait if that is later.
func (p oneWayProgress) estimatePosition(current forecast, position custody.Position) (arrival, passEnd fleet.Time) {
	arrival, passEnd = current.estimateQueued(p.countRemainingBytes(position.Number, position.Bytes, current.now), position.UnreleasedBytes)
	if position.Wait.Root != 0 && arrival != 0 {
		if waitArrival, waitPassEnd := p.estimateWait(current, position.Wait); waitArrival == 0 || waitArrival > arrival {
			return waitArrival, waitPassEnd
		}
	}
	return arrival, passEnd
}

// getProgress returns the progress of the latest update, unless a report has since confirmed bytes.
func (e *estimator) getProgress() oneWayProgress {
	if e.queue.GetCarriedBytes() != e.progress.confirmedBytes {
		return oneWayProgress{}
	}
	return e.progress
}
