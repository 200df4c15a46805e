package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestRepeatedBatchGetsTheFirstResultOfEachDatagram(t *testing.T) {
	pair := newTestPair(t)
	saveDatagram := func(batchStart, counter uint64, reason string) *custody.Result {
		command, bodyBytes := &custody.SaveDatagram{Incarnation: 1, Counter: counter, BatchStart: batchStart, Class: custody.Class{Customer: 1}}, 1
		if reason != "" {
			command.Refusal, bodyBytes = &custody.Event{Kind: custody.EventRefused, Reason: reason}, 0
		}
		return pair.ground.apply(0, custody.Command{Operation: command}, bodyBytes)
	}
	reasons := []string{"queue_full", "queue_full", "", "queue_full", custody.ReasonNotInContact, ""}
	for index, reason := range reasons {
		saveDatagram(1, uint64(index+1), reason)
	}
	for index, expected := range reasons {
		if result := saveDatagram(1, uint64(index+1), "disk_full"); result.RefusalReason != expected || (result.Failure == custody.FailureNone) != (expected == "") {
			t.Errorf("the repeat of datagram %d gave %+v, expected the reason %q", index+1, result, expected)
		}
	}
	if saveDatagram(10, 10, ""); len(pair.ground.GetQueue(1).datagramMarks[0].Refusals) != 0 {
		t.Error("the next batch left the earlier refusals")
	}
}
