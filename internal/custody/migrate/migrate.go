// Package migrate reads the shard logs, snapshots and history of releases 0.1 to 0.3.
//
// Package frozen replays their entries, so that package custody has one behaviour. At the first entry of
// a later release, each replica converts the result (convert.go). See journal/frozen-migration.md.
package migrate

import (
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen"
	frozenfleet "github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// IsOldFormat reports whether a log entry, a snapshot or a history record is from release 0.3 or earlier.
func IsOldFormat(encoded []byte) bool { return len(encoded) > 0 && encoded[0] <= frozen.BatchVersion }

// CheckEntry returns the error that Machine.ApplyEntry would.
func CheckEntry(entry []byte) error { return frozen.CheckEntry(entry) }

// Machine is one replica of a shard under the rules of release 0.3.
type Machine struct {
	state     *frozen.Machine
	shard     fleet.GroupID
	isOnBoard bool
}

// NewMachine returns the initial state of a shard.
func NewMachine(shard fleet.GroupID, isOnBoard bool) *Machine {
	return &Machine{frozen.NewMachine(frozenfleet.GroupID(shard), isOnBoard), shard, isOnBoard}
}

// RestoreMachine returns the state that a snapshot of version 5 or 6 holds.
func RestoreMachine(shard fleet.GroupID, isOnBoard bool, snapshot []byte) (*Machine, error) {
	state, err := frozen.RestoreMachine(frozenfleet.GroupID(shard), isOnBoard, snapshot)
	if err != nil {
		return nil, err
	}
	return &Machine{state, shard, isOnBoard}, nil
}

// ApplyEntry executes all commands of an entry, or none. It returns how many have a body, and the references of the bodies that they free.
func (m *Machine) ApplyEntry(index uint64, entry []byte, bodyBytes int) (bodyCount int, freedReferences []uint64, err error) {
	return m.state.ApplyEntry(index, entry, bodyBytes)
}

// Snapshot is as statemachine.Machine.Snapshot, in version 6.
func (m *Machine) Snapshot() (encode func() []byte) { return m.state.Snapshot() }

// IterateBodies yields the reference of each retained body.
func (m *Machine) IterateBodies(yield func(reference uint64) bool) { m.state.IteratePayloads(yield) }

// Convert returns the current form of the state, and the references of the bodies that it no longer retains, sorted.
// It reads only the state's snapshot, so all replicas get the same result, wherever their replay began.
func (m *Machine) Convert() (_ *statemachine.Machine, freedReferences []uint64, _ error) {
	reader := pairReader{rest: m.Snapshot()()}
	old, state := readPair[frozen.Snapshot, statemachine.Snapshot](&reader)
	readStreams := func(count int) (streams []*custody.Stream) {
		for len(streams) < count && reader.err == nil {
			oldStream, stream := readPair[frozen.Stream, custody.Stream](&reader)
			convertStream(oldStream, stream, m.isOnBoard)
			streams = append(streams, stream)
		}
		return streams
	}
	for index := range state.Queues {
		state.Queues[index].Streams = readStreams(old.Queues[index].StreamCount)
	}
	if state.Finished = readStreams(old.FinishedCount); reader.err != nil {
		return nil, nil, fmt.Errorf("convert the state of shard %d: %w", m.shard, reader.err)
	}
	convertSnapshot(old, state, m.isOnBoard)
	machine := state.BuildMachine(m.shard, m.isOnBoard)
	retained := slices.Sorted(machine.IterateBodies)
	return machine, slices.DeleteFunc(slices.Sorted(m.IterateBodies), func(reference uint64) bool {
		_, isRetained := slices.BinarySearch(retained, reference)
		return isRetained
	}), nil
}

// HistoryRecord is a record of a history batch.
type HistoryRecord struct {
	Event     *custody.Event
	Stream    *custody.Stream
	LostUntil fleet.Time
}

// Decode converts the first record of encoded.
func (r *HistoryRecord) Decode(encoded []byte) (rest []byte, err error) {
	reader := pairReader{rest: encoded}
	old, record := readPair[frozen.HistoryRecord, HistoryRecord](&reader)
	if *r = *record; reader.err == nil && record.Stream != nil {
		convertStream(old.Stream, record.Stream, false)
	}
	return reader.rest, reader.err
}

// pairReader reads a sequence of values until its first error.
type pairReader struct {
	rest []byte
	err  error
}

// readPair decodes the next value twice: as an Old, which must have all of its fields, and as a Current, which gets those that have kept their name.
func readPair[Old, Current any](reader *pairReader) (*Old, *Current) {
	old, current := new(Old), new(Current)
	if reader.err == nil {
		_, reader.err = wire.DecodeStored(reader.rest, old)
	}
	if reader.err == nil {
		reader.rest, reader.err = wire.Decode(reader.rest, current)
	}
	return old, current
}
