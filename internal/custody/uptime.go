package custody

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Without a clock, a spacecraft's deadlines count from the start of its process. It saves its uptime
// meanwhile, so that the next process can subtract that from them, and does not start their lifetimes again.
// The saved uptime also advances the last known time, which remains a lower bound on cluster time.

// BootUptime is a time for which a process has run.
type BootUptime struct {
	BootID uint64        `cbor:",omitempty"`
	Uptime time.Duration `cbor:",omitempty"`
}

// HasSavedUptime reports whether a new process must apply SaveUptime before it saves a byte.
func (q *Queue) HasSavedUptime() bool { return q.savedUptime.Uptime > 0 }

// HasRelativeDeadline reports whether the deadline of a stream or a datagram awaits the clock.
func (q *Queue) HasRelativeDeadline() bool {
	for _, datagrams := range q.datagrams {
		if IsRelativeDeadline(datagrams[len(datagrams)-1].Deadline) {
			return true
		}
	}
	first, isPresent := q.index.deadlines.Min()
	return isPresent && IsRelativeDeadline(fleet.Time(first.key))
}

// IsOverdueWithoutClock reports whether the oldest inbound byte has expired even if the spacecraft had no downtime.
func (m *Machine) IsOverdueWithoutClock(stream *Stream, processID uint64, uptime time.Duration) bool {
	in, earliestNow := &stream.In, m.history.LatestTime.Add(m.GetQueue(stream.ID.Spacecraft).computeUnsavedUptime(processID, uptime))
	if len(in.PeerDeadlines) > 0 && isDue(in.PeerDeadlines[0].Deadline, earliestNow) {
		return true
	}
	if IsRelativeDeadline(in.Buffer.getDeadline()) {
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
	t.queue.savedUptime = BootUptime{BootID: processID, Uptime: uptime}
}

func (t *transaction) reduceRelativeStreamDeadlines(isInbound bool, elapsed time.Duration) {
	for _, stream := range t.queue.ListStreams(func(stream *Stream) bool {
		return slices.ContainsFunc(stream.GetBuffer(isInbound).Extents, Extent.hasRelativeDeadline)
	}) {
		t.updateStream(stream, func() { stream.GetBuffer(isInbound).reduceRelativeDeadlines(elapsed) })
	}
}

func (e Extent) hasRelativeDeadline() bool { return IsRelativeDeadline(e.Deadline) }

func (b *Buffer) reduceRelativeDeadlines(elapsed time.Duration) {
	b.Extents = slices.Clone(b.Extents)
	for index, extent := range b.Extents {
		if extent.hasRelativeDeadline() {
			b.Extents[index].Deadline = max(extent.Deadline.Add(-elapsed), 1)
		}
	}
}

func (q *Queue) reduceRelativeDatagramDeadlines(elapsed time.Duration) {
	for class, shared := range q.datagrams {
		datagrams := slices.Clone(shared)
		for index := range datagrams {
			if deadline := &datagrams[index].Deadline; IsRelativeDeadline(*deadline) {
				*deadline = max(deadline.Add(-elapsed), 1)
			}
		}
		q.datagrams[class] = datagrams
	}
}
