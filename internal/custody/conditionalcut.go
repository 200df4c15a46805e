package custody

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// This file handles released bytes whose deadline passes before the peer's report on them arrives. They may have arrived
// in time, so the cut is conditional: the peer ignores it if it has no use for them any more, and its report then revokes the cut.
// Meanwhile later bytes are saved and kept, but not transmitted.

// cutConditionally frees the expired outbound bytes. It returns false, and changes nothing, if the cut must be unconditional.
func (t *transaction) cutConditionally(stream *Stream) bool {
	out := &stream.Out
	expiredEnd := out.findExpiredEnd(t.now)
	if expiredEnd == 0 || expiredEnd > out.SendLimit || stream.IsRetained || !out.MaySend() {
		return false
	}
	if !t.isGroundReply(stream) { // The state and reason of a payload's stream describe its other direction.
		t.cutOutbound(stream, StateExpired, reasonLifetime)
	} else if out.ExpiredEnd == 0 {
		event := t.buildReplyEvent(stream)
		event.Kind, event.Reason = EventKind(StateUnconfirmed), reasonLifetime
		t.addEvent(event)
	}
	out.Cut, out.ExpiredEnd = StateExpired, expiredEnd
	out.freeBytesBelow(expiredEnd, t.result)
	return true
}

// isGroundReply reports whether the outbound direction is a device's reply on a payload's stream.
func (m *Machine) isGroundReply(stream *Stream) bool { return !m.isOnBoard && stream.ID.IsFromSpace() }

// reportConditionalExpiry follows each change of a stream whose cut was conditional, and reports a device's reply once the cut is final.
func (t *transaction) reportConditionalExpiry(stream *Stream) {
	if out := &stream.Out; t.isGroundReply(stream) && out.ExpiredEnd == 0 && out.Cut != "" {
		if out.Stop != StopNone || !stream.In.IsCut { // Otherwise the whole stream was cut before the spacecraft's report.
			t.addEvent(t.buildReplyEvent(stream))
		}
		out.freeAllBytes(t.result)
	}
}

// buildReplyEvent returns the reply_expired event of a device's reply, which is being cut.
func (t *transaction) buildReplyEvent(stream *Stream) Event {
	event := stream.BuildEvent(EventReplyExpired)
	if out := &stream.Out; out.Stop == StopNone {
		event.InDoubtBytes = max(event.InDoubtBytes, out.SendLimit-out.Delivered)
	}
	return event
}

// markReplyInDoubt counts the released bytes of a device's reply that is cut, until the spacecraft reports how its delivery ended.
func (t *transaction) markReplyInDoubt(stream *Stream) {
	if out := &stream.Out; t.isGroundReply(stream) && out.Cut != "" && out.Stop == StopNone {
		out.InDoubtBytes = out.SendLimit - out.Delivered
	}
}

// PostponesReset reports whether a local connection whose writes are cut must stay open: the
// stream may yet be settled as delivered, or its reply has expired while the payload's bytes are still to come.
func (m *Machine) PostponesReset(stream *Stream) bool {
	return stream.State == StateUnconfirmed || m.isGroundReply(stream) && stream.Out.Cut == StateExpired && stream.In.IsReceiving()
}

// findExpiredEnd returns the end of the leading extents that are due at now, or 0.
func (b *Buffer) findExpiredEnd(now fleet.Time) (end uint64) {
	for _, extent := range b.Extents {
		if !isDue(extent.Deadline, now) || IsRelativeDeadline(extent.Deadline) {
			break
		}
		end = extent.End
	}
	return end
}

// MaySend is IsSending, but also true during a conditional cut.
func (o *Outbound) MaySend() bool { return o.IsSending() || o.ExpiredEnd != 0 }

// resolveConditionalCut revokes the cut, or makes it unconditional, once Delivered or Stop decides that.
func (o *Outbound) resolveConditionalCut() {
	switch {
	case o.ExpiredEnd == 0:
	case o.Delivered >= o.ExpiredEnd:
		o.Cut, o.ExpiredEnd = "", 0
	case o.Stop != StopNone:
		o.ExpiredEnd = 0
	}
}

// requiresCut reports whether a receiver must obey IsCut. Its own reports have deliveredEnd as Delivered.
func (r *Report) requiresCut(deliveredEnd uint64) bool {
	return r.IsCut && (r.ExpiredEnd == 0 || deliveredEnd < r.ExpiredEnd)
}
