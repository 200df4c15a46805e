package custody

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// A recovery override may lose the end of the log. Clients and spacecraft still know its stream numbers and event sequences.
const (
	// epochNumberShift leaves room for 2^24 lost streams of each spacecraft.
	epochNumberShift = 25
	// epochSequenceShift leaves room for 2^32 lost events.
	epochSequenceShift = 32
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
	return Event{Kind: EventRestored, Reason: "recovery_overridden", Shard: m.shard, Sequence: override.EventSequence, Time: override.Time, Count: 1}
}

func (t *transaction) recordOverride(epoch uint64) {
	if h := &t.history; epoch > h.Override.Epoch {
		h.LastSequence += (epoch - h.Override.Epoch) << epochSequenceShift
		h.Override = overrideRecord{Epoch: epoch, EventSequence: h.LastSequence, Time: t.now}
	}
}

// computeNumberOffset returns what the ground adds to stream numbers, so that none repeats after a restore or an override.
func (m *Machine) computeNumberOffset(registryVersion uint64) uint64 {
	return fleet.GetGeneration(registryVersion)<<generationNumberShift + m.history.Override.Epoch<<epochNumberShift
}
