// Package estimator predicts when a queue's streams arrive, and logs the changes of their passes.
package estimator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

// Estimator keeps, on the ground, the position of each stream in one uplink queue, and logs the streams whose pass changes.
type Estimator struct {
	*leader.Context
	forecaster *forecaster
	// estimateDelivery is EstimateArrival on the ground.
	estimateDelivery func(*custody.Stream) fleet.Time

	timer      loop.Timer
	isUpdating bool

	// positions is exact if isCurrent. It was computed when the queue's GetCarriedBytes was carriedBytes.
	positions    map[uint64]custody.Position
	carriedBytes uint64
	isCurrent    bool
	// progress and uncertain are those of the latest update.
	progress  estimate.OneWayProgress
	uncertain uncertainBytes
	// uncertainCarriedBytes is the queue's GetCarriedBytes at that update.
	uncertainCarriedBytes uint64
	// reported holds the estimates that clients got for streams that have no logged one.
	reported map[uint64]reportedEstimate
}

// reportedEstimate is the first estimate for the savedBytes of a stream.
type reportedEstimate struct {
	custody.Estimate
	savedBytes uint64
}

// New describes streams with the result of estimateDelivery.
func New(context *leader.Context, estimateDelivery func(*custody.Stream) fleet.Time) *Estimator {
	e := &Estimator{Context: context, forecaster: &forecaster{Context: context}, estimateDelivery: estimateDelivery, reported: map[uint64]reportedEstimate{}}
	e.timer = e.Loop.NewTimer(e.updateEstimates)
	return e
}

// ScheduleUpdate starts the updates, which repeat while a stream is pending, or may wait on board for another.
func (e *Estimator) ScheduleUpdate() { loop.ArmTimer(e.timer, time.Second) }

// getPosition returns the bytes that the link must carry until the stream is delivered.
// For a long queue it adjusts the result of the latest update, in constant time.
func (e *Estimator) getPosition(stream *custody.Stream) uint64 {
	if !e.isCurrent && e.Queue.CountPendingStreams() <= loop.SliceLength {
		e.positions, e.carriedBytes, e.isCurrent = estimate.IndexPositions(e.Queue.ListPositions()), e.Queue.GetCarriedBytes(), true
	}
	position, isKnown := e.positions[stream.ID.Number]
	if spec := &stream.Spec; !isKnown {
		ownBytes := e.Queue.GetCustomerUsage(spec.Customer).GetPending(spec.Priority)
		return uint64(admission.CountLinkBytes(e.Queue.GetUsage(), spec.Customer, spec.Priority, ownBytes))
	}
	byteCount := position.Bytes + stream.Out.Saved - position.SavedBytes
	return byteCount - min(byteCount, e.Queue.GetCarriedBytes()-e.carriedBytes)
}

// buildPosition returns the fields of the stream's position that an estimate needs.
func (e *Estimator) buildPosition(stream *custody.Stream) custody.Position {
	return e.followDependencies(stream, func(stream *custody.Stream) custody.Position {
		own := buildIsolatedPosition(stream)
		if own.PendingBytes > 0 {
			own.Bytes = max(own.PendingBytes, e.getPosition(stream))
		}
		return own
	})
}

// EstimateArrival returns when the planned uplink delivers the stream's last byte, or 0.
func (e *Estimator) EstimateArrival(stream *custody.Stream) fleet.Time {
	if !awaitsDelivery(stream) {
		return 0
	}
	position := e.buildPosition(stream)
	arrival, _ := e.getProgress().EstimatePosition(e.forecaster.getForecast(), position)
	return arrival
}

// EstimateUplink returns when the planned uplink will have carried byteCount bytes, or 0.
func (e *Estimator) EstimateUplink(byteCount uint64) fleet.Time {
	arrival, _ := e.forecaster.getForecast().EstimateDelivery(byteCount)
	return arrival
}

// ObserveResult follows each applied command.
func (e *Estimator) ObserveResult(command *custody.Command, result *custody.Result) {
	if len(result.Changed)+len(result.FreedBodies) > 0 || custody.IsOperation[custody.SaveDatagram](command) {
		e.isCurrent = false
	}
	if custody.IsOperation[custody.Append](command) || custody.IsOperation[custody.Fill](command) {
		e.ScheduleUpdate()
	}
	if custody.IsOperation[custody.SaveOneWayProgress](command) {
		e.timer.Reset(0) // The forecast omits what the table covers.
	}
}

