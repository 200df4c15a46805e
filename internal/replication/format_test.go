package replication

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/wal"
	"github.com/kovarra-orbital/passvpn/internal/wire"
	"github.com/kovarra-orbital/passvpn/internal/wire/wiretest"
)

func TestGoldenEncodings(t *testing.T) {
	bodies := bodystore.NewIndex()
	bodies.SetLocation(1, wal.Location{Segment: 2, Offset: 3, Length: 4, Checksum: 5})
	wiretest.RequireGoldenEncoding(t, "record", &record{})
	wiretest.RequireGoldenEncoding(t, "counter", &counterValue{})
	wiretest.RequireGoldenEncoding(t, "image", &image{Storage: &raftlog.Storage{Bodies: bodies}})
	wiretest.RequireGoldenEncoding(t, "checkpoint", &checkpoint{Groups: map[fleet.GroupID]*image{1: {}}})
}

// olderMachine is a release that cannot decode the command unknownID.
type olderMachine struct {
	*testMachine
	unknownID uint64
}

func (m olderMachine) CheckCommand(command []byte) error {
	if binary.BigEndian.Uint64(command) == m.unknownID {
		return wire.ErrUnknownFormat
	}
	return nil
}

func (m olderMachine) Apply(entry Entry) any {
	if err := m.CheckCommand(entry.Command); err != nil {
		m.group.Halt(err)
		return nil
	}
	return m.testMachine.Apply(entry)
}

func TestUnknownCommandHaltsAFollowerUntilItIsUpgraded(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitCommands(0, 10, 20_000, false)
	c.requireConvergence()
	older := c.nodes[2]
	machine := olderMachine{older.machines[0], c.lastID + 1}
	older.host.groups[0].runner.machine = machine
	for range 3 {
		c.proposeCommand(0, 1000, true)
	}
	c.RunFor(2 * checkpointDelay) // The loop runs on, as if OnFatal were slow.
	if count := len(machine.AppliedIDs); !errors.Is(older.fatalError, wire.ErrUnknownFormat) || count != 10 {
		c.failTest("the follower applied %d commands and stopped with %v, expected 10 and ErrUnknownFormat", count, older.fatalError)
	}

	config := older.host.config
	c.crashNodes(older)
	config.Loop, config.FS, config.Network = c.NewLoop(), older.disk, nil
	config.NewStateMachine = func(fleet.GroupID, Group) StateMachine { return machine }
	expectedFreeBytes, _ := older.disk.GetFreeBytes()
	_, err := Open(config)
	c.RunFor(time.Second)
	if freeBytes, _ := older.disk.GetFreeBytes(); !errors.Is(err, wire.ErrUnknownFormat) || freeBytes != expectedFreeBytes {
		c.failTest("Open returned %v and left %d free bytes, expected ErrUnknownFormat and %d", err, freeBytes, expectedFreeBytes)
	}
	c.startNodes(older)
	c.requireConvergence()
}
