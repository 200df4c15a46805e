// Package peerprotocol has the messages between the replicas of a group, and their encoding.
package peerprotocol

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// Envelope carries the messages of all groups to one peer, followed by their bodies.
type Envelope struct {
	Incarnation uint64
	// SentBytes counts the bulk bytes sent so far, and is 0 in an urgent envelope.
	// AckedBytes is the last SentBytes taken in from the process AckedIncarnation.
	SentBytes, AckedBytes, AckedIncarnation uint64
	Disk                                    DiskReport
	Messages                                []*Message
}

// DiskReport describes a node's disk.
type DiskReport struct {
	// FreeBytes includes the reserve, and excludes what the pending writes will take.
	FreeBytes uint64
	// IsStalled says that even a write without a body does not complete.
	IsStalled bool
}

// Message has one of its pointers set.
type Message struct {
	Group       fleet.GroupID
	Raft        *RaftMessage `cbor:",omitempty"`
	Query       *Query       `cbor:",omitempty"`
	Answer      *Answer      `cbor:",omitempty"`
	Manifest    *Manifest    `cbor:",omitempty"`
	Pull        *Pull        `cbor:",omitempty"`
	Part        *Pull        `cbor:",omitempty"`
	Backfill    *Backfill    `cbor:",omitempty"`
	Repair      *Repair      `cbor:",omitempty"`
	Relay       *Relay       `cbor:",omitempty"`
	BodyLengths []uint32     `cbor:"PayloadLengths,omitempty"`

	// Bodies has one element for each entry of an append.
	Bodies [][]byte `cbor:"-"`
	// IsDeferrable marks an urgent message that nothing waits for. It joins the next envelope, or leaves at the next tick.
	IsDeferrable bool `cbor:"-"`
	// BulkMark is the peer's sentBytes after this message, or 0 unless it went as bulk.
	BulkMark uint64 `cbor:"-"`
}

// RaftMessage is a raftpb.Message, with flags about its sender and receiver.
type RaftMessage struct {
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

// NewRaftMessage returns a Message with a copy of content, in one allocation.
func NewRaftMessage(content RaftMessage) *Message {
	pair := &struct {
		message Message
		content RaftMessage
	}{content: content}
	pair.message.Raft = &pair.content
	return &pair.message
}

// CountBytes returns the size of the entries and bodies that m carries.
func (m *Message) CountBytes() (byteCount int) {
	if m.Raft == nil {
		for _, body := range m.Bodies {
			byteCount += len(body)
		}
		return byteCount
	}
	for _, entry := range m.Raft.Entries {
		byteCount += len(entry.Data)
	}
	return byteCount + m.Raft.CountBodyBytes()
}

// CountBodyBytes excludes the omitted bodies.
func (m *RaftMessage) CountBodyBytes() (byteCount int) {
	for _, entry := range m.Entries[len(m.OmittedChecksums):] {
		byteCount += entry.CountBodyBytes()
	}
	return byteCount
}
