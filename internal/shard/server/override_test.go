package server

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestOverrideIsReportedAndReusesNoStreamIDOrEventSequence(t *testing.T) {
	g := startGroundLeader(t)
	snapshot := g.group.machine.Snapshot()()
	cancelNewStream := func(key string) fleet.StreamID {
		handle := g.requireOpen(key)
		id := handle.GetInfo().ID
		handle.Close()
		g.commitCommand(id.Number, custody.Command{Operation: &custody.Cancel{}})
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

func TestOverriddenShardAwaitsTheReplayAndFailsItsStreams(t *testing.T) {
	isReplayed := false
	g := startGroundLeader(t, func(config *Config) { config.IsOverrideReplayed = func(uint64) bool { return isReplayed } })
	handle := g.requireOpen("api:key")
	id := handle.GetInfo().ID
	handle.Write(0, []byte("deorbit"))
	g.RunFor(time.Second)
	g.group.machine.StopLeading()
	g.group.machine.StartLeading(fleet.Fence{Epoch: 1, Term: 1})
	if g.RunFor(time.Second); g.replicas[1].IsServing() {
		t.Fatal("the shard serves before the registry is replayed")
	}
	isReplayed = true
	g.RunFor(time.Second)
	if stream := g.findQueueLeader(id.Spacecraft).Queue.GetStream(id.Number); stream.State != custody.StateFailed || stream.Out.CountHeldBytes() != 7 {
		t.Errorf("the stream is %s with %d bytes held, expected failed with 7", stream.State, stream.Out.CountHeldBytes())
	}
}

func TestLatestEventsIncludeAnOverrideAndARestore(t *testing.T) {
	g := startGroundLeader(t)
	g.group.machine.StopLeading()
	g.group.machine.StartLeading(fleet.Fence{Epoch: 1, Term: 1})
	g.RunFor(time.Second)
	filter := shard.ReportFilter{Customer: 1, Limit: 10}
	events := callLocalLeader(g, protocol.MethodListLatestEvents, filter)
	if len(events) != 1 || events[0].Kind != custody.EventRestored {
		t.Errorf("the shard's latest events are %+v, expected that of the override", events)
	}
	records := fleet.Records{Recovery: fleet.Recovery{RestoredAt: 7}}
	node := NewNode(Config{
		Loop: g.NewLoop(), Router: rpc.NewRouter(rpc.Config{Loop: g.NewLoop(), Random: g.Random}), Random: g.Random, Clock: g.config.Clock,
		GetRegistry: func() *fleet.Registry { return fleet.NewRegistry(records) },
	})
	if events, err := node.ListLatestEvents(t.Context(), filter); err != nil || len(events) != 1 || events[0].Kind != custody.EventRestored || events[0].Time != 7 {
		t.Errorf("the latest events are %+v with the error %v, expected that of the restore", events, err)
	}
}

func TestStreamOfAPayloadThatIsYetToBeReplayedIsNotCut(t *testing.T) {
	g := startGroundLeader(t)
	id := g.requireOpen("api:key").GetInfo().ID
	q := g.findQueueLeader(id.Spacecraft)
	stream := *q.Queue.GetStream(id.Number)
	stream.RegistryVersion = 5
	for name, test := range map[string]struct {
		suspension        fleet.Suspension
		lastChangeVersion uint64
		expected          *custody.Command
	}{
		"lost addition":    {fleet.SuspensionReplaying, 4, nil},
		"replayed removal": {fleet.SuspensionReplaying, 6, forbidCommand},
		"stopped replay":   {fleet.SuspensionReview, 4, forbidCommand},
		"finished replay":  {"", 4, forbidCommand},
	} {
		records := g.config.GetRegistry().Records
		records.Version, records.Payloads, records.ChangeLog = 1<<20, nil, []fleet.SealedChange{{Version: test.lastChangeVersion}}
		records.Recovery.Suspension = test.suspension
		g.config.GetRegistry = func() *fleet.Registry { return fleet.NewRegistry(records) }
		if actual := q.side.FindIsolationCut(&stream); actual != test.expected {
			t.Errorf("%s: the cut is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestKeyThatAnOverrideMayHaveLostOpensNoSecondStream(t *testing.T) {
	g := startGroundLeader(t)
	keptID := g.requireOpen("api:kept").GetInfo().ID
	snapshot := g.group.machine.Snapshot()()
	g.requireOpen("api:lost").Close()
	g.group.machine.StopLeading()
	if err := g.group.machine.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	g.group.machine.StartLeading(fleet.Fence{Epoch: fleet.MaxOverrideEpoch, Term: 1})
	var loss *shard.KeyLossError
	if _, err := g.openWithKey("api:lost"); !errors.As(err, &loss) || loss.LostUntil != g.replicas[1].machine.GetOverrideEvent().Time {
		t.Fatalf("the lost key gave %v, expected a KeyLossError with the time of the override", err)
	}
	if id := g.requireOpen("api:kept").GetInfo().ID; id != keptID {
		t.Errorf("the surviving key opened stream %s, expected %s", id, keptID)
	}
	g.requireOpen("")
	g.request.IsKeyNew = true
	g.requireOpen("api:new")
	g.request.IsKeyNew = false
	g.clockOffset += custody.Retention
	g.RunFor(time.Minute)
	g.requireOpen("api:after-expiry")
}

func TestKeyThatARestoreMayHaveLostOpensNoSecondStream(t *testing.T) {
	g := startGroundLeader(t)
	records := g.config.GetRegistry().Records
	records.Recovery.RestoredAt = g.config.Clock.Now()
	registry := fleet.NewRegistry(records)
	g.config.GetRegistry = func() *fleet.Registry { return registry }
	var loss *shard.KeyLossError
	if _, err := g.openWithKey("api:lost"); !errors.As(err, &loss) || loss.LostUntil != records.Recovery.RestoredAt {
		t.Fatalf("the lost key gave %v, expected a KeyLossError with the time of the restore", err)
	}
	g.clockOffset += custody.Retention
	g.RunFor(time.Minute)
	g.requireOpen("api:after-expiry")
}
