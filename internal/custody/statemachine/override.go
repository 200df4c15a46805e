package statemachine

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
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
	// A single gateway's disk can lack its last moments unnoticed. These leave room for 2^13 streams of each spacecraft and 2^20 events.
	restartNumberShift, restartSequenceShift = 14, 20
)

// overrideRecord describes a shard's latest recovery override.
type overrideRecord struct {
	Epoch, EventSequence uint64
	Time                 fleet.Time
}

// GetOverrideEpoch returns the highest RecordOverride.Epoch.
func (m *Machine) GetOverrideEpoch() uint64 { return m.history.Override.Epoch }

// GetOverrideEvent returns the event of the latest override, which is for every reader. Without one, its Sequence is 0.
func (m *Machine) GetOverrideEvent() custody.Event {
	override := m.history.Override
	return custody.Event{Kind: custody.EventRestored, Reason: custody.ReasonOverridden, Shard: m.shard, Sequence: override.EventSequence, Time: override.Time, Count: 1}
}

func (t *transaction) recordOverride(epoch uint64) {
	if h := &t.history; epoch > h.Override.Epoch {
		if fleet.IsClockEpoch(epoch) {
			h.LastSequence += (epoch - h.Override.Epoch) << clockEpochSequenceShift
		} else {
			h.LastSequence += (epoch - h.Override.Epoch) << epochSequenceShift
		}
		h.Override = overrideRecord{Epoch: epoch, EventSequence: h.LastSequence, Time: t.now}
		h.RestartCount = 0
		t.overrideQueues()
		t.records.MarkOverridden()
		t.blobs.MarkRewound(t.now)
	}
}

// GetRestartCount returns the highest RecordRestarts.Count since the last override.
func (m *Machine) GetRestartCount() uint64 { return m.history.RestartCount }

func (t *transaction) recordRestarts(count uint64) {
	if h := &t.history; count > h.RestartCount {
		h.LastSequence, h.RestartCount = h.LastSequence+1<<restartSequenceShift, count
	}
}

// overrideQueues fails all pending uplink traffic, since the lost commands may have delivered or cancelled any of it.
func (t *transaction) overrideQueues() {
	for _, spacecraft := range t.queues.ListIDs() {
		t.queue = t.queues.Get(spacecraft)
		// Only a new session tells the spacecraft to mark the streams that the lost commands may have delivered.
		t.queue.lastBoot.DataSalt = 0
		// A dependent comes before its dependency, whose failure would report that no byte is in doubt.
		for _, number := range slices.Backward(t.queue.streams.ListIDs()) {
			stream := t.queue.streams.Get(number)
			t.updateStream(stream, func() { t.overrideStream(stream) })
		}
		t.storeFinishedStreams()
		t.result.Changed, t.loadedNumbers = nil, nil // No queue has a leader before this command.
		t.discardDatagrams(custody.ReasonOverridden)
	}
}

// overrideStream keeps the saved bytes, for a retry or a read, and still collects those that the payload has sent.
func (t *transaction) overrideStream(stream *custody.Stream) {
	in, out := &stream.In, &stream.Out
	if in.Stop == custody.StopNone && (in.IsReceiving() || in.Delivered < in.Saved) {
		stream.MayHaveDeliveredMore = true
	}
	switch {
	case stream.IsForInbox():
	case stream.ID.IsFromSpace():
		stream.MayHaveSentMore = stream.MayHaveSentMore || !stream.IsLinkDone && out.End == custody.EndNone && out.IsSending()
		if !stream.State.IsOutcome() || out.MaySend() {
			t.withholdFromDevice(stream, custody.ReasonOverridden)
		}
	case !stream.IsLinkDone && out.Stop == custody.StopNone:
		stream.IsOverridden = true
		if out.MaySend() {
			confirmOpen(stream)
			stream.MayHaveSentMore = out.End == custody.EndNone
			// The release transmits only the cut. It lets the spacecraft report every byte that the lost commands have released.
			stream.IsReleased, out.SendLimit = !stream.IsHeldByDependency(), out.Saved
			t.cutOutbound(stream, custody.StateFailed, custody.ReasonOverridden)
			t.setState(stream, custody.StateFailed, custody.ReasonOverridden)
		}
	}
}

// getLossReason explains a contradiction between the records on the ground and on board.
// For a stream that was pending at an override, the ground's record is known to be the old one.
func (m *Machine) getLossReason(s *custody.Stream) string {
	if s.IsOverridden || s.MayHaveDeliveredMore && m.history.Override.Epoch != 0 {
		return custody.ReasonOverridden
	}
	return custody.StopReasons[custody.StopStateLost]
}

// computeNumberOffset returns what the ground adds to stream numbers, so that none repeats after a restore, an override or a single gateway's restart.
func (m *Machine) computeNumberOffset(registryVersion uint64) uint64 {
	return fleet.CombineEpoch(fleet.GetGeneration(registryVersion), m.history.Override.Epoch)<<epochNumberShift + m.history.RestartCount<<restartNumberShift
}
