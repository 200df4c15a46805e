package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// envelope carries the messages of all groups to one peer, followed by their bodies.
type envelope struct {
	Incarnation uint64
	// SentBytes counts the bulk bytes sent so far, and is 0 in an urgent envelope.
	// AckedBytes is the last SentBytes taken in from the process AckedIncarnation.
	SentBytes, AckedBytes, AckedIncarnation uint64
	Disk                                    diskReport
	Messages                                []*message
}

// message has one of its pointers set.
type message struct {
	Group       fleet.GroupID
	Raft        *raftMessage `cbor:",omitempty"`
	Query       *query       `cbor:",omitempty"`
	Answer      *answer      `cbor:",omitempty"`
	Manifest    *manifest    `cbor:",omitempty"`
	Pull        *pull        `cbor:",omitempty"`
	Part        *pull        `cbor:",omitempty"`
	Backfill    *backfill    `cbor:",omitempty"`
	Repair      *repair      `cbor:",omitempty"`
	Relay       *relay       `cbor:",omitempty"`
	BodyLengths []uint32     `cbor:"PayloadLengths,omitempty"`

	// bodies has one element for each entry of an append.
	bodies [][]byte
	// isDeferrable marks an urgent message that nothing waits for. It joins the next envelope, or leaves at the next tick.
	isDeferrable bool
	// bulkMark is the peer's sentBytes after this message, or 0 unless it went as bulk.
	bulkMark uint64
}

type raftMessage struct {
	Type                                     raftpb.MessageType
	Term, LogTerm, Index, Commit, RejectHint uint64
	IsRejected                               bool
	Context                                  []byte
	Entries                                  []raftlog.Entry
	// OmittedChecksums has an element for each of the first entries, which are committed and travel without their bodies.
	OmittedChecksums []uint32
	// IsIsolated marks an append or heartbeat of a leader that hears no quorum.
	IsIsolated bool
	// RefusesLeadership marks a heartbeat response of a member that would ignore a transfer, which blocks proposals until its timeout.
	RefusesLeadership bool
	// IsRequired marks an append to a voter with a full disk, without which the group cannot commit.
	IsRequired bool
	// IsBlocked marks a heartbeat to a member that is behind because of its disk.
	IsBlocked bool
	// IsComplete is the sender's group.isComplete.
	IsComplete bool
}

func (m *message) countBytes() (byteCount int) {
	if m.Raft == nil {
		for _, body := range m.bodies {
			byteCount += len(body)
		}
		return byteCount
	}
	for _, entry := range m.Raft.Entries {
		byteCount += len(entry.Data)
	}
	return byteCount + m.Raft.countBodyBytes()
}

// countBodyBytes excludes the omitted bodies.
func (m *raftMessage) countBodyBytes() (byteCount int) {
	for _, entry := range m.Entries[len(m.OmittedChecksums):] {
		byteCount += entry.CountBodyBytes()
	}
	return byteCount
}
