package server

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
)

// estimator keeps, on the ground, the position of each stream in one uplink queue, and logs the streams whose pass changes.
type estimator struct {
	*queueContext
	forecaster *forecaster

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

func newEstimator(context *queueContext, forecaster *forecaster) *estimator {
	e := &estimator{queueContext: context, forecaster: forecaster, reported: map[uint64]reportedEstimate{}}
	e.timer = e.loop.NewTimer(e.updateEstimates)
	return e
}

func (e *estimator) scheduleUpdate() { loop.ArmTimer(e.timer, time.Second) }

// getPosition returns the bytes that the link must carry until the stream is delivered.
// For a long queue it adjusts the result of the latest update, in constant time.
func (e *estimator) getPosition(stream *custody.Stream) uint64 {
	if !e.isCurrent && e.queue.CountPendingStreams() <= loop.SliceLength {
		e.positions, e.carriedBytes, e.isCurrent = estimate.IndexPositions(e.queue.ListPositions()), e.queue.GetCarriedBytes(), true
	}
	position, isKnown := e.positions[stream.ID.Number]
	if spec := &stream.Spec; !isKnown {
		ownBytes := e.queue.GetCustomerUsage(spec.Customer).GetPending(spec.Priority)
		return uint64(admission.CountLinkBytes(e.queue.GetUsage(), spec.Customer, spec.Priority, ownBytes))
	}
	byteCount := position.Bytes + stream.Out.Saved - position.SavedBytes
	return byteCount - min(byteCount, e.queue.GetCarriedBytes()-e.carriedBytes)
}

// buildPosition returns the fields of the stream's position that an estimate needs.
func (e *estimator) buildPosition(stream *custody.Stream) custody.Position {
	return e.followDependencies(stream, func(stream *custody.Stream) custody.Position {
		own := buildIsolatedPosition(stream)
		if own.PendingBytes > 0 {
			own.Bytes = max(own.PendingBytes, e.getPosition(stream))
		}
		return own
	})
}

func (e *estimator) updateEstimates() {
	if e.queue.CountPendingStreams() == 0 {
		e.positions, e.progress, e.uncertain = nil, estimate.OneWayProgress{}, uncertainBytes{}
		clear(e.reported)
		return
	}
	if e.timer.Reset(estimate.EstimateInterval); e.isUpdating {
		return
	}
	e.isUpdating = true
	contactPlan, forecast, clientForecast := e.host.config.GetPlan(), e.forecaster.sampleLastingForecast(), e.forecaster.getForecast()
	progress := estimate.ListOneWayPasses(e.queue, forecast.Now).BuildProgress(e.queue, forecast.Now)
	e.maintenance.addJob(func(view *custody.View) func() {
		var changed []custody.Estimate
		positions := view.ListPositions()
		progress := progress.ReplayPasses(view, positions, forecast.Now)
		for _, position := range positions {
			isOverdue := position.EstimatedPassEnd != 0 && position.EstimatedPassEnd <= forecast.Now
			if arrival, passEnd := progress.EstimatePosition(forecast, position); passEnd != position.EstimatedPassEnd && (isOverdue || !progress.AwaitsReport) {
				changed = append(changed, custody.Estimate{Number: position.Number, Arrival: arrival, PassEnd: passEnd})
			}
		}
		byNumber, uncertain := estimate.IndexPositions(positions), sumUncertainBytes(view, contactPlan, clientForecast, progress)
		return func() {
			e.positions, e.carriedBytes, e.isCurrent, e.progress = byNumber, view.CarriedBytes, false, progress
			e.uncertain, e.uncertainCarriedBytes = uncertain, view.CarriedBytes
			changed = slices.DeleteFunc(changed, func(estimate custody.Estimate) bool { return e.advancesToSilentPass(estimate, clientForecast) })
			e.logEstimates(append(e.takeReportedEstimates(forecast), changed...))
		}
	})
}

// countUncertainBytes returns an upper bound on the uncertainBytes of class.
func (e *estimator) countUncertainBytes(class custody.Class) int64 {
	switch now := e.host.config.Clock.Now(); {
	case e.uncertain == nil && (e.queue.CountUnheardBytes() > 0 || len(estimate.ListOneWayPasses(e.queue, now)) > 0): // This leader has yet to replay them.
		return maxVolumeBytes
	case e.queue.GetCarriedBytes() != e.uncertainCarriedBytes: // The spacecraft has reported since.
		return 0
	default:
		return e.uncertain[class] + int64(e.progress.CountFurtherBytes(now))
	}
}

// advancesToSilentPass reports whether estimate is earlier than both the stream's baseline and what a client is told now.
// Logging it would give an event for a slip that no client can see.
func (e *estimator) advancesToSilentPass(estimate custody.Estimate, clientForecast estimate.Forecast) bool {
	position, stream := e.positions[estimate.Number], e.queue.GetStream(estimate.Number)
	if stream == nil || estimate.PassEnd == 0 || estimate.PassEnd >= cmp.Or(stream.GetBaselinePassEnd(), e.reported[estimate.Number].PassEnd) {
		return false
	}
	_, passEnd := e.progress.EstimatePosition(clientForecast, position)
	return passEnd == 0 || passEnd > estimate.PassEnd
}

// recordReportedEstimate keeps the baseline from which a slip before the stream's first logged estimate is detected.
func (e *estimator) recordReportedEstimate(stream *custody.Stream, arrival fleet.Time) {
	number := stream.ID.Number
	if arrival != 0 && stream.GetBaselinePassEnd() == 0 && stream.Out.CountPendingBytes() > 0 && e.reported[number].savedBytes != stream.Out.Saved {
		e.reported[number] = reportedEstimate{e.buildEstimate(stream, arrival), stream.Out.Saved}
	}
}

// logBaseline calls done once the log has a baseline that is not later than arrival, so that any leader can detect a slip from it.
// It leaves out an upload in progress, whose estimate is not for all of its bytes.
func (e *estimator) logBaseline(stream *custody.Stream, arrival fleet.Time, done func()) {
	if arrival != 0 && stream.Out.CountPendingBytes() > 0 && (stream.Out.End != custody.EndNone || stream.Connection != nil) {
		if reported, baseline := e.buildEstimate(stream, arrival), stream.GetBaselinePassEnd(); baseline == 0 || reported.PassEnd != 0 && reported.PassEnd < baseline {
			e.proposeCommand(0, custody.Command{Operation: &custody.SetEstimates{Estimates: []custody.Estimate{reported}}}, nil, func(*custody.Result) { done() })
			return
		}
	}
	done()
}

func (e *estimator) buildEstimate(stream *custody.Stream, arrival fleet.Time) custody.Estimate {
	_, passEnd := e.forecaster.config.GetPlan().EstimateDelivery(e.spacecraft.Name, arrival-1, 0)
	return custody.Estimate{Number: stream.ID.Number, Arrival: arrival, PassEnd: passEnd}
}

// takeReportedEstimates returns the reported estimates that current contradicts. The log must have them before the new ones.
func (e *estimator) takeReportedEstimates(current estimate.Forecast) (estimates []custody.Estimate) {
	if e.progress.AwaitsReport {
		return nil
	}
	for _, number := range slices.Sorted(maps.Keys(e.reported)) {
		position, isKnown := e.positions[number]
		if stream := e.queue.GetStream(number); !isKnown && stream != nil && stream.Out.CountPendingBytes() > 0 {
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

func (e *estimator) logEstimates(estimates []custody.Estimate) {
	if e.isUpdating = len(estimates) > 0; e.isUpdating {
		count := min(len(estimates), loop.SliceLength)
		e.proposeCommand(0, custody.Command{Operation: &custody.SetEstimates{Estimates: estimates[:count]}}, nil, func(*custody.Result) { e.logEstimates(estimates[count:]) })
	}
}

func awaitsDelivery(stream *custody.Stream) bool {
	return !stream.State.IsOutcome() && stream.Out.IsSending()
}

// describeStream adds a delivery estimate and the spools to the stream's description.
func (e *estimator) describeStream(stream *custody.Stream) custody.StreamInfo {
	info := stream.BuildInfo()
	info.EstimatedDelivery = e.side.estimateDelivery(stream)
	e.recordReportedEstimate(stream, info.EstimatedDelivery)
	info.Spools = e.host.config.listSpools(stream.ID)
	return info
}

// estimateCustomerDrain returns when the last of a customer's uplink bytes arrives, or 0.
func (e *estimator) estimateCustomerDrain(customer fleet.CustomerID) fleet.Time {
	for priority := fleet.PriorityBulk; priority <= fleet.PriorityExpedited; priority++ {
		if byteCount := e.queue.GetCustomerUsage(customer).GetPending(priority); byteCount > 0 {
			arrival, _ := e.forecaster.getForecast().EstimateQueued(uint64(admission.CountLinkBytes(e.queue.GetUsage(), customer, priority, byteCount)), 0)
			return arrival
		}
	}
	return 0
}

func (e *estimator) describeQueue() shard.QueueInfo {
	info := shard.QueueInfo{Spacecraft: e.spacecraft.ID, LimitBytes: uint64(e.side.getLimitBytes()), SilentContacts: e.forecaster.listSilentContacts()}
	var pendingBytes int64
	outboxes := e.listOutboxes()
	customers := slices.AppendSeq(slices.Collect(maps.Keys(e.queue.GetUsage())), maps.Keys(outboxes))
	slices.Sort(customers)
	for _, customer := range slices.Compact(customers) {
		if usage := e.queue.GetCustomerUsage(customer); usage.StreamCount+usage.DatagramCount+len(outboxes[customer]) > 0 {
			pendingBytes += usage.SumPending()
			info.Customers = append(info.Customers, shard.CustomerUsage{
				Customer: customer, PendingBytes: uint64(usage.SumPending()), UplinkBytes: uint64(usage.OutboundBytes), DownlinkBytes: uint64(usage.InboundBytes),
				StreamCount: usage.StreamCount, DatagramCount: usage.DatagramCount, EstimatedDrain: e.estimateCustomerDrain(customer), Outboxes: outboxes[customer],
			})
		}
	}
	if pendingBytes > 0 {
		info.EstimatedDrain, _ = e.forecaster.getForecast().EstimateQueued(uint64(pendingBytes), 0)
		info.Spools = e.host.config.listSpools(fleet.StreamID{Spacecraft: e.spacecraft.ID})
	}
	return info
}
