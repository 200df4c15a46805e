package shard

import (
	"context"
	"errors"
	"hash/fnv"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// This file has both sides of the calls with which users cancel, retry, reprioritize and free saved streams.

const methodChangeStream rpc.Method[changeRequest, streamReply] = "change_stream"

// ErrDependency rejects the retry of a stream whose dependency is neither delivered nor pending.
var ErrDependency = errors.New("the stream that it follows was not delivered")

// changeRequest gives ErrNotFound unless the stream's owner, destination and label match Filter.
type changeRequest struct {
	Command custody.Command
	Filter  StreamFilter
}

// FilteredChanger changes a stream only while a filter selects it. It is safe for concurrent use.
type FilteredChanger interface {
	// CancelMatchingStream is Service.CancelStream. It fails with ErrConflict if the stream's state no longer matches.
	CancelMatchingStream(ctx context.Context, id fleet.StreamID, filter StreamFilter) (custody.StreamInfo, error)
	// RetryMatchingStream is Service.RetryStream. With ignoresDependency, the new stream waits for no other.
	RetryMatchingStream(ctx context.Context, id fleet.StreamID, filter StreamFilter, ignoresDependency bool) (custody.StreamInfo, error)
}

type requestTimeKey struct{}

// WithRequestTime records when a client's request arrived. A retry or a change of priority under the returned context
// fails with ErrUnavailable if one has been refused since, because that may have been the client's repeat at another gateway.
func WithRequestTime(ctx context.Context, arrival fleet.Time) context.Context {
	return context.WithValue(ctx, requestTimeKey{}, arrival)
}

func (s streamService) changeStream(ctx context.Context, command custody.Command, filter StreamFilter) (custody.StreamInfo, error) {
	if !command.Cancel {
		command.RequestedAt, _ = ctx.Value(requestTimeKey{}).(fleet.Time)
	}
	return fetchInfo(ctx, s.hostSet, command.Stream, methodChangeStream, changeRequest{command, filter}, s.getCallOptions())
}

// CancelMatchingStream implements FilteredChanger.
func (s streamService) CancelMatchingStream(ctx context.Context, id fleet.StreamID, filter StreamFilter) (custody.StreamInfo, error) {
	condition := &custody.CancelCondition{State: filter.State, IsPending: filter.IsPending, IsAbandoned: filter.IsAbandoned}
	return s.changeStream(ctx, custody.Command{Stream: id, Cancel: true, CancelIf: condition}, filter)
}

// RetryMatchingStream implements FilteredChanger.
func (s streamService) RetryMatchingStream(ctx context.Context, id fleet.StreamID, filter StreamFilter, ignoresDependency bool) (custody.StreamInfo, error) {
	command := custody.Command{Stream: id, Retry: true, IgnoresDependency: ignoresDependency}
	if token := s.getRegistry().GetToken(rpc.GetCredential(ctx).TokenHash); token != nil {
		command.WriterDevice = token.Device
	}
	return s.changeStream(ctx, command, filter)
}

// RetryStream implements Service.
func (s streamService) RetryStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	return s.RetryMatchingStream(ctx, id, StreamFilter{}, false)
}

// SetPriority implements Service.
func (s streamService) SetPriority(ctx context.Context, id fleet.StreamID, priority fleet.Priority, requestID string) (custody.StreamInfo, error) {
	command := custody.Command{Stream: id, SetPriority: &priority}
	if requestID != "" {
		hash := fnv.New64a()
		_, _ = hash.Write([]byte(requestID))
		command.RequestID = hash.Sum64()
	}
	return s.changeStream(ctx, command, StreamFilter{})
}

// matchesIdentity compares only the fields of stream, which may be nil, that never change.
func (f StreamFilter) matchesIdentity(stream *custody.Stream) bool {
	f.State, f.IsPending, f.IsAbandoned, f.IsRetryable, f.IncludesUnused = "", false, false, false, true
	return stream != nil && matchesUnlessZero(f.Spacecraft, stream.ID.Spacecraft) && f.matchesStream(stream)
}

func (r *replica) handleChangeStream(call *rpc.Incoming[changeRequest, streamReply]) {
	command := call.Request.Command
	q, stream := r.findStream(command.Stream)
	if stream == nil {
		lookUpStream(r, call, command.Stream, func(archived *custody.Stream) {
			if call.Request.Filter.matchesIdentity(archived) {
				recallStream(r, call, command.Stream, r.handleChangeStream)
			} else {
				call.Reply(replyNotFound, nil)
			}
		})
		return
	}
	if !call.Request.Filter.matchesIdentity(stream) {
		call.Reply(replyNotFound, nil)
		return
	}
	if command.Retry && stream.RetriedAs == 0 && r.host.hasCompromisedDevice(stream) { // The retry would take the bytes, and be cancelled.
		call.Reply(streamReply{Failure: failure(custody.FailureConflict)}, nil)
		return
	}
	if number := findArchivedAttempt(q.queue, stream); command.Retry && number != 0 {
		restoreStream(r, call, q.buildID(number), func() { r.handleChangeStream(call) }, func() {
			call.Reply(streamReply{Failure: failure(custody.FailureDependency)}, nil)
		})
		return
	}
	reason := q.admission.findChangeRefusalReason(stream, &command)
	if reason == "" && q.estimates.isRetryLate(stream, &command) {
		reason = ReasonContactVolume
	}
	if reason != "" {
		r.proposeCommand(custody.Command{Stream: command.Stream, RefuseChange: true}, nil, nil)
		_ = q.admission.logRefusal(buildRefusalEvent(&stream.Spec, stream.Engineer), reason, func(refusal *RefusalError) {
			if command.Retry && q.queue.FindRetry(stream) != 0 { // An earlier attempt was proposed, but not yet applied.
				call.Request.Command.RequestedAt = 0
				r.handleChangeStream(call)
				return
			}
			call.Reply(streamReply{Refusal: refusal}, nil)
		})
		return
	}
	free := q.writers.reservations.reserveForChange(stream, &command)
	r.proposeCommand(command, nil, func(result *custody.Result) {
		free()
		r.sendCommandReply(result, false, call.Reply)
	})
}

// findArchivedAttempt returns a stream that a Retry of failed reads and that is not in memory, or 0.
func findArchivedAttempt(queue *custody.Queue, failed *custody.Stream) uint64 {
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
	if priority := command.SetPriority; priority != nil && *priority < spec.Priority && !a.fitsVolume(stream, *priority, stream.Out.CountPendingBytes()) {
		return ReasonContactVolume
	}
	if !command.Retry || !stream.IsRetryable() || stream.RetriedAs != 0 {
		return ""
	}
	switch customer := a.host.config.GetRegistry().GetCustomer(spec.Customer); {
	case customer != nil && customer.GetPortRule(spec.PayloadAddress.Port()).IsLiveOnly && a.side.isOutOfContact():
		return ReasonNotInContact
	case a.findEventQuotaEnd(spec.Customer) != 0:
		return ReasonEventQuota
	case !a.fitsVolume(stream, spec.Priority, stream.Out.Saved):
		return ReasonContactVolume
	default:
		return ""
	}
}
