package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func (r *replica) handleChangeStream(call *rpc.Incoming[protocol.ChangeRequest, protocol.StreamReply]) {
	command := call.Request.Command
	retry := custody.GetOperation[custody.Retry](&command)
	q, stream := r.findStream(command.Stream)
	if stream == nil {
		lookUpStream(r, call, command.Stream, func(archived *custody.Stream) {
			if call.Request.Filter.MatchesIdentity(archived) {
				recallStream(r, call, command.Stream, r.handleChangeStream)
			} else {
				call.Reply(protocol.ReplyNotFound, nil)
			}
		})
		return
	}
	if !call.Request.Filter.MatchesIdentity(stream) {
		call.Reply(protocol.ReplyNotFound, nil)
		return
	}
	if retry != nil && stream.RetriedAs == 0 && r.host.HasCompromisedDevice(stream) { // The retry would take the bytes, and be cancelled.
		call.Reply(protocol.StreamReply{Failure: protocol.Failure(custody.FailureConflict)}, nil)
		return
	}
	if number := findArchivedAttempt(q.Queue, stream); retry != nil && number != 0 {
		restoreStream(r, call, q.BuildID(number), func() { r.handleChangeStream(call) }, func() {
			call.Reply(protocol.StreamReply{Failure: protocol.Failure(custody.FailureDependency)}, nil)
		})
		return
	}
	reason := q.admission.findChangeRefusalReason(stream, &command)
	if reason == "" && q.estimates.IsRetryLate(stream, &command) {
		reason = shard.ReasonContactVolume
	}
	if reason != "" {
		r.ProposeCommand(custody.Command{Stream: command.Stream, Operation: &custody.RefuseChange{}}, nil, nil)
		_ = q.admission.logRefusal(protocol.BuildRefusalEvent(&stream.Spec, stream.Engineer), reason, func(refusal *shard.RefusalError) {
			if retry != nil && q.Queue.FindRetry(stream) != 0 { // An earlier attempt was proposed, but not yet applied.
				call.Request.Command.Operation = &custody.Retry{IgnoresDependency: retry.IgnoresDependency, WriterDevice: retry.WriterDevice}
				r.handleChangeStream(call)
				return
			}
			call.Reply(protocol.StreamReply{Refusal: refusal}, nil)
		})
		return
	}
	free := q.writers.reservations.reserveForChange(stream, &command)
	r.ProposeCommand(command, nil, func(result *custody.Result) {
		free()
		r.sendCommandReply(result, false, call.Reply)
	})
}

// findArchivedAttempt returns a stream that a Retry of failed reads and that is not in memory, or 0.
func findArchivedAttempt(queue *statemachine.Queue, failed *custody.Stream) uint64 {
	number := queue.FindRetry(failed)
	if number == 0 {
		number, _ = queue.FindLastAttempt(failed.Dependency)
	}
	if queue.GetStream(number) != nil {
		return 0
	}
	return number
}

// findChangeRefusalReason admits a retry or a lower priority like an open, except that the bytes already have their space.
func (a *admitter) findChangeRefusalReason(stream *custody.Stream, command *custody.Command) string {
	spec := &stream.Spec
	if change := custody.GetOperation[custody.SetPriority](command); change != nil && change.Priority < spec.Priority &&
		!a.fitsVolume(stream, change.Priority, stream.Out.CountPendingBytes()) {
		return shard.ReasonContactVolume
	}
	if !custody.IsOperation[custody.Retry](command) || !stream.IsRetryable() || stream.RetriedAs != 0 {
		return ""
	}
	switch customer := a.host.config.GetRegistry().GetCustomer(spec.Customer); {
	case customer != nil && customer.GetPortRule(spec.PayloadAddress.Port()).IsLiveOnly && a.side.isOutOfContact():
		return shard.ReasonNotInContact
	case a.findEventQuotaEnd(spec.Customer) != 0:
		return shard.ReasonEventQuota
	case !a.fitsVolume(stream, spec.Priority, stream.Out.Saved):
		return shard.ReasonContactVolume
	default:
		return ""
	}
}
