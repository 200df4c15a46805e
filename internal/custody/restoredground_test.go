package custody

import (
	"testing"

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
		failure := pair.ground.apply(number, Command{Operation: &Attach{Connection: []byte{1}}}, 0).Failure
		if stream := pair.ground.getStream(number); (failure == FailureCut) != isWithheld || stream.In.CountHeldBytes() != 10 {
			t.Errorf("a dial of %+v gave failure %d, expected 10 readable bytes, and FailureCut: %t", stream, failure, isWithheld)
		}
	}
	pair.requireEventKinds(EventFailed)
	if event := pair.ground.GetRecentHistory().Events[0]; event.Reason != reasonRestored || event.InDoubtBytes != 10 {
		t.Errorf("the event is %+v, expected the reason %s and 10 bytes in doubt", event, reasonRestored)
	}
}

func TestInboxStreamThatExpiresAfterARestoreIsInDoubtIfItWasTransmitted(t *testing.T) {
	for isTransmitted, expectedBytes := range map[bool]uint64{true: 10, false: 0} {
		pair := newTestPair(t)
		report := PeerReport{Device: fleet.InboxDevice}
		report.Report = Report{Number: pair.saveDownlink(10), Spec: &Spec{}, Saved: 10, End: EndFIN, IsCut: true, IsConnected: isTransmitted}
		pair.ground.apply(0, Command{Operation: &SaveReports{Peer: pair.boot, Reports: []PeerReport{report}}}, 0)
		pair.requireEventKinds(EventExpired)
		if event := pair.ground.GetRecentHistory().Events[0]; event.InDoubtBytes != expectedBytes {
			t.Errorf("with isTransmitted %t, the event is %+v, expected %d bytes in doubt", isTransmitted, event, expectedBytes)
		}
	}
}
