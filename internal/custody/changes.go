package custody

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file applies users' changes of a saved stream. Each may be repeated, or arrive after its client has had an answer.

// maxPriorityRequestCount bounds Stream.PriorityRequests.
const maxPriorityRequestCount = 16

// CancelCondition is the state in which the sender of a Cancel selected the stream. A zero field matches everything.
type CancelCondition struct {
	State                  State `cbor:",omitempty"`
	IsPending, IsAbandoned bool  `cbor:",omitempty"`
}

func (c *CancelCondition) holdsFor(stream *Stream) bool {
	if stream.State.IsOutcome() && stream.belongsToJob() { // Its job may yet resume from its bytes.
		return false
	}
	return (c.State == "" || c.State == stream.State) && (!c.IsPending || !stream.State.IsOutcome()) && (!c.IsAbandoned || stream.IsAbandoned)
}

// cancelStream lets the repeat of a cancellation succeed, although the first one has made its condition false.
func (t *transaction) cancelStream(stream *Stream, command *Cancel) {
	if command.Condition == nil || command.Condition.holdsFor(stream) {
		if stream.IsUnused() && !stream.State.IsOutcome() {
			stream.confirmOpen()
		}
		t.cutStream(stream, StateCancelled, command.Reason)
	} else if stream.Out.Cut != StateCancelled {
		t.result.Failure = FailureConflict
	}
}

func (t *transaction) setPriority(stream *Stream, priority fleet.Priority, requestID uint64) {
	if slices.Contains(stream.PriorityRequests, requestID) {
		return
	}
	isReplyDue := stream.IsReleased && !stream.ID.IsFromSpace() && stream.In.IsReceiving()
	if stream.State.IsOutcome() && (stream.State != StateDelivered || !isReplyDue) {
		t.result.Failure = FailureConflict
		return
	}
	t.changePriority(stream, priority)
	if stream.DemotedFrom = nil; isReplyDue {
		stream.ReplyPriority = newOptionalPriority(priority)
	}
	if earlier := stream.PriorityRequests; requestID != 0 {
		stream.PriorityRequests = slices.Concat([]uint64{requestID}, earlier[:min(len(earlier), maxPriorityRequestCount-1)])
	}
}

func (t *transaction) recordChangeRefusal(stream *Stream) {
	t.updateStream(stream, func() { stream.ChangeRefusedAt = t.now })
}

// precedesRefusal reports whether a request may be the first attempt of one that was refused. The clock may have stepped back since.
func (t *transaction) precedesRefusal(stream *Stream, requestedAt fleet.Time) bool {
	return requestedAt != 0 && requestedAt < stream.ChangeRefusedAt && stream.ChangeRefusedAt <= t.now
}

func buildRetryKey(failed *Stream) string {
	return "\x00retry-" + strconv.FormatUint(failed.ID.Number, 16)
}

// FindLastAttempt follows the retries of stream number. It returns the last one's number, and the stream if it is in memory.
func (q *Queue) FindLastAttempt(number uint64) (uint64, *Stream) {
	for {
		stream := q.GetStream(number)
		if stream == nil || q.FindRetry(stream) == 0 {
			return number, stream
		}
		number = q.FindRetry(stream)
	}
}

// FindRetry returns the number of the stream that has the bytes of failed, or 0.
func (q *Queue) FindRetry(failed *Stream) uint64 {
	if retry := q.GetStreamByKey(failed.Engineer, buildRetryKey(failed)); retry != nil { // The streams of earlier releases can lack RetriedAs.
		return retry.ID.Number
	}
	return failed.RetriedAs
}

// retryStream moves the bytes of a failed stream, with their deadlines and their dependency, to a new one.
func (t *transaction) retryStream(failed *Stream, command *Retry) {
	if existing := t.queue.GetStream(t.queue.FindRetry(failed)); existing != nil {
		t.result.Stream = existing
		return
	}
	open := &Open{
		Spec: failed.Spec, Engineer: failed.Engineer, Device: failed.Device, Label: failed.Label, ReadPaths: failed.ReadPaths, RegistryVersion: failed.RegistryVersion,
		Key: buildRetryKey(failed), IsUnattended: true,
	}
	if !failed.isWholeFailure() || failed.belongsToJob() || failed.RetriedAs != 0 {
		t.result.Failure = FailureConflict
		return
	}
	if failed.Dependency != 0 && !command.IgnoresDependency {
		var dependency *Stream
		if open.Dependency, dependency = t.queue.FindLastAttempt(failed.Dependency); dependency == nil || dependency.State.IsOutcome() && !dependency.satisfiesDependents() {
			t.result.Failure = FailureDependency
			t.recordChangeRefusal(failed)
			return
		}
	}
	buffer := failed.Out.Buffer
	t.updateStream(failed, func() { failed.Out.Extents, failed.Out.Start = nil, buffer.Saved })
	t.openStream(open, 0)
	stream := t.result.Stream
	t.updateStream(stream, func() {
		// The retry keeps the client's port, but no TCP connection has it.
		stream.IsDetached = failed.Spec.DeviceAddress.Port() != 0
		stream.ExpectedBytes = failed.ExpectedBytes // The leader reserves space only for a known length.
		stream.FirstAttempt = cmp.Or(failed.FirstAttempt, failed.ID.Number)
		stream.recordDevices(append([]fleet.DeviceID{command.WriterDevice}, failed.OtherDevices...)...)
		if stream.Out.Buffer = buffer; buffer.getDeadline() != 0 {
			stream.Spec.ConnectDeadline = buffer.getDeadline()
		}
	})
	t.updateStream(failed, func() { failed.RetriedAs = stream.ID.Number })
}
