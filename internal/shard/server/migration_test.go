package server

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen"
	frozenfleet "github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// recordingGroup commits nothing by itself.
type recordingGroup struct {
	replication.Group
	*loop.Scheduler
	shard        *replica
	haltErr      error
	freedIndexes []uint64
	proposals    [][]byte
	callbacks    []func(any, error)
}

func (g *recordingGroup) Halt(err error) { g.haltErr = err }

func (g *recordingGroup) FreeBody(index uint64) { g.freedIndexes = append(g.freedIndexes, index) }

func (g *recordingGroup) Propose(command, _ []byte, done func(any, error)) {
	g.proposals, g.callbacks = append(g.proposals, command), append(g.callbacks, done)
}

func (*recordingGroup) Now() fleet.Time { return 1 }

func restoreRecordingGroup(t *testing.T, snapshot []byte) *recordingGroup {
	g, registry := &recordingGroup{Scheduler: loop.NewScheduler(1)}, fleet.NewRegistry(fleet.Records{})
	config := Config{Name: "gateway-1", Loop: g.NewLoop(), Clock: g, Random: g.Random, GetRegistry: func() *fleet.Registry { return registry }}
	config.Router = rpc.NewRouter(rpc.Config{Name: config.Name, Loop: config.Loop, Random: g.Random})
	g.shard = NewHost(config).NewStateMachine(1, g).(*replica)
	if err := g.shard.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	return g
}

// buildOldEntry has commands of release 0.3, each with a body of bodyBytes.
func buildOldEntry(index uint64, bodyBytes int, commands ...any) replication.Entry {
	entry := replication.Entry{Index: index, Command: []byte{frozen.BatchVersion}, BodyBytes: bodyBytes * len(commands)}
	for _, command := range commands {
		entry.Command = wire.AppendEncoded(wire.AppendVarints(entry.Command, 0, uint64(bodyBytes)), command)
	}
	return entry
}

// buildUpgradedLog saves bytes of two streams in entry 2 under release 0.3, and cancels one before the barrier and one after it.
func buildUpgradedLog() []replication.Entry {
	buildOld := func(number uint64, command frozen.Command) frozen.Command {
		command.Now, command.Revision, command.Stream = 1, frozen.CommandRevision, frozenfleet.StreamID{Spacecraft: 1, Number: number}
		return command
	}
	open := buildOld(0, frozen.Command{Open: &frozen.Open{Spec: frozen.Spec{Lifetime: time.Hour}}})
	write := frozen.Command{Append: &frozen.Append{}}
	cancel := custody.Command{Now: 2, Stream: fleet.StreamID{Spacecraft: 1, Number: 4}, Operation: &custody.Cancel{}}
	cancelEntry, _ := cancel.AppendBinary(wire.AppendVarints(commandlog.EncodeEmptyEntry(), 0))
	return []replication.Entry{
		buildOldEntry(1, 0, open, open),
		buildOldEntry(2, 10, buildOld(2, write), buildOld(4, write)),
		{Index: 3, Command: wire.Encode(buildOld(2, frozen.Command{Cancel: true}))},
		{Index: 4, Command: commandlog.EncodeEmptyEntry()},
		{Index: 5, Command: cancelEntry},
	}
}

func TestReplicasAgreeWhereverTheyRestoreASnapshotAroundTheBarrier(t *testing.T) {
	entries := buildUpgradedLog()
	source := restoreRecordingGroup(t, nil)
	snapshots := [][]byte{source.shard.Snapshot()()}
	for _, entry := range entries {
		if len(source.freedIndexes) > 0 {
			t.Fatalf("bodies %v were freed before entry %d, expected none", source.freedIndexes, entry.Index)
		}
		source.shard.Apply(entry)
		snapshots = append(snapshots, source.shard.Snapshot()())
	}
	for appliedCount, snapshot := range snapshots[:len(entries)] {
		// The second replica is past the barrier when it gets the snapshot, as after a recovery override.
		rewound := restoreRecordingGroup(t, snapshots[len(entries)])
		if err := rewound.shard.Restore(snapshot); err != nil {
			t.Fatal(err)
		}
		for _, g := range []*recordingGroup{restoreRecordingGroup(t, snapshot), rewound} {
			for _, entry := range entries[appliedCount:] {
				g.shard.Apply(entry)
			}
			if isEqual := bytes.Equal(g.shard.Snapshot()(), snapshots[len(entries)]); !isEqual || g.haltErr != nil || !slices.Equal(g.freedIndexes, []uint64{2}) {
				t.Errorf("from entry %d: equal state is %t, error %v, freed entries %v; expected true, nil and [2]", appliedCount, isEqual, g.haltErr, g.freedIndexes)
			}
		}
	}
	if source.shard.Apply(entries[2]); !errors.Is(source.haltErr, errOldEntry) {
		t.Errorf("an old entry after the barrier gives %v, expected errOldEntry", source.haltErr)
	}
}

func TestLeaderServesOldStateOnlyAfterItsBarrier(t *testing.T) {
	entries, g := buildUpgradedLog(), restoreRecordingGroup(t, nil)
	for _, entry := range entries[:3] {
		g.shard.Apply(entry)
	}
	for term := range uint64(2) { // The first barrier is lost with its leadership.
		g.shard.StartLeading(fleet.Fence{Term: term + 1})
		if g.RunFor(time.Second); g.shard.IsServing() || len(g.proposals) != int(term)+1 {
			t.Fatalf("serving is %t after %d proposals, expected false after %d", g.shard.IsServing(), len(g.proposals), term+1)
		}
		if term == 0 {
			g.shard.StopLeading()
			g.callbacks[0](nil, replication.ErrNotLeader)
		}
	}
	g.callbacks[1](g.shard.Apply(replication.Entry{Index: 4, Command: g.proposals[1]}), nil)
	g.RunFor(time.Millisecond)
	if stream := g.shard.machine.GetStream(fleet.StreamID{Spacecraft: 1, Number: 4}); !g.shard.IsServing() || stream == nil || stream.Out.Saved != 10 {
		t.Errorf("serving is %t with stream %+v, expected true with 10 saved bytes", g.shard.IsServing(), stream)
	}
}

func TestUnknownCommandHaltsAndKeepsItsBody(t *testing.T) {
	version := commandlog.EncodeEmptyEntry()[0]
	const cancelKind = 14
	unknownOperation, unknownField := map[string]any{"UnknownOperation": true}, map[string]any{"Append": map[string]any{"UnknownField": 1}}
	for name, command := range map[string][]byte{
		"operation":     {version, 10, byte(len(custody.OperationKinds)), 0, 0, 0, 0, 0},
		"field":         wire.AppendEncoded([]byte{version, 10, cancelKind, 0, 0, 0, 0, 0}, map[string]any{"UnknownField": 1}),
		"version":       {version + 1, 10, 0, 0, 0, 0, 0, 0},
		"old operation": wire.Encode(unknownOperation),
		"old field":     wire.Encode(unknownField),
		"old revision":  wire.Encode(frozen.Command{Revision: frozen.CommandRevision + 1}),
	} {
		g := restoreRecordingGroup(t, nil)
		g.shard.Apply(replication.Entry{Index: 1, Command: command, BodyBytes: 10})
		if err := g.shard.CheckCommand(command); !errors.Is(err, wire.ErrUnknownFormat) || !errors.Is(g.haltErr, wire.ErrUnknownFormat) || g.freedIndexes != nil {
			t.Errorf("unknown %s: CheckCommand returned %v, and Apply halted with %v and freed %v; expected ErrUnknownFormat", name, err, g.haltErr, g.freedIndexes)
		}
	}
}
