package custody

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file hides the backward steps of cluster time from the spacecraft.
//
// Every time that crosses the link is in link time: cluster time less the shard's offset. A backward step moves the offset
// as it moves a deadline, so neither a spacecraft's clock nor a deadline on board changes.
// A forward step can be time that passed on board while the gateways were down or frozen, so it only undoes
// backward ones. Link time is therefore never behind cluster time. See journal/link-time.md.

// maxStepAge is the length of an epoch after which no step is taken to undo an earlier one.
const maxStepAge = 30 * 24 * time.Hour

// linkCorrection is the effect of the steps since the shard first heard a spacecraft.
type linkCorrection struct {
	Offset time.Duration      `cbor:",omitempty"`
	Steps  deadlineCorrection `cbor:",omitzero"`
}

// GetLinkOffset returns cluster time less link time. It is 0 on board.
func (m *Machine) GetLinkOffset() time.Duration { return m.history.Correction.Link.Offset }

// PredictLinkOffset returns what GetLinkOffset will after a command with this ClockEpoch, ClockOrigin and Now.
func (m *Machine) PredictLinkOffset(epoch fleet.Time, origin fleet.ClockOrigin, now fleet.Time) time.Duration {
	return m.computeLinkCorrection(m.measureStep(origin.ResolveEpoch(epoch), now)).Offset
}

func (m *Machine) computeLinkCorrection(step timeStep) linkCorrection {
	link := m.history.Correction.Link
	if !m.hasHeardSpacecraft() {
		return link
	}
	if m.hasUnknownSteps() {
		link.Steps.DeferredStep = unknownStepBound
	}
	if m.history.ClockEpoch != 0 && step.now.Add(-step.size).Sub(m.history.ClockEpoch) > maxStepAge {
		link.Steps = deadlineCorrection{}
	}
	if !step.isMeasured && step.size > 0 && step.size < link.Steps.Reduction-maxClockSkew {
		link.Steps.DeferredStep += step.size // The bound is too low for a return to the earlier time, so it is downtime.
		return link
	}
	link.Offset += link.Steps.addStep(timeStep{size: step.size, now: step.now})
	return link
}

func (m *Machine) hasHeardSpacecraft() bool {
	for _, queue := range m.queues {
		if queue.lastBoot.ID != 0 {
			return true
		}
	}
	return false
}

// ListLinkOffsetRecords returns what a backup needs so that link time continues after a restore.
func (m *Machine) ListLinkOffsetRecords() (records []KeyRecord) {
	for spacecraft := range m.queues {
		if m.GetLinkOffset() != 0 && spacecraft != 0 {
			records = append(records, KeyRecord{Stream: StreamInfo{ID: fleet.StreamID{Spacecraft: spacecraft}}, LinkOffset: m.GetLinkOffset()})
		}
	}
	return records
}

// ConvertPeerTime returns a time from the peer on this side's clock. Zero and relative deadlines stay.
func (m *Machine) ConvertPeerTime(value fleet.Time) fleet.Time {
	return shiftTime(value, m.GetLinkOffset())
}

// ConvertPeerMark is ConvertPeerTime for a mark.
func (m *Machine) ConvertPeerMark(mark DeadlineMark) DeadlineMark {
	return DeadlineMark{End: mark.End, Deadline: m.ConvertPeerTime(mark.Deadline)}
}

// convertPeerReport converts the times that a spacecraft reports. It does not modify the shared Spec.
func (m *Machine) convertPeerReport(report *Report) {
	if m.GetLinkOffset() == 0 {
		return
	}
	report.LastDeadline, report.OldestMark = m.ConvertPeerTime(report.LastDeadline), m.ConvertPeerMark(report.OldestMark)
	if report.Spec != nil {
		report.Spec = new(*report.Spec)
		report.Spec.ConnectDeadline = m.ConvertPeerTime(report.Spec.ConnectDeadline)
	}
}

// convertPeerMarks does not modify marks.
func (m *Machine) convertPeerMarks(marks []DeadlineMark) []DeadlineMark {
	if m.GetLinkOffset() == 0 {
		return marks
	}
	converted := make([]DeadlineMark, len(marks))
	for index, mark := range marks {
		converted[index] = m.ConvertPeerMark(mark)
	}
	return converted
}
