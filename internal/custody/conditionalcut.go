package custody

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// This file handles released bytes whose deadline passes before the peer's report on them arrives. They may have arrived
// in time, so the cut is conditional: the peer ignores it if it has no use for them any more, and its report then revokes the cut.
// Meanwhile later bytes are saved and kept, but not transmitted.

// cutConditionally frees the expired outbound bytes. It returns false, and changes nothing, if the cut must be unconditional.
func (t *transaction) cutConditionally(stream *Stream) bool {
	out := &stream.Out
	expiredEnd := out.findExpiredEnd(t.now)
	isGroundReply := !t.isOnBoard && stream.ID.IsFromSpace()
	if t.revision < 2 || expiredEnd == 0 || expiredEnd > out.SendLimit || stream.IsRetained || isGroundReply || !out.MaySend() {
		return false
	}
	t.cutOutbound(stream, StateExpired, reasonLifetime)
	out.ExpiredEnd = expiredEnd
	out.freeBytesBelow(expiredEnd, t.result)
	return true
}

// findExpiredEnd returns the end of the leading extents that are due at now, or 0.
func (b *Buffer) findExpiredEnd(now fleet.Time) (end uint64) {
	for _, extent := range b.Extents {
		if !isDue(extent.Deadline, now) || isRelativeDeadline(extent.Deadline) {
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
