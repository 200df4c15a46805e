package custody

import (
	"cmp"
	"math"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Command is one change in the log. The leader sets Now, so that applying it
// reads no clock. At most one operation is set; with none, the command is a barrier.
type Command struct {
	Now fleet.Time
	// MaxClockLag is how far Now may be behind, on board. Lifetimes start that much later, so that none ends early.
	// While Now is 0 it equals Uptime, so that deadlines are relative to the start of the process.
	MaxClockLag time.Duration `cbor:",omitempty"`
	// Uptime is, on board, a lower bound on the age of the process, and at most MaxUptime. Append does not need it.
	Uptime time.Duration `cbor:",omitempty"`
	// ProcessID, on board, is the Incarnation of the events that the command adds. Without it, the command adds none.
	ProcessID  uint64 `cbor:",omitempty"`
	Stream     fleet.StreamID
	OwnerEpoch uint64 `cbor:",omitempty"`
	// Recalled has the finished streams that the operation refers to, since they may be archived by now.
	Recalled []Stream `cbor:",omitempty"`
	// IsInContact is set with Detach if the spacecraft has a route.
	IsInContact bool `cbor:",omitempty"`
	// CancelReason is the reason in the events of Cancel and CancelDatagrams.
	CancelReason string `cbor:",omitempty"`
	// CancelIf, unless nil, gives Cancel a FailureConflict if it does not hold.
	CancelIf *CancelCondition `cbor:",omitempty"`
	// RequestID, unless 0, identifies the client's request of SetPriority. Its repeats have no effect.
	RequestID uint64 `cbor:",omitempty"`
	// RequestedAt, unless 0, is when a gateway got the request of Retry or SetPriority. Before the stream's ChangeRefusedAt, it gives FailureSuperseded.
	RequestedAt fleet.Time `cbor:",omitempty"`
	// IgnoresDependency is set with Retry if a job has sent the bytes of the stream's Dependency in later streams.
	IgnoresDependency bool `cbor:",omitempty"`
	// WriterDevice, unless 0, is the device that requests Append or Retry. It need not have opened the stream.
	WriterDevice fleet.DeviceID `cbor:",omitempty"`
	// WriterEnd, unless nil, is the end of the bytes that the sender of Abandon has written.
	WriterEnd *uint64 `cbor:",omitempty"`

	// SliceLength, unless 0, limits the streams and datagrams that Expire and Release change. See Result.IsIncomplete.
	SliceLength int `cbor:",omitempty"`

	// Operations of the edge on Stream, which OwnerEpoch fences.
	Append        *Append        `cbor:",omitempty"`
	Attach        *Attach        `cbor:",omitempty"`
	MarkDelivered *MarkDelivered `cbor:",omitempty"`
	Detach        *Detach        `cbor:",omitempty"`

	// Other operations on Stream.
	Release     *Release        `cbor:",omitempty"`
	Receive     *Receive        `cbor:",omitempty"`
	Merge       *Merge          `cbor:",omitempty"`
	Fill        *Fill           `cbor:",omitempty"`
	SetPriority *fleet.Priority `cbor:",omitempty"`
	Cancel      bool            `cbor:",omitempty"`
	// RaiseReadLimit, unless 0, is a new Inbound.ReadLimit.
	RaiseReadLimit uint64         `cbor:",omitempty"`
	ScheduleInbox  *InboxSchedule `cbor:",omitempty"`
	// SaveDeadlines adds the peer's marks to Inbound.PeerDeadlines.
	SaveDeadlines []DeadlineMark `cbor:",omitempty"`
	// Lose fails a stream whose bytes a spacecraft cannot read from its disk.
	Lose   bool `cbor:",omitempty"`
	Forbid bool `cbor:",omitempty"`
	Retry  bool `cbor:",omitempty"`
	// LosePayload, unless 0, is the Extent.Index of bytes that no gateway can read.
	LosePayload uint64 `cbor:",omitempty"`
	// EndLink gives a stream of a removed spacecraft its outcome, since no report can arrive.
	EndLink bool `cbor:",omitempty"`
	// ForbidDevice fails a payload's stream, but continues to collect its bytes.
	ForbidDevice bool `cbor:",omitempty"`
	// Confirm says that the client of a tentative stream was not refused.
	Confirm bool `cbor:",omitempty"`
	// Abandon records that an upload's client has gone. Unlike after Detach, it can resume.
	Abandon bool `cbor:",omitempty"`
	// RefuseChange records that a Retry or SetPriority was refused.
	RefuseChange bool `cbor:",omitempty"`
	// Resume undoes Abandon, for a client that is back but has no byte to append yet.
	Resume bool `cbor:",omitempty"`

	// Operations on the queue of Stream.Spacecraft.
	Open               *Open             `cbor:",omitempty"`
	WithdrawOpen       *WithdrawOpen     `cbor:",omitempty"`
	SaveReports        *SaveReports      `cbor:",omitempty"`
	SaveBoot           *KnownBoot        `cbor:",omitempty"`
	SaveOneWayProgress *[]StreamPosition `cbor:",omitempty"`
	SaveDatagram       *SaveDatagram     `cbor:",omitempty"`
	TakeDatagrams      *TakeDatagrams    `cbor:",omitempty"`
	SetEstimates       []Estimate        `cbor:",omitempty"`
	ObservePasses      *ObservePasses    `cbor:",omitempty"`
	Expire             bool              `cbor:",omitempty"`
	// SetDownlinkSource, unless empty, is the contact toward which downlink bytes count from now on.
	SetDownlinkSource fleet.ContactID `cbor:",omitempty"`
	// SaveUptime records Uptime, on board, for the process with this ID.
	SaveUptime *uint64 `cbor:",omitempty"`
	// CancelDatagrams discards the datagrams of a device.
	CancelDatagrams *fleet.DeviceID `cbor:",omitempty"`
	AddLocalEvents  []LocalEvent    `cbor:",omitempty"`

	// ResumeDatagrams and LockDatagrams have the ID of a boot. These four are used on board.
	ResumeDatagrams, LockDatagrams *uint64  `cbor:",omitempty"`
	UnlockDatagrams                bool     `cbor:",omitempty"`
	ConfirmEvents                  *EventID `cbor:",omitempty"`

	// RecordOverride, unless 0, is the fence epoch of a leader that follows a recovery override.
	RecordOverride uint64 `cbor:",omitempty"`
	// RecordRestarts, unless 0, is how often a gateway with the only replica has restarted in its fence's epoch.
	RecordRestarts uint64 `cbor:",omitempty"`

	// Operations on the shard.
	Archive     *Archive           `cbor:",omitempty"`
	RestoreKeys *RestoreKeys       `cbor:",omitempty"`
	AddEvent    *Event             `cbor:",omitempty"`
	PutRecord   *PutRecord         `cbor:",omitempty"`
	Blob        *blobtable.Command `cbor:",omitempty"`
	ClaimDevice *ClaimDevice       `cbor:",omitempty"`
}

func (c *Command) getSliceLength() int { return cmp.Or(max(c.SliceLength, 0), math.MaxInt) }

// Open creates a stream, or finds the one with the same Engineer and Key.
type Open struct {
	Spec       Spec
	Engineer   fleet.EngineerID
	Device     fleet.DeviceID
	Key, Label string `cbor:",omitempty"`
	Dependency uint64 `cbor:",omitempty"`
	Connection []byte `cbor:",omitempty"`
	BootID     uint64 `cbor:",omitempty"`
	// RegistryVersion is that of the registry that authorized the stream.
	RegistryVersion uint64 `cbor:",omitempty"`
	// IsTentative and IsUnattended are those of the Stream.
	IsTentative, IsUnattended bool `cbor:",omitempty"`
	// IsRetained is that of the Stream.
	IsRetained bool `cbor:",omitempty"`
	// ExpectedBytes, if not 0, is the length for which the leader reserves space.
	ExpectedBytes uint64 `cbor:",omitempty"`
	// CallID, if not 0, identifies the call for WithdrawOpen. Its retransmissions have the same one.
	CallID uint64 `cbor:",omitempty"`
}

// WithdrawOpen says that the client of an Open with these fields was refused.
type WithdrawOpen struct {
	Engineer fleet.EngineerID
	Key      string
	CallID   uint64
}

// Append saves the entry's payload at Offset of the outbound direction, then the FIN if IsFIN.
type Append struct {
	Offset uint64
	IsFIN  bool `cbor:",omitempty"`
	// IsRefused instead ends the direction with a RST after the bytes that are already saved.
	IsRefused bool `cbor:",omitempty"`
	// For a stream with Out.IsHashed, these are the hashes of the sender's bytes up to Offset and up to the payload's end.
	// A difference gives FailureMismatch, and the payload is saved only if it starts at Out.Saved.
	StartHash, EndHash uint64 `cbor:",omitempty"`
}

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

// MarkDelivered records what the local receiver has acknowledged.
type MarkDelivered struct {
	Offset     uint64
	IsComplete bool `cbor:",omitempty"`
	// OverdueAt, unless 0, says that Offset answers Machine.GetProgressRequest, which returned this value.
	OverdueAt fleet.Time `cbor:",omitempty"`
}

// Detach records the end of the local connection.
type Detach struct {
	Stop            Stop
	Delivered, Sent uint64
	StopDetail      StopDetail `cbor:",omitzero"`
	// IsRefusal makes the command do nothing if an edge has attached to the stream since it was opened.
	// Otherwise a connection becomes IsRefused instead of IsDetached.
	IsRefusal bool `cbor:",omitempty"`
}

// Release raises the send limit. BootID and Process are those of the current PeerBoot.
type Release struct {
	Limit, BootID uint64
	Process       uint64 `cbor:",omitempty"`
	// GroundEpoch is that of PeerBoot.
	GroundEpoch uint64 `cbor:",omitempty"`
	// StagedUntil, unless 0, is the end of the contact in whose spool the bytes will wait.
	StagedUntil fleet.Time `cbor:",omitempty"`
}

// Receive saves the entry's payload at Offset of the inbound direction.
type Receive struct{ Offset uint64 }

// SaveReports applies the peer's reports.
type SaveReports struct {
	Peer    PeerBoot
	Reports []PeerReport
	Tallies []Tally `cbor:",omitempty"`
	// SegmentEnd, on the ground, follows the numbers of all segments that the reports came in.
	SegmentEnd uint64 `cbor:",omitempty"`
}

// PeerReport is a report and, on the ground, the recipient that its Spec addresses.
type PeerReport struct {
	Report
	Engineer fleet.EngineerID `cbor:",omitempty"`
	Device   fleet.DeviceID   `cbor:",omitempty"`
	// RegistryVersion is as in Open.
	RegistryVersion uint64 `cbor:",omitempty"`
	// A stream that Spec creates gets Command.ForbidDevice if IsDeviceForbidden, and also Command.Forbid if IsPayloadForbidden.
	IsDeviceForbidden, IsPayloadForbidden bool `cbor:",omitempty"`
}

// SaveDatagram queues the entry's payload, unless the edge with this
// Incarnation has already saved Counter or a later one. Without a payload it
// records a refusal. Saving a refused datagram fails with FailureConflict.
type SaveDatagram struct {
	Incarnation, Counter uint64
	// BatchStart, unless 0, is the first Counter of the call. The edge repeats no earlier one.
	BatchStart uint64 `cbor:",omitempty"`
	Class      Class
	Datagram   Datagram
	// Refusal is the event of a command without a payload. A repeat of the command does not add it again.
	Refusal *Event `cbor:",omitempty"`
}

// TakeDatagrams removes a class's datagrams from log entry FirstIndex to LastIndex, inclusive.
type TakeDatagrams struct {
	Class                 Class
	FirstIndex, LastIndex uint64
	// CallID lets a deposed leader recognize its own command.
	CallID uint64 `cbor:",omitempty"`
}

// Estimate says when, and in which pass, a stream is expected to be delivered. Both are 0 beyond the plan.
type Estimate struct {
	Number           uint64
	Arrival, PassEnd fleet.Time
	// IsOnBoard says that the estimate is for a stream that waits only for its payload.
	IsOnBoard bool `cbor:",omitempty"`
}

// ClaimDevice moves a device to Gateway, if ExpectedEpoch is 0 or its current epoch.
type ClaimDevice struct {
	Device        fleet.DeviceID
	Gateway       string
	Endpoint      netip.AddrPort
	ExpectedEpoch uint64
	// HeardAt is when the device last sent to Gateway. It is 0 for an adoption.
	HeardAt fleet.Time
	// IsFloating accompanies Endpoint, as in DeviceOwner.
	IsFloating bool `cbor:",omitempty"`
}

// Failure says why a command changed nothing.
type Failure uint8

// The failures.
const (
	FailureNone Failure = iota
	FailureNotFound
	FailureFenced
	FailureConflict
	FailureCut
	FailureConnectOverdue
	FailureMismatch
	FailureFull
	FailureDependency
	FailureSuperseded
)

// Result holds the effects of one command.
type Result struct {
	Failure Failure
	// IsIncomplete says that the command reached its SliceLength, and must be repeated.
	IsIncomplete bool
	// HasAppended says that an Append saved new bytes or a FIN.
	HasAppended bool
	// Stream is the stream that the command addressed or created.
	Stream *Stream
	// Changed lists the streams of the command's spacecraft that changed or were deleted.
	Changed []uint64
	// Unknown lists the streams on which the peer must be sent an IsUnknown report.
	Unknown []uint64
	// HasRefused says that a SaveDatagram refused a datagram for the first time.
	HasRefused bool
	// HasNewEventBatch says that Machine.GetEventBatch has new events.
	HasNewEventBatch bool
	// RefusalReason is that of a refused datagram's event, or else of the latest one for its sender.
	RefusalReason string
	// FreedPayloads lists the log entries whose payloads are no longer needed.
	FreedPayloads []uint64
	// TakenDatagrams lists the log entries of the datagrams that may now be transmitted.
	TakenDatagrams   []uint64
	ExpiredDatagrams []Datagram
	// Owner and PreviousOwner result from ClaimDevice.
	Owner, PreviousOwner DeviceOwner
	Blob                 blobtable.Result
}
