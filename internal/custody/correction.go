package custody

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file moves the ground's deadlines with a step of cluster time, so that lifetimes keep their length, and none ends early.
//
// After a reboot the step is not measured, and its upper bound, the time since the shard's last command, replaces it.
// If that is positive, an error may have begun there, so later corrections leave the deadlines from before it.
// A forward step only undoes earlier backward ones, because it can also be time that passed while the machines were off or frozen.

// correctionRecord is what a shard knows about the steps that led to its ClockEpoch.
type correctionRecord struct {
	// Origin is the last Command.ClockOrigin.
	Origin fleet.ClockOrigin `cbor:",omitzero"`
	// A backward step applies to the streams' bytes from StartTime on, and to the datagrams from StartIndex on.
	StartTime  fleet.Time `cbor:",omitempty"`
	StartIndex uint64     `cbor:",omitempty"`
	// DatagramShift is Stream.DeadlineShift for the datagrams from ShiftStartIndex to ShiftEndIndex.
	DatagramShift                  time.Duration `cbor:",omitempty"`
	ShiftStartIndex, ShiftEndIndex uint64        `cbor:",omitempty"`
}

// timeShift adds step to the times from start on.
type timeShift struct {
	start fleet.Time
	step  time.Duration
}

func (s timeShift) shiftTime(value fleet.Time) fleet.Time {
	if value < s.start || isRelativeDeadline(value) || isRelativeDeadline(value.Add(s.step)) {
		return value
	}
	return value.Add(s.step)
}

// correctDeadlines must precede observeTime, which replaces the history's ClockEpoch.
func (t *transaction) correctDeadlines(command *Command) {
	if t.revision < 4 || t.isOnBoard || command.ClockEpoch == 0 {
		return
	}
	record := &t.history.Correction
	previous, current := record.Origin.ResolveEpoch(t.history.ClockEpoch), command.ClockOrigin.ResolveEpoch(command.ClockEpoch)
	step, isMeasured := current.Step-previous.Step, current.Epoch.Sub(previous.Epoch).Abs() <= maxClockSkew
	if !isMeasured {
		step = t.now.Sub(t.history.LatestTime)
	}
	start := cmp.Or(record.StartTime, t.history.ClockEpoch.Add(-maxClockSkew))
	record.Origin, record.StartTime = command.ClockOrigin, start.Add(step)
	if step < -maxClockSkew {
		if record.ShiftEndIndex = t.index; record.DatagramShift == 0 {
			record.ShiftStartIndex = record.StartIndex
		}
		t.shiftQueueDeadlines(timeShift{start, step}, record.StartIndex)
		return
	}
	if step > maxClockSkew {
		t.shiftQueueDeadlines(timeShift{step: step}, record.ShiftStartIndex)
	}
	if !isMeasured {
		record.StartTime, record.StartIndex = t.now.Add(-maxClockSkew), t.index
	}
}

func (t *transaction) shiftQueueDeadlines(shift timeShift, datagramStartIndex uint64) {
	record := &t.history.Correction
	datagramStep := min(shift.step, -record.DatagramShift)
	record.DatagramShift += datagramStep
	for _, queue := range t.queues {
		if datagramStep != 0 {
			queue.shiftDatagramDeadlines(datagramStartIndex, record.ShiftEndIndex, datagramStep)
		}
		for _, stream := range queue.streams {
			t.preserveStream(stream)
			keysBefore := t.buildIndexKeys(stream)
			stream.shiftDeadlines(shift)
			queue.index.moveStream(stream, keysBefore, t.buildIndexKeys(stream))
		}
	}
}

// shiftDeadlines moves the deadlines of what was saved from shift.start on.
func (s *Stream) shiftDeadlines(shift timeShift) {
	if shift.step = min(shift.step, -s.DeadlineShift); shift.step == 0 || s.ActiveAt < shift.start {
		return
	}
	s.ActiveAt, s.DeadlineShift = shift.shiftTime(s.ActiveAt), s.DeadlineShift+shift.step
	shift.start = shift.start.Add(s.Spec.Lifetime)
	s.Spec.ConnectDeadline = shift.shiftTime(s.Spec.ConnectDeadline)
	for _, buffer := range [...]*Buffer{&s.Out.Buffer, &s.In.Buffer} {
		buffer.Extents = slices.Clone(buffer.Extents)
		for index, extent := range buffer.Extents {
			buffer.Extents[index].Deadline = shift.shiftTime(extent.Deadline)
		}
	}
	s.In.PeerDeadlines = slices.Clone(s.In.PeerDeadlines)
	for index, mark := range s.In.PeerDeadlines {
		s.In.PeerDeadlines[index].Deadline = shift.shiftTime(mark.Deadline)
	}
}

func (q *Queue) shiftDatagramDeadlines(startIndex, endIndex uint64, step time.Duration) {
	for class, shared := range q.datagrams {
		datagrams := slices.Clone(shared)
		for index := range datagrams {
			if datagram := &datagrams[index]; startIndex <= datagram.Index && datagram.Index < endIndex {
				datagram.Deadline = timeShift{step: step}.shiftTime(datagram.Deadline)
			}
			q.trackDatagramOrder(class, datagrams[:index+1])
		}
		q.datagrams[class] = datagrams
	}
}
