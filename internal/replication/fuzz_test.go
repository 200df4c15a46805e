package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
	"github.com/kovarra-orbital/passvpn/internal/wal"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

var sampleEntry = raftlog.Entry{Position: raftlog.Position{Term: 2, Index: 1}, Data: []byte{3, 'c'}}

func encodeSampleEnvelope() []byte {
	sample := &peerprotocol.Message{Raft: &peerprotocol.RaftMessage{Type: raftpb.MsgApp, Term: 9, Entries: []raftlog.Entry{sampleEntry}}, BodyLengths: []uint32{3}}
	return append(peerprotocol.EncodeEnvelope(&peerprotocol.Envelope{Messages: []*peerprotocol.Message{sample}}), "abc"...)
}

func TestTruncatedAndUnauthorizedEnvelopesAreCounted(t *testing.T) {
	c, encoded := startCluster(t, 1, 1), encodeSampleEnvelope()
	host := c.nodes[0].host
	host.receiveEnvelope(transport.Peer{Name: "station", Role: fleet.RoleStation}, encoded)
	for length := range encoded {
		host.receiveEnvelope(transport.Peer{Name: c.nodes[1].name, Role: fleet.RoleGateway}, encoded[:length])
	}
	if c.commitCommands(0, 1, 100, false); host.DroppedMessageCount != uint64(len(encoded)+1) {
		t.Fatalf("%d messages were dropped, expected %d", host.DroppedMessageCount, len(encoded)+1)
	}
}

func FuzzDecodeEnvelope(f *testing.F) {
	f.Add(encodeSampleEnvelope())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, isValid := peerprotocol.DecodeEnvelope(data)
		if !isValid {
			return
		}
		for _, received := range decoded.Messages {
			if byteCount := received.CountBytes(); byteCount > len(data) {
				t.Fatalf("a message has %d bytes in an envelope of %d", byteCount, len(data))
			}
		}
	})
}

func FuzzReplayRecordOnImage(f *testing.F) {
	for _, sample := range []record{{Entry: &sampleEntry, Commit: 1}, {Vote: &raftlog.Vote{Term: 2, Candidate: 1}}, {IsImage: true}, {IsDropped: true}} {
		f.Add(wire.Encode(&image{Storage: raftlog.NewStorage()}), wire.Encode(&sample))
	}
	f.Fuzz(func(t *testing.T, encodedImage, metadata []byte) {
		decoded, err := decodeImage(encodedImage)
		if err != nil {
			return
		}
		host, state := &Host{config: Config{FS: vfs.NewMemory()}}, &checkpoint{Groups: map[fleet.GroupID]*image{0: decoded}}
		if host.replayRecord(state, wal.Record{Metadata: metadata}) != nil {
			return
		}
		if stored := decoded.Storage; stored.GetLast().Index != stored.Base.Index+uint64(len(stored.Log)) {
			t.Fatalf("%d entries after %v end at %v", len(stored.Log), stored.Base, stored.GetLast())
		}
	})
}
