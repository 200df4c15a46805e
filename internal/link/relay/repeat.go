package relay

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/spool"
)

// This file fills the idle time of a one-way hop with repeats, because no feedback says what a fade has lost.

const (
	// repeatDelay is the idle time before each round of repeats.
	repeatDelay = 5 * time.Second
	// A repeat and its parity leave this much of a repeat window, for a last command and for its own additional parity rows.
	repeatMarginBytes = 16 * fleet.MaxFrameBytes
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
	if !r.hasRepeatTime(2*len(entry.Segment) + r.dialer.CountParityBytes() + repeatMarginBytes) {
		return false
	}
	if !entry.IsLive || r.conditions.HasGateway {
		r.sendSegments(hop.LaneBulk, entry, remainingBytes)
	}
	r.nextRepeatAt = now + repeatDelay
	r.spool.RemoveRepeat()
	return true
}

// hasRepeatTime reports whether byteCount bytes can be transmitted within the current repeat window.
func (r *Relay) hasRepeatTime(byteCount int) bool {
	start := r.conditions.ClusterTime
	return slices.ContainsFunc(r.leader.repeatWindows, func(window spool.Window) bool {
		return start >= window.Start && start.Add(r.conditions.Rates.Send.ComputeTime(byteCount)) < window.End
	})
}
