package frozen

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"io"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// revision2Log has excerpts of the logs of simulator runs at commit 81ebc0d. See journal/bugs/replay-1.md.
//
//go:embed testdata/revision2.cbor.gz
var revision2Log []byte

// logExcerpt has consecutive commands, and the snapshots that their writer took before and after them.
type logExcerpt struct {
	Shard         fleet.GroupID
	IsOnBoard     bool
	Before, After []byte
	Commands      []struct {
		Index        uint64
		PayloadBytes int
		Command      []byte
	}
}

func TestLoggedCommandsOfRevision2KeepTheirEffect(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	reader, err := gzip.NewReader(bytes.NewReader(revision2Log))
	requireNoError(err)
	encoded, err := io.ReadAll(reader)
	requireNoError(err)
	var excerpts []logExcerpt
	_, err = wire.DecodeStored(encoded, &excerpts)
	requireNoError(err)
	for index, excerpt := range excerpts {
		replayed, err := RestoreMachine(excerpt.Shard, excerpt.IsOnBoard, excerpt.Before)
		requireNoError(err)
		expected, err := RestoreMachine(excerpt.Shard, excerpt.IsOnBoard, excerpt.After)
		requireNoError(err)
		for _, entry := range excerpt.Commands {
			var command Command
			_, err = wire.DecodeStored(entry.Command, &command)
			requireNoError(err)
			replayed.Apply(entry.Index, &command, entry.PayloadBytes)
		}
		if !bytes.Equal(replayed.Snapshot()(), expected.Snapshot()()) {
			t.Errorf("the state after the replay of excerpt %d differs from its writer's snapshot", index)
		}
	}
}
