package statemachine

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Without a clock, a spacecraft's deadlines count from the start of its process. It saves its uptime
// meanwhile, so that the next process can subtract that from them, and does not start their lifetimes again.
// The saved uptime also advances the last known time, which remains a lower bound on cluster time.

// HasSavedUptime reports whether a new process must apply SaveUptime before it saves a byte.
func (q *Queue) HasSavedUptime() bool { return q.savedUptime.Uptime > 0 }

// HasRelativeDeadline reports whether the deadline of a stream or a datagram awaits the clock.
func (q *Queue) HasRelativeDeadline() bool {
	for _, datagrams := range q.datagrams {
		if custody.IsRelativeDeadline(datagrams[len(datagrams)-1].Deadline) {
			return true
		}
	}
	first, isPresent := q.index.deadlines.Min()
	return isPresent && custody.IsRelativeDeadline(fleet.Time(first.key))
}

// IsOverdueWithoutClock reports whether the oldest inbound byte has expired even if the spacecraft had no downtime.
func (m *Machine) IsOverdueWithoutClock(stream *custody.Stream, processID uint64, uptime time.Duration) bool {
	in, earliestNow := &stream.In, m.history.LatestTime.Add(m.GetQueue(stream.ID.Spacecraft).computeUnsavedUptime(processID, uptime))
	if len(in.PeerDeadlines) > 0 && custody.IsDue(in.PeerDeadlines[0].Deadline, earliestNow) {
		return true
	}
	if custody.IsRelativeDeadline(in.Buffer.GetDeadline()) {
		earliestNow = fleet.Time(uptime)
	}
	return in.IsPastDeadline(earliestNow)
}

// computeUnsavedUptime returns the part of uptime that no SaveUptime of processID has recorded.
func (q *Queue) computeUnsavedUptime(processID uint64, uptime time.Duration) time.Duration {
	if q.savedUptime.BootID != processID {
		return uptime
	}
	return uptime - q.savedUptime.Uptime
}

func (t *transaction) saveUptime(processID uint64, uptime time.Duration) {
	if t.isOnBoard && t.now == 0 && t.history.LatestTime != 0 {
		t.history.LatestTime = t.history.LatestTime.Add(t.queue.computeUnsavedUptime(processID, uptime))
	}
	if previous := t.queue.savedUptime; previous.BootID != processID && previous.Uptime > 0 {
		t.reduceRelativeStreamDeadlines(false, previous.Uptime)
		t.reduceRelativeStreamDeadlines(true, previous.Uptime)
		t.queue.reduceRelativeDatagramDeadlines(previous.Uptime)
	}
	t.queue.savedUptime = custody.BootUptime{BootID: processID, Uptime: uptime}
}

func (t *transaction) reduceRelativeStreamDeadlines(isInbound bool, elapsed time.Duration) {
	for _, stream := range t.queue.ListStreams(func(stream *custody.Stream) bool {
		return slices.ContainsFunc(stream.GetBuffer(isInbound).Extents, hasRelativeDeadline)
	}) {
		t.updateStream(stream, func() { reduceRelativeDeadlines(stream.GetBuffer(isInbound), elapsed) })
	}
}

func hasRelativeDeadline(e custody.Extent) bool { return custody.IsRelativeDeadline(e.Deadline) }

func reduceRelativeDeadlines(b *custody.Buffer, elapsed time.Duration) {
	b.Extents = slices.Clone(b.Extents)
	for index, extent := range b.Extents {
		if hasRelativeDeadline(extent) {
			b.Extents[index].Deadline = max(extent.Deadline.Add(-elapsed), 1)
		}
	}
}

func (q *Queue) reduceRelativeDatagramDeadlines(elapsed time.Duration) {
	for class, shared := range q.datagrams {
		datagrams := slices.Clone(shared)
		for index := range datagrams {
			if deadline := &datagrams[index].Deadline; custody.IsRelativeDeadline(*deadline) {
				*deadline = max(deadline.Add(-elapsed), 1)
			}
		}
		q.datagrams[class] = datagrams
	}
}
