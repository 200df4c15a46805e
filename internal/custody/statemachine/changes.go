package statemachine

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file applies users' changes of a saved stream. Each may be repeated, or arrive after its client has had an answer.

// maxPriorityRequestCount bounds Stream.PriorityRequests.
const maxPriorityRequestCount = 16

func holdsFor(c *custody.CancelCondition, stream *custody.Stream) bool {
	if stream.State.IsOutcome() && stream.BelongsToJob() { // Its job may yet resume from its bytes.
		return false
	}
	return (c.State == "" || c.State == stream.State) && (!c.IsPending || !stream.State.IsOutcome()) && (!c.IsAbandoned || stream.IsAbandoned)
}

// cancelStream lets the repeat of a cancellation succeed, although the first one has made its condition false.
func (t *transaction) cancelStream(stream *custody.Stream, command *custody.Cancel) {
	if command.Condition == nil || holdsFor(command.Condition, stream) {
		if stream.IsUnused() && !stream.State.IsOutcome() {
			confirmOpen(stream)
		}
		t.cutStream(stream, custody.StateCancelled, command.Reason)
	} else if stream.Out.Cut != custody.StateCancelled {
		t.result.Failure = custody.FailureConflict
	}
}

func (t *transaction) setPriority(stream *custody.Stream, priority fleet.Priority, requestID uint64) {
	if slices.Contains(stream.PriorityRequests, requestID) {
		return
	}
	isReplyDue := stream.IsReleased && !stream.ID.IsFromSpace() && stream.In.IsReceiving()
	if stream.State.IsOutcome() && (stream.State != custody.StateDelivered || !isReplyDue) {
		t.result.Failure = custody.FailureConflict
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

func (t *transaction) recordChangeRefusal(stream *custody.Stream) {
	t.updateStream(stream, func() { stream.ChangeRefusedAt = t.now })
}

// precedesRefusal reports whether a request may be the first attempt of one that was refused. The clock may have stepped back since.
func (t *transaction) precedesRefusal(stream *custody.Stream, requestedAt fleet.Time) bool {
	return requestedAt != 0 && requestedAt < stream.ChangeRefusedAt && stream.ChangeRefusedAt <= t.now
}

func buildRetryKey(failed *custody.Stream) string {
	return "\x00retry-" + strconv.FormatUint(failed.ID.Number, 16)
}

// FindLastAttempt follows the retries of stream number. It returns the last one's number, and the stream if it is in memory.
func (q *Queue) FindLastAttempt(number uint64) (uint64, *custody.Stream) {
	for {
		stream := q.GetStream(number)
		if stream == nil || q.FindRetry(stream) == 0 {
			return number, stream
		}
		number = q.FindRetry(stream)
	}
}

// FindRetry returns the number of the stream that has the bytes of failed, or 0.
func (q *Queue) FindRetry(failed *custody.Stream) uint64 {
	if retry := q.GetStreamByKey(failed.Engineer, buildRetryKey(failed)); retry != nil { // The streams of earlier releases can lack RetriedAs.
		return retry.ID.Number
	}
	return failed.RetriedAs
}

// retryStream moves the bytes of a failed stream, with their deadlines and their dependency, to a new one.
func (t *transaction) retryStream(failed *custody.Stream, command *custody.Retry) {
	if existing := t.queue.GetStream(t.queue.FindRetry(failed)); existing != nil {
		t.result.Stream = existing
		return
	}
	open := &custody.Open{
		Spec: failed.Spec, Engineer: failed.Engineer, Device: failed.Device, Label: failed.Label, ReadPaths: failed.ReadPaths, RegistryVersion: failed.RegistryVersion,
		Key: buildRetryKey(failed), IsUnattended: true,
	}
	if !failed.IsWholeFailure() || failed.BelongsToJob() || failed.RetriedAs != 0 {
		t.result.Failure = custody.FailureConflict
		return
	}
	if failed.Dependency != 0 && !command.IgnoresDependency {
		var dependency *custody.Stream
		if open.Dependency, dependency = t.queue.FindLastAttempt(failed.Dependency); dependency == nil || dependency.State.IsOutcome() && !satisfiesDependents(dependency) {
			t.result.Failure = custody.FailureDependency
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
		recordDevices(stream, append([]fleet.DeviceID{command.WriterDevice}, failed.OtherDevices...)...)
		if stream.Out.Buffer = buffer; buffer.GetDeadline() != 0 {
			stream.Spec.ConnectDeadline = buffer.GetDeadline()
		}
	})
	t.updateStream(failed, func() { failed.RetriedAs = stream.ID.Number })
}

func newOptionalPriority(priority fleet.Priority) custody.OptionalPriority {
	return custody.OptionalPriority(priority - fleet.PriorityBulk + 1)
}

func getPriorityOrDefault(p custody.OptionalPriority, defaultPriority fleet.Priority) fleet.Priority {
	if p == 0 {
		return defaultPriority
	}
	return fleet.Priority(p) - 1 + fleet.PriorityBulk
}

// recordDevices adds to OtherDevices without modifying its array, which views share.
func recordDevices(s *custody.Stream, devices ...fleet.DeviceID) {
	for _, device := range devices {
		if device != 0 && device != s.Device && !slices.Contains(s.OtherDevices, device) {
			s.OtherDevices = append(slices.Clip(s.OtherDevices), device)
		}
	}
}
