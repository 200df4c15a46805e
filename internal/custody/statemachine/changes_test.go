package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRetryIsNotConnectedAfterTheDeadlineOfItsBytes(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	deadline := pair.ground.getStream(number).BuildInfo().Deadline
	pair.ground.apply(number, custody.Command{Operation: &custody.Forbid{}}, 0)
	pair.advanceTime(testLifetime / 2)
	retried := pair.ground.apply(number, custody.Command{Operation: &custody.Retry{}}, 0).Stream.ID.Number
	pair.ground.release(retried, 100)
	pair.exchangeReports(retried)
	if actual := pair.space.getStream(retried).Spec.ConnectDeadline; actual != deadline {
		t.Errorf("the spacecraft may connect the retry until %s, expected %s", actual, deadline)
	}
}

func TestLateRepeatOfAPriorityChangeHasNoEffect(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	first := custody.Command{Operation: &custody.SetPriority{Priority: fleet.PriorityBulk, RequestID: 1}}
	for _, command := range []custody.Command{first, {Operation: &custody.SetPriority{Priority: fleet.PriorityNormal, RequestID: 2}}, first} {
		pair.ground.apply(number, command, 0)
	}
	if priority := pair.ground.getStream(number).Spec.Priority; priority != fleet.PriorityNormal {
		t.Errorf("the priority is %s, expected normal", priority)
	}
}

func TestPriorityOfADeliveredRequestSchedulesItsReply(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	pair.space.apply(number, custody.Command{Operation: &custody.Receive{}}, 100)
	pair.space.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte("record"), IsEstablished: true}}, 0)
	pair.space.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: 100, IsComplete: true}}, 0)
	pair.exchangeReports(number)
	for _, priority := range []fleet.Priority{fleet.PriorityExpedited, fleet.PriorityBulk, fleet.PriorityNormal} {
		result := pair.ground.apply(number, custody.Command{Operation: &custody.SetPriority{Priority: priority}}, 0)
		if result.Failure != custody.FailureNone || result.Stream.State != custody.StateDelivered {
			t.Fatalf("the change gave failure %d in state %s, expected none for a delivered stream", result.Failure, result.Stream.State)
		}
		pair.exchangeReports(number)
		stream := pair.space.getStream(number)
		if actual := pair.space.BuildLinkStream(stream, custody.PeerBoot{}).Priority; actual != priority || stream.Spec.Priority != fleet.PriorityNormal {
			t.Errorf("the reply is %s and the connection %s, expected %s and normal", actual, stream.Spec.Priority, priority)
		}
	}
}
