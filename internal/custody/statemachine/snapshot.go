package statemachine

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// typicalStreamBytes and typicalExtentBytes size a snapshot's buffer.
	typicalStreamBytes, typicalExtentBytes = 640, 29
	// Encoding yields its processor after yieldStreamCount streams. Otherwise each step of a commit could wait for a whole time slice of 20 ms.
	yieldStreamCount = 64
	// snapshotVersion is the first byte of a snapshot. Package migrate reads the earlier versions.
	snapshotVersion = 7
)

// Snapshot is the stored form of a Machine. Its encoding is followed by the unfinished streams of each queue and then all finished streams, as separate values. The encoder
// copies a value once for each level of nesting, which made ten times a snapshot's size in garbage.
type Snapshot struct {
	Queues           []QueueSnapshot
	Devices          map[fleet.DeviceID]custody.DeviceOwner
	History          history
	FinishedCount    int
	Records          []recordtable.Record `cbor:",omitempty"`
	Outbox           eventOutbox          `cbor:",omitzero"`
	DatagramLockBoot uint64               `cbor:",omitempty"`
	Blobs            blobtable.Snapshot   `cbor:",omitzero"`
	Finished         []*custody.Stream    `cbor:"-"`
}

// QueueSnapshot is the stored form of a Queue.
type QueueSnapshot struct {
	Spacecraft          fleet.SpacecraftID
	LastSequence        uint64
	StreamCount         int
	Streams             []*custody.Stream `cbor:"-"`
	Datagrams           map[custody.Class][]custody.Datagram
	DatagramMarks       []datagramMark `cbor:",omitempty"`
	PassLog             passlog.Log
	LastBoot            custody.KnownBoot        `cbor:",omitzero"`
	SavedUptime         custody.BootUptime       `cbor:",omitzero"`
	StoppedBoot         uint64                   `cbor:",omitempty"`
	PendingOutcomes     []dependencyOutcome      `cbor:",omitempty"`
	OneWayProgress      []custody.StreamPosition `cbor:",omitempty"`
	OneWayProgressUntil fleet.Time               `cbor:",omitempty"`
	Spools              []custody.Spool          `cbor:",omitempty"`
}

// Snapshot captures the state. The returned function encodes it. It must be called exactly once, on any goroutine.
func (m *Machine) Snapshot() (encode func() []byte) {
	finished, records, blobs := m.finished.Clone(), m.records.GetView(), m.blobs.GetView()
	state := Snapshot{Devices: maps.Clone(m.devices), History: m.history.clone(), FinishedCount: finished.Len()}
	state.Outbox, state.DatagramLockBoot = m.outbox.clone(), m.datagramLockBoot
	sizeBytes, capture := finished.Len()*typicalStreamBytes, m.startCapture()
	for _, spacecraft := range m.ListSpacecraft() {
		queue := m.queues.Get(spacecraft)
		for _, usage := range queue.usage.Iterate {
			sizeBytes += (usage.OutboundExtentCount + usage.InboundExtentCount) * typicalExtentBytes
		}
		streams := make([]*custody.Stream, 0, queue.streams.Len())
		for _, stream := range queue.streams.Iterate {
			streams = append(streams, stream)
		}
		state.Queues = append(state.Queues, QueueSnapshot{
			spacecraft, queue.lastSequence, len(streams), streams,
			maps.Clone(queue.datagrams), slices.Clone(queue.datagramMarks), queue.passLog.Clone(), queue.lastBoot, queue.savedUptime, queue.stoppedBoot, slices.Clone(queue.pendingOutcomes),
			queue.oneWayProgress, queue.oneWayProgressUntil, queue.spools,
		})
	}
	return func() []byte {
		defer capture.finishCapture()
		for _, queue := range state.Queues {
			sizeBytes += len(queue.Streams) * typicalStreamBytes
		}
		state.Records, state.Blobs = records.ListAllRecords(), blobs.BuildSnapshot()
		encoded := slices.Grow(wire.AppendEncoded([]byte{snapshotVersion}, &state), sizeBytes)
		var current custody.Stream
		encodedCount := 0
		appendStream := func(stream *custody.Stream) {
			encoded = wire.AppendEncoded(encoded, stream)
			if encodedCount++; encodedCount%yieldStreamCount == 0 {
				runtime.Gosched()
			}
		}
		for _, queue := range state.Queues {
			slices.SortFunc(queue.Streams, compareStreams)
			for stream := range iteratePrefetched(slices.Values(queue.Streams)) {
				appendStream(capture.copyStream(&current, stream))
			}
		}
		for stream := range (RecentHistory{streams: finished}).IterateStreams {
			appendStream(stream)
		}
		return encoded
	}
}

// RestoreMachine returns the state that an encoded snapshot holds.
func RestoreMachine(shard fleet.GroupID, isOnBoard bool, encoded []byte) (*Machine, error) {
	if !bytes.HasPrefix(encoded, []byte{snapshotVersion}) {
		return nil, fmt.Errorf("%w: the snapshot of shard %d does not have version %d", wire.ErrUnknownFormat, shard, snapshotVersion)
	}
	var state Snapshot
	rest, err := wire.DecodeStored(encoded[1:], &state)
	decodeStreams := func(count int) (streams []*custody.Stream) {
		for len(streams) < count && err == nil {
			streams = append(streams, &custody.Stream{})
			rest, err = wire.DecodeStored(rest, streams[len(streams)-1])
		}
		return streams
	}
	for index := range state.Queues {
		state.Queues[index].Streams = decodeStreams(state.Queues[index].StreamCount)
	}
	if state.Finished = decodeStreams(state.FinishedCount); err != nil {
		return nil, fmt.Errorf("decode the snapshot of shard %d: %w", shard, err)
	}
	return state.BuildMachine(shard, isOnBoard), nil
}

// BuildMachine takes ownership of the snapshot's content. It ignores FinishedCount and each StreamCount.
func (state *Snapshot) BuildMachine(shard fleet.GroupID, isOnBoard bool) *Machine {
	machine := NewMachine(shard, isOnBoard)
	maps.Copy(machine.devices, state.Devices)
	machine.history, machine.outbox, machine.datagramLockBoot = state.History.clone(), state.Outbox, state.DatagramLockBoot
	machine.blobs = state.Blobs.BuildTable()
	for _, record := range state.Records {
		machine.records.InsertRecord(&record)
	}
	for _, saved := range state.Queues {
		queue := machine.GetQueue(saved.Spacecraft)
		queue.lastSequence, queue.datagramMarks, queue.passLog, queue.lastBoot = saved.LastSequence, saved.DatagramMarks, saved.PassLog, saved.LastBoot
		queue.savedUptime, queue.oneWayProgress, queue.oneWayProgressUntil = saved.SavedUptime, saved.OneWayProgress, saved.OneWayProgressUntil
		queue.pendingOutcomes, queue.stoppedBoot, queue.spools = saved.PendingOutcomes, saved.StoppedBoot, saved.Spools
		for _, stream := range saved.Streams {
			machine.insertStream(stream)
		}
		for class, datagrams := range saved.Datagrams {
			queue.setDatagrams(class, datagrams)
			for index := range datagrams {
				queue.chargeDatagram(class, &datagrams[index], +1)
				queue.trackDatagramOrder(class, datagrams[:index+1])
			}
		}
	}
	for _, stream := range state.Finished {
		machine.insertFinished(*stream, stream.FinishedAt)
	}
	return machine
}
