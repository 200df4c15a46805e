package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file handles released bytes whose deadline passes before the peer's report on them arrives. They may have arrived
// in time, so the cut is conditional: the peer ignores it if it has no use for them any more, and its report then revokes the cut.
// Meanwhile later bytes are saved and transmitted, because a one-way pass brings no report.

// cutConditionally frees the expired outbound bytes. It returns false, and changes nothing, if the cut must be unconditional.
func (t *transaction) cutConditionally(stream *custody.Stream) bool {
	out := &stream.Out
	expiredEnd := findExpiredEnd(&out.Buffer, t.now)
	if expiredEnd == 0 || expiredEnd > out.SendLimit || stream.IsRetained || !out.MaySend() {
		return false
	}
	if !t.isGroundReply(stream) { // The state and reason of a payload's stream describe its other direction.
		t.cutOutbound(stream, custody.StateExpired, custody.ReasonLifetime)
	} else if out.ExpiredEnd == 0 {
		event := t.buildReplyEvent(stream)
		event.Kind, event.Reason = custody.EventKind(custody.StateUnconfirmed), custody.ReasonLifetime
		t.addEvent(event)
	}
	out.Cut, out.ExpiredEnd = custody.StateExpired, expiredEnd
	freeBytesBelow(&out.Buffer, expiredEnd, t.result)
	return true
}

func extendRelease(stream *custody.Stream, limit uint64) {
	if out := &stream.Out; stream.IsReleased && out.MaySend() {
		out.SendLimit = max(out.SendLimit, min(limit, out.Saved))
	}
}

// isGroundReply reports whether the outbound direction is a device's reply on a payload's stream.
func (m *Machine) isGroundReply(stream *custody.Stream) bool {
	return !m.isOnBoard && stream.ID.IsFromSpace()
}

// reportConditionalExpiry follows each change of a stream whose cut was conditional, and reports a device's reply once the cut is final.
func (t *transaction) reportConditionalExpiry(stream *custody.Stream) {
	if out := &stream.Out; t.isGroundReply(stream) && out.ExpiredEnd == 0 && out.Cut != "" {
		if out.Stop != custody.StopNone || !stream.In.IsCut { // Otherwise the whole stream was cut before the spacecraft's report.
			t.addEvent(t.buildReplyEvent(stream))
		}
		freeAllBytes(&out.Buffer, t.result)
	}
}

// buildReplyEvent returns the reply_expired event of a device's reply, which is being cut.
func (t *transaction) buildReplyEvent(stream *custody.Stream) custody.Event {
	event := stream.BuildEvent(custody.EventReplyExpired)
	if out := &stream.Out; out.Stop == custody.StopNone {
		event.InDoubtBytes = max(event.InDoubtBytes, out.SendLimit-out.Delivered)
	}
	return event
}

// markReplyInDoubt counts the released bytes of a device's reply that is cut, until the spacecraft reports how its delivery ended.
func (t *transaction) markReplyInDoubt(stream *custody.Stream) {
	if out := &stream.Out; t.isGroundReply(stream) && out.Cut != "" && out.Stop == custody.StopNone {
		out.InDoubtBytes = out.SendLimit - out.Delivered
	}
}

// PostponesReset reports whether a local connection whose writes are cut must stay open: the
// stream may yet be settled as delivered, or its reply has expired while the payload's bytes are still to come.
func (m *Machine) PostponesReset(stream *custody.Stream) bool {
	return stream.State == custody.StateUnconfirmed || m.isGroundReply(stream) && stream.Out.Cut == custody.StateExpired && stream.In.IsReceiving()
}

// findExpiredEnd returns the end of the leading extents that are due at now, or 0.
func findExpiredEnd(b *custody.Buffer, now fleet.Time) (end uint64) {
	for _, extent := range b.Extents {
		if !custody.IsDue(extent.Deadline, now) || custody.IsRelativeDeadline(extent.Deadline) {
			break
		}
		end = extent.End
	}
	return end
}

// resolveConditionalCut revokes the cut, or makes it unconditional, once Delivered or Stop decides that.
func resolveConditionalCut(o *custody.Outbound) {
	switch {
	case o.ExpiredEnd == 0:
	case o.Delivered >= o.ExpiredEnd:
		o.Cut, o.ExpiredEnd = "", 0
	case o.Stop != custody.StopNone:
		o.ExpiredEnd = 0
	}
}

// requiresCut reports whether a receiver must obey IsCut. Its own reports have deliveredEnd as Delivered.
func requiresCut(r *custody.Report, deliveredEnd uint64) bool {
	return r.IsCut && (r.ExpiredEnd == 0 || deliveredEnd < r.ExpiredEnd)
}
