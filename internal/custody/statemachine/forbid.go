package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file ends, on the ground, the streams that the registry does not permit. Their acknowledged bytes are collected or reported.

// forbidStream cuts a stream whose payload its customer has lost. Saved bytes stay readable in both directions.
func (t *transaction) forbidStream(stream *custody.Stream) {
	reason := custody.StopReasons[custody.StopForbidden]
	t.reportForbiddenReply(stream, reason)
	t.cutOutbound(stream, custody.StateFailed, reason)
	t.reportDiscardedReply(stream, reason)
	if stream.ID.IsFromSpace() && stream.In.IsReceiving() {
		t.setState(stream, custody.StateFailed, reason)
	}
	endInboundEarly(&stream.In)
}

// endLink is forbidStream without the wait for a report. Every transmitted byte that is not delivered stays in doubt.
func (t *transaction) endLink(stream *custody.Stream) {
	t.forbidStream(stream)
	if out := &stream.Out; stream.ID.IsFromSpace() {
		t.forbidDevice(stream)
	} else if out.Stop == custody.StopNone {
		out.Stop, out.InDoubtBytes = custody.StopForbidden, out.SendLimit-out.Delivered
		t.setState(stream, custody.StateFailed, custody.StopReasons[custody.StopForbidden])
	}
	stream.IsLinkDone = true
}

func (t *transaction) forbidDevice(stream *custody.Stream) {
	t.withholdFromDevice(stream, custody.StopReasons[custody.StopForbidden])
}

// withholdFromDevice fails a payload's stream that its device must not get. Its bytes are still collected, to be read by ID.
func (t *transaction) withholdFromDevice(stream *custody.Stream, reason string) {
	t.reportForbiddenReply(stream, reason)
	t.cutOutbound(stream, custody.StateFailed, reason)
	t.setState(stream, custody.StateFailed, reason)
	stream.IsDetached, stream.Connection = true, nil
}

// reportDiscardedReply precedes the cut of a reply that has not arrived whole, if the stream's outcome has been reported without it.
func (t *transaction) reportDiscardedReply(stream *custody.Stream, reason string) {
	if !stream.ID.IsFromSpace() && stream.State.IsOutcome() && stream.In.IsReceiving() {
		event := stream.BuildEvent(custody.EventReplyDiscarded)
		event.Reason = reason
		t.addEvent(event)
	}
}
