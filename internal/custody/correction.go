package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file moves the ground's deadlines with each step of cluster time, so that their remaining lifetimes stay.
//
// After a reboot the step is not measured, and its upper bound, the time since the shard's last command, replaces it.
// A positive bound is usually downtime, which counts towards a lifetime. It is therefore deferred: it only cancels backward steps.

// maxClockSkew exceeds the difference between the clocks of two successive leaders.
const maxClockSkew = time.Second

// GetClockEpoch returns the last Command.ClockEpoch.
func (m *Machine) GetClockEpoch() fleet.Time { return m.history.ClockEpoch }

// observeTime maintains the history's LatestTime and ClockEpoch. Gateways that start together can name one epoch by slightly different times.
func (t *transaction) observeTime(clockEpoch fleet.Time) {
	h := &t.history
	if t.now == 0 {
		return
	}
	isNewEpoch := clockEpoch != 0 && h.ClockEpoch != 0 && clockEpoch.Sub(h.ClockEpoch).Abs() > maxClockSkew
	if t.isOnBoard || isNewEpoch || t.now > h.LatestTime || h.LatestTime.Sub(t.now) > maxClockSkew {
		h.LatestTime = t.now
	}
	h.ClockEpoch = cmp.Or(clockEpoch, h.ClockEpoch)
}

// unknownStepBound replaces the bound of the steps that an earlier release did not record.
const unknownStepBound = 100 * 365 * 24 * time.Hour

// deadlineCorrection is the effect of the steps since a stream or a datagram was saved.
type deadlineCorrection struct {
	// Reduction is how far the deadlines are below their highest values.
	Reduction time.Duration `cbor:",omitempty"`
	// DeferredStep is the part of the sum of the steps by which the deadlines have not moved.
	DeferredStep time.Duration `cbor:",omitempty"`
}

// datagramCorrection applies to the datagrams below EndIndex that no earlier one covers.
type datagramCorrection struct {
	EndIndex   uint64
	Correction deadlineCorrection `cbor:",omitzero"`
}

// correctionRecord is what a shard knows about the steps that led to its ClockEpoch.
type correctionRecord struct {
	// Origin is the last Command.ClockOrigin, resolved. It is the zero value until an epoch begins with one.
	Origin fleet.ClockOrigin `cbor:",omitzero"`
	// Datagrams ascends by EndIndex. Snapshots share the array.
	Datagrams []datagramCorrection `cbor:",omitempty"`
	Link      linkCorrection       `cbor:",omitzero"`
}

// timeStep is a step of cluster time to now. Unless isMeasured, size is an upper bound.
type timeStep struct {
	size       time.Duration
	now        fleet.Time
	isMeasured bool
}

// addStep returns how far the deadlines move.
func (c *deadlineCorrection) addStep(step timeStep) time.Duration {
	maxShift := max(step.size, 0)
	if !step.isMeasured {
		maxShift = min(maxShift, c.Reduction)
	}
	if c.DeferredStep += step.size; isRelativeDeadline(step.now) {
		return 0 // The deadlines would be taken for relative ones.
	}
	shift := min(c.DeferredStep, maxShift)
	c.DeferredStep, c.Reduction = c.DeferredStep-shift, max(c.Reduction-shift, 0)
	return shift
}

func shiftTime(value fleet.Time, shift time.Duration) fleet.Time {
	if isRelativeDeadline(value) || isRelativeDeadline(value.Add(shift)) {
		return value
	}
	return value.Add(shift)
}

// computePeerDeadline returns one of the stream's deadlines in link time. No step lowers it.
// The spacecraft may still have the earlier epoch's time, or return to it, and it never raises the deadline of a byte.
func (s *Stream) computePeerDeadline(deadline fleet.Time, linkOffset time.Duration) fleet.Time {
	return shiftTime(deadline, s.getDeadlineReduction()-linkOffset)
}

// getLinkReduction returns how far the deadlines are below their highest values in link time.
func (s *Stream) getLinkReduction() time.Duration { return s.Correction.Reduction - s.OffsetReduction }

// getDeadlineReduction returns 0 once only bytes from after the last backward step are undelivered.
// Until then those need the reduction too, because a DeadlineMark also covers all earlier bytes.
func (s *Stream) getDeadlineReduction() time.Duration {
	if s.Out.Delivered >= s.BackwardStepOffset && s.Out.Saved > s.BackwardStepOffset {
		return 0
	}
	return s.getLinkReduction()
}

// measureStep returns the step from the shard's epoch to the one with the resolved origin current.
func (m *Machine) measureStep(current fleet.ClockOrigin, now fleet.Time) timeStep {
	previous := m.history.Correction.Origin.ResolveEpoch(m.history.ClockEpoch)
	if current.Epoch.Sub(previous.Epoch).Abs() <= maxClockSkew {
		return timeStep{current.Step - previous.Step, now, true}
	}
	return timeStep{now.Sub(m.history.LatestTime), now, false}
}

// hasUnknownSteps reports whether the shard's epoch was recorded without its origin.
func (m *Machine) hasUnknownSteps() bool {
	return m.history.Correction.Origin.Epoch == 0 && m.history.ClockEpoch != 0
}

