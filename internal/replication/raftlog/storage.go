package raftlog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// Position identifies a log entry. Two logs that share a position share everything before it.
type Position struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Entry is a Raft entry. The Data of a proposal is the length of its body, then its command.
type Entry struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	Type     raftpb.EntryType
	Data     []byte
}

func ConvertEntry(entry *raftpb.Entry) Entry {
	return Entry{Position: Position{Term: entry.GetTerm(), Index: entry.GetIndex()}, Type: entry.GetType(), Data: entry.GetData()}
}

func (e Entry) ToRaft() *raftpb.Entry {
	return &raftpb.Entry{Term: &e.Position.Term, Index: &e.Position.Index, Type: &e.Type, Data: e.Data}
}

func (e Entry) SplitData() (bodyBytes int, command []byte) {
	length, lengthBytes := binary.Uvarint(e.Data)
	if e.Type != raftpb.EntryNormal || lengthBytes <= 0 {
		return 0, nil
	}
	return int(uint32(length)), e.Data[lengthBytes:]
}

func (e Entry) CountBodyBytes() int {
	bodyBytes, _ := e.SplitData()
	return bodyBytes
}

func (e Entry) DecodeChange() *raftpb.ConfChange {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		panic(fmt.Sprintf("decode the configuration change at %v: %v", e.Position, err))
	}
	return change
}

type Vote struct{ Term, Candidate uint64 }

type Members struct {
	Voters, Learners []uint64
	// FormerVoter is the voter that the latest change demoted or removed, or raft.None.
	FormerVoter uint64 `cbor:",omitempty"`
}

// ApplyChange does not modify m.
func (m Members) ApplyChange(change *raftpb.ConfChange) Members {
	id := change.GetNodeId()
	isChanged := func(other uint64) bool { return other == id }
	result := Members{Voters: slices.DeleteFunc(slices.Clone(m.Voters), isChanged), Learners: slices.DeleteFunc(slices.Clone(m.Learners), isChanged)}
	switch change.GetType() {
	case raftpb.ConfChangeAddNode:
		result.Voters = append(result.Voters, id)
	case raftpb.ConfChangeAddLearnerNode:
		result.Learners = append(result.Learners, id)
	}
	if len(result.Voters) < len(m.Voters) {
		result.FormerVoter = id
	}
	return result
}

func (m Members) ListAll() []uint64 { return slices.Concat(m.Voters, m.Learners) }

func (m Members) toRaft() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: slices.Clone(m.Voters), Learners: slices.Clone(m.Learners), AutoLeave: new(false)}
}

// Storage is the durable part of a replica. It changes only after the segment
// log has synced the change, and implements raft.Storage.
type Storage struct {
	Vote Vote
	// Writer is the incarnation that last started the replica.
	Writer uint64 `cbor:",omitempty"`
	// Commit is a lower bound of the commit index. Without it, a restart would revert membership changes.
	Commit uint64
	// Members is the configuration at appliedIndex.
	Members Members
	// Base is the entry before Log[0].
	Base Position
	Log  []Entry
	// Bodies locates, by entry index, the bodies that are retained or listed in freed.
	Bodies *bodystore.Index `cbor:"Payloads"`

	appliedIndex uint64
	// freed lists the bodies that only a lagging peer may still need.
	freed []uint64
}

func NewStorage() *Storage { return &Storage{Bodies: bodystore.NewIndex()} }

func (s *Storage) GetAppliedIndex() uint64 { return s.appliedIndex }

func (s *Storage) SetAppliedIndex(index uint64) { s.appliedIndex = index }

// ListFreed returns the indexes of the freed bodies, read-only.
func (s *Storage) ListFreed() []uint64 { return s.freed }

func (s *Storage) AddFreed(indexes ...uint64) {
	s.freed = append(s.freed, indexes...)
	for _, index := range indexes {
		s.Bodies.ExcludeFromMissing(index)
	}
}

