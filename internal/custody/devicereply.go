package custody

// This file reports, on the ground, the acknowledged bytes of a device's reply that will not be delivered.
// The outcome of a payload's stream describes only its other direction. The bytes stay readable until their deadline.

func (t *transaction) hasUndeliveredReply(stream *Stream) bool {
	return t.isGroundReply(stream) && !stream.isForInbox() && stream.Out.Delivered < stream.Out.Saved
}

// reportForbiddenReply precedes a cut by the gateways. reportConditionalExpiry reports a reply whose cut was conditional.
func (t *transaction) reportForbiddenReply(stream *Stream, reason string) {
	if t.hasUndeliveredReply(stream) && stream.Out.IsSending() {
		event := t.buildReplyEvent(stream)
		event.Kind, event.Reason = EventReplyDiscarded, reason
		t.addEvent(event)
	}
}

// reportStoppedReply follows each change of a stream that could send before it. expireOutbound reports the bytes of a StopCut.
func (t *transaction) reportStoppedReply(stream *Stream) {
	if out := &stream.Out; t.hasUndeliveredReply(stream) && out.Cut == "" && out.Stop != StopNone && out.Stop != StopCut {
		event := t.buildReplyEvent(stream)
		if event.Reason = stopReasons[out.Stop]; out.Stop != StopStateLost {
			event.Kind = EventReplyDiscarded
		}
		t.addEvent(event)
	}
}
