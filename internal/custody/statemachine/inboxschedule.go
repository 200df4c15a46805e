package statemachine

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file applies, on board, the order and the lifetime in the header of a stream to the inbox.

const (
	// The streams that go newest first follow the others, and precede the demoted ones.
	newestFirstSequenceOffset = 1 << 61
	// The parts of a file have one InboxSchedule.NewestAt, and keep their order in the low sequenceBitCount bits.
	sequenceBitCount = 18
	maxNewestAt      = newestFirstSequenceOffset>>sequenceBitCount - 1
)

// NeedsInboxSchedule reports whether the stream has the start of a header that Command.ScheduleInbox has yet to apply.
func (m *Machine) NeedsInboxSchedule(stream *custody.Stream) bool {
	port, _ := fleet.ParseInboxPort(stream.Spec.DeviceAddress)
	return m.isOnBoard && port.HasSchedule && stream.ScheduleSequence == 0 && stream.Out.Start == 0 && stream.Out.Saved > 0
}

// scheduleInbox can only shorten the lifetime.
func (t *transaction) scheduleInbox(stream *custody.Stream, schedule custody.InboxSchedule) {
	if !t.NeedsInboxSchedule(stream) {
		return
	}
	if stream.ScheduleSequence = stream.Sequence; schedule.NewestAt > 0 {
		stream.ScheduleSequence = newestFirstSequenceOffset + uint64(maxNewestAt-min(schedule.NewestAt, maxNewestAt))<<sequenceBitCount + stream.Sequence%(1<<sequenceBitCount)
	}
	if schedule.Lifetime > 0 && schedule.Lifetime < stream.Spec.Lifetime {
		stream.Spec.Lifetime, stream.Out.Extents = schedule.Lifetime, slices.Clone(stream.Out.Extents)
		for index := range stream.Out.Extents {
			stream.Out.Extents[index].Deadline = t.latestNow.Add(schedule.Lifetime)
		}
	}
}
