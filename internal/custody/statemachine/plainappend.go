package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// Most commands on the ground add a few bytes to a stream that already waits for the link. Such a plain
// append changes no state and no index key, so it skips updateStream. Every test of this package compares the two.

// isPlainAppend reports whether write only extends the backlog of stream.
func (t *transaction) isPlainAppend(stream *custody.Stream, write *custody.Append) bool {
	out := &stream.Out
	return !t.isOnBoard && t.bodyBytes > 0 && *write == custody.Append{Offset: out.Saved} && !stream.ID.IsFromSpace() && !stream.State.IsOutcome() &&
		!stream.IsTentative && !stream.IsAbandoned && stream.DemotedFrom == nil && !stream.IsLinkDone &&
		out.End == custody.EndNone && out.DeferredStop == custody.StopNone && !out.IsHashed && out.Hash == 0 && out.CountPendingBytes() > 0 && out.Delivered < out.Saved &&
		// The first extent's deadline precedes the idle deadline, so the stream keeps its key in the index of deadlines.
		len(out.Extents) > 0 && out.GetDeadline() <= min(stream.ActiveAt, t.now).Add(stream.Spec.Lifetime)
}

func (t *transaction) applyPlainAppend(stream *custody.Stream) {
	t.saveBody(stream, &stream.Out.Buffer, stream.Out.Saved)
	usage := t.queue.GetCustomerUsage(stream.Spec.Customer)
	usage.OutboundExtentCount, usage.OutboundBytes = usage.OutboundExtentCount+1, usage.OutboundBytes+int64(t.bodyBytes)
	usage.AddPending(stream.Spec.Priority, int64(t.bodyBytes))
	t.result.HasAppended, t.result.IsPlainAppend, t.result.Changed = true, true, append(t.result.Changed, stream.ID.Number)
}
