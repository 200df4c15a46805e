package server

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestLateRepeatOfATransientKeyFindsItsArchivedStream(t *testing.T) {
	const key = "\x00api:transient:k"
	failBatchRead := func(err error) func(*groundLeader) {
		return func(g *groundLeader) {
			g.group.readErrors = map[uint64]error{g.replicas[1].machine.ListHistoryBatches()[0].Index: err}
			g.restartFromSnapshot()
		}
	}
	for name, test := range map[string]struct {
		beforeRepeat func(*groundLeader)
		isFound      bool
	}{
		"archived":           {func(*groundLeader) {}, true},
		"rebuilt index":      {(*groundLeader).restartFromSnapshot, true},
		"after its lifetime": {func(g *groundLeader) { g.clockOffset += 24 * time.Hour }, false},
		"lost batch":         {failBatchRead(replication.ErrBodyLost), false},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroundLeader(t, func(config *Config) { config.MinHistoryBatchLength = 1 })
			first := g.requireOpen(key)
			firstID := first.GetInfo().ID
			first.Close()
			g.commitCommand(firstID.Number, custody.Command{Operation: &custody.Cancel{}})
			if g.RunFor(time.Minute); g.replicas[1].machine.GetStream(firstID) != nil {
				t.Fatalf("stream %s is not archived", firstID)
			}
			reader, _ := g.GetHistoryReader(1)
			if records, err := reader.ListKeys(custody.KeyRecord{}, 10); len(records) > 0 || err != nil {
				t.Errorf("ListKeys = %v, %v, expected no key for a backup", records, err)
			}
			test.beforeRepeat(g)
			if id := g.requireOpen(key).GetInfo().ID; (id == firstID) != test.isFound {
				t.Errorf("the repeat returned stream %s after %s, expected the same: %t", id, firstID, test.isFound)
			}
		})
	}
}

// archiveOneStream returns a leader whose history has a cancelled stream with key, and nothing else.
func archiveOneStream(t *testing.T, key string) *groundLeader {
	g := startGroundLeader(t, func(config *Config) { config.MinHistoryBatchLength = 1 })
	first := g.requireOpen(key)
	first.Close()
	g.commitCommand(first.GetInfo().ID.Number, custody.Command{Operation: &custody.Cancel{}})
	if g.RunFor(time.Minute); g.replicas[1].machine.GetStream(first.GetInfo().ID) != nil {
		t.Fatalf("stream %s is not archived", first.GetInfo().ID)
	}
	return g
}

func TestTransientKeyIsNotTakenForNewWhileTheIndexIsIncomplete(t *testing.T) {
	const key = "\x00api:transient:k"
	g := archiveOneStream(t, key)
	g.group.readErrors = map[uint64]error{g.replicas[1].machine.ListHistoryBatches()[0].Index: replication.ErrBodyUnavailable}
	g.restartFromSnapshot()
	var results []*client.Handle
	g.request.Key = key
	g.StartOpen(g.request, func(handle *client.Handle, _ error) { results = append(results, handle) })
	if g.RunFor(3 * time.Second); len(results) > 0 {
		t.Fatal("the repeat was answered, expected it to wait for the index")
	}
	g.group.readErrors = nil
	if g.RunFor(3 * time.Second); len(results) != 1 || results[0] == nil || results[0].GetInfo().State != custody.StateCancelled {
		t.Errorf("the repeat returned %v after the rebuild, expected the first, cancelled stream", results)
	}
}

func TestOpenThatIsOlderThanItsKeyCreatesNoStream(t *testing.T) {
	const key = "\x00tcp-flow"
	g := archiveOneStream(t, key)
	reader, _ := g.GetHistoryReader(1)
	streams, err := reader.ListStreams(history.Scope{}, 1, func(*custody.Stream) bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	first := streams[0]
	call := protocol.OpenCall{Spacecraft: first.ID.Spacecraft, StartedAt: first.OpenedAt, Open: custody.Open{Spec: first.Spec, Engineer: first.Engineer, Device: first.Device, Key: key}}
	if reply := callLocalLeader(g, protocol.MethodOpen, call); !errors.Is(reply.GetError(nil), shard.ErrUnavailable) {
		t.Errorf("the repeat gave %+v and error %v, expected ErrUnavailable", reply.Info, reply.GetError(nil))
	}
	g.requireOpen(key) // A new SYN may have the same key.
}

func TestSYNThatIsOlderThanItsKeyIsRefusedOnlyWhileItsClientWaits(t *testing.T) {
	for _, isWaiting := range []bool{false, true} {
		g := archiveOneStream(t, "\x00tcp-other")
		g.request.Connection, g.request.IsClientWaiting = []byte("record"), func() bool { return isWaiting }
		g.request.Key = "\x00tcp-flow"
		var err error
		g.clockOffset -= time.Minute // The call started before the batch.
		g.StartOpen(g.request, func(_ *client.Handle, openErr error) { err = openErr })
		g.clockOffset += time.Minute
		g.RunFor(3 * time.Second)
		if _, isRefused := errors.AsType[*shard.RefusalError](err); isRefused != isWaiting || !isRefused && !errors.Is(err, shard.ErrUnavailable) {
			t.Errorf("with isWaiting %t, the open returned %v", isWaiting, err)
		}
	}
}

func TestReplicaReportsTheRebuildOfItsIndex(t *testing.T) {
	g := archiveOneStream(t, "\x00api:transient:k")
	second := g.requireOpen("")
	second.Close()
	g.commitCommand(second.GetInfo().ID.Number, custody.Command{Operation: &custody.Cancel{}})
	if g.RunUntil(time.Minute, func() bool { return g.group.isRebuilding }) {
		t.Fatal("isRebuilding is true for a new batch")
	}
	g.group.readErrors = map[uint64]error{g.replicas[1].machine.ListHistoryBatches()[0].Index: replication.ErrBodyUnavailable}
	if g.restartFromSnapshot(); !g.group.isRebuilding {
		t.Error("isRebuilding is false without an index")
	}
	g.group.readErrors = nil
	if g.RunFor(5 * time.Second); g.group.isRebuilding {
		t.Error("isRebuilding is true after the rebuild")
	}
}

func TestOnlyTheKeysOfAnUnindexedBatchWaitForIt(t *testing.T) {
	const key = "\x00api:transient:k"
	g := archiveOneStream(t, key)
	g.group.readErrors = map[uint64]error{}
	for offset := range uint64(100) {
		g.group.readErrors[g.replicas[1].machine.ListHistoryBatches()[0].Index+1+offset] = replication.ErrBodyUnavailable
	}
	second := g.requireOpen(key + "2")
	second.Close()
	g.commitCommand(second.GetInfo().ID.Number, custody.Command{Operation: &custody.Cancel{}})
	g.RunFor(time.Minute)
	if _, isIndexed := g.GetHistoryReader(1); isIndexed {
		t.Fatal("the second batch is indexed")
	}
	if id := g.requireOpen(key).GetInfo().ID; id.Number >= second.GetInfo().ID.Number {
		t.Errorf("the key of the first batch gave the new stream %s", id)
	}
	g.requireOpen(key + "3")
	if handle, err := g.openWithKey(key + "2"); err == nil {
		t.Errorf("the key of the second batch opened stream %s, expected no answer", handle.GetInfo().ID)
	}
}
