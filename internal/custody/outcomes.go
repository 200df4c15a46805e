package custody

// MaySend is IsSending, but also true during a conditional cut.
func (o *Outbound) MaySend() bool { return o.IsSending() || o.ExpiredEnd != 0 }

// ReasonSpacecraftRestarted is the reason of a datagram that a restarted spacecraft may have transmitted before.
const ReasonSpacecraftRestarted = "spacecraft_restarted"

// IsRetryable reports whether the stream has failed, all of its bytes are still in custody, and no job resumes it.
func (s *Stream) IsRetryable() bool { return s.IsWholeFailure() && !s.BelongsToJob() }

// IsWholeFailure reports whether a complete upload has failed before any delivery, and still has all of its bytes.
func (s *Stream) IsWholeFailure() bool {
	return s.State == StateFailed && !s.ID.IsFromSpace() && s.Out.Start == 0 && s.Out.Delivered == 0 && s.Out.End == EndFIN
}

// ReasonLifetime is the reason of the traffic whose deadline has passed.
const ReasonLifetime = "lifetime_exceeded"

// ReasonNotInContact is the reason of a refusal by a live-only port rule.
const ReasonNotInContact = "not_in_contact"

// StopReasons has, read-only, the Reason of a stream that each Stop ends.
var StopReasons = [StopCount]string{
	StopCut:         ReasonLifetime,
	StopRefused:     "connection_refused",
	StopReset:       "connection_reset",
	StopUnreachable: "payload_unreachable",
	StopStateLost:   "spacecraft_state_lost",
	StopForbidden:   "forbidden",
}

// ReasonOverridden is the reason of the traffic that a recovery override has ended.
const ReasonOverridden = "recovery_overridden"

// countOverriddenInDoubt returns the inbound bytes that lost commands may have delivered.
func (s *Stream) countOverriddenInDoubt() uint64 {
	if s.In.End == EndFIN {
		return s.In.Saved - s.In.Delivered
	}
	if s.IsForInbox() && s.In.PeerEnd == EndFIN {
		return s.In.PeerSaved - s.In.Delivered
	}
	return UnknownInDoubtBytes
}

// NeedsLink reports whether the link has to serve the stream.
func (s *Stream) NeedsLink() bool { return !s.IsLinkDone && !s.IsHeldByDependency() && !s.IsTentative }

// ReasonFINUnconfirmed is the reason of a delivered stream whose receiver acknowledged every byte and sent its own FIN, but not an ACK of the sender's.
// A socket that was closed and deleted sends the same segments as one whose RST was lost, or whose host has rebooted.
const ReasonFINUnconfirmed = "fin_unconfirmed"

// StopDetail is what the edge adds to a Stop.
type StopDetail struct {
	// IsFINUnacked says that the receiver has not acknowledged the FIN, not even with its RST.
	IsFINUnacked bool `cbor:",omitempty"`
	// IsAborted says that the receiver reset a socket that it had only half-closed.
	IsAborted bool `cbor:",omitempty"`
}
