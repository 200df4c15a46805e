package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// receiveMarkedChunk returns the mark of one more chunk, whose deadline is after remainingLifetime.
func (d *download) receiveMarkedChunk(remainingLifetime time.Duration) custody.DeadlineMark {
	mark := custody.DeadlineMark{End: d.receivedBytes + testChunkBytes, Deadline: d.host.config.Clock.Now().Add(remainingLifetime)}
	d.getLeader().store.SaveDeadlines(d.handle.info.ID.Number, []custody.DeadlineMark{mark})
	d.receiveChunks(1)
	return mark
}

func TestBytesThatArriveOverdueAreNeverReadable(t *testing.T) {
	for name, connection := range map[string][]byte{"passed through": {1}, "stored": nil} {
		d := startDownload(t, connection)
		d.handle.Subscribe(func() {
			if status, _ := d.handle.GetStatus(); status.Readable > 0 && !status.IsReadPostponed && !status.IsReadCut {
				t.Errorf("%s: overdue bytes are readable in the status %+v", name, status)
			}
		})
		d.receiveMarkedChunk(-time.Minute)
		if d.scheduler.RunFor(2 * bufferTimeout); !d.handle.status.IsReadCut {
			t.Errorf("%s: the status is %+v, expected a cut", name, d.handle.status)
		}
	}
}

// An earlier deadline would suspend bytes that are in time while the shard has no leader.
func TestStatusHasTheDeadlineOfTheLastReadableByte(t *testing.T) {
	for name, connection := range map[string][]byte{"passed through": {1}, "stored": nil} {
		d := startDownload(t, connection)
		for _, lifetime := range []time.Duration{time.Minute, 2 * time.Minute, 3 * time.Minute} {
			if expected := d.receiveMarkedChunk(lifetime); d.handle.status.ReadDeadline != expected || d.handle.status.IsReadPostponed {
				t.Errorf("%s: the status is %+v, expected readable bytes with the deadline %+v", name, d.handle.status, expected)
			}
		}
		d.handle.MarkDelivered(d.receivedBytes, false)
		if d.scheduler.RunFor(2 * progressInterval); d.handle.status.ReadDeadline != (custody.DeadlineMark{}) {
			t.Errorf("%s: the status is %+v after the delivery, expected no deadline", name, d.handle.status)
		}
	}
}

func TestStatusOnBoardHasTheDeadlineOfTheCut(t *testing.T) {
	f := startOnboardFixture(time.Hour)
	ownDeadline, groundDeadline := f.getTime().Add(time.Hour), f.getTime().Add(time.Minute)
	f.scheduler.RunFor(time.Second)
	getDeadline := func() fleet.Time {
		return f.host.findQueueLeader(1).writers.attachWriter(f.leader.queue.GetStream(2), 0).status.ReadDeadline.Deadline
	}
	if actual := getDeadline(); actual < ownDeadline || actual > ownDeadline.Add(time.Second) {
		t.Errorf("the deadline without a mark is %v, expected at most 1 s after %v", actual, ownDeadline)
	}
	f.leader.SaveDeadlines(2, []custody.DeadlineMark{{End: 7, Deadline: groundDeadline}})
	if f.scheduler.RunFor(time.Second); getDeadline() != groundDeadline {
		t.Errorf("the deadline with a mark is %v, expected %v", getDeadline(), groundDeadline)
	}
}
