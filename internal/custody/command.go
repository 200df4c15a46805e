package custody

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Command is one change in the log. The leader sets Now, so that applying it
// reads no clock.
type Command struct {
	Now fleet.Time
	// MaxClockLag is how far Now may be behind, on board. Lifetimes start that much later, so that none ends early.
	// While Now is 0 it equals Uptime, so that deadlines are relative to the start of the process.
	MaxClockLag time.Duration
	// Uptime is, on board, a lower bound on the age of the process, and at most MaxUptime.
	Uptime time.Duration
	// ProcessID, on board, is the Incarnation of the events that the command adds. Without it, the command adds none.
	ProcessID  uint64
	Stream     fleet.StreamID
	OwnerEpoch uint64
	// Recalled has the finished streams that the operation refers to, since they may be archived by now.
	Recalled []Stream
	// Operation is nil in a barrier.
	Operation Operation
}

// Operation is a pointer to one of the types in OperationKinds.
type Operation = any

// IsOperation reports whether command's operation is a *T.
func IsOperation[T any](command *Command) bool { return GetOperation[T](command) != nil }

// GetOperation returns command's operation if that is a *T, and otherwise nil.
func GetOperation[T any](command *Command) *T {
	operation, _ := command.Operation.(*T)
	return operation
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
	// IsPlainAppend says that it changed nothing but the length of a backlog.
	IsPlainAppend bool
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
	// FreedBodies lists the log entries whose bodies are no longer needed.
	FreedBodies []uint64
	// TakenDatagrams lists the log entries of the datagrams that may now be transmitted.
	TakenDatagrams   []uint64
	ExpiredDatagrams []Datagram
	// Owner and PreviousOwner result from ClaimDevice.
	Owner, PreviousOwner DeviceOwner
	Blob                 blobtable.Result
}
