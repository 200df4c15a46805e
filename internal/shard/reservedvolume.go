package shard

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/admission"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
)

// The scheduler gives a new upload an equal share of the link, also of the volume that other customers' uploads were admitted for.
// This file refuses one that cannot fit beside them in any order.

// dueBytes need the link before deadline.
type dueBytes struct {
	deadline  fleet.Time
	byteCount int64
}

// takesReservedVolume reports whether an upload of expectedBytes exceeds both its customer's minimum share,
// and the volume that the other customers' uploads of known length, and of the same or a higher priority, leave.
func (a *admitter) takesReservedVolume(spec *custody.Spec, expectedBytes uint64) bool {
	return a.displacesOtherUploads(spec, dueBytes{a.host.config.Clock.Now().Add(spec.Lifetime), int64(expectedBytes)})
}

// displacesOtherUploads is takesReservedVolume for bytes with any deadline.
func (a *admitter) displacesOtherUploads(spec *custody.Spec, added dueBytes) bool {
	if added.byteCount <= admission.SmallStreamBytes {
		return false
	}
	if _, isKnown := a.side.countFreeVolume(spec, 0); !isKnown {
		return false
	}
	now, usage := a.host.config.Clock.Now(), a.sumPendingUsage()
	getVolume := func(deadline fleet.Time) int64 {
		volume, isKnown := a.host.config.GetPlan().GetUplinkVolume(a.spacecraft.Name, now, deadline)
		if !isKnown {
			return maxVolumeBytes
		}
		return int64(min(volume, maxVolumeBytes))
	}
	own := added
	for priority := spec.Priority; priority <= fleet.PriorityExpedited; priority++ {
		own.byteCount += usage[spec.Customer].GetPending(priority)
	}
	volumeBytes := getVolume(own.deadline)
	if own.byteCount <= volumeBytes/schedule.GetMinShareDivisor(len(usage)) || a.sumPendingBytes()+added.byteCount <= volumeBytes {
		return false
	}
	return !fitsBeside(own, a.listOtherUploads(spec, now), getVolume)
}

func (a *admitter) sumPendingBytes() (byteCount int64) {
	for _, usage := range a.sumPendingUsage() {
		byteCount += usage.SumPending()
	}
	return byteCount
}

func (a *admitter) listOtherUploads(spec *custody.Spec, now fleet.Time) (uploads []dueBytes) {
	for _, stream := range a.queue.ListStreams(func(stream *custody.Stream) bool {
		return stream.ExpectedBytes > 0 && stream.Spec.Customer != spec.Customer && stream.Spec.Priority >= spec.Priority
	}) {
		if saved := buildDueBytes(stream, stream.Out.CountPendingBytes()); saved.byteCount > 0 {
			uploads = append(uploads, saved)
		}
		if r := a.reservations[stream.ID.Number]; r != nil {
			uploads = append(uploads, dueBytes{now.Add(stream.Spec.Lifetime), r.unsavedBytes})
		}
	}
	for r, upload := range a.proposedUploads { // The result of fitsBeside does not depend on their order.
		if r.class.Customer != spec.Customer && r.class.Priority >= spec.Priority {
			uploads = append(uploads, upload)
		}
	}
	return uploads
}

// buildDueBytes returns byteCount with the deadline of the stream's last saved byte, or zero if it holds none.
func buildDueBytes(stream *custody.Stream, byteCount uint64) dueBytes {
	extents := stream.Out.Extents
	if len(extents) == 0 {
		return dueBytes{}
	}
	return dueBytes{extents[len(extents)-1].Deadline, int64(byteCount)}
}

// fitsBeside reports whether, in the order of the deadlines, own fits without displacing a byte of others.
func fitsBeside(own dueBytes, others []dueBytes, getVolume func(deadline fleet.Time) int64) bool {
	others = append(others, dueBytes{deadline: own.deadline})
	slices.SortFunc(others, func(a, b dueBytes) int { return cmp.Compare(a.deadline, b.deadline) })
	var carriedBytes, volumeBytes int64
	for _, other := range others {
		if carriedBytes += other.byteCount; carriedBytes+own.byteCount > volumeBytes {
			volumeBytes = getVolume(other.deadline)
		}
		if carriedBytes = min(carriedBytes, volumeBytes); other.deadline >= own.deadline && carriedBytes+own.byteCount > volumeBytes {
			return false
		}
	}
	return true
}
