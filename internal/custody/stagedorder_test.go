package custody

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestOpeningKeepsThePriorityThatOrdersTheStream(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(10)
	pair.ground.release(number, 10)
	pair.ground.apply(number, Command{Operation: &SetPriority{Priority: fleet.PriorityBulk}}, 0)
	if view := pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot); view.Priority != fleet.PriorityBulk || view.Report.Spec.Priority != fleet.PriorityNormal {
		t.Errorf("the stream is scheduled as %s and opened as %s, expected bulk and normal", view.Priority, view.Report.Spec.Priority)
	}
}

func TestUnstagedPredecessorStaysQueued(t *testing.T) {
	pair := newTestPair(t)
	command, empty, staged := pair.saveUpload(10), pair.saveUpload(0), pair.saveUpload(10)
	pair.ground.apply(staged, Command{Operation: &Release{Limit: 10, BootID: pair.boot.ID, StagedUntil: pair.now.Add(2 * testLifetime)}}, 0)
	pair.requireState(command, StateQueued, 0, 0)
	if pair.ground.BuildLinkStream(pair.ground.getStream(empty), pair.boot).IsReleased {
		t.Error("the link may open the empty stream without a release")
	}
	pair.ground.apply(empty, Command{Operation: &Cancel{}}, 0)
	pair.requireState(empty, StateCancelled, 0, 0)
	if pair.ground.release(command, 10); pair.ground.getStream(command).State != StateActive {
		t.Error("the command is not active after its own release")
	}
}

func TestReportNamesAFallbackForPredecessorsThatAreNotStaged(t *testing.T) {
	pair := newTestPair(t)
	released, first, second, staged := pair.saveUpload(10), pair.saveUpload(10), pair.saveUpload(10), pair.saveUpload(10)
	pair.ground.release(released, 10)
	pair.ground.apply(staged, Command{Operation: &Release{Limit: 10, BootID: pair.boot.ID, StagedUntil: pair.now.Add(2 * testLifetime)}}, 0)
	report := pair.ground.BuildLinkStream(pair.ground.getStream(staged), pair.boot).Report
	if expected := (OrderFallback{pair.ground.getStream(second).Spec.ConnectDeadline, released}); report.After != second || report.Fallback != expected {
		t.Errorf("the report has After %d and %+v, expected %d and %+v, which also skips %d", report.After, report.Fallback, second, expected, first)
	}
}
