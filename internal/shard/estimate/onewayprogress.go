package estimate

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// oneWayPass is an uplink-only pass with lock that no complete two-way pass has followed.
type oneWayPass struct {
	contact *fleet.Contact
	locks   []passlog.Interval
}

func (p oneWayPass) getLockEnd() fleet.Time { return p.locks[len(p.locks)-1].End }

type oneWayPasses []oneWayPass

func ListOneWayPasses(queue *statemachine.Queue, now fleet.Time) (passes oneWayPasses) {
	for _, record := range queue.ListPasses(0, plan.MaxTime, now) {
		contact, pass := record.Contact, oneWayPass{record.Contact, record.Locks}
		hasDownlink := slices.ContainsFunc(contact.Rates, func(rate fleet.RatePeriod) bool { return rate.DownlinkBPS > 0 })
		hasUplink := passlog.CountPlannedBits(contact, contact.Start, contact.End) > 0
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

// OneWayProgress is what passes have carried since the spacecraft could last report. Those bytes are still pending, and estimates must not count them again.
type OneWayProgress struct {
	spacecraft string
	// transmitted is the table from which the link continues.
	transmitted []custody.StreamPosition
	// plan has the uplink-only passes, and locks their disjoint intervals with lock that the table does not cover.
	plan  *plan.Plan
	locks []passlog.Interval
	// AwaitsReport says that a downlink has just begun, so the pending bytes may or may not include those of the passes.
	AwaitsReport bool
	// carriedBytes has, by stream number, the part of its position that was carried when the passes had a volume of volumeBytes.
	carriedBytes map[uint64]uint64
	volumeBytes  uint64
	// SentBytes has the part of carriedBytes that is the stream's own.
	SentBytes map[uint64]uint64
	// ConfirmedBytes is the queue's GetCarriedBytes at that time.
	ConfirmedBytes uint64
}

func (passes oneWayPasses) BuildProgress(queue *statemachine.Queue, now fleet.Time) (progress OneWayProgress) {
	transmitted, start := queue.GetOneWayProgress(), queue.GetOneWayProgressUntil()
	if len(passes)+len(transmitted) == 0 {
		return progress
	}
	for _, record := range queue.ListPasses(0, plan.MaxTime, now) {
		if len(record.Locks) == 0 || !slices.ContainsFunc(record.Contact.Rates, func(rate fleet.RatePeriod) bool { return rate.DownlinkBPS > 0 }) {
			continue
		}
		if start = max(start, record.Locks[len(record.Locks)-1].End); record.IsLocked && !record.IsEnded {
			start = max(start, record.Contact.End)
		}
		progress.AwaitsReport = progress.AwaitsReport || now.Sub(record.Locks[0].Start) < EstimateInterval
	}
	if start != 0 && start == queue.GetOneWayProgressUntil() { // Otherwise a later pass has brought reports.
		progress.transmitted = transmitted
	}
	if len(passes) == 0 {
		return progress
	}
	var contacts []fleet.Contact
	var locks []passlog.Interval
	for _, pass := range passes {
		contacts, locks = append(contacts, *pass.contact), append(locks, pass.locks...)
	}
	passPlan, err := plan.New(1, 0, contacts)
	if err != nil { // Contacts of different plans can conflict.
		return progress
	}
	progress.spacecraft, progress.plan = contacts[0].Spacecraft, passPlan
	slices.SortFunc(locks, func(a, b passlog.Interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, lock := range locks {
		if lock.End > start {
			progress.locks, start = append(progress.locks, passlog.Interval{Start: max(lock.Start, start), End: lock.End}), lock.End
		}
	}
	return progress
}

// countVolumeBytes returns the usable volume before end, as what the plan's remaining volume loses during the locks.
func (p OneWayProgress) countVolumeBytes(end fleet.Time) (byteCount uint64) {
	for _, lock := range p.locks {
		if lock.Start < end {
			before, _ := p.plan.GetUplinkVolume(p.spacecraft, lock.Start, plan.MaxTime)
			after, _ := p.plan.GetUplinkVolume(p.spacecraft, min(lock.End, end), plan.MaxTime)
			byteCount += before - min(before, after)
		}
	}
	return byteCount
}

// ReplayPasses returns p with the carriedBytes of positions, which are those of view.
func (p OneWayProgress) ReplayPasses(view *statemachine.View, positions []custody.Position, now fleet.Time) OneWayProgress {
	if p.volumeBytes = p.countVolumeBytes(now); p.volumeBytes == 0 && len(p.transmitted) == 0 {
		return p
	}
	remaining := IndexPositions(view.ListRemainingPositions(p.transmitted, now, p.countVolumeBytes))
	p.carriedBytes, p.SentBytes, p.ConfirmedBytes = make(map[uint64]uint64, len(positions)), make(map[uint64]uint64, len(positions)), view.CarriedBytes
	for _, position := range positions {
		p.carriedBytes[position.Number] = position.Bytes - min(position.Bytes, remaining[position.Number].Bytes)
		p.SentBytes[position.Number] = position.PendingBytes - remaining[position.Number].PendingBytes
	}
	return p
}

// CountFurtherBytes returns the volume between the replay and now.
func (p OneWayProgress) CountFurtherBytes(now fleet.Time) uint64 {
	return max(p.countVolumeBytes(now), p.volumeBytes) - p.volumeBytes
}

// countRemainingBytes returns the part of a stream's positionBytes that the link has yet to carry at now.
func (p OneWayProgress) countRemainingBytes(number, positionBytes uint64, now fleet.Time) uint64 {
	carriedBytes, isKnown := p.carriedBytes[number]
	if isKnown {
		carriedBytes += p.CountFurtherBytes(now)
	}
	return positionBytes - min(positionBytes, carriedBytes)
}

// EstimatePosition is Forecast.EstimateQueued for the remaining bytes of position.
func (p OneWayProgress) EstimatePosition(current Forecast, position custody.Position) (arrival, passEnd fleet.Time) {
	return current.EstimateQueued(p.countRemainingBytes(position.Number, position.Bytes, current.Now), position.UnreleasedBytes)
}

const EstimateInterval = 5 * time.Second

func IndexPositions(positions []custody.Position) map[uint64]custody.Position {
	byNumber := make(map[uint64]custody.Position, len(positions))
	for _, position := range positions {
		byNumber[position.Number] = position
	}
	return byNumber
}
