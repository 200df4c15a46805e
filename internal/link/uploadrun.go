package link

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

// This file finds the uploads whose next write is imminent. Their last byte waits for it, so the spacecraft sees a backlog whenever the link ends.

const (
	// A run with fewer writes, or a shorter one, may be a complete command.
	minRunWriteCount = 3
	minRunDuration   = 250 * time.Millisecond
	// At minRunBytesPerSecond, the most that a spacecraft holds back delays a live stream by under a second.
	minRunBytesPerSecond = 16 << 10
	// A pause of over maxWriteInterval ends a run.
	maxWriteInterval = 2 * time.Second
)

// uploadRun is a stream's latest series of writes without a reply.
type uploadRun struct {
	// These are the saved bytes after the last write, and those of the reply.
	endOffset, replyBytes uint64
	startedAt, writtenAt  fleet.Time
	longestInterval       time.Duration
	writeCount            int
	// surplusBytes is how far the run is ahead of minRunBytesPerSecond. Its limit makes an earlier burst count only briefly.
	surplusBytes float64
}

// recordWrite returns how long the next write is awaited, or 0.
func (r *uploadRun) recordWrite(now fleet.Time, endOffset uint64) (timeout time.Duration) {
	if r.writeCount == 0 || now.Sub(r.writtenAt) > maxWriteInterval || now < r.writtenAt {
		*r = uploadRun{endOffset: endOffset, replyBytes: r.replyBytes, startedAt: now, writtenAt: now}
	}
	r.longestInterval = max(r.longestInterval, now.Sub(r.writtenAt))
	r.surplusBytes += float64(endOffset-r.endOffset) - minRunBytesPerSecond*now.Sub(r.writtenAt).Seconds()
	r.surplusBytes = min(r.surplusBytes, minRunBytesPerSecond*maxWriteInterval.Seconds())
	r.endOffset, r.writtenAt, r.writeCount = endOffset, now, min(r.writeCount+1, minRunWriteCount)
	if r.writeCount < minRunWriteCount || now.Sub(r.startedAt) < minRunDuration || r.surplusBytes < 0 {
		return 0
	}
	return min(max(2*r.longestInterval, minRunDuration), maxWriteInterval)
}

// runTracker has the runs of one spacecraft's open uploads. The zero value is empty.
type runTracker struct {
	runs map[uint64]uploadRun
	// deadlines has the streams whose next write is awaited. None is before nextDeadline.
	deadlines    map[uint64]fleet.Time
	nextDeadline fleet.Time
}

// updateStream follows a change in custody. A nil view removes the stream.
func (t *runTracker) updateStream(clock fleet.Clock, number uint64, view *custody.LinkStream) {
	if view == nil || !view.MayWithholdLastByte {
		delete(t.runs, number)
		delete(t.deadlines, number)
		return
	}
	if t.runs == nil {
		t.runs, t.deadlines = map[uint64]uploadRun{}, map[uint64]fleet.Time{}
	}
	run := t.runs[number]
	if view.Report.Durable != run.replyBytes {
		run.replyBytes, run.writeCount = view.Report.Durable, 0
		delete(t.deadlines, number)
	}
	if view.SendEnd > run.endOffset {
		now := clock.Now()
		if timeout := run.recordWrite(now, view.SendEnd); timeout == 0 {
			delete(t.deadlines, number)
		} else {
			t.deadlines[number], t.nextDeadline = now.Add(timeout), min(t.nextDeadline, now.Add(timeout))
		}
	}
	t.runs[number] = run
}

func (t *runTracker) isWriteAwaited(number uint64) bool { return t.deadlines[number] != 0 }

// releaseLastBytes refreshes the streams whose awaited write has not come, and returns when to call it again.
func (g *Ground) releaseLastBytes(now time.Duration) time.Duration {
	t := &g.uploadRuns
	if len(t.deadlines) == 0 {
		return airtime.Never
	}
	clockTime := g.config.Clock.Now()
	isDue := func(deadline fleet.Time) bool { // The second case follows a backward correction of the clock.
		return deadline <= clockTime || deadline > clockTime.Add(maxWriteInterval)
	}
	if isDue(t.nextDeadline) {
		t.nextDeadline = clockTime.Add(maxWriteInterval)
		for _, number := range slices.Sorted(maps.Keys(t.deadlines)) {
			if deadline := t.deadlines[number]; isDue(deadline) {
				delete(t.deadlines, number)
				g.refreshStream(number)
			} else {
				t.nextDeadline = min(t.nextDeadline, max(deadline, clockTime.Add(stagingInterval)))
			}
		}
	}
	return now + t.nextDeadline.Sub(clockTime)
}
