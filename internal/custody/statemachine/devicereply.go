package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// This file reports, on the ground, the acknowledged bytes of a device's reply that will not be delivered.
// The outcome of a payload's stream describes only its other direction. The bytes stay readable until their deadline.

func (t *transaction) hasUndeliveredReply(stream *custody.Stream) bool {
	return t.isGroundReply(stream) && !stream.IsForInbox() && stream.Out.Delivered < stream.Out.Saved
}

// reportForbiddenReply precedes a cut by the gateways. reportConditionalExpiry reports a reply whose cut was conditional.
func (t *transaction) reportForbiddenReply(stream *custody.Stream, reason string) {
	if t.hasUndeliveredReply(stream) && stream.Out.IsSending() {
		event := t.buildReplyEvent(stream)
		event.Kind, event.Reason = custody.EventReplyDiscarded, reason
		t.addEvent(event)
	}
}

// reportStoppedReply follows each change of a stream that could send before it. expireOutbound reports the bytes of a StopCut.
func (t *transaction) reportStoppedReply(stream *custody.Stream) {
	if out := &stream.Out; t.hasUndeliveredReply(stream) && out.Cut == "" && out.Stop != custody.StopNone && out.Stop != custody.StopCut {
		event := t.buildReplyEvent(stream)
		if event.Reason = custody.StopReasons[out.Stop]; out.Stop != custody.StopStateLost {
			event.Kind = custody.EventReplyDiscarded
		}
		t.addEvent(event)
	}
}
