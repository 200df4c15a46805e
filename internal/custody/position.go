package custody

import (
	"cmp"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const demotedSequenceOffset = 1 << 62

// GetScheduleSequence orders a customer's streams of one priority for the link: by age, with the demoted ones last.
func (s *Stream) GetScheduleSequence() uint64 {
	if s.DemotedFrom != nil {
		return s.Sequence + demotedSequenceOffset
	}
	return cmp.Or(s.ScheduleSequence, s.Sequence)
}

// Position says how many Bytes the link must carry until the first SavedBytes of stream Number are delivered.
type Position struct {
	Number, Bytes, SavedBytes uint64
	// UnreleasedBytes of the stream are in no spool.
	UnreleasedBytes uint64
	// PendingBytes of the stream still need the link.
	PendingBytes uint64
	// EstimatedPassEnd is the stream's GetBaselinePassEnd.
	EstimatedPassEnd fleet.Time
}

// FollowDependency returns p for a stream that is delivered only after the stream of dependency.
func (p Position) FollowDependency(dependency Position) Position {
	if p.PendingBytes == 0 {
		p.Number = dependency.Number // What one-way passes have carried is known only for streams with pending bytes.
	}
	p.Bytes, p.UnreleasedBytes = max(p.Bytes, dependency.Bytes+p.PendingBytes), p.UnreleasedBytes+dependency.UnreleasedBytes
	return p
}

// CountUnreleasedBytes returns how many outbound bytes are above the send limit. The opening counts as one.
func (s *Stream) CountUnreleasedBytes() uint64 {
	if !s.IsReleased {
		return max(s.Out.Saved, 1)
	}
	return s.Out.Saved - min(s.Out.SendLimit, s.Out.Saved)
}

// GetOnboardWaitStart returns when the oldest undelivered byte was saved, if the stream waits only for its payload, or else 0.
// It is also 0 for a stream that waits for a closed port, which has its own event.
func (s *Stream) GetOnboardWaitStart() fleet.Time {
	extents := s.Out.FindExtents(s.Out.Delivered)
	if len(extents) == 0 || s.State.IsOutcome() || !s.Out.IsSending() || s.Out.CountPendingBytes() > 0 || s.IsPortClosed && s.Out.Delivered == 0 {
		return 0
	}
	return extents[0].Deadline.Add(-s.Spec.Lifetime)
}

// GetBaselinePassEnd returns EstimatedPassEnd, or 0 if the oldest undelivered byte was saved after it, and so cannot have missed that pass.
func (s *Stream) GetBaselinePassEnd() fleet.Time {
	if extents := s.Out.FindExtents(s.Out.Delivered); len(extents) > 0 && extents[0].Deadline.Add(-s.Spec.Lifetime) >= s.EstimatedPassEnd {
		return 0
	}
	return s.EstimatedPassEnd
}
