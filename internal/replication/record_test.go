package replication

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestRecordEncodesAsByReflection(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawNumber := func(bitCount int) uint64 { return random.Uint64() >> (64 - random.IntN(bitCount+1)) }
	for range 3000 {
		entry := &raftlog.Entry{Position: raftlog.Position{Term: drawNumber(64), Index: drawNumber(64)}, Type: raftpb.EntryType(drawNumber(1))}
		if random.IntN(10) > 0 {
			entry.Data = bytes.Repeat([]byte{7}, int(drawNumber(17)))
		}
		next := record{Group: fleet.GroupID(drawNumber(16)), Entry: entry, Commit: drawNumber(64), OmittedChecksum: uint32(drawNumber(1))}
		if actual, expected := next.encode(), wire.Encode(&next); !bytes.Equal(actual, expected) {
			t.Fatalf("got %.100x, expected %.100x", actual, expected)
		}
	}
}
