package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRestoredGroundDialsOnlyStreamsThatTheEarlierOneCannotHave(t *testing.T) {
	pair := newTestPair(t)
	pair.groundEpoch = 1
	transmitted, waiting := pair.saveDownlink(10), pair.saveDownlink(10)
	pair.space.release(transmitted, 10)
	pair.groundEpoch++
	pair.space.release(waiting, 10)
	for number, isWithheld := range map[uint64]bool{transmitted: true, waiting: false} {
		pair.exchangeReports(number)
		failure := pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}}}, 0).Failure
		if stream := pair.ground.getStream(number); (failure == custody.FailureCut) != isWithheld || stream.In.CountHeldBytes() != 10 {
			t.Errorf("a dial of %+v gave failure %d, expected 10 readable bytes, and FailureCut: %t", stream, failure, isWithheld)
		}
	}
	pair.requireEventKinds(custody.EventFailed)
	if event := pair.ground.GetRecentHistory().Events[0]; event.Reason != custody.ReasonRestored || event.InDoubtBytes != 10 {
		t.Errorf("the event is %+v, expected the reason %s and 10 bytes in doubt", event, custody.ReasonRestored)
	}
}

func TestInboxStreamThatExpiresAfterARestoreIsInDoubtIfItWasTransmitted(t *testing.T) {
	for isTransmitted, expectedBytes := range map[bool]uint64{true: 10, false: 0} {
		pair := newTestPair(t)
		report := custody.PeerReport{Device: fleet.InboxDevice}
		report.Report = custody.Report{Number: pair.saveDownlink(10), Spec: &custody.Spec{}, Saved: 10, End: custody.EndFIN, IsCut: true, IsConnected: isTransmitted}
		pair.ground.apply(0, custody.Command{Operation: &custody.SaveReports{Peer: pair.boot, Reports: []custody.PeerReport{report}}}, 0)
		pair.requireEventKinds(custody.EventExpired)
		if event := pair.ground.GetRecentHistory().Events[0]; event.InDoubtBytes != expectedBytes {
			t.Errorf("with isTransmitted %t, the event is %+v, expected %d bytes in doubt", isTransmitted, event, expectedBytes)
		}
	}
}
