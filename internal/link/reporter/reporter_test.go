package reporter

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
)

func TestConditionalCutMakesOnlyUnsentProgressDue(t *testing.T) {
	r, cut := New(), []custody.Report{{Number: 3, Saved: 20, IsCut: true, ExpiredEnd: 10}}
	r.UpdateStream(3, &custody.LinkStream{IsReleased: true, Report: custody.Report{Number: 3}})
	r.FillSegment(&chunk.Builder{LastOrder: new(uint64)}, 1000)
	r.UpdateStream(3, &custody.LinkStream{IsReleased: true, Report: custody.Report{Number: 3, Durable: 20, Delivered: 20}})
	if r.ReceiveReports([]custody.Report{{Number: 3, Saved: 20}}); r.HasDueReports() {
		t.Error("progress is due after a report without ExpiredEnd")
	}
	if r.ReceiveReports(cut); len(r.FillSegment(&chunk.Builder{LastOrder: new(uint64)}, 1000)) != 1 {
		t.Error("no progress was sent after a report with ExpiredEnd")
	}
	if r.ReceiveReports(cut); r.HasDueReports() {
		t.Error("progress that was sent is due again")
	}
}
