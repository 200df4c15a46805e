package custody

import "testing"

func TestLossOnBoardIsReportedWithItsCauseAndSize(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveDownlink(10)
	pair.space.release(number, 10)
	pair.space.apply(number, Command{Operation: &Lose{}}, 0)
	pair.exchangeReports(number)
	pair.requireEventKinds(EventFailed)
	if event := pair.ground.GetRecentHistory().Events[0]; event.Reason != stopReasons[StopStateLost] || event.SavedBytes != 10 || event.DeliveredBytes != 0 {
		t.Errorf("the event is %+v, expected the reason %s, 10 saved bytes and none delivered", event, stopReasons[StopStateLost])
	}
}
