package estimator

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
)

// MaxVolumeBytes keeps sums with a contact volume from overflowing.
const MaxVolumeBytes = 1 << 60

// uncertainBytes has the pending bytes that may be on board without a report, or that expire before the next uplink.
type uncertainBytes map[custody.Class]int64

// sumUncertainBytes takes the volume of the cut-off stations from current, and that of their ended passes from unheardBytes, which is an upper bound.
func sumUncertainBytes(view *statemachine.View, contactPlan *plan.Plan, current estimate.Forecast, unheardBytes uint64, progress estimate.OneWayProgress) uncertainBytes {
	limitBytes := current.AutonomousBytes - current.UnreportedBytes + unheardBytes
	nextUplink, _ := contactPlan.EstimateDelivery(current.Spacecraft, current.Now, 1)
	sums, autonomousBytes := uncertainBytes{}, map[custody.Class]uint64{}
	for stream := range view.IterateStreams() {
		class, pendingBytes := custody.Class{Customer: stream.Spec.Customer, Priority: stream.Spec.Priority}, stream.Out.CountPendingBytes()
		byteCount := min(pendingBytes-min(pendingBytes, stream.CountUnreleasedBytes()), limitBytes-autonomousBytes[class])
		autonomousBytes[class] += byteCount
		if byteCount += progress.SentBytes[stream.ID.Number]; FindLastDeadline(stream) < cmp.Or(nextUplink, plan.MaxTime) {
			byteCount = pendingBytes
		}
		sums[class] += int64(min(byteCount, pendingBytes))
	}
	return sums
}

// FindLastDeadline returns the deadline of the stream's last outbound byte, or 0 if it holds none.
func FindLastDeadline(stream *custody.Stream) fleet.Time {
	if extents := stream.Out.Extents; len(extents) > 0 {
		return extents[len(extents)-1].Deadline
	}
	return 0
}

// CountUncertainBytes returns an upper bound on the uncertainBytes of class.
func (e *Estimator) CountUncertainBytes(class custody.Class) int64 {
	switch now := e.GetTime(); {
	case e.uncertain == nil && (e.Queue.CountUnheardBytes() > 0 || len(estimate.ListOneWayPasses(e.Queue, now)) > 0): // This leader has yet to replay them.
		return MaxVolumeBytes
	case e.Queue.GetCarriedBytes() != e.uncertainCarriedBytes: // The spacecraft has reported since.
		return 0
	default:
		return e.uncertain[class] + int64(e.progress.CountFurtherBytes(now))
	}
}
