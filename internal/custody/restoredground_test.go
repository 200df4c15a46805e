package custody

import "testing"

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
