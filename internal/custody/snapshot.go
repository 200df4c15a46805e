package custody

import (
	"fmt"
	"maps"
	"slices"

	"passvpn/internal/fleet"
	"passvpn/internal/wire"
)

// typicalStreamBytes sizes a snapshot's buffer.
const typicalStreamBytes = 640

// snapshot is followed by the streams of each queue, as separate values. The encoder
// copies a value once for each level of nesting, which made ten times a snapshot's size in garbage.
type snapshot struct {
	Queues  []queueSnapshot
	Devices map[fleet.DeviceID]DeviceOwner
	Events  eventLog
}

type queueSnapshot struct {
	Spacecraft    fleet.SpacecraftID
	LastSequence  uint64
	StreamCount   int
	streams       []*Stream
	Datagrams     map[Class][]Datagram
	DatagramMarks []datagramMark `cbor:",omitempty"`
	PassLog       passLog
}

// Snapshot captures the state. The returned function encodes it. It must be called exactly once, on any goroutine.
func (m *Machine) Snapshot() (encode func() []byte) {
	state := snapshot{Devices: maps.Clone(m.devices), Events: m.events}
	state.Events.ByCustomer = make(map[fleet.CustomerID][]Event, len(m.events.ByCustomer))
	recentEvents := map[fleet.CustomerID][]Event{}
	for customer, events := range m.events.ByCustomer {
		// MergeEvent modifies no older event.
		sharedCount := max(len(events)-repeatEventCount, 0)
		state.Events.ByCustomer[customer], recentEvents[customer] = events[:sharedCount], slices.Clone(events[sharedCount:])
	}
	streamCount, capture := 0, m.startCapture()
	for _, spacecraft := range m.ListSpacecraft() {
		queue := m.queues[spacecraft]
		streamCount += len(queue.streams)
		streams := slices.AppendSeq(make([]*Stream, 0, len(queue.streams)), maps.Values(queue.streams))
		state.Queues = append(state.Queues, queueSnapshot{
			spacecraft, queue.lastSequence, len(streams), streams, maps.Clone(queue.datagrams), slices.Clone(queue.datagramMarks), queue.passLog.clone(),
		})
	}
	return func() []byte {
		defer capture.finishCapture()
		for customer, recent := range recentEvents {
			state.Events.ByCustomer[customer] = slices.Concat(state.Events.ByCustomer[customer], recent)
		}
		encoded := slices.Grow(wire.Encode(&state), streamCount*typicalStreamBytes)
		for _, queue := range state.Queues {
			slices.SortFunc(queue.streams, compareStreams)
			for _, stream := range queue.streams {
				encoded = capture.appendStream(encoded, stream)
			}
		}
		return encoded
	}
}

// RestoreMachine returns the state that an encoded snapshot holds.
func RestoreMachine(shard fleet.GroupID, isOnBoard bool, encoded []byte) (*Machine, error) {
	machine := NewMachine(shard, isOnBoard)
	var state snapshot
	rest, err := wire.Decode(encoded, &state)
	if err != nil {
		return nil, fmt.Errorf("decode the snapshot of shard %d: %w", shard, err)
	}
	maps.Copy(machine.devices, state.Devices)
	maps.Copy(machine.events.ByCustomer, state.Events.ByCustomer)
	machine.events.Count, machine.events.LastSequence = state.Events.Count, state.Events.LastSequence
	for _, saved := range state.Queues {
		queue := machine.GetQueue(saved.Spacecraft)
		queue.lastSequence, queue.datagramMarks, queue.passLog = saved.LastSequence, saved.DatagramMarks, saved.PassLog
		for index := range saved.StreamCount {
			stream := &Stream{}
			if rest, err = wire.Decode(rest, stream); err != nil {
				return nil, fmt.Errorf("decode stream %d of spacecraft %d in the snapshot of shard %d: %w", index, saved.Spacecraft, shard, err)
			}
			machine.insertStream(stream)
		}
		for class, datagrams := range saved.Datagrams {
			queue.setDatagrams(class, datagrams)
			for index := range datagrams {
				queue.chargeDatagram(class, &datagrams[index], +1)
			}
		}
	}
	return machine, nil
}
