package frozen

import "slices"

const reasonDataLost = "data_lost"

// losePayload ends, on the ground, the direction of a stream that needs a payload which no replica can read.
func (t *transaction) losePayload(stream *Stream, reference uint64) {
	in, out := &stream.In, &stream.Out
	isNeeded := func(buffer *Buffer, offset uint64) bool {
		return slices.ContainsFunc(buffer.Extents, func(extent Extent) bool { return extent.Index == reference && extent.End > offset })
	}
	reportReply := func() {
		event := stream.BuildEvent(EventReplyDiscarded)
		event.Reason = reasonDataLost
		t.addEvent(event)
	}
	switch isFromSpace := stream.ID.IsFromSpace(); {
	case out.IsSending() && isNeeded(&out.Buffer, out.Durable):
		if isFromSpace {
			reportReply()
		}
		t.cutOutbound(stream, StateFailed, reasonDataLost)
		out.freeAllBytes(t.result)
	case !isNeeded(&in.Buffer, in.Delivered):
	case isFromSpace && !stream.State.IsOutcome():
		t.cutStream(stream, StateFailed, reasonDataLost)
	default:
		reportReply()
		t.cutInbound(stream)
	}
}
