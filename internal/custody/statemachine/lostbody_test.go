package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestLossOnBoardIsReportedWithItsCauseAndSize(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveDownlink(10)
	pair.space.release(number, 10)
	pair.space.apply(number, custody.Command{Operation: &custody.Lose{}}, 0)
	pair.exchangeReports(number)
	pair.requireEventKinds(custody.EventFailed)
	if event := pair.ground.GetRecentHistory().Events[0]; event.Reason != custody.StopReasons[custody.StopStateLost] || event.SavedBytes != 10 || event.DeliveredBytes != 0 {
		t.Errorf("the event is %+v, expected the reason %s, 10 saved bytes and none delivered", event, custody.StopReasons[custody.StopStateLost])
	}
}
