package estimator

import (
	"maps"
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
)

// DescribeStream adds a delivery estimate and the spools to the stream's description.
func (e *Estimator) DescribeStream(stream *custody.Stream) custody.StreamInfo {
	info := stream.BuildInfo()
	info.EstimatedDelivery = e.estimateDelivery(stream)
	e.recordReportedEstimate(stream, info.EstimatedDelivery)
	info.Spools = e.ListSpools(stream.ID)
	return info
}

// estimateCustomerDrain returns when the last of a customer's uplink bytes arrives, or 0.
func (e *Estimator) estimateCustomerDrain(customer fleet.CustomerID) fleet.Time {
	for priority := fleet.PriorityBulk; priority <= fleet.PriorityExpedited; priority++ {
		if byteCount := e.Queue.GetCustomerUsage(customer).GetPending(priority); byteCount > 0 {
			arrival, _ := e.forecaster.getForecast().EstimateQueued(uint64(admission.CountLinkBytes(e.Queue.GetUsage(), customer, priority, byteCount)), 0)
			return arrival
		}
	}
	return 0
}

// DescribeQueue adds the usage and the drain times of the queue to its limit and its customers' outboxes.
func (e *Estimator) DescribeQueue(limitBytes uint64, outboxes map[fleet.CustomerID][]shard.OutboxUsage) shard.QueueInfo {
	info := shard.QueueInfo{Spacecraft: e.Spacecraft.ID, LimitBytes: limitBytes, SilentContacts: e.forecaster.listSilentContacts()}
	var pendingBytes int64
	customers := slices.AppendSeq(slices.Collect(maps.Keys(e.Queue.GetUsage())), maps.Keys(outboxes))
	slices.Sort(customers)
	for _, customer := range slices.Compact(customers) {
		if usage := e.Queue.GetCustomerUsage(customer); usage.StreamCount+usage.DatagramCount+len(outboxes[customer]) > 0 {
			pendingBytes += usage.SumPending()
			info.Customers = append(info.Customers, shard.CustomerUsage{
				Customer: customer, PendingBytes: uint64(usage.SumPending()), UplinkBytes: uint64(usage.OutboundBytes), DownlinkBytes: uint64(usage.InboundBytes),
				StreamCount: usage.StreamCount, DatagramCount: usage.DatagramCount, EstimatedDrain: e.estimateCustomerDrain(customer), Outboxes: outboxes[customer],
			})
		}
	}
	if pendingBytes > 0 {
		info.EstimatedDrain, _ = e.forecaster.getForecast().EstimateQueued(uint64(pendingBytes), 0)
		info.Spools = e.ListSpools(fleet.StreamID{Spacecraft: e.Spacecraft.ID})
	}
	return info
}

// Listing is the description of one queue's streams. Call LogBaselines before a client gets it.
type Listing struct {
	Infos     []custody.StreamInfo
	estimator *Estimator
	// baselines has the estimates of Infos that needed one when they were computed.
	baselines []reportedEstimate
}

// LogBaselines is LogBaseline for all of the listing's estimates.
func (l Listing) LogBaselines(done func()) { l.estimator.logBaselines(l.baselines, done) }

// NewListingJob returns a job that describes the streams that match filter, with the current forecast. It may run off the loop.
func (e *Estimator) NewListingJob(filter shard.StreamFilter) func(*statemachine.View) []Listing {
	forecast, progress := e.forecaster.getForecast(), e.getProgress()
	return func(view *statemachine.View) []Listing {
		infos, baselines := describeStreams(filter, view, forecast, progress)
		return []Listing{{infos, e, baselines}}
	}
}

func describeStreams(f shard.StreamFilter, view *statemachine.View, forecast estimate.Forecast, progress estimate.OneWayProgress) (infos []custody.StreamInfo, baselines []reportedEstimate) {
	unlogged := map[uint64]reportedEstimate{}
	getPositions := sync.OnceValue(func() map[uint64]custody.Position { return estimate.IndexPositions(view.ListPositions()) })
	for stream := range view.IterateStreams() {
		if !f.MatchesStream(stream) {
			continue
		}
		info := stream.BuildInfo()
		if awaitsDelivery(stream) {
			position, isPending := getPositions()[stream.ID.Number]
			if position.Number, position.UnreleasedBytes = stream.ID.Number, stream.CountUnreleasedBytes(); !isPending && stream.Dependency != 0 {
				position = position.FollowDependency(getPositions()[stream.Dependency])
			}
			reported := custody.Estimate{Number: stream.ID.Number}
			reported.Arrival, reported.PassEnd = progress.EstimatePosition(forecast, position)
			if info.EstimatedDelivery = reported.Arrival; needsBaseline(stream, reported) {
				unlogged[reported.Number] = reportedEstimate{reported, stream.Out.Saved}
			}
		}
		infos = append(infos, info)
	}
	infos = f.KeepNewest(infos)
	for index := range infos {
		if reported, isUnlogged := unlogged[infos[index].ID.Number]; isUnlogged {
			baselines = append(baselines, reported)
		}
	}
	return infos, baselines
}

// ListBacklog returns the streams that wait for the uplink, with the positions of their bytes.
func ListBacklog(view *statemachine.View) (backlog []shard.BacklogStream) {
	positions := estimate.IndexPositions(view.ListPositions())
	for stream := range view.IterateStreams() {
		out, position := &stream.Out, positions[stream.ID.Number]
		if extents := out.FindExtents(out.Durable); position.Bytes > 0 && len(extents) > 0 && out.IsSending() {
			backlog = append(backlog, shard.BacklogStream{
				Info: stream.BuildInfo(), Dependency: stream.Dependency,
				First: shard.BacklogByte{Position: position.Bytes - out.CountPendingBytes() + 1, Deadline: extents[0].Deadline},
				Last:  shard.BacklogByte{Position: position.Bytes, Deadline: extents[len(extents)-1].Deadline},
				Runs:  listDeadlineRuns(extents, out.Durable),
			})
		}
	}
	return backlog
}

// listDeadlineRuns returns BacklogStream.Runs for the bytes of extents from offset.
func listDeadlineRuns(extents []custody.Extent, offset uint64) (runs []shard.DeadlineRun) {
	for index, next := range extents[1:] {
		if extent := extents[index]; next.Deadline != extent.Deadline {
			runs = append(runs, shard.DeadlineRun{Bytes: extent.End - offset, DeadlineIncrease: next.Deadline - extent.Deadline})
			offset = extent.End
		}
	}
	return runs
}
