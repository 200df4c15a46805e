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

// isRefill reports whether the bytes at offset are a refill, or complete an opening that had fewer than custody.OpeningBytes.
func (o *outbox) isRefill(c *cursor, offset uint64) bool {
	return o.spoolEnd != 0 && !c.needsOpening() && offset < max(c.refillEnd, custody.OpeningBytes) &&
		c.view.SendEnd > c.departed+custody.OpeningBytes && !c.view.IsPaused
}
