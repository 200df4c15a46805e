package server

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file handles, on a leader, the calls that change streams.

func handleMethod[Request, Response any](
	host *Host, method rpc.Method[Request, Response], handler func(*replica, *rpc.Incoming[Request, Response]),
) {
	method.Handle(host.router, func(call *rpc.Incoming[Request, Response]) {
		if shard := host.replicas[call.Group]; shard != nil {
			handler(shard, call)
		}
	})
}

func (h *Host) registerHandlers() {
	handleMethod(h, protocol.MethodOpen, (*replica).handleOpen)
	handleMethod(h, protocol.MethodCommand, (*replica).handleCommand)
	handleMethod(h, protocol.MethodChangeStream, (*replica).handleChangeStream)
	handleMethod(h, protocol.MethodAbandon, (*replica).handleAbandon)
	handleMethod(h, protocol.MethodAppend, (*replica).handleAppends)
	handleMethod(h, protocol.MethodWatch, (*replica).handleWatch)
	handleMethod(h, protocol.MethodReturnCredit, (*replica).handleReturnCredit)
	handleMethod(h, protocol.MethodGetStream, (*replica).handleGetStream)
	handleMethod(h, protocol.MethodRead, (*replica).handleRead)
	handleMethod(h, protocol.MethodWatchDataKey, (*replica).handleWatchDataKey)
	handleMethod(h, protocol.MethodSendDatagrams, (*replica).handleSendDatagrams)
	handleMethod(h, protocol.MethodClaimDevice, (*replica).handleClaimDevice)
	handleMethod(h, protocol.MethodGetDevice, (*replica).handleGetDevice)
	handleMethod(h, protocol.MethodListDevices, (*replica).handleListDevices)
	handleMethod(h, protocol.MethodListConnections, withBarrier((*replica).handleListConnections))
	handleMethod(h, protocol.MethodPeekConnections, (*replica).handleListConnections)
	handleMethod(h, protocol.MethodListStreams, withBarrier((*replica).handleListStreams))
	handleMethod(h, protocol.MethodListEvents, (*replica).handleListEvents)
	handleMethod(h, protocol.MethodListRecords, withBarrier((*replica).handleListRecords))
	handleMethod(h, protocol.MethodListQueues, withBarrier((*replica).handleListQueues))
	handleMethod(h, protocol.MethodListRecentKeys, withBarrier((*replica).handleListRecentKeys))
	handleMethod(h, protocol.MethodListArchivedKeys, (*replica).handleListArchivedKeys)
	h.registerBlobHandlers()
}

// findStream returns a stream and its queue's leader, or nils.
func (r *replica) findStream(id fleet.StreamID) (*queueLeader, *custody.Stream) {
	q, stream := r.queues[id.Spacecraft], r.machine.GetStream(id)
	if q == nil || stream == nil {
		return nil, nil
	}
	return q, stream
}

// buildCommandReply describes a command's stream, and attaches to it if isAttaching.
func (r *replica) buildCommandReply(result *custody.Result, isAttaching bool) protocol.StreamReply {
	if result.Failure != custody.FailureNone || result.Stream == nil {
		return protocol.StreamReply{Failure: protocol.Failure(result.Failure)}
	}
	q, stream := r.findStream(result.Stream.ID)
	if stream == nil {
		return protocol.ReplyNotFound
	}
	var reply protocol.StreamReply
	if isAttaching {
		w := q.writers.attachWriter(stream, 0)
		w.lastAppenderID, reply = 0, q.writers.buildStatusReply(w)
	}
	reply.Info = new(stream.BuildInfo())
	if stream.Out.Cut != "" {
		reply.Info.Spools = r.host.config.listSpools(stream.ID)
	}
	return reply
}

// sendCommandReply waits, if isAttaching, until the reply has a status.
func (r *replica) sendCommandReply(result *custody.Result, isAttaching bool, send func(protocol.StreamReply, []byte)) {
	if reply := r.buildCommandReply(result, isAttaching); isAttaching && reply.Info != nil && reply.Status == nil {
		retained := &custody.Result{Stream: result.Stream}
		r.ProposeCommand(custody.Command{}, nil, func(*custody.Result) { r.sendCommandReply(retained, true, send) })
	} else {
		send(reply, nil)
	}
}

