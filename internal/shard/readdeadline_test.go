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

// While the shard has no leader, one deadline would either suspend timely bytes or let overdue ones pass.
func TestStatusHasTheDeadlineOfEachReadableByte(t *testing.T) {
	for name, connection := range map[string][]byte{"passed through": {1}, "stored": nil} {
		d := startDownload(t, connection)
		var marks []custody.DeadlineMark
		for index := range len(custody.ReadDeadlines{}) + 2 {
			marks = append(marks, d.receiveMarkedChunk(time.Duration(index+1)*time.Minute))
		}
		for index, mark := range marks {
			expected := marks[min(index, len(custody.ReadDeadlines{})-1)].Deadline
			for _, offset := range []uint64{mark.End - testChunkBytes, mark.End - 1} {
				if actual := d.handle.status.ReadDeadlines.FindDeadline(offset); actual != expected || d.handle.status.IsReadPostponed {
					t.Errorf("%s: the status is %+v, expected the deadline %v at offset %d", name, d.handle.status, expected, offset)
				}
			}
		}
		d.handle.MarkDelivered(d.receivedBytes, false)
		if d.scheduler.RunFor(2 * progressInterval); d.handle.status.ReadDeadlines != (custody.ReadDeadlines{}) {
			t.Errorf("%s: the status is %+v after the delivery, expected no deadline", name, d.handle.status)
		}
	}
}

func TestStatusOnBoardHasTheDeadlineOfTheCut(t *testing.T) {
	f := startOnboardFixture(time.Hour)
	ownDeadline, groundDeadline := f.getTime().Add(time.Hour), f.getTime().Add(time.Minute)
	f.scheduler.RunFor(time.Second)
	getDeadline := func() fleet.Time {
		return f.host.findQueueLeader(1).writers.attachWriter(f.leader.queue.GetStream(2), 0).status.ReadDeadlines.FindDeadline(0)
	}
	if actual := getDeadline(); actual < ownDeadline || actual > ownDeadline.Add(time.Second) {
		t.Errorf("the deadline without a mark is %v, expected at most 1 s after %v", actual, ownDeadline)
	}
	f.leader.SaveDeadlines(2, []custody.DeadlineMark{{End: 7, Deadline: groundDeadline}})
	if f.scheduler.RunFor(time.Second); getDeadline() != groundDeadline {
		t.Errorf("the deadline with a mark is %v, expected %v", getDeadline(), groundDeadline)
	}
}
