package custody

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRetryIsNotConnectedAfterTheDeadlineOfItsBytes(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	deadline := pair.ground.getStream(number).BuildInfo().Deadline
	pair.ground.apply(number, Command{Operation: &Forbid{}}, 0)
	pair.advanceTime(testLifetime / 2)
	retried := pair.ground.apply(number, Command{Operation: &Retry{}}, 0).Stream.ID.Number
	pair.ground.release(retried, 100)
	pair.exchangeReports(retried)
	if actual := pair.space.getStream(retried).Spec.ConnectDeadline; actual != deadline {
		t.Errorf("the spacecraft may connect the retry until %s, expected %s", actual, deadline)
	}
}

func TestLateRepeatOfAPriorityChangeHasNoEffect(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	first := Command{Operation: &SetPriority{Priority: fleet.PriorityBulk, RequestID: 1}}
	for _, command := range []Command{first, {Operation: &SetPriority{Priority: fleet.PriorityNormal, RequestID: 2}}, first} {
		pair.ground.apply(number, command, 0)
	}
	if priority := pair.ground.getStream(number).Spec.Priority; priority != fleet.PriorityNormal {
		t.Errorf("the priority is %s, expected normal", priority)
	}
}
