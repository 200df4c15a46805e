package custody

import (
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file has the operations on Command.Stream.

// Append saves the entry's body at Offset of the outbound direction, then the FIN if IsFIN.
type Append struct {
	Offset uint64
	IsFIN  bool `cbor:",omitempty"`
	// IsRefused instead ends the direction with a RST after the bytes that are already saved.
	IsRefused bool `cbor:",omitempty"`
	// For a stream with Out.IsHashed, these are the hashes of the sender's bytes up to Offset and up to the body's end.
	// A difference gives FailureMismatch, and the body is saved only if it starts at Out.Saved.
	StartHash, EndHash uint64 `cbor:",omitempty"`
	// WriterDevice, unless 0, is the device that makes the request. It need not have opened the stream.
	WriterDevice fleet.DeviceID `cbor:",omitempty"`
}

// Release raises the send limit. BootID and Process are those of the current PeerBoot.
type Release struct {
	Limit, BootID uint64
	Process       uint64 `cbor:",omitempty"`
	// GroundEpoch is that of PeerBoot.
	GroundEpoch uint64 `cbor:",omitempty"`
	// StagedUntil, unless 0, is the end of the contact in whose spool the bytes will wait.
	StagedUntil fleet.Time `cbor:",omitempty"`
	// SliceLength is as in Expire.
	SliceLength int `cbor:",omitempty"`
}

// ExtendRelease raises the send limit of a released stream, also past a conditional cut, which stops a Release.
type ExtendRelease struct{ Limit uint64 }

// Receive saves the entry's body at Offset of the inbound direction.
type Receive struct{ Offset uint64 }

// MarkDelivered records what the local receiver has acknowledged.
type MarkDelivered struct {
	Offset     uint64
	IsComplete bool `cbor:",omitempty"`
	// OverdueAt, unless 0, says that Offset answers Machine.GetProgressRequest, which returned this value.
	OverdueAt fleet.Time `cbor:",omitempty"`
}

// RaiseReadLimit sets a new Inbound.ReadLimit.
type RaiseReadLimit struct{ Limit uint64 }

// Confirm says that the client of a tentative stream was not refused.
type Confirm struct{}

// OrderByFirstUse sets IsOrderedByFirstUse of a stream that is still tentative.
type OrderByFirstUse struct{}

// Attach raises the stream's owner epoch, and saves Connection unless it is nil.
type Attach struct {
	Connection    []byte `cbor:",omitempty"`
	IsEstablished bool   `cbor:",omitempty"`
	// AwaitsAcceptance says that the receiver gets no byte and no FIN before an Attach with IsEstablished and without this flag.
	AwaitsAcceptance bool `cbor:",omitempty"`
	// BootID, on board, is the boot of an edge that takes the stream over.
	BootID uint64 `cbor:",omitempty"`
	// After, if not 0, is the number of a stream that must be established. Otherwise the result is FailureConflict.
	After uint64 `cbor:",omitempty"`
	// IsPortClosed says that the local receiver refused a SYN, which the edge repeats.
	IsPortClosed bool `cbor:",omitempty"`
	// IsRetracted says that no edge has sent a byte or a FIN on Connection, or ever will.
	IsRetracted bool `cbor:",omitempty"`
	// AlsoRetracted has the numbers of further streams of which that is true, on board.
	AlsoRetracted []uint64 `cbor:",omitempty"`
}

// Detach records the end of the local connection.
type Detach struct {
	Stop            Stop
	Delivered, Sent uint64
	StopDetail      StopDetail `cbor:",omitzero"`
	// IsRefusal makes the command do nothing if an edge has attached to the stream since it was opened.
	// Otherwise a connection becomes IsRefused instead of IsDetached.
	IsRefusal bool `cbor:",omitempty"`
	// IsInContact is set by the leader if the spacecraft has a route.
	IsInContact bool `cbor:",omitempty"`
	// OmitsEvent is set by the leader with IsRefusal. A stream that becomes IsRefused then gets no event, because no listing has it.
	OmitsEvent bool `cbor:",omitempty"`
}

// SaveDeadlines adds the peer's marks to Inbound.PeerDeadlines.
type SaveDeadlines struct{ Marks []DeadlineMark }

// SetPriority changes the priority of a stream's remaining bytes.
type SetPriority struct {
	Priority fleet.Priority
	// RequestID, unless 0, identifies the client's request. Its repeats have no effect.
	RequestID uint64 `cbor:",omitempty"`
	// RequestedAt is as in Retry.
	RequestedAt fleet.Time `cbor:",omitempty"`
}

// Retry moves the bytes of a failed stream to a new one.
type Retry struct {
	// RequestedAt, unless 0, is when a gateway got the request. Before the stream's ChangeRefusedAt, it gives FailureSuperseded.
	RequestedAt fleet.Time `cbor:",omitempty"`
	// IgnoresDependency is set if a job has sent the bytes of the stream's Dependency in later streams.
	IgnoresDependency bool `cbor:",omitempty"`
	// WriterDevice is as in Append.
	WriterDevice fleet.DeviceID `cbor:",omitempty"`
}

// RefuseChange records that a Retry or SetPriority was refused.
type RefuseChange struct{}

// Cancel cuts a stream in both directions.
type Cancel struct {
	// Reason is that of the event.
	Reason string `cbor:",omitempty"`
	// Condition, unless nil, gives FailureConflict if it does not hold.
	Condition *CancelCondition `cbor:",omitempty"`
}

// Abandon records that an upload's client has gone. Unlike after Detach, it can resume.
type Abandon struct {
	// RequestID identifies the sender's attachment for the leader.
	RequestID uint64 `cbor:",omitempty"`
	// WriterEnd, unless nil, is the end of the bytes that the sender has written.
	WriterEnd *uint64 `cbor:",omitempty"`
}

// Resume undoes Abandon, for a client that is back but has no byte to append yet.
type Resume struct{}

// Lose fails a stream whose bytes a spacecraft cannot read from its disk.
type Lose struct{}

// LosePayload names, by Extent.Index, an entry's body that no gateway can read. testdata/command.golden pins the name of this type.
type LosePayload struct{ Index uint64 }

// Forbid fails a stream that its customer may not have.
type Forbid struct{}

// ForbidDevice fails a payload's stream, but continues to collect its bytes.
type ForbidDevice struct{}

// EndLink gives a stream of a removed spacecraft its outcome, since no report can arrive.
type EndLink struct{}

// ScheduleInbox sets the schedule of a stream to the inbox.
type ScheduleInbox struct{ Schedule InboxSchedule }

// RenewInbox starts the retention of a complete inbox stream again. Any other stream gives FailureConflict.
type RenewInbox struct{}

// SetCarrier sets Inbound.Carrier.
type SetCarrier struct{ Carrier passlog.Carrier }

// CancelCondition is the state in which the sender of a Cancel selected the stream. A zero field matches everything.
type CancelCondition struct {
	State                  State `cbor:",omitempty"`
	IsPending, IsAbandoned bool  `cbor:",omitempty"`
}
