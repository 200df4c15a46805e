package custody

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// This file ends, on the ground, the streams that the registry does not permit. Their acknowledged bytes are collected or reported.

// forbidStream cuts a stream whose payload its customer has lost. Saved bytes stay readable in both directions.
func (t *transaction) forbidStream(stream *Stream) {
	reason := stopReasons[StopForbidden]
	t.reportForbiddenReply(stream, reason)
	t.cutOutbound(stream, StateFailed, reason)
	t.reportDiscardedReply(stream, reason)
	if stream.ID.IsFromSpace() && stream.In.IsReceiving() {
		t.setState(stream, StateFailed, reason)
	}
	stream.In.endEarly()
}

// endLink is forbidStream without the wait for a report. Every transmitted byte that is not delivered stays in doubt.
func (t *transaction) endLink(stream *Stream) {
	t.forbidStream(stream)
	if out := &stream.Out; stream.ID.IsFromSpace() {
		t.forbidDevice(stream)
	} else if out.Stop == StopNone {
		out.Stop, out.InDoubtBytes = StopForbidden, out.SendLimit-out.Delivered
		t.setState(stream, StateFailed, stopReasons[StopForbidden])
	}
	stream.IsLinkDone = true
}

func (t *transaction) forbidDevice(stream *Stream) {
	t.withholdFromDevice(stream, stopReasons[StopForbidden])
}

// withholdFromDevice fails a payload's stream that its device must not get. Its bytes are still collected, to be read by ID.
func (t *transaction) withholdFromDevice(stream *Stream, reason string) {
	t.reportForbiddenReply(stream, reason)
	t.cutOutbound(stream, StateFailed, reason)
	t.setState(stream, StateFailed, reason)
	stream.IsDetached, stream.Connection = true, nil
}

// reportDiscardedReply precedes the cut of a reply that has not arrived whole, if the stream's outcome has been reported without it.
func (t *transaction) reportDiscardedReply(stream *Stream, reason string) {
	if !stream.ID.IsFromSpace() && stream.State.IsOutcome() && stream.In.IsReceiving() {
		event := stream.BuildEvent(EventReplyDiscarded)
		event.Reason = reason
		t.addEvent(event)
	}
}

func (s *Stream) isForInbox() bool { return s.Device == fleet.InboxDevice }
