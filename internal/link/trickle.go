package link

import "github.com/kovarra-orbital/passvpn/internal/custody"

// This file supplies, on the ground, the bytes that a spacecraft's edge holds back and trickles, so that a server does not time out on a paused upload.

// scheduleRefill gives the next bytes of a stream that is on board the turn of a small stream, once for each cursor.
// So each pass, and each new backlog, refills the held bytes.
func (o *outbox) scheduleRefill(c *cursor) {
	if o.spoolEnd != 0 && c.refillEnd == 0 && c.view.Report.Spec == nil && c.next == c.view.SendStart {
		c.refillEnd = c.next + custody.HoldBackBytes
	}
}

// extendFirstRefill follows a write to a stream that the payload may have connected before its opening was whole. Too little of an opening can be held for a missed pass.
func (o *outbox) extendFirstRefill(c *cursor) {
	if o.spoolEnd != 0 && !c.needsOpening() && c.next < custody.OpeningBytes {
		c.refillEnd = custody.OpeningBytes + custody.HoldBackBytes
	}
}

// resetStaleRefill forgets, once, a refill whose bytes were already on board, because the last pass ended before their report.
func (c *cursor) resetStaleRefill(view *custody.LinkStream) (isReset bool) {
	if isReset = !c.hasResetRefill && c.refillEnd != 0 && view.SendStart > c.next; isReset {
		c.refillEnd, c.hasResetRefill = 0, true
	}
	return isReset
}

// isRefill reports whether the bytes at offset are a refill, or complete an opening that had fewer than custody.OpeningBytes.
func (o *outbox) isRefill(c *cursor, offset uint64) bool {
	return o.spoolEnd != 0 && !c.needsOpening() && offset < max(c.refillEnd, custody.OpeningBytes) &&
		c.view.SendEnd > c.departed+custody.OpeningBytes && !c.view.IsPaused
}

// withholdLastByte keeps the last byte of a steady upload out of a contact that may end before its next write.
// The spacecraft then sees a backlog, as it does for a sender that is faster than the uplink, and holds bytes back.
func (s *stager) withholdLastByte(number uint64, view *custody.LinkStream) *custody.LinkStream {
	if view == nil || view.NextWriteBy <= s.contact.End && !s.ground.uploadRuns.isWriteAwaited(number) || view.SendStart == view.SendEnd {
		return view
	}
	if c := s.outbox.cursors[number]; c != nil && c.requested >= view.SendEnd {
		return view
	}
	shortened := *view
	shortened.SendEnd, shortened.SendLimit = view.SendEnd-1, min(view.SendLimit, view.SendEnd-1)
	return &shortened
}
