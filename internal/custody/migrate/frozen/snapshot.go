package frozen

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// typicalStreamBytes sizes a snapshot's buffer.
	typicalStreamBytes = 640
	snapshotVersion    = 6
)

// snapshot is followed by the unfinished streams of each queue and then all finished streams, as separate values. The encoder
// copies a value once for each level of nesting, which made ten times a snapshot's size in garbage.
type snapshot struct {
	// PackedVersion is the version of the whole snapshot.
	PackedVersion    int
	Queues           []queueSnapshot
	Devices          map[fleet.DeviceID]DeviceOwner
	History          history
	FinishedCount    int
	Records          []Record     `cbor:",omitempty"`
	Outbox           eventOutbox  `cbor:",omitzero"`
	DatagramLockBoot uint64       `cbor:",omitempty"`
	DatagramSeal     DatagramSeal `cbor:",omitzero"`
	// Events is set in version 5 only.
	Events *packedEventLog `cbor:",omitempty"`
}

type queueSnapshot struct {
	Spacecraft   fleet.SpacecraftID
	LastSequence uint64
	StreamCount  int
	streams      []*Stream
	// FinishedCount is set in version 5 only, where each queue's finished streams follow its unfinished ones.
	FinishedCount   int `cbor:",omitempty"`
	Datagrams       map[Class][]Datagram
	DatagramMarks   []datagramMark `cbor:",omitempty"`
	PassLog         passLog
	LastBoot        KnownBoot           `cbor:",omitzero"`
	SavedUptime     BootUptime          `cbor:",omitzero"`
	StoppedBoot     uint64              `cbor:",omitempty"`
	PendingOutcomes []dependencyOutcome `cbor:",omitempty"`
	OneWayProgress  []StreamPosition    `cbor:",omitempty"`
}

// Snapshot captures the state. The returned function encodes it. It must be called exactly once, on any goroutine.
func (m *Machine) Snapshot() (encode func() []byte) {
	finished, records := m.finished.Clone(), m.records.byKey.Clone()
	state := snapshot{PackedVersion: snapshotVersion, Devices: maps.Clone(m.devices), History: m.history.clone(), FinishedCount: finished.Len()}
	state.Outbox, state.DatagramLockBoot, state.DatagramSeal = m.outbox.clone(), m.datagramLockBoot, m.datagramSeal
	sizeBytes, capture := finished.Len()*typicalStreamBytes, m.startCapture()
	for _, spacecraft := range m.ListSpacecraft() {
		queue := m.queues[spacecraft]
		streams := slices.AppendSeq(make([]*Stream, 0, len(queue.streams)), maps.Values(queue.streams))
		state.Queues = append(state.Queues, queueSnapshot{
			spacecraft, queue.lastSequence, len(streams), streams, 0,
			maps.Clone(queue.datagrams), slices.Clone(queue.datagramMarks), queue.passLog.clone(), queue.lastBoot, queue.savedUptime, queue.stoppedBoot, slices.Clone(queue.pendingOutcomes),
			queue.oneWayProgress,
		})
	}
	return func() []byte {
		defer capture.finishCapture()
		for _, queue := range state.Queues {
			sizeBytes += len(queue.streams) * typicalStreamBytes
		}
		state.Records = collectRecords(records)
		encoded := slices.Grow(wire.Encode(&state), sizeBytes)
		for _, queue := range state.Queues {
			slices.SortFunc(queue.streams, compareStreams)
			for _, stream := range queue.streams {
				encoded = capture.appendStream(encoded, stream)
			}
		}
		for stream := range (RecentHistory{streams: finished}).IterateStreams {
			encoded = wire.AppendEncoded(encoded, stream)
		}
		return encoded
	}
}

// RestoreMachine returns the state that an encoded snapshot holds.
func RestoreMachine(shard fleet.GroupID, isOnBoard bool, encoded []byte) (*Machine, error) {
	machine := NewMachine(shard, isOnBoard)
	var state snapshot
	rest, err := wire.DecodeStored(encoded, &state)
	if err = cmp.Or(err, state.migrateVersion()); err != nil {
		return nil, fmt.Errorf("decode the snapshot of shard %d: %w", shard, err)
	}
	maps.Copy(machine.devices, state.Devices)
	machine.history, machine.outbox, machine.datagramLockBoot = state.History.clone(), state.Outbox, state.DatagramLockBoot
	machine.datagramSeal = state.DatagramSeal
	for _, record := range state.Records {
		machine.records.insertRecord(&record)
	}
	for _, saved := range state.Queues {
		queue := machine.GetQueue(saved.Spacecraft)
		queue.lastSequence, queue.datagramMarks, queue.passLog, queue.lastBoot = saved.LastSequence, saved.DatagramMarks, saved.PassLog, saved.LastBoot
		queue.savedUptime, queue.oneWayProgress = saved.SavedUptime, saved.OneWayProgress
		queue.pendingOutcomes, queue.stoppedBoot = saved.PendingOutcomes, saved.StoppedBoot
		for index := range saved.StreamCount {
			stream := &Stream{}
			if rest, err = wire.DecodeStored(rest, stream); err != nil {
				return nil, fmt.Errorf("decode stream %d of spacecraft %d in the snapshot of shard %d: %w", index, saved.Spacecraft, shard, err)
			}
			machine.insertStream(stream)
		}
		for index := range saved.FinishedCount {
			var stream Stream
			if rest, err = decodePackedStream(rest, &stream); err != nil {
				return nil, fmt.Errorf("decode finished stream %d of spacecraft %d in the snapshot of shard %d: %w", index, saved.Spacecraft, shard, err)
			}
			machine.insertFinished(stream, stream.FinishedAt)
		}
		for class, datagrams := range saved.Datagrams {
			queue.setDatagrams(class, datagrams)
			for index := range datagrams {
				queue.chargeDatagram(class, &datagrams[index], +1)
				queue.trackDatagramOrder(class, datagrams[:index+1])
			}
		}
	}
	for index := range state.FinishedCount {
		var stream Stream
		if rest, err = wire.DecodeStored(rest, &stream); err != nil {
			return nil, fmt.Errorf("decode finished stream %d in the snapshot of shard %d: %w", index, shard, err)
		}
		machine.insertFinished(stream, stream.FinishedAt)
	}
	return machine, nil
}

func (s *snapshot) migrateVersion() (err error) {
	switch {
	case s.PackedVersion == packedSnapshotVersion && s.Events != nil:
		s.History, err = s.Events.migrateEvents()
	case s.PackedVersion != snapshotVersion:
		err = fmt.Errorf("%w: snapshot version %d, expected %d or %d", wire.ErrUnknownFormat, s.PackedVersion, packedSnapshotVersion, snapshotVersion)
	}
	return err
}
