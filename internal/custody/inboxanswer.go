package custody

// On board, a complete stream to the inbox waits for the inbox's answer even after its payload's connection has ended.
// The ground would otherwise close it without saying whether it has saved every byte.

// ReasonUnconfirmed is the reason of an EventFileExpired whose file may have come down.
const ReasonUnconfirmed = "unconfirmed"

// IsCutBeforeRelease reports whether a stream is finally cut, and its last byte was never released to the link.
func (s *Stream) IsCutBeforeRelease() bool {
	return s.Out.Cut != "" && s.Out.ExpiredEnd == 0 && s.Out.SendLimit < s.Out.Saved
}

// AwaitsInboxAnswer reports, on board, whether a stream to the inbox is complete, and may yet be confirmed.
// That holds beyond its deadline if it was transmitted, because the ground may have saved it in time.
func (s *Stream) AwaitsInboxAnswer() bool {
	return s.Spec.IsToInbox() && s.Out.End == EndFIN && (s.Out.Cut == "" || s.Out.ExpiredEnd != 0) && s.In.IsReceiving()
}

// IsConfirmedByInbox reports, on board, whether the inbox's FIN has arrived.
func (s *Stream) IsConfirmedByInbox() bool { return s.Spec.IsToInbox() && s.In.End == EndFIN }

// outlivesConnection reports whether the inbound direction of a detached stream remains for the leader to take.
func (s *Stream) outlivesConnection() bool {
	return s.AwaitsInboxAnswer() || s.IsConfirmedByInbox() && !s.In.IsCut && s.In.Start == 0
}
