// Package cuttimer decides when a cut stream gets its RST.
package cuttimer

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

type cutPhase uint8

const (
	phaseUncut     cutPhase = iota
	phaseDraining           // the peer has yet to acknowledge the prefix
	phaseLingering          // the peer has the prefix, and may reply
	phaseStopping           // no more bytes may be handed over
)

// Timer follows one stream through the phases of its cut.
type Timer struct {
	timing      *timeouts.Timing
	isOfPayload bool
	// After the prefix of a cut stream, the RST waits until the peer has sent nothing for lingerTimeout, but for no longer than maxLinger.
	lingerTimeout, maxLinger time.Duration
	phase                    cutPhase
	progress                 uint64
	enteredAt, progressedAt  time.Time
	// ReceivedEnd is the end of the bytes that the peer has sent to this edge.
	ReceivedEnd uint64
}

// New returns the timer of a payload's connection if isOfPayload, or else of a device's.
func New(timing *timeouts.Timing, isOfPayload bool) Timer {
	if isOfPayload {
		return Timer{timing: timing, isOfPayload: true, lingerTimeout: timing.PayloadLinger, maxLinger: timing.MaxPayloadLinger}
	}
	return Timer{timing: timing, lingerTimeout: timing.DeviceLinger, maxLinger: timing.DeviceLinger}
}

// isFINPending reports whether the peer has yet to acknowledge a FIN. Custody may commit ReadEnd only after the last byte's ACK.
func isFINPending(status *shard.Status, state tcp.State) bool {
	return status.IsReadableFinal && status.ReadEnd != custody.EndReset && !state.IsFINAcked
}

// mayHaveUnackedFIN reports whether the peer may have read the FIN, and so the whole stream. Only its ACK makes the outcome delivered.
func mayHaveUnackedFIN(status *shard.Status, state tcp.State) bool {
	return status.ReadEnd == custody.EndFIN && state.Acked >= status.Readable && !state.IsFINAcked
}

// isCutTooLate reports whether a payload has acknowledged the FIN of the direction that is cut. Its outcome is
// then delivered, so a RST would destroy the reply without an event. The commit of that ACK ends the cut.
func (c *Timer) isCutTooLate(status *shard.Status, state tcp.State) bool {
	return c.isOfPayload && state.IsFINAcked && !status.IsWriteCut
}

// mayBlockWriter reports whether the peer has sent bytes that are not saved, or may have a zero window.
func (c *Timer) mayBlockWriter(status *shard.Status) bool {
	return !status.IsFINSaved && (c.ReceivedEnd > status.Saved || status.Credit < status.Saved+tunnel.MTU)
}

// ComputeDeadline returns the time and cause of the RST, or the zero time if none is due.
func (c *Timer) ComputeDeadline(now time.Time, status *shard.Status, state tcp.State) (deadline time.Time, cause error) {
	phase := phaseLingering
	switch {
	case status.IsReadCut && !c.isCutTooLate(status, state):
		phase = phaseStopping
	case (!status.IsWriteCut || status.IsUnconfirmed && !status.IsWriteRefused) && status.ReadEnd != custody.EndReset:
		phase = phaseUncut
	case status.HasMore && !status.IsWriteRefused, state.Acked < status.Readable, isFINPending(status, state):
		phase = phaseDraining
	}
	if phase != c.phase {
		c.phase, c.enteredAt, c.progressedAt = phase, now, now
	}
	if progress := status.Saved + status.Readable + state.Acked; progress != c.progress {
		c.progress, c.progressedAt = progress, now
	}
	switch {
	case phase == phaseStopping && state.Acked >= state.Sent && !mayHaveUnackedFIN(status, state):
		return now, shard.ErrCut
	case phase == phaseStopping:
		return c.enteredAt.Add(c.timing.CutACKTimeout), shard.ErrCut
	case phase == phaseLingering && status.IsFINSaved:
		return now, nil
	case phase == phaseLingering:
		return c.enteredAt.Add(min(c.progressedAt.Sub(c.enteredAt)+c.lingerTimeout, c.maxLinger)), nil
	case phase == phaseDraining && status.IsWriteCut && state.Acked < status.Readable && c.mayBlockWriter(status):
		return c.progressedAt.Add(c.timing.BlockedWriterTimeout), tcp.ErrTimeout
	default:
		return time.Time{}, nil
	}
}
