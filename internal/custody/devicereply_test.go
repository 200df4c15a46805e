package custody

import (
	"slices"
	"testing"
)

func TestLossOfADevicesReplyIsReportedOnce(t *testing.T) {
	type cutFunc func(pair *testPair, number uint64)
	applyOnGround := func(command Command) cutFunc {
		return func(pair *testPair, number uint64) { pair.ground.apply(number, command, 0) }
	}
	for name, test := range map[string]struct {
		cut    cutFunc
		kind   EventKind
		reason string
	}{
		"revocation":         {applyOnGround(Command{Operation: &ForbidDevice{}}), EventReplyDiscarded, "forbidden"},
		"payload removal":    {applyOnGround(Command{Operation: &Forbid{}}), EventReplyDiscarded, "forbidden"},
		"spacecraft removal": {applyOnGround(Command{Operation: &EndLink{}}), EventReplyDiscarded, "forbidden"},
		"reset": {func(pair *testPair, number uint64) {
			pair.space.apply(number, Command{Operation: &Detach{Stop: StopReset}}, 0)
		}, EventReplyDiscarded, "connection_reset"},
		"lost disk": {func(pair *testPair, _ uint64) { pair.rebootWithEmptyDisk() }, EventReplyExpired, "spacecraft_state_lost"},
	} {
		for _, replyBytes := range []int{0, 50} {
			t.Run(name, func(t *testing.T) {
				pair := newTestPair(t)
				number := pair.saveDownlink(10)
				pair.space.release(number, 10)
				pair.exchangeReports(number)
				pair.ground.apply(number, Command{Operation: &Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
				pair.ground.apply(number, Command{Operation: &MarkDelivered{Offset: 10, IsComplete: true}}, 0)
				pair.ground.apply(number, Command{Operation: &Append{}}, replyBytes)
				for range 2 {
					test.cut(pair, number)
					pair.exchangeReports(number)
				}
				if replyBytes == 0 {
					pair.requireEventKinds(EventDelivered)
					return
				}
				pair.requireEventKinds(EventDelivered, test.kind)
				event := pair.ground.GetRecentHistory().Events[1]
				if event.Reason != test.reason || !slices.Equal([]uint64{event.SavedBytes, event.DeliveredBytes, event.InDoubtBytes}, []uint64{50, 0, 0}) {
					t.Errorf("the event is %+v, expected the reason %s and 50 undelivered bytes", event, test.reason)
				}
			})
		}
	}
}
