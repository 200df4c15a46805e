package statemachine

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func raiseReadLimit(s *custody.Stream, limit uint64) {
	if s.In.IsReceiving() && (s.IsEstablished || s.IsForInbox()) {
		s.In.ReadLimit = max(s.In.ReadLimit, limit)
	}
}

// endInboundEarly ends the direction with a RST after the bytes saved so far, unless it has ended.
func endInboundEarly(i *custody.Inbound) {
	if i.End == custody.EndNone {
		i.End = custody.EndReset
	}
}

// isFinished reports whether the record remains only as history.
func isFinished(s *custody.Stream) bool {
	return s.IsLinkDone && s.State.IsOutcome() && !hasConnection(s) &&
		s.Out.CountHeldBytes() == 0 && s.In.CountHeldBytes() == 0
}

func hasConnection(s *custody.Stream) bool { return s.Connection != nil && !s.IsDetached }

// GetHoldBackBytes returns how many received bytes of a stream this side's edge may hold until more arrive.
func (m *Machine) GetHoldBackBytes(stream *custody.Stream) uint64 {
	if m.isOnBoard {
		return custody.ComputeHoldBackBytes(stream.Spec.Lifetime)
	}
	return 0
}
