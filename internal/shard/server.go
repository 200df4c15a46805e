package shard

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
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
	handleMethod(h, methodOpen, (*replica).handleOpen)
	handleMethod(h, methodCommand, (*replica).handleCommand)
	handleMethod(h, methodChangeStream, (*replica).handleChangeStream)
	handleMethod(h, methodAbandon, (*replica).handleAbandon)
	handleMethod(h, methodAppend, (*replica).handleAppends)
	handleMethod(h, methodWatch, (*replica).handleWatch)
	handleMethod(h, methodReturnCredit, (*replica).handleReturnCredit)
	handleMethod(h, methodGetStream, (*replica).handleGetStream)
	handleMethod(h, methodRead, (*replica).handleRead)
	handleMethod(h, methodWatchDownlinkKey, (*replica).handleWatchDownlinkKey)
	handleMethod(h, methodHandOffSegments, (*replica).handleHandOffSegments)
	handleMethod(h, methodSendDatagrams, (*replica).handleSendDatagrams)
	handleMethod(h, methodClaimDevice, (*replica).handleClaimDevice)
	handleMethod(h, methodGetDevice, (*replica).handleGetDevice)
	handleMethod(h, methodListDevices, (*replica).handleListDevices)
	handleMethod(h, methodListConnections, withBarrier((*replica).handleListConnections))
	handleMethod(h, methodPeekConnections, (*replica).handleListConnections)
	handleMethod(h, methodListStreams, withBarrier((*replica).handleListStreams))
	handleMethod(h, methodListEvents, (*replica).handleListEvents)
	handleMethod(h, methodListRecords, withBarrier((*replica).handleListRecords))
	handleMethod(h, methodListQueues, withBarrier((*replica).handleListQueues))
	handleMethod(h, methodListRecentKeys, withBarrier((*replica).handleListRecentKeys))
	handleMethod(h, methodListArchivedKeys, (*replica).handleListArchivedKeys)
	noticeNotification.Handle(h.router, h.notices.deliverNotice)
	shutdownNotification.Handle(h.router, h.recordShutdown)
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
func (r *replica) buildCommandReply(result *custody.Result, isAttaching bool) streamReply {
	if result.Failure != custody.FailureNone || result.Stream == nil {
		return streamReply{Failure: failure(result.Failure)}
	}
	q, stream := r.findStream(result.Stream.ID)
	if stream == nil {
		return replyNotFound
	}
	var reply streamReply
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
func (r *replica) sendCommandReply(result *custody.Result, isAttaching bool, send func(streamReply, []byte)) {
	if reply := r.buildCommandReply(result, isAttaching); isAttaching && reply.Info != nil && reply.Status == nil {
		retained := &custody.Result{Stream: result.Stream}
		r.proposeCommand(custody.Command{}, nil, func(*custody.Result) { r.sendCommandReply(retained, true, send) })
	} else {
		send(reply, nil)
	}
}

func (r *replica) handleCommand(call *rpc.Incoming[custody.Command, streamReply]) {
	if q := r.queues[call.Request.Stream.Spacecraft]; q != nil && call.Request.Detach != nil {
		call.Request.IsInContact = !q.side.isOutOfContact()
	}
	r.proposeCommand(call.Request, nil, func(result *custody.Result) {
		if result.Failure == custody.FailureNotFound && r.host.hasHistory() {
			recallStream(r, call, call.Request.Stream, r.handleCommand)
		} else if call.Request.MarkDelivered != nil || call.Request.Confirm {
			call.Reply(streamReply{Failure: failure(result.Failure)}, nil)
		} else {
			r.sendCommandReply(result, call.Request.Attach != nil, call.Reply)
		}
	})
}

func (r *replica) handleOpen(call *rpc.Incoming[openCall, streamReply]) {
	r.recallForOpen(call, func(recalled []custody.Stream) { r.admitStream(call, recalled) })
}

func (r *replica) admitStream(call *rpc.Incoming[openCall, streamReply], recalled []custody.Stream) {
	request, open := &call.Request, &call.Request.Open
	q := r.queues[request.Spacecraft]
	if q == nil && open.RegistryVersion > r.host.config.GetRegistry().Version {
		call.Reply(streamReply{Refusal: r.host.localEvents.refuseLocally(request.Spacecraft, buildRefusalEvent(&open.Spec, open.Engineer), ReasonNoQuorum)}, nil)
		return
	}
	if q == nil {
		call.Reply(replyNotFound, nil)
		return
	}
	if r.host.isStreamRevoked(open.Spec.DeviceAddress, open.Device, open.Key) {
		call.Reply(streamReply{Failure: failureRevoked}, nil)
		return
	}
	reason := q.admission.findRefusalReason(&open.Spec, open.ExpectedBytes, request.IsLiveOnly)
	if q.admission.isAtStreamLimit(open.Spec.Customer, request.FullCallerLimit) {
		reason = ReasonStreamLimit
	}
	isRepeat := q.queue.GetStreamByKey(open.Engineer, open.Key) != nil ||
		slices.ContainsFunc(recalled, func(stream custody.Stream) bool { return stream.Engineer == open.Engineer && stream.Key == open.Key })
	refusal := q.estimates.findDependencyRefusal(open)
	if reason == "" && refusal != nil && refusal.RetryAt == 0 { // A longer plan may have an arrival, so only the length can rule out a retry.
		reason = refusal.Reason
	}
	if reason != "" {
		refusal = q.admission.buildOpenRefusal(open, reason)
	}
	if refusal != nil && !isRepeat {
		_ = q.admission.commitRefusal(buildRefusalEvent(&open.Spec, open.Engineer), refusal, func(refusal *RefusalError) {
			if q.queue.GetStreamByKey(open.Engineer, open.Key) != nil { // An earlier call with this key was proposed, but not yet applied.
				r.admitStream(call, recalled)
				return
			}
			call.Reply(streamReply{Refusal: refusal}, nil)
		})
		return
	}
	if !isRepeat && q.admission.deferForInheritedCredit(&open.Spec, int64(open.ExpectedBytes), func() {
		if call.IsPending() {
			r.admitStream(call, recalled)
		}
	}) {
		return
	}
	open.IsUnattended = open.IsUnattended || q.side.isOutOfContact()
	isDependency := func(stream custody.Stream) bool { return stream.ID.Number == open.Dependency }
	if !isRepeat && open.Dependency != 0 && q.queue.GetStream(open.Dependency) == nil && !slices.ContainsFunc(recalled, isDependency) {
		r.runAfterBarrier(func() { call.Reply(replyNotFound, nil) })
		return
	}
	if isRepeat {
		open.ExpectedBytes = 0
	}
	free := q.writers.reservations.reserveForOpen(open, isRepeat)
	q.proposeCommand(0, custody.Command{Open: open, OwnerEpoch: request.OwnerEpoch, Recalled: recalled}, nil, func(result *custody.Result) {
		if free(); open.ExpectedBytes > 0 && result.Failure == custody.FailureNone {
			q.writers.reservations.reserveRemainder(result.Stream.ID.Number)
		}
		r.sendCommandReply(result, true, call.Reply)
	})
}

func buildRefusalEvent(spec *custody.Spec, engineer fleet.EngineerID) custody.Event {
	return custody.Event{
		Kind: custody.EventRefused, Customer: spec.Customer, Engineer: engineer,
		DeviceAddress: spec.DeviceAddress, PayloadAddress: spec.PayloadAddress,
	}
}