// correctDeadlines must precede observeTime, which replaces the history's ClockEpoch.
func (t *transaction) correctDeadlines(command *Command) {
	if t.isOnBoard || command.ClockEpoch == 0 {
		return
	}
	record, current := &t.history.Correction, command.ClockOrigin.ResolveEpoch(command.ClockEpoch)
	step, hasUnknownSteps, previousOffset := t.measureStep(current, t.now), t.hasUnknownSteps(), record.Link.Offset
	record.Link = t.computeLinkCorrection(step)
	offsetShift := record.Link.Offset - previousOffset
	record.Origin = current
	for _, queue := range t.queues {
		for _, stream := range queue.streams {
			t.preserveStream(stream)
			if hasUnknownSteps && stream.OpenedAt < t.history.ClockEpoch {
				stream.Correction.DeferredStep = unknownStepBound
			}
			previousReduction := stream.getLinkReduction()
			if shift := stream.Correction.addStep(t.limitFirstStep(step, stream)); shift != 0 || offsetShift != 0 {
				keysBefore := t.buildIndexKeys(stream)
				stream.shiftDeadlines(shift, offsetShift, previousReduction)
				queue.index.moveStream(stream, keysBefore, t.buildIndexKeys(stream))
			}
		}
	}
	newest := datagramCorrection{EndIndex: t.index}
	if hasUnknownSteps {
		newest.Correction.DeferredStep = unknownStepBound
	}
	record.Datagrams = t.shiftDatagramDeadlines(append(slices.Clone(record.Datagrams), newest), step)
}

// limitFirstStep bounds the step to a shard's first epoch by the age of stream, since a shard of 73b1aa6 has no LatestTime.
func (t *transaction) limitFirstStep(step timeStep, stream *Stream) timeStep {
	if t.history.LatestTime != 0 {
		return step
	}
	earliest := min(stream.OpenedAt, stream.ActiveAt, t.now)
	for _, extent := range slices.Concat(stream.Out.Extents, stream.In.Extents) {
		earliest = min(earliest, extent.Deadline.Add(-stream.Spec.Lifetime))
	}
	step.size = min(step.size, t.now.Sub(earliest))
	return step
}

// shiftDeadlines adds shift to the ground's own deadlines, while the link offset moves by offsetShift. previousReduction is the earlier getLinkReduction.
// The deadlines that the spacecraft has set never decrease in link time, because their epoch is unknown.
func (s *Stream) shiftDeadlines(shift, offsetShift, previousReduction time.Duration) {
	linkShift := shift - offsetShift
	peerShift := offsetShift + max(linkShift-previousReduction, 0)
	s.OffsetReduction = s.Correction.Reduction - max(previousReduction-linkShift, 0)
	if linkShift < 0 {
		s.BackwardStepOffset, s.In.ForwardStepOffset = s.Out.Saved, 0
	} else if linkShift > 0 {
		s.In.ForwardStepOffset = s.In.Saved
	}
	connectShift := shift
	if s.ID.IsFromSpace() {
		connectShift = peerShift
	}
	s.ActiveAt, s.Spec.ConnectDeadline = shiftTime(s.ActiveAt, shift), shiftTime(s.Spec.ConnectDeadline, connectShift)
	for _, buffer := range [...]*Buffer{&s.Out.Buffer, &s.In.Buffer} {
		buffer.Extents = slices.Clone(buffer.Extents)
		for index, extent := range buffer.Extents {
			buffer.Extents[index].Deadline = shiftTime(extent.Deadline, shift)
		}
	}
	s.In.PeerDeadlines = slices.Clone(s.In.PeerDeadlines)
	for index, mark := range s.In.PeerDeadlines {
		s.In.PeerDeadlines[index].Deadline = shiftTime(mark.Deadline, peerShift)
	}
}

// shiftDatagramDeadlines adds step to corrections, and returns those that cover a datagram.
func (t *transaction) shiftDatagramDeadlines(corrections []datagramCorrection, step timeStep) (used []datagramCorrection) {
	shifts, isUsed := make([]time.Duration, len(corrections)), make([]bool, len(corrections))
	for index := range corrections {
		shifts[index] = corrections[index].Correction.addStep(step)
	}
	for _, queue := range t.queues {
		for class, shared := range queue.datagrams {
			datagrams := slices.Clone(shared)
			for index, datagram := range datagrams {
				correctionIndex, _ := slices.BinarySearchFunc(corrections[:len(corrections)-1], datagram.Index+1,
					func(correction datagramCorrection, endIndex uint64) int {
						return cmp.Compare(correction.EndIndex, endIndex)
					})
				datagrams[index].Deadline, isUsed[correctionIndex] = shiftTime(datagram.Deadline, shifts[correctionIndex]), true
				queue.trackDatagramOrder(class, datagrams[:index+1])
			}
			queue.datagrams[class] = datagrams
		}
	}
	for index, correction := range corrections {
		if isUsed[index] {
			used = append(used, correction)
		}
	}
	return used
}
