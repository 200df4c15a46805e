package custody

import (
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// MaxExpiryCount is reached only by that many predecessors, each with an earlier deadline than the one before it. With more, the closest deadlines share an entry.
const MaxExpiryCount = 3

// PredecessorExpiry replaces the stream for which another waits with After, which may be 0. Neither that stream nor any between it and After can be connected after Deadline.
type PredecessorExpiry struct {
	Deadline fleet.Time `cbor:",omitempty"`
	After    uint64     `cbor:",omitempty"`
}

// ConnectWait is what a spacecraft needs, beside Report.After, to decide when it connects a stream.
type ConnectWait struct {
	// Expiries apply to Report.After in turn. Their deadlines ascend, are multiples of DeadlineResolution, and precede the stream's ConnectDeadline. Unused ones are zero.
	Expiries [MaxExpiryCount]PredecessorExpiry `cbor:",omitzero"`
	// Dependency, unless 0, must be delivered first. The streams of one class that name it connect in the order of OrderPosition, which is as in Stream.
	Dependency, OrderPosition uint64 `cbor:",omitempty"`
	IsDependencyDelivered     bool   `cbor:",omitempty"`
}

// IsHeldByDependency reports whether the stream must stay off the link.
func (s *Stream) IsHeldByDependency() bool { return s.Dependency != 0 && !s.IsDependencyReleased }

// GetOrderDependency returns the dependency with which the stream was opened, or 0.
func (s *Stream) GetOrderDependency() uint64 { return cmp.Or(s.Dependency, s.DeliveredDependency) }

// MaxLiveDelay is the longest wait, for the link or for the receiver, after which a stream's client still counts as live.
const MaxLiveDelay = 2 * time.Second

// dialState is part of a Stream.
type dialState struct {
	// IsTentative keeps the stream off the link while its client may have been refused.
	IsTentative bool `cbor:",omitempty"`
	// OpenCallID is the CallID of the Open that created the stream, until it is confirmed or another call repeats the key.
	OpenCallID uint64 `cbor:",omitempty"`
	// OtherDevices have appended to the stream or retried it. Their revocation cancels it, like that of Device.
	OtherDevices []fleet.DeviceID `cbor:",omitempty"`
	// IsUnattended says that the stream has waited or has no client, so that a refused SYN is repeated until the deadline.
	IsUnattended bool `cbor:",omitempty"`
	// IsPortClosed says that the receiver has refused a SYN of an unattended stream.
	IsPortClosed bool `cbor:",omitempty"`
	// IsRetractable says that the latest Attach established the stream, so that no other edge can have used its Connection.
	IsRetractable bool `cbor:",omitempty"`
	// AwaitsAcceptance says that no edge has sent a byte or a FIN on Connection, so that any edge may retract it.
	AwaitsAcceptance bool `cbor:",omitempty"`
	// IsOverridden says that commands which a recovery override lost may have delivered the stream. It is cut, and never opened again.
	IsOverridden bool `cbor:",omitempty"`
	// MayHaveSentMore says that those commands may have delivered bytes beyond Out.Saved, and that no report has excluded it.
	MayHaveSentMore bool `cbor:",omitempty"`
	// MayHaveDeliveredMore says that they, or for the inbox those before a restore, may have delivered bytes beyond In.GetReadLimit.
	MayHaveDeliveredMore bool `cbor:",omitempty"`
}

// HasWaited reports whether the far side opened the stream over MaxLiveDelay before now, which is 0 from a spacecraft's restart until its next pass.
func (s *Stream) HasWaited(now fleet.Time) bool {
	openedAt := s.Spec.ConnectDeadline.Add(-s.Spec.Lifetime)
	return now == 0 || openedAt > 0 && now.Sub(openedAt) > MaxLiveDelay
}

// GetOrderPosition returns the key that orders the connections of one class.
func (s *Stream) GetOrderPosition() uint64 { return cmp.Or(s.OrderPosition, s.ID.Number) }

// ReasonNoQuorum is the reason of a withdrawn stream.
const ReasonNoQuorum = "no_quorum"

// IsUnused reports whether the stream was opened through the API, and no request has used it since.
func (s *Stream) IsUnused() bool {
	return s.IsTentative && !s.IsEstablished && !s.WasAttached && !s.HasDependents
}
