package estimator

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

// checkDependency reports whether byteCount bytes of spec that follow stream number miss deadline in a plan that reaches it.
// If so, arrival is their earliest arrival, or 0.
func (e *Estimator) checkDependency(spec *custody.Spec, number, byteCount uint64, deadline fleet.Time) (arrival fleet.Time, isLate bool) {
	dependency := e.Queue.GetStream(number)
	if !isPendingUpload(dependency) || dependency.Spec.Customer != spec.Customer {
		return 0, false
	}
	contactPlan := e.GetPlan()
	if contactPlan.GetSpacecraftHorizon(e.Spacecraft.Name) < deadline {
		return 0, false
	}
	arrival = e.estimateEarliestArrival(contactPlan, dependency, byteCount)
	return arrival, arrival == 0 || arrival > deadline
}

// estimateEarliestArrival returns a lower bound for the arrival of byteCount bytes that follow dependency, or 0 if contactPlan has none.
// A refusal is final, so the bound omits other traffic, which can expire or be cancelled, and released bytes, which may be on board without a report.
func (e *Estimator) estimateEarliestArrival(contactPlan *plan.Plan, dependency *custody.Stream, byteCount uint64) fleet.Time {
	position := e.followDependencies(dependency, func(stream *custody.Stream) custody.Position {
		own := buildIsolatedPosition(stream)
		own.PendingBytes = min(own.PendingBytes, own.UnreleasedBytes)
		own.Bytes = own.PendingBytes
		return own
	})
	planned := estimate.Forecast{Plan: contactPlan, Spacecraft: e.Spacecraft.Name, Now: e.GetTime(), IsLowerBound: true}
	arrival, _ := planned.EstimateDelivery(position.Bytes + byteCount)
	return arrival
}

// followDependencies returns getOwnPosition(stream), behind up to loop.SliceLength dependencies.
func (e *Estimator) followDependencies(stream *custody.Stream, getOwnPosition func(*custody.Stream) custody.Position) (position custody.Position) {
	var chain []custody.Position
	for ; stream != nil && len(chain) < loop.SliceLength; stream = e.Queue.GetStream(stream.Dependency) {
		chain = append(chain, getOwnPosition(stream))
	}
	for _, own := range slices.Backward(chain) {
		if position.Number != 0 {
			own = own.FollowDependency(position)
		}
		position = own
	}
	return position
}

// buildIsolatedPosition returns the position of stream in an otherwise empty queue.
func buildIsolatedPosition(stream *custody.Stream) custody.Position {
	pendingBytes := stream.Out.CountPendingBytes()
	return custody.Position{Number: stream.ID.Number, Bytes: pendingBytes, PendingBytes: pendingBytes, UnreleasedBytes: stream.CountUnreleasedBytes()}
}

// CountDependentVolume returns the planned volume between the earliest arrival of the stream's dependency and the deadline of a byte that is saved now.
func (e *Estimator) CountDependentVolume(stream *custody.Stream) (byteCount uint64, isKnown bool) {
	dependency := e.Queue.GetStream(stream.Dependency)
	if !isPendingUpload(dependency) {
		return 0, false
	}
	contactPlan := e.GetPlan()
	start := cmp.Or(e.estimateEarliestArrival(contactPlan, dependency, 0), plan.MaxTime)
	return contactPlan.GetUplinkVolume(e.Spacecraft.Name, start, e.GetTime().Add(stream.Spec.Lifetime))
}

func isPendingUpload(stream *custody.Stream) bool {
	return stream != nil && awaitsDelivery(stream) && !stream.ID.IsFromSpace()
}

// FindDependencyRefusal returns the refusal of an open whose dependency leaves too little volume within its lifetime, or nil.
func (e *Estimator) FindDependencyRefusal(open *custody.Open) *shard.RefusalError {
	arrival, isLate := e.checkDependency(&open.Spec, open.Dependency, open.ExpectedBytes, e.GetTime().Add(open.Spec.Lifetime))
	if !isLate {
		return nil
	}
	refusal := &shard.RefusalError{Reason: shard.ReasonContactVolume}
	if arrival != 0 {
		refusal.RetryAt = arrival.Add(leader.MinRetryDelay - open.Spec.Lifetime)
	}
	return refusal
}

// IsRetryLate reports whether command retries a stream whose dependency leaves too little volume before its deadline.
func (e *Estimator) IsRetryLate(failed *custody.Stream, command *custody.Command) bool {
	deadline := FindLastDeadline(failed)
	if retry := custody.GetOperation[custody.Retry](command); retry == nil || retry.IgnoresDependency || !failed.IsRetryable() || failed.RetriedAs != 0 || deadline == 0 {
		return false
	}
	number, _ := e.Queue.FindLastAttempt(failed.Dependency)
	_, isLate := e.checkDependency(&failed.Spec, number, failed.Out.Saved, deadline)
	return isLate
}
