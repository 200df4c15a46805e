package statemachine

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

const reasonDataLost = "data_lost"

// loseBody ends, on the ground, the direction of a stream that needs a body which no replica can read.
func (t *transaction) loseBody(stream *custody.Stream, reference uint64) {
	in, out := &stream.In, &stream.Out
	isNeeded := func(buffer *custody.Buffer, offset uint64) bool {
		return slices.ContainsFunc(buffer.Extents, func(extent custody.Extent) bool { return extent.Index == reference && extent.End > offset })
	}
	reportReply := func() {
		event := stream.BuildEvent(custody.EventReplyDiscarded)
		event.Reason = reasonDataLost
		t.addEvent(event)
	}
	switch isFromSpace := stream.ID.IsFromSpace(); {
	case out.IsSending() && isNeeded(&out.Buffer, out.Durable):
		if isFromSpace {
			reportReply()
		}
		t.cutOutbound(stream, custody.StateFailed, reasonDataLost)
		freeAllBytes(&out.Buffer, t.result)
	case !isNeeded(&in.Buffer, in.Delivered):
	case isFromSpace && !stream.State.IsOutcome():
		t.cutStream(stream, custody.StateFailed, reasonDataLost)
	default:
		reportReply()
		t.cutInbound(stream)
	}
}
