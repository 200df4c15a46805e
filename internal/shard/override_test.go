package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOverrideIsReportedAndReusesNoStreamIDOrEventSequence(t *testing.T) {
	g := startGroundLeader(t)
	snapshot := g.group.machine.Snapshot()()
	cancelNewStream := func(key string) fleet.StreamID {
		handle := g.requireOpen(key)
		id := handle.GetInfo().ID
		handle.Close()
		g.commitCommand(id.Number, custody.Command{Cancel: true})
		g.RunFor(time.Second)
		return id
	}
	lostID, cursor := cancelNewStream("api:lost"), uint64(0)
	g.countEvents(custody.EventRestored, &cursor)

	g.group.machine.StopLeading()
	if err := g.group.machine.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	g.group.machine.StartLeading(fleet.Fence{Epoch: 1, Term: 1})
	if id := cancelNewStream("api:next"); id == lostID {
		t.Errorf("the next stream has the ID %s of the lost one", id)
	}
	for _, kind := range []custody.EventKind{custody.EventRestored, custody.EventKind(custody.StateCancelled)} {
		if count := g.countEvents(kind, new(cursor)); count != 1 {
			t.Errorf("the reader got %d %s events, expected 1", count, kind)
		}
	}
}
