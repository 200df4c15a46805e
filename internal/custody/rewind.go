package custody

import (
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file keeps the ground from comparing cluster times across a correction.

// maxClockSkew exceeds the difference between the clocks of two successive leaders.
const maxClockSkew = time.Second

// GetClockEpoch returns the last Command.ClockEpoch.
func (m *Machine) GetClockEpoch() fleet.Time { return m.history.ClockEpoch }

// observeTime detects that cluster time may have stepped: command.ClockEpoch is new, or the command is earlier than a previous one.
// Gateways that start together can name one epoch by slightly different times. A positive offsetShift can have set link time back.
func (t *transaction) observeTime(command *Command, offsetShift time.Duration, isLinkTimeMonotonic bool) {
	h, clockEpoch := &t.history, command.ClockEpoch
	if t.now == 0 {
		return
	}
	if t.isOnBoard {
		h.LatestTime = t.now
		return
	}
	hasStepped := h.LatestTime.Sub(t.now) > maxClockSkew
	isNewEpoch := clockEpoch != 0 && h.ClockEpoch != 0 && clockEpoch.Sub(h.ClockEpoch).Abs() > maxClockSkew
	h.LatestTime, h.ClockEpoch = max(h.LatestTime, t.now), cmp.Or(clockEpoch, h.ClockEpoch)
	if hasStepped || isNewEpoch {
		h.LatestTime = t.now
		// The commands that a recovery override lost can have lowered the link offset, so link time can have gone back.
		mayHaveLostOffset := command.RecordOverride > h.Override.Epoch && !isLinkTimeMonotonic
		t.forgetTimes(hasStepped || fleet.IsClockCorrection(clockEpoch) || offsetShift > maxClockSkew, mayHaveLostOffset, isLinkTimeMonotonic)
	}
}

// forgetTimes removes each stored time that could prove that no earlier boot had a stream.
// Connect locks count unless isStepProven or mayHaveLostOffset, because they must outlast a power loss of all gateways.
func (t *transaction) forgetTimes(isStepProven, mayHaveLostOffset, isLinkTimeMonotonic bool) {
	for _, queue := range t.queues {
		lastBoot := queue.lastBoot
		if lastBoot.ID != 0 {
			queue.lastBoot.StartedBefore = t.now
			if lastBoot.UnconfirmedStepAt != 0 {
				queue.lastBoot.UnconfirmedStepAt = min(lastBoot.UnconfirmedStepAt, t.now)
			}
			if mayHaveLostOffset || isStepProven && !isLinkTimeMonotonic {
				queue.lastBoot.UnconfirmedStepAt = t.now
			}
		}
		for _, stream := range queue.streams {
			t.preserveStream(stream)
			stream.moveToLaterBoot(lastBoot)
			stream.ReleasedAt, stream.LastReleasedAt = 0, 0
			stream.IsOpenedInEarlierEpoch, stream.IsReleasedInEarlierEpoch = true, stream.IsReleasedInEarlierEpoch || (isStepProven || mayHaveLostOffset) && stream.Out.SendLimit > 0
		}
	}
}

// IsStepConfirmedBy reports whether a receipt for the time that the ground sent at sentAt clears UnconfirmedStepAt.
func (b KnownBoot) IsStepConfirmedBy(sentAt fleet.Time) bool {
	return b.UnconfirmedStepAt != 0 && sentAt >= b.UnconfirmedStepAt
}

func (t *transaction) confirmTime(sentAt fleet.Time) {
	if t.queue.lastBoot.IsStepConfirmedBy(sentAt) {
		t.queue.lastBoot.UnconfirmedStepAt = 0
	}
}

// moveToLaterBoot stores without a time that the stream was released to the predecessor of boot only after boot had begun.
// ReleasedAt and boot.StartedBefore must be of one epoch.
func (s *Stream) moveToLaterBoot(boot KnownBoot) {
	if boot.ID == 0 || s.IsOverridden || s.Out.SendLimit == 0 || s.ReleaseBoot != boot.PreviousID || s.ReleasedAt <= boot.StartedBefore {
		return
	}
	if s.ReleaseBoot = boot.ID; s.OtherReleaseBoot == boot.ID {
		s.OtherReleaseBoot = 0
	}
}
