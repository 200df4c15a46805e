package relay

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file fills the idle time of a one-way hop with repeats, because no feedback says what a fade has lost.

const (
	// repeatDelay is the idle time before each round of repeats.
	repeatDelay = 5 * time.Second
	// A repeat and its parity leave this much airtime, for a last command and for its own additional parity rows.
	repeatMarginBytes = 16 * fleet.MaxFrameBytes
	// Up to maxPreemptionRate, new messages and recalls interrupt a repeat. Above it, a segment takes under a third of a second.
	maxPreemptionRate = 200_000
	// maxRepeatRetryCount lets a round end, and the next repeat commands, although no gap between new messages fits a whole part.
	maxRepeatRetryCount = 7
)

// sendRepeat is sendEntry for a one-way hop whose spool has nothing else to transmit.
func (r *Relay) sendRepeat(now time.Duration, remainingBytes int) bool {
	if r.spool.PeekRepeat() == nil && now >= r.nextRepeatAt {
		r.nextRepeatAt = now + repeatDelay
		r.spool.QueueRepeats()
		r.resetLanePermits() // The fade may have lost those too.
	}
	entry := r.spool.PeekRepeat()
	// A span ends as early as on an idle hop, so that the parity of a command does not wait for the repeats.
	if entry == nil || !r.dialer.NeedsMessage(hop.LaneBulk) || r.dialer.IsParityDue(now) {
		return false
	}
	if remainingBytes < 2*len(entry.Segment)+r.dialer.CountParityBytes()+repeatMarginBytes {
		return false
	}
	switch {
	case entry.IsLive && !r.conditions.HasGateway:
	case r.conditions.Rates.Send > maxPreemptionRate:
		r.sendSegments(hop.LaneBulk, entry, remainingBytes)
	case r.dialer.MaySendPreemptible():
		r.sendPreemptibleRepeat(entry, remainingBytes)
	default:
		return false
	}
	r.nextRepeatAt = now + repeatDelay
	r.spool.RemoveRepeat()
	return true
}

// truncatedRepeat is a repeat that continues at firstPartIndex. retryCount counts its attempts without progress.
type truncatedRepeat struct {
	entry                      *segmentcache.Stored
	firstPartIndex, retryCount int
}

// sendPreemptibleRepeat sends an entry in its parts, if it has any, so that a preemption wastes at most one.
func (r *Relay) sendPreemptibleRepeat(entry *segmentcache.Stored, remainingBytes int) {
	source, parts, attempt := r.spool, entry.Parts, truncatedRepeat{entry: entry}
	if len(parts) == 0 {
		parts = []segmentcache.Part{{Segment: entry.Segment}}
	}
	if r.truncated.entry == entry {
		attempt, r.truncated = r.truncated, truncatedRepeat{}
	}
	if attempt.retryCount > 0 && attempt.firstPartIndex == 0 {
		r.resetLanePermits() // Its permit may have been truncated too.
	}
	restoreRepeat := func(messageCount int) {
		if attempt.retryCount++; len(parts)-messageCount > attempt.firstPartIndex {
			attempt.firstPartIndex, attempt.retryCount = len(parts)-messageCount, 0
		}
		if attempt.retryCount <= maxRepeatRetryCount {
			r.truncated = attempt
			source.RestoreRepeat(entry)
		}
	}
	r.dialer.SendPreemptible(hop.Preemption{ResumeMessage: r.sentState.encode(), OnTruncate: restoreRepeat}, func() {
		for _, part := range parts[attempt.firstPartIndex:] {
			r.sendSegments(hop.LaneBulk, &segmentcache.Stored{Entry: segmentcache.Entry{Segment: part.Segment, Pieces: entry.Pieces}, Grant: entry.Grant}, remainingBytes)
		}
	})
}
