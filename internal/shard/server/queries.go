package server

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/estimator"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func (r *replica) handleGetStream(call *rpc.Incoming[protocol.GetStreamRequest, protocol.StreamReply]) {
	call.OnCancel(r.WaitForStream(call.Request.Stream, func() bool {
		switch _, stream := r.findStream(call.Request.Stream); {
		case stream != nil && call.Request.ReplyEnd > 0 && call.Request.ReplyEnd <= stream.In.Saved,
			stream != nil && call.Request.Mode == shard.LookupBeforeCommit:
			call.Reply(protocol.StreamReply{Info: new(stream.BuildInfo())}, nil)
		case stream != nil && call.Request.Mode == shard.LookupAfterCommit:
			r.describeAfterBaseline(call, stream)
		case !call.Request.AwaitsOutcome:
			r.host.describeCurrentStream(r, call)
		case stream == nil:
			r.describeAfterBarrier(call)
		case !stream.State.IsOutcome():
			return false
		default: // An outcome is final, so a deposed leader may report it.
			call.Reply(r.describeStream(stream), nil)
		}
		return true
	}))
}

func (r *replica) describeAfterBarrier(call *rpc.Incoming[protocol.GetStreamRequest, protocol.StreamReply]) {
	lookUpStream(r, call, call.Request.Stream, func(stream *custody.Stream) { r.describeAfterBaseline(call, stream) })
}

// describeAfterBaseline replies once the log has a baseline for the reply's estimate. stream may be nil.
func (r *replica) describeAfterBaseline(call *rpc.Incoming[protocol.GetStreamRequest, protocol.StreamReply], stream *custody.Stream) {
	reply := r.describeStream(stream)
	if reply.Info == nil {
		call.Reply(reply, nil)
		return
	}
	r.queues[stream.ID.Spacecraft].estimates.LogBaseline(stream, reply.Info.EstimatedDelivery, func() { call.Reply(reply, nil) })
}

func (r *replica) describeStream(stream *custody.Stream) protocol.StreamReply {
	if stream == nil || r.queues[stream.ID.Spacecraft] == nil {
		return protocol.ReplyNotFound
	}
	q := r.queues[stream.ID.Spacecraft]
	info := q.estimates.DescribeStream(stream)
	// An inbox stream stands for its whole inbox, where an older stream may have the bytes that wait.
	isWaiting := stream.In.PeerSaved > stream.In.Saved || stream.Device == fleet.InboxDevice
	info.IsReplyPaused = stream.In.IsReceiving() && isWaiting && q.receiver.Pressure.IsPausedForStorage(stream)
	info.IsNearStreamLimit = q.admission.isNearStreamLimit(stream.Spec.Customer)
	return protocol.StreamReply{Info: &info}
}

func (r *replica) handleListConnections(call *rpc.Incoming[shard.StreamFilter, []custody.StreamInfo]) {
	if r.machine.CountConnections(call.Request.Device) > loop.SliceLength {
		call.ReplyInBackground(r.machine.CaptureConnections(call.Request.Spacecraft, call.Request.Device))
		return
	}
	var infos []custody.StreamInfo
	for _, stream := range r.machine.ListConnections(call.Request.Spacecraft, call.Request.Device) {
		infos = append(infos, stream.BuildInfo())
	}
	call.Reply(infos, nil)
}

func (r *replica) handleListStreams(call *rpc.Incoming[shard.StreamFilter, []custody.StreamInfo]) {
	filter := call.Request
	newJob := func(q *queueLeader) func(*statemachine.View) []estimator.Listing {
		if filter.Customer != 0 && q.Queue.GetCustomerUsage(filter.Customer).StreamCount == 0 {
			return nil
		}
		return q.estimates.NewListingJob(filter)
	}
	reply := func(infos []custody.StreamInfo) {
		if filter.IsPending || filter.IsUnfinished {
			call.ReplyInBackground(func() []custody.StreamInfo { return filter.KeepNewest(infos) })
			return
		}
		registry := r.host.config.GetRegistry()
		historyindex.ReplyFromHistoryScan(r.host.historyScans, r.indexer, call, filter.Customer, func(reader history.Reader) ([]custody.StreamInfo, error) {
			scope := history.Scope{Customer: filter.Customer, Engineer: filter.Engineer, Spacecraft: filter.Spacecraft, Label: filter.Label}
			scope.Summary = history.StreamSummary{State: filter.State, IsAbandoned: filter.IsAbandoned, Port: filter.Port, Device: filter.Device, Payload: filter.Payload}
			finished, err := reader.ListStreams(scope, filter.GetLimit(), func(stream *custody.Stream) bool {
				return filter.MatchesStream(stream) && (registry.GetSpacecraft(stream.ID.Spacecraft) != nil || registry.IsSpacecraftRemoved(stream.ID.Spacecraft))
			})
			return filter.KeepNewest(slices.Concat(infos, finished)), err
		})
	}
	call.OnCancel(scanQueues(r, filter.Customer, filter.Spacecraft, newJob, func(listings []estimator.Listing) { joinListings(listings, reply) }))
}

// joinListings calls done once the log has the baselines of all their estimates.
func joinListings(listings []estimator.Listing, done func([]custody.StreamInfo)) {
	var infos []custody.StreamInfo
	remainingCount := len(listings) + 1
	finishListing := func() {
		if remainingCount--; remainingCount == 0 {
			done(infos)
		}
	}
	for _, listing := range listings {
		infos = append(infos, listing.Infos...)
		listing.LogBaselines(finishListing)
	}
	finishListing()
}

func (r *replica) handleListQueues(call *rpc.Incoming[fleet.CustomerID, []shard.QueueInfo]) {
	var queues []shard.QueueInfo
	isOfCustomer := func(payload *fleet.Payload) bool { return payload.Customer == call.Request }
	for _, id := range slices.Sorted(maps.Keys(r.queues)) {
		if r.host.config.GetRegistry().IsSpacecraftRemoved(id) || call.Request != 0 && !slices.ContainsFunc(r.host.config.GetRegistry().ListSpacecraftPayloads(id), isOfCustomer) {
			continue
		}
		q := r.queues[id]
		if info := q.estimates.DescribeQueue(uint64(q.side.getLimitBytes()), q.inbox.ListOutboxes()); len(info.Customers)+len(info.SilentContacts) > 0 {
			queues = append(queues, info)
		}
	}
	call.Reply(queues, nil)
}
