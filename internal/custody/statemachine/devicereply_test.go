package statemachine

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

func TestLossOfADevicesReplyIsReportedOnce(t *testing.T) {
	type cutFunc func(pair *testPair, number uint64)
	applyOnGround := func(command custody.Command) cutFunc {
		return func(pair *testPair, number uint64) { pair.ground.apply(number, command, 0) }
	}
	for name, test := range map[string]struct {
		cut    cutFunc
		kind   custody.EventKind
		reason string
	}{
		"revocation":         {applyOnGround(custody.Command{Operation: &custody.ForbidDevice{}}), custody.EventReplyDiscarded, "forbidden"},
		"payload removal":    {applyOnGround(custody.Command{Operation: &custody.Forbid{}}), custody.EventReplyDiscarded, "forbidden"},
		"spacecraft removal": {applyOnGround(custody.Command{Operation: &custody.EndLink{}}), custody.EventReplyDiscarded, "forbidden"},
		"reset": {func(pair *testPair, number uint64) {
			pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, 0)
		}, custody.EventReplyDiscarded, "connection_reset"},
		"lost disk": {func(pair *testPair, _ uint64) { pair.rebootWithEmptyDisk() }, custody.EventReplyExpired, "spacecraft_state_lost"},
	} {
		for _, replyBytes := range []int{0, 50} {
			t.Run(name, func(t *testing.T) {
				pair := newTestPair(t)
				number := pair.saveDownlink(10)
				pair.space.release(number, 10)
				pair.exchangeReports(number)
				pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
				pair.ground.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: 10, IsComplete: true}}, 0)
				pair.ground.apply(number, custody.Command{Operation: &custody.Append{}}, replyBytes)
				for range 2 {
					test.cut(pair, number)
					pair.exchangeReports(number)
				}
				if replyBytes == 0 {
					pair.requireEventKinds(custody.EventDelivered)
					return
				}
				pair.requireEventKinds(custody.EventDelivered, test.kind)
				event := pair.ground.GetRecentHistory().Events[1]
				if event.Reason != test.reason || !slices.Equal([]uint64{event.SavedBytes, event.DeliveredBytes, event.InDoubtBytes}, []uint64{50, 0, 0}) {
					t.Errorf("the event is %+v, expected the reason %s and 50 undelivered bytes", event, test.reason)
				}
			})
		}
	}
}