// DetachBodies gives a copy of a storage its own Bodies and freed list.
func (s *Storage) DetachBodies() {
	s.Bodies, s.freed = s.Bodies.CloneTree(), slices.Clone(s.freed)
}

func (s *Storage) GetLast() Position {
	if len(s.Log) == 0 {
		return s.Base
	}
	return s.Log[len(s.Log)-1].Position
}

func (s *Storage) GetCommit() uint64 { return max(s.appliedIndex, min(s.Commit, s.GetLast().Index)) }

// ComputeMembers returns the configuration after the entry at index, which is not below appliedIndex.
func (s *Storage) ComputeMembers(index uint64) Members {
	result := s.Members
	for _, entry := range s.Log[s.appliedIndex-s.Base.Index : index-s.Base.Index] {
		if entry.Type == raftpb.EntryConfChange {
			result = result.ApplyChange(entry.DecodeChange())
		}
	}
	return result
}

// GetPosition returns term 0 for an index outside the log.
func (s *Storage) GetPosition(index uint64) Position {
	term, _ := s.Term(index)
	return Position{Term: term, Index: index}
}

// AppendEntry replaces any entries from the new one's index on. It reports false if that index does not fit the log.
func (s *Storage) AppendEntry(entry Entry, body wal.Location) bool {
	index := entry.Position.Index
	if index <= s.appliedIndex || index > s.GetLast().Index+1 {
		return false
	}
	s.TruncateLog(index)
	if s.Log = append(s.Log, entry); body.Length > 0 {
		s.Bodies.SetLocation(index, body)
	}
	return true
}

// TruncateLog drops the entries from index on.
func (s *Storage) TruncateLog(index uint64) {
	for _, dropped := range s.Log[index-s.Base.Index-1:] {
		s.Bodies.DeleteLocation(dropped.Position.Index)
	}
	s.Log = s.Log[:index-s.Base.Index-1]
}

// TrimLog drops the applied entries up to index, and the freed bodies among all dropped entries.
func (s *Storage) TrimLog(index uint64) {
	if index = min(index, s.appliedIndex); index > s.Base.Index {
		s.Base, s.Log = s.GetPosition(index), slices.Clone(s.Log[index-s.Base.Index:])
	}
	s.freed = slices.DeleteFunc(s.freed, func(freed uint64) bool {
		if freed <= s.Base.Index {
			s.Bodies.DeleteLocation(freed)
		}
		return freed <= s.Base.Index
	})
}

func (s *Storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.Vote.Term), Vote: new(s.Vote.Candidate), Commit: new(s.GetCommit())}, s.Members.toRaft(), nil
}

// Entries counts body bytes toward maxBytes, although Raft does not see them.
func (s *Storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.Base.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.GetLast().Index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	for _, entry := range s.Log[low-s.Base.Index-1 : high-s.Base.Index-1] {
		if totalBytes += uint64(len(entry.Data) + entry.CountBodyBytes()); totalBytes > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, entry.ToRaft())
	}
	return entries, nil
}

func (s *Storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.Base.Index:
		return 0, raft.ErrCompacted
	case index > s.GetLast().Index:
		return 0, raft.ErrUnavailable
	case index == s.Base.Index:
		return s.Base.Term, nil
	default:
		return s.Log[index-s.Base.Index-1].Position.Term, nil
	}
}

func (s *Storage) LastIndex() (uint64, error) { return s.GetLast().Index, nil }

func (s *Storage) FirstIndex() (uint64, error) { return s.Base.Index + 1, nil }

// Snapshot gives Raft only the metadata. The content travels separately.
func (s *Storage) Snapshot() (*raftpb.Snapshot, error) {
	return BuildRaftSnapshot(s.GetPosition(s.appliedIndex), s.Members), nil
}

func BuildRaftSnapshot(at Position, configuration Members) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: configuration.toRaft()}}
}
