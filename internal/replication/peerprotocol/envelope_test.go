package peerprotocol

import (
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

func TestEnvelopeKeepsEveryRaftField(t *testing.T) {
	raft := &RaftMessage{
		Type: raftpb.MsgApp, Term: 1 << 63, LogTerm: 5, Index: 6, Commit: 10, RejectHint: 8, IsRejected: true, IsIsolated: true, RefusesLeadership: true, Context: []byte("context"),
		IsRequired: true, IsBlocked: true, IsComplete: true, OmittedChecksums: []uint32{15},
		Entries: []raftlog.Entry{
			{Position: raftlog.Position{Term: 9, Index: 9}, Data: []byte{4, 'o'}},
			{Position: raftlog.Position{Term: 9, Index: 10}, Data: []byte{3, 'c'}},
			{Position: raftlog.Position{Term: 9, Index: 11}, Type: raftpb.EntryConfChange},
		},
	}
	for field, value := range reflect.ValueOf(*raft).Fields() {
		if field.IsExported() && value.IsZero() {
			t.Fatalf("the sample does not set %s", field.Name)
		}
	}
	expected := &Envelope{Incarnation: 1, SentBytes: 2, AckedBytes: 3, AckedIncarnation: 4, Disk: DiskReport{FreeBytes: 14, IsStalled: true}, Messages: []*Message{
		{Group: 12, Query: &Query{}},
		{Group: 13, Raft: raft, BodyLengths: []uint32{0, 3, 0}, Bodies: [][]byte{{}, []byte("abc"), {}}},
	}}
	encoded := append(EncodeEnvelope(expected), "abc"...)
	if actual, isValid := DecodeEnvelope(encoded); !isValid || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded envelope is %+v, expected %+v", actual, expected)
	}
	for length := range encoded {
		if _, isValid := DecodeEnvelope(encoded[:length]); isValid {
			t.Errorf("the first %d of %d bytes were accepted", length, len(encoded))
		}
	}
}
