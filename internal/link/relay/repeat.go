package relay

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file fills the idle time of a one-way hop with repeats, because no feedback says what a fade has lost.

const (
	// repeatDelay separates two rounds of repeats.
	repeatDelay = 5 * time.Second
	// A repeat needs a gap between new messages of minGapTime, for their parity, plus the airtime of one of its parts.
	minGapTime = 500 * time.Millisecond
	// After maxWritingTime without one, repeats go first for repeatTurnTime, or that gap if it is longer.
	maxWritingTime = 2 * time.Second
	repeatTurnTime = 6 * time.Second
	// A repeat that cannot be interrupted, and its parity, leave this much airtime, for a last command and for its own additional parity rows.
	repeatMarginBytes = 16 * fleet.MaxFrameBytes
	// Up to maxPreemptionRate, new messages and revocations interrupt a repeat. Above it, a segment takes under a third of a second.
	maxPreemptionRate = 200_000
)

// sendRepeat is sendEntry for a one-way hop whose spool has nothing else to transmit.
func (r *Relay) sendRepeat(now time.Duration, remainingBytes int) bool {
	if r.spool.PeekRepeat() == nil && now >= r.nextRepeatAt {
		r.nextRepeatAt = now + repeatDelay
		r.spool.QueueRepeats()
		r.resetLanePermits() // The fade may have lost those too.
	}
	entry := r.spool.PeekRepeat()
	if entry == nil && r.dialer.CountQueuedBytes() == 0 {
		r.turns.end = min(r.turns.end, now)
	}
	// A span ends as early as on an idle hop, so that the parity of a command does not wait for the repeats. In a turn, the next write would discard theirs.
	if entry == nil || !r.dialer.NeedsMessage(hop.LaneBulk) || r.dialer.IsParityDue(now) && now >= r.turns.end {
		return false
	}
	isPreemptible := r.conditions.Rates.Send <= maxPreemptionRate
	if remainingBytes <= 0 || !isPreemptible && remainingBytes < 2*len(entry.Segment)+r.dialer.CountParityBytes()+repeatMarginBytes {
		return false
	}
	switch {
	case entry.IsLive && !r.conditions.HasGateway:
	case !isPreemptible:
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

// repeatTurns shares an idle one-way hop between repeats and frequent small writes.
type repeatTurns struct {
	// The writes from firstWriteAt to lastWriteAt left no gap for a repeat.
	firstWriteAt, lastWriteAt time.Duration
	// Until end, only expedited and large streams go before the repeats.
	end time.Duration
	// sessionSegments would have interrupted them.
	sessionSegments [][]byte
}

// recordWrite follows each new entry of a one-way hop.
func (r *Relay) recordWrite(now time.Duration, written *segmentcache.Stored) {
	t, repeat := &r.turns, r.spool.PeekRepeat()
	if repeat == nil || r.conditions.Rates.Send > maxPreemptionRate {
		return
	}
	gapTime := minGapTime + r.conditions.Rates.Send.ComputeTime(len(repeat.Segment)/max(len(repeat.Parts), 1)+fleet.MaxFrameBytes)
	if !written.IsSmall || r.spool.Peek() != nil || now > t.lastWriteAt+gapTime { // A backlog leaves nothing to repeats.
		t.firstWriteAt = now
	}
	if t.lastWriteAt = now; now >= max(t.firstWriteAt, t.end)+maxWritingTime {
		t.end = now + max(repeatTurnTime, gapTime)
	}
}

// isRepeatDue reports whether a one-way hop sends a repeat instead of next, which may be nil.
func (r *Relay) isRepeatDue(now time.Duration, next *segmentcache.Stored) bool {
	return next == nil || now < r.turns.end && next.IsSmall && next.Priority != fleet.PriorityExpedited
}

// advanceTurn ends a turn of repeats that would keep a write until LOS, and sends the session's segments that have waited for its end.
func (r *Relay) advanceTurn(now time.Duration, remainingBytes int) {
	t := &r.turns
	if remainingBytes <= r.conditions.Rates.Send.CountBytes(repeatTurnTime) {
		t.end = min(t.end, now)
	}
	if now >= t.end {
		for _, segment := range t.sessionSegments {
			r.dialer.Send(hop.LaneControl, []byte{KindSession}, segment)
		}
		t.sessionSegments = nil
	}
}

// truncatedRepeat is a repeat that continues at firstPartIndex. isStalled says that its last attempt completed no part.
type truncatedRepeat struct {
	entry          *segmentcache.Stored
	firstPartIndex int
	isStalled      bool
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
	if attempt.isStalled && attempt.firstPartIndex == 0 {
		r.resetLanePermits() // Its permit may have been truncated too.
	}
	restoreRepeat := func(messageCount int) {
		nextIndex := max(len(parts)-messageCount, attempt.firstPartIndex)
		r.truncated = truncatedRepeat{entry, nextIndex, nextIndex == attempt.firstPartIndex}
		source.RestoreRepeat(entry)
	}
	r.dialer.SendPreemptible(hop.Preemption{ResumeMessage: r.sentState.encode(), OnTruncate: restoreRepeat}, func() {
		for _, part := range parts[attempt.firstPartIndex:] {
			r.sendSegments(hop.LaneBulk, &segmentcache.Stored{Entry: segmentcache.Entry{Segment: part.Segment, Pieces: entry.Pieces}, Grant: entry.Grant}, remainingBytes)
		}
	})
}
