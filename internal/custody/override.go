package custody

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A recovery override may lose the end of the log. Clients and spacecraft still know its stream numbers and event sequences.
const (
	// epochNumberShift leaves room for 2^24 lost streams of each spacecraft.
	epochNumberShift = 25
	// epochSequenceShift leaves room for 2^32 lost events.
	epochSequenceShift = 32
	// clockEpochSequenceShift does so for 2^25 events in each second between two overrides.
	clockEpochSequenceShift = 24

	reasonOverridden = "recovery_overridden"
)

// overrideRecord describes a shard's latest recovery override.
type overrideRecord struct {
	Epoch, EventSequence uint64
	Time                 fleet.Time
}

// GetOverrideEpoch returns the highest Command.RecordOverride.
func (m *Machine) GetOverrideEpoch() uint64 { return m.history.Override.Epoch }

// GetOverrideEvent returns the event of the latest override, which is for every reader. Without one, its Sequence is 0.
func (m *Machine) GetOverrideEvent() Event {
	override := m.history.Override
	return Event{Kind: EventRestored, Reason: reasonOverridden, Shard: m.shard, Sequence: override.EventSequence, Time: override.Time, Count: 1}
}

func (t *transaction) recordOverride(epoch uint64) {
	if h := &t.history; epoch > h.Override.Epoch {
		if fleet.IsClockEpoch(epoch) {
			h.LastSequence += (epoch - h.Override.Epoch) << clockEpochSequenceShift
		} else {
			h.LastSequence += (epoch - h.Override.Epoch) << epochSequenceShift
		}
		h.Override = overrideRecord{Epoch: epoch, EventSequence: h.LastSequence, Time: t.now}
		t.overrideQueues()
	}
}

// overrideQueues treats all traffic in custody as possibly forwarded by the lost commands.
func (t *transaction) overrideQueues() {
	for _, spacecraft := range slices.Sorted(maps.Keys(t.queues)) {
		t.queue = t.queues[spacecraft]
		for _, number := range slices.Sorted(maps.Keys(t.queue.streams)) {
			stream := t.queue.streams[number]
			t.updateStream(stream, func() { t.overrideStream(stream) })
		}
		t.storeFinishedStreams()
		t.result.Changed, t.loadedNumbers = nil, nil // No queue has a leader before this command.
		t.discardDatagrams(reasonOverridden)
	}
}

func (t *transaction) overrideStream(stream *Stream) {
	if !stream.IsLinkDone && !stream.IsTentative && !stream.isForInbox() && stream.Out.End == EndNone && stream.Out.IsSending() {
		stream.MayHaveSentMore = true
	}
	if !stream.IsTentative && stream.In.Stop == StopNone && (stream.In.IsReceiving() || stream.In.Delivered < stream.In.Saved) {
		stream.MayHaveDeliveredMore = true
	}
	switch {
	case stream.ID.IsFromSpace():
		if !stream.IsEstablished && !stream.isForInbox() && !stream.State.IsOutcome() {
			t.withholdFromDevice(stream, reasonOverridden)
		}
	case !stream.IsLinkDone && !stream.IsTentative && stream.Out.IsSending():
		t.recordTrustedBoot(stream)
		if stream.IsOverridden = true; stream.Dependency == 0 {
			t.releaseOverridden(stream)
		}
	}
}

// recordTrustedBoot moves the stream to the last committed boot, unless another may have connected it. The lost commands reached no earlier one.
func (t *transaction) recordTrustedBoot(stream *Stream) {
	if stream.IsOverridden {
		return
	}
	last := t.queue.lastBoot.GetPeer()
	if !t.queue.lastBoot.IsCommitted || t.mayHaveReachedOtherBoot(stream, last) {
		last = PeerBoot{}
	}
	stream.moveToBoot(last.ID)
	stream.OverrideProcess = last.Process
}

// releaseOverridden releases every saved byte, as the lost commands may have.
func (t *transaction) releaseOverridden(stream *Stream) {
	t.applyRelease(stream, stream.Out.Saved, &Release{}, false)
}

// countOverriddenInDoubt returns the inbound bytes that lost commands may have delivered.
func (s *Stream) countOverriddenInDoubt() uint64 {
	if s.In.End == EndFIN {
		return s.In.Saved - s.In.Delivered
	}
	return unknownInDoubtBytes
}

// computeNumberOffset returns what the ground adds to stream numbers, so that none repeats after a restore or an override.
func (m *Machine) computeNumberOffset(registryVersion uint64) uint64 {
	return fleet.CombineEpoch(fleet.GetGeneration(registryVersion), m.history.Override.Epoch) << epochNumberShift
}
