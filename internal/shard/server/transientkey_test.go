package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/replication"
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
		"unavailable batch":  {failBatchRead(replication.ErrBodyUnavailable), false},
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
