package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// receiveMarkedChunk returns the mark of one more chunk, whose deadline is after remainingLifetime.
func (d *download) receiveMarkedChunk(remainingLifetime time.Duration) custody.DeadlineMark {
	mark := custody.DeadlineMark{End: d.receivedBytes + testChunkBytes, Deadline: d.host.config.Clock.Now().Add(remainingLifetime)}
	d.getLeader().store.SaveDeadlines(d.handle.GetInfo().ID.Number, []custody.DeadlineMark{mark})
	d.receiveChunks(1)
	return mark
}

func TestBytesThatArriveOverdueAreNeverReadable(t *testing.T) {
	for name, connection := range map[string][]byte{"passed through": {1}, "stored": nil} {
		d := startDownload(t, connection)
		d.handle.SetObserver(func() {
			if status, _ := d.handle.GetStatus(); status.Readable > 0 && !status.IsReadPostponed && !status.IsReadCut {
				t.Errorf("%s: overdue bytes are readable in the status %+v", name, status)
			}
		})
		d.receiveMarkedChunk(-time.Minute)
		if d.scheduler.RunFor(2*protocol.BufferTimeout + client.FinalACKTimeout); !d.handle.PeekStatus().IsReadCut {
			t.Errorf("%s: the status is %+v, expected a cut", name, d.handle.PeekStatus())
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
				if actual := new(d.handle.PeekStatus().ReadDeadlines).FindDeadline(offset); actual != expected || d.handle.PeekStatus().IsReadPostponed {
					t.Errorf("%s: the status is %+v, expected the deadline %v at offset %d", name, d.handle.PeekStatus(), expected, offset)
				}
			}
		}
		d.handle.MarkDelivered(d.receivedBytes, false)
		if d.scheduler.RunFor(2 * client.ProgressInterval); d.handle.PeekStatus().ReadDeadlines != (custody.ReadDeadlines{}) {
			t.Errorf("%s: the status is %+v after the delivery, expected no deadline", name, d.handle.PeekStatus())
		}
	}
}

// startOverdueDownload stores two chunks, and runs until the leader has found the first overdue.
func startOverdueDownload(t *testing.T) *download {
	d := startDownload(t, []byte{1})
	mark := d.receiveMarkedChunk(time.Minute)
	d.receiveMarkedChunk(time.Hour)
	d.scheduler.RunFor(mark.Deadline.Sub(d.host.config.Clock.Now()) + minExpiryInterval)
	return d
}

func (d *download) requireCut(isExpected bool) {
	d.t.Helper()
	if in := d.getLeader().Queue.GetStream(d.handle.GetInfo().ID.Number).In; in.IsCut != isExpected {
		d.t.Fatalf("IsCut is %t with %d of %d bytes delivered, expected %t", in.IsCut, in.Delivered, in.Saved, isExpected)
	}
}

func TestProgressThatReachesTheLeaderAfterTheDeadlinePreventsTheCut(t *testing.T) {
	d := startOverdueDownload(t)
	d.acknowledgeChunks(1)
	d.scheduler.RunFor(time.Minute)
	if d.requireCut(false); d.handle.PeekStatus().IsReadPostponed {
		t.Errorf("the status is %+v, expected readable bytes", d.handle.PeekStatus())
	}
	d.requireChunk(1)
}

func TestEdgeThatLacksTheACKOfAnOverdueByteHasTheStreamCut(t *testing.T) {
	d := startOverdueDownload(t)
	d.handle.MarkDelivered(testChunkBytes-1, false)
	d.scheduler.RunFor(client.FinalACKTimeout + 2*protocol.WriteTick)
	d.requireCut(true)
}

func TestCutWaitsForAnAbsentEdgeOnlyUntilATimeout(t *testing.T) {
	d := startOverdueDownload(t)
	d.handle.CloseOnLoop()
	d.scheduler.RunFor(9 * time.Second)
	d.requireCut(false)
	d.scheduler.RunFor(2 * time.Second)
	d.requireCut(true)
}

func TestStatusOnBoardHasTheDeadlineOfTheCut(t *testing.T) {
	f := startOnboardFixture(time.Hour)
	ownDeadline, groundDeadline := f.getTime().Add(time.Hour), f.getTime().Add(time.Minute)
	f.scheduler.RunFor(time.Second)
	getDeadline := func() fleet.Time {
		return f.host.findQueueLeader(1).writers.attachWriter(f.leader.Queue.GetStream(2), 0).status.ReadDeadlines.FindDeadline(0)
	}
	if actual := getDeadline(); actual < ownDeadline || actual > ownDeadline.Add(time.Second) {
		t.Errorf("the deadline without a mark is %v, expected at most 1 s after %v", actual, ownDeadline)
	}
	f.leader.SaveDeadlines(2, []custody.DeadlineMark{{End: 7, Deadline: groundDeadline}})
	if f.scheduler.RunFor(time.Second); getDeadline() != groundDeadline {
		t.Errorf("the deadline with a mark is %v, expected %v", getDeadline(), groundDeadline)
	}
}
