package replication

import (
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// ErrNotLeader reports that this replica does not lead the group, or stopped
// leading it. A proposal that fails with it may still be committed.
var ErrNotLeader = errors.New("not the leader")

// ErrBodyUnavailable reports that a body was freed or cannot be read here.
var ErrBodyUnavailable = errors.New("payload unavailable")

// Entry is a committed proposal. Index names its body on every replica.
type Entry struct {
	Index     uint64
	Command   []byte
	BodyBytes int
}

// StateMachine is one replica of a group's state. Its methods run on the loop that Config.GetMachineLoop returns.
type StateMachine interface {
	// Apply executes an entry deterministically and returns the proposer's
	// result. It must not retain entry.Command. A non-empty body stays
	// readable, on every replica, until FreeBody.
	Apply(entry Entry) any
	// CheckCommand returns an error if Apply would halt at a command. It runs at start, for each stored entry.
	CheckCommand(command []byte) error
	// Snapshot captures the state. The returned function encodes it off the loop, and is called exactly once.
	Snapshot() (encode func() []byte)
	// Restore replaces the state with a snapshot's. Nil means the initial state.
	Restore(snapshot []byte) error
	// StartLeading runs once this replica leads and has applied every entry of earlier terms.
	StartLeading(fence fleet.Fence)
	// StopLeading runs when leadership ends, before pending proposals fail.
	StopLeading()
}

// SnapshotDecoder is a StateMachine whose snapshots are too large to decode on a loop that other groups share.
type SnapshotDecoder interface {
	// DecodeSnapshot runs off the loop. Together with install, which runs on the loop, it equals Restore.
	DecodeSnapshot(snapshot []byte) (install func(), err error)
}

// Group is a state machine's handle on its Raft group. It is used on the machine's loop,
// also from within Apply and from callbacks. Callbacks never run before the call returns.
type Group interface {
	// Propose appends an entry, and takes ownership of body. The caller may reuse command after the entry's Apply.
	// Within one leadership, proposals apply in order and none is skipped. done,
	// if not nil, runs right after the entry's Apply, or with ErrNotLeader.
	Propose(command, body []byte, done func(result any, err error))
	// IsThrottled reports whether large proposals should wait, so that a follower can catch up.
	// Propose does not enforce it. Preferred proposals tolerate more lag, and wait at most 1 s at a time for one follower.
	IsThrottled(isPreferred bool) bool
	// SetRebuilding says whether this replica lacks derived state that a leader needs. It then gets no transfer of the leadership, but may win an election.
	SetRebuilding(isRebuilding bool)
	BodyReader
	// FreeBody frees an entry's body. Only Apply may call it.
	FreeBody(index uint64)
	// Halt stops the node, because a committed entry cannot be applied. No later entry is applied, and no checkpoint is started.
	Halt(err error)
}

// BodyReader is the part of Group that reads bodies.
type BodyReader interface {
	// ReadBody returns the whole verified body of an applied entry. The
	// caller must not modify it.
	ReadBody(index uint64, done func(body []byte, err error))
}