func (e *Estimator) updateEstimates() {
	if e.Queue.CountPendingStreams() == 0 {
		e.positions, e.progress, e.uncertain = nil, estimate.OneWayProgress{}, uncertainBytes{}
		if clear(e.reported); !e.Queue.MayHaveBlockedStreams() {
			return
		}
	}
	if e.timer.Reset(estimate.EstimateInterval); e.isUpdating {
		return
	}
	e.isUpdating = true
	contactPlan, forecast, clientForecast := e.GetPlan(), e.forecaster.sampleLastingForecast(), e.forecaster.getForecast()
	progress := estimate.ListOneWayPasses(e.Queue, forecast.Now).BuildProgress(e.Queue, forecast.Now)
	unheardBytes := e.Queue.CountUnheardBytes()
	e.Maintenance.AddJob(func(view *statemachine.View) func() {
		var changed []custody.Estimate
		positions := view.ListPositions()
		progress := progress.ReplayPasses(view, positions, forecast.Now)
		addEstimate := func(number uint64, position custody.Position, isOnBoard bool) {
			isOverdue := position.EstimatedPassEnd != 0 && position.EstimatedPassEnd <= forecast.Now
			if arrival, passEnd := progress.EstimatePosition(forecast, position); passEnd != position.EstimatedPassEnd && (isOverdue || !progress.AwaitsReport) {
				changed = append(changed, custody.Estimate{Number: number, Arrival: arrival, PassEnd: passEnd, IsOnBoard: isOnBoard})
			}
		}
		for _, position := range positions {
			addEstimate(position.Number, position, false)
		}
		byNumber, uncertain := estimate.IndexPositions(positions), sumUncertainBytes(view, contactPlan, clientForecast, unheardBytes, progress)
		blockedPositions := map[uint64]custody.Position{}
		for _, blocked := range view.ListBlockedStreams() {
			position := custody.Position{EstimatedPassEnd: blocked.EstimatedPassEnd}.FollowDependency(cmp.Or(byNumber[blocked.Dependency], blockedPositions[blocked.Dependency]))
			blockedPositions[blocked.Number] = position
			addEstimate(blocked.Number, position, true)
		}
		return func() {
			e.positions, e.carriedBytes, e.isCurrent, e.progress = byNumber, view.CarriedBytes, false, progress
			e.uncertain, e.uncertainCarriedBytes = uncertain, view.CarriedBytes
			changed = slices.DeleteFunc(changed, func(estimate custody.Estimate) bool { return e.advancesToSilentPass(estimate, clientForecast) })
			logEstimates(e.Context, append(e.takeReportedEstimates(forecast), changed...), &e.isUpdating)
		}
	})
}

// advancesToSilentPass reports whether estimate is earlier than both the stream's baseline and what a client is told now.
// Logging it would give an event for a slip that no client can see.
func (e *Estimator) advancesToSilentPass(estimate custody.Estimate, clientForecast estimate.Forecast) bool {
	position, stream := e.positions[estimate.Number], e.Queue.GetStream(estimate.Number)
	if stream == nil || estimate.PassEnd == 0 || estimate.PassEnd >= cmp.Or(stream.GetBaselinePassEnd(), e.reported[estimate.Number].PassEnd) {
		return false
	}
	_, passEnd := e.progress.EstimatePosition(clientForecast, position)
	return passEnd == 0 || passEnd > estimate.PassEnd
}

// recordReportedEstimate keeps the baseline from which a slip before the stream's first logged estimate is detected.
func (e *Estimator) recordReportedEstimate(stream *custody.Stream, arrival fleet.Time) {
	number := stream.ID.Number
	if arrival != 0 && stream.GetBaselinePassEnd() == 0 && stream.Out.CountPendingBytes() > 0 && e.reported[number].savedBytes != stream.Out.Saved {
		e.reported[number] = reportedEstimate{e.buildEstimate(stream, arrival), stream.Out.Saved}
	}
}