func (r *replica) handleCommand(call *rpc.Incoming[custody.Command, protocol.StreamReply]) {
	if custody.IsOperation[custody.OrderByFirstUse](&call.Request) && !r.host.mayLogNewFormats() {
		call.Reply(protocol.StreamReply{}, nil)
		return
	}
	if q, requested := r.queues[call.Request.Stream.Spacecraft], custody.GetOperation[custody.Detach](&call.Request); q != nil && requested != nil {
		detach := *requested // A caller on this node shares the original.
		detach.OmitsEvent = detach.IsRefusal && !r.host.isOnBoard() && r.host.mayLogNewFormats()
		detach.IsInContact, call.Request.Operation = !q.side.isOutOfContact(), &detach
	}
	r.ProposeCommand(call.Request, nil, func(result *custody.Result) {
		if result.Failure == custody.FailureNotFound && r.host.hasHistory() {
			recallStream(r, call, call.Request.Stream, r.handleCommand)
		} else if custody.IsOperation[custody.MarkDelivered](&call.Request) || custody.IsOperation[custody.Confirm](&call.Request) {
			call.Reply(protocol.StreamReply{Failure: protocol.Failure(result.Failure)}, nil)
		} else {
			r.sendCommandReply(result, custody.IsOperation[custody.Attach](&call.Request), call.Reply)
		}
	})
}

func (r *replica) handleOpen(call *rpc.Incoming[protocol.OpenCall, protocol.StreamReply]) {
	r.recallForOpen(call, func(recalled []custody.Stream) { r.admitStream(call, recalled) })
}

func (r *replica) admitStream(call *rpc.Incoming[protocol.OpenCall, protocol.StreamReply], recalled []custody.Stream) {
	request, open := &call.Request, &call.Request.Open
	q := r.queues[request.Spacecraft]
	if q == nil && open.RegistryVersion > r.host.config.GetRegistry().Version {
		call.Reply(protocol.StreamReply{Refusal: r.host.LocalEvents.RefuseLocally(request.Spacecraft, protocol.BuildRefusalEvent(&open.Spec, open.Engineer), shard.ReasonNoQuorum)}, nil)
		return
	}
	if q == nil {
		call.Reply(protocol.ReplyNotFound, nil)
		return
	}
	if r.host.IsStreamRevoked(open.Device, &open.Spec, open.Key) {
		call.Reply(protocol.StreamReply{Failure: protocol.FailureRevoked}, nil)
		return
	}
	reason := q.admission.findRefusalReason(&open.Spec, open.ExpectedBytes, request.IsLiveOnly)
	if q.admission.isAtStreamLimit(&open.Spec, request.FullCallerLimit) {
		reason = shard.ReasonStreamLimit
	}
	isRepeat := q.Queue.GetStreamByKey(open.Engineer, open.Key) != nil ||
		slices.ContainsFunc(recalled, func(stream custody.Stream) bool { return stream.Engineer == open.Engineer && stream.Key == open.Key })
	refusal := q.estimates.FindDependencyRefusal(open)
	if reason == "" && refusal != nil && refusal.RetryAt == 0 { // A longer plan may have an arrival, so only the length can rule out a retry.
		reason = refusal.Reason
	}
	if reason != "" {
		refusal = q.admission.buildOpenRefusal(open, reason)
	}
	if refusal != nil && !isRepeat {
		_ = q.admission.commitRefusal(protocol.BuildRefusalEvent(&open.Spec, open.Engineer), refusal, func(refusal *shard.RefusalError) {
			if q.Queue.GetStreamByKey(open.Engineer, open.Key) != nil { // An earlier call with this key was proposed, but not yet applied.
				r.admitStream(call, recalled)
				return
			}
			call.Reply(protocol.StreamReply{Refusal: refusal}, nil)
		})
		return
	}
	if !isRepeat && q.admission.deferForInheritedCredit(&open.Spec, int64(open.ExpectedBytes), func() {
		if call.IsPending() {
			r.handleOpen(call)
		}
	}) {
		return
	}
	open.IsUnattended = open.IsUnattended || q.side.isOutOfContact()
	open.IsOrderedByFirstUse = open.IsTentative && open.Connection == nil && r.host.mayLogNewFormats() // The edge confirms TCP connections in the order of their SYNs.
	open.FollowsUnconfirmed = open.Dependency != 0 && !r.host.isOnBoard() && r.host.mayLogNewFormats()
	isDependency := func(stream custody.Stream) bool { return stream.ID.Number == open.Dependency }
	if !isRepeat && open.Dependency != 0 && q.Queue.GetStream(open.Dependency) == nil && !slices.ContainsFunc(recalled, isDependency) {
		r.runAfterBarrier(func() { call.Reply(protocol.ReplyNotFound, nil) })
		return
	}
	if isRepeat {
		open.ExpectedBytes = 0
	}
	free := q.writers.reservations.reserveForOpen(open, isRepeat)
	q.ProposeCommand(0, custody.Command{Operation: open, OwnerEpoch: request.OwnerEpoch, Recalled: recalled}, nil, func(result *custody.Result) {
		if free(); open.ExpectedBytes > 0 && result.Failure == custody.FailureNone {
			q.writers.reservations.reserveRemainder(result.Stream.ID.Number)
		}
		r.sendCommandReply(result, true, call.Reply)
	})
}
