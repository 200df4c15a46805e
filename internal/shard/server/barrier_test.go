package server

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
)

// manualGroup commits when the test says so, and applies nothing.
type manualGroup struct {
	replication.Group
	shard     *replica
	proposals [][]byte
}

// addManualShard returns a leader that has not started.
func addManualShard(host *Host) (*queueLeader, *manualGroup) {
	group := &manualGroup{}
	group.shard = &replica{group: group, host: host, machine: statemachine.NewMachine(1, false)}
	group.shard.openLog(func(_ uint64, _ *custody.Command, _ int, observer commandlog.Observer) {
		observer.ObserveResult(&custody.Result{})
	})
	group.shard.log.StartLeading()
	return newQueueLeader(group.shard, &fleet.Spacecraft{ID: 1, Name: "sat-1"}), group
}

func (*manualGroup) IsThrottled(bool) bool { return false }

func (*manualGroup) SetRebuilding(bool) {}

func (g *manualGroup) Propose(command, _ []byte, _ func(any, error)) {
	g.proposals = append(g.proposals, command)
}

func (g *manualGroup) countProposals() int {
	g.shard.host.flusher.Flush()
	return len(g.proposals)
}

func (g *manualGroup) commitNext() {
	g.shard.host.flusher.Flush()
	command := g.proposals[0]
	g.proposals = g.proposals[1:]
	g.shard.Apply(replication.Entry{Command: command})
}

func TestReadsShareOnlyABarrierProposedAfterThem(t *testing.T) {
	scheduler, readCount := loop.NewScheduler(1), 0
	q, group := addManualShard(newBulkHost(scheduler))
	for index, step := range []struct {
		newReadCount, expectedReadCount int
		isDeposed                       bool
	}{{700, 1, false}, {5, 700, false}, {1, 700, true}, {2, 701, false}, {0, 702, false}} {
		for range step.newReadCount {
			q.shard.runAfterBarrier(func() { readCount++ })
		}
		if count := group.countProposals(); count != 1 {
			t.Fatalf("%d barriers are in flight, expected 1", count)
		}
		if step.isDeposed {
			q.shard.log.StopLeading()
			scheduler.RunFor(0)
			q.shard.log.StartLeading()
		}
		if group.commitNext(); readCount != step.expectedReadCount {
			t.Fatalf("%d reads ran after barrier %d, expected %d", readCount, index, step.expectedReadCount)
		}
	}
}