// needsBaseline reports whether the log lacks a baseline that is not later than an estimate for a client, so that another leader would miss a slip from it.
// It leaves out an upload in progress, whose estimate is not for all of its bytes.
func needsBaseline(stream *custody.Stream, reported custody.Estimate) bool {
	if reported.Arrival == 0 || stream.Out.CountPendingBytes() == 0 || stream.Out.End == custody.EndNone && stream.Connection == nil {
		return false
	}
	baseline := stream.GetBaselinePassEnd()
	return baseline == 0 || reported.PassEnd != 0 && reported.PassEnd < baseline
}

// LogBaseline calls done once the estimate arrival no longer needs a baseline.
func (e *Estimator) LogBaseline(stream *custody.Stream, arrival fleet.Time, done func()) {
	if arrival == 0 {
		done()
		return
	}
	e.logBaselines([]reportedEstimate{{e.buildEstimate(stream, arrival), stream.Out.Saved}}, done)
}

// logBaselines proposes, in slices, those of reported that need it. It omits a stream that has grown since.
func (e *Estimator) logBaselines(reported []reportedEstimate, done func()) {
	var estimates []custody.Estimate
	for ; len(reported) > 0 && len(estimates) < loop.SliceLength; reported = reported[1:] {
		if stream := e.Queue.GetStream(reported[0].Number); stream != nil && stream.Out.Saved == reported[0].savedBytes && needsBaseline(stream, reported[0].Estimate) {
			estimates = append(estimates, reported[0].Estimate)
		}
	}
	if len(estimates) == 0 {
		done()
		return
	}
	e.ProposeCommand(0, custody.Command{Operation: &custody.SetEstimates{Estimates: estimates}}, nil, func(*custody.Result) { e.logBaselines(reported, done) })
}

func (e *Estimator) buildEstimate(stream *custody.Stream, arrival fleet.Time) custody.Estimate {
	_, passEnd := e.GetPlan().EstimateDelivery(e.Spacecraft.Name, arrival-1, 0)
	return custody.Estimate{Number: stream.ID.Number, Arrival: arrival, PassEnd: passEnd}
}

// takeReportedEstimates returns the reported estimates that current contradicts. The log must have them before the new ones.
func (e *Estimator) takeReportedEstimates(current estimate.Forecast) (estimates []custody.Estimate) {
	if e.progress.AwaitsReport {
		return nil
	}
	for _, number := range slices.Sorted(maps.Keys(e.reported)) {
		position, isKnown := e.positions[number]
		if stream := e.Queue.GetStream(number); !isKnown && stream != nil && stream.Out.CountPendingBytes() > 0 {
			continue // It is newer than the positions.
		}
		reported := e.reported[number]
		delete(e.reported, number)
		if !isKnown || position.EstimatedPassEnd != 0 || position.SavedBytes != reported.savedBytes {
			continue
		}
		if _, passEnd := e.progress.EstimatePosition(current, position); passEnd == 0 {
			estimates = append(estimates, reported.Estimate, custody.Estimate{Number: number})
		} else if passEnd != reported.PassEnd {
			estimates = append(estimates, reported.Estimate)
		}
	}
	return estimates
}

func awaitsDelivery(stream *custody.Stream) bool {
	return !stream.State.IsOutcome() && stream.Out.IsSending()
}

// getProgress returns the progress of the latest update, unless a report has since confirmed bytes.
func (e *Estimator) getProgress() estimate.OneWayProgress {
	if e.Queue.GetCarriedBytes() != e.progress.ConfirmedBytes {
		return estimate.OneWayProgress{}
	}
	return e.progress
}

// logEstimates proposes estimates in slices, and clears isUpdating once all are applied.
func logEstimates(context *leader.Context, estimates []custody.Estimate, isUpdating *bool) {
	if *isUpdating = len(estimates) > 0; *isUpdating {
		count := min(len(estimates), loop.SliceLength)
		command := custody.Command{Operation: &custody.SetEstimates{Estimates: estimates[:count]}}
		context.ProposeCommand(0, command, nil, func(*custody.Result) { logEstimates(context, estimates[count:], isUpdating) })
	}
}
