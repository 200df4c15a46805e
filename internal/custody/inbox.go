package custody

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// IsForInbox reports whether the stream's recipient is the inbox.
func (s *Stream) IsForInbox() bool { return s.Device == fleet.InboxDevice }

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

// InboxSchedule has the fields of protocol.OutboxHeader with these names.
type InboxSchedule struct {
	NewestAt int64         `cbor:",omitempty"`
	Lifetime time.Duration `cbor:",omitempty"`
}

// IsToInbox reports whether a payload has opened the stream to fleet.InboxAddress.
func (s *Spec) IsToInbox() bool { return s.DeviceAddress.Addr() == fleet.InboxAddress }
