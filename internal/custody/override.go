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
	// lockEpochShift leaves room for 2^24 lost increments of a stream's ConnectLock.Epoch.
	lockEpochShift = 24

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
		for _, class := range t.queue.listDatagramClasses() {
			for _, datagram := range t.queue.datagrams[class] {
				t.queue.chargeDatagram(class, &datagram, -1)
				t.result.FreedPayloads = append(t.result.FreedPayloads, datagram.Index)
				t.addDatagramEvent(class, &datagram, EventOutcomeUnknown, reasonOverridden)
			}
			t.queue.setDatagrams(class, nil)
		}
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
		stream.recordTrustedBoot(t.queue.lastBoot.CommittedID)
		stream.skipLostLockEpochs(t.history.Override.Epoch)
		if stream.IsOverridden = true; stream.Dependency == 0 {
			t.releaseOverridden(stream)
		}
	}
}

// recordTrustedBoot sets TrustedLockBoot if no boot before bootID connected the stream. The lost commands reached none of those boots.
func (s *Stream) recordTrustedBoot(bootID uint64) {
	if s.Out.SendLimit > 0 && s.ReleaseBoot == bootID || !s.IsReleased && !s.IsOverridden {
		s.TrustedLockBoot = bootID
	}
}

// skipLostLockEpochs voids every earlier connect lock, since a lost command may have unlocked it.
// The new Epoch differs from UnlockEpoch, so that it unlocks nothing.
func (s *Stream) skipLostLockEpochs(overrideEpoch uint64) {
	s.UnlockEpoch = overrideEpoch << lockEpochShift
	s.ConnectLock.Epoch = s.UnlockEpoch + 1
}

// releaseOverridden releases every saved byte, as if to an unknown boot when the stream was opened.
// So only a process that has run since then is asked to create the stream, and it remembers those that it has closed.
func (t *transaction) releaseOverridden(stream *Stream) {
	t.applyRelease(stream, stream.Out.Saved, &Release{}, false)
	stream.ReleasedAt, stream.ReleaseBoot, stream.OtherReleaseBoot = stream.OpenedAt, 0, 0
	if stream.IsOpenedInEarlierEpoch {
		stream.ReleasedAt = 0
	}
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
