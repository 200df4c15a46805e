package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// announceDownlink opens a stream of byteCount bytes on board, of which the ground has only the report and a connection.
func (p *testPair) announceDownlink(byteCount int) uint64 {
	number := p.space.openStream(0)
	p.space.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, byteCount)
	p.space.release(number, uint64(byteCount))
	p.ground.saveReport(p.space.BuildLinkStream(p.space.getStream(number), p.boot).Report)
	p.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
	return number
}

func TestP1SpacecraftFreesUnstoredBytesOnlyOnceTheClientsACKIsCommitted(t *testing.T) {
	pair := newTestPair(t)
	number := pair.announceDownlink(1000)
	for _, step := range []struct {
		command           custody.Command
		expectedHeldBytes uint64
		expectedState     custody.State
	}{
		{custody.Command{Operation: &custody.MarkDelivered{Offset: 100}}, 1000, custody.StateActive},
		{custody.Command{Operation: &custody.RaiseReadLimit{Limit: 600}}, 1000, custody.StateActive},
		{custody.Command{Operation: &custody.MarkDelivered{Offset: 400}}, 600, custody.StateActive},
		{custody.Command{Operation: &custody.RaiseReadLimit{Limit: 500}}, 600, custody.StateActive},
		{custody.Command{Operation: &custody.MarkDelivered{Offset: 900}}, 400, custody.StateActive},
		{custody.Command{Operation: &custody.RaiseReadLimit{Limit: 5000}}, 400, custody.StateActive},
		{custody.Command{Operation: &custody.MarkDelivered{Offset: 2000}}, 0, custody.StateActive},
		{custody.Command{Operation: &custody.MarkDelivered{Offset: 2000, IsComplete: true}}, 0, custody.StateDelivered},
	} {
		pair.ground.apply(number, step.command, 0)
		pair.ground.transmit(number, pair.space)
		heldBytes, state := pair.space.getStream(number).Out.CountHeldBytes(), pair.ground.getStream(number).State
		if heldBytes != step.expectedHeldBytes || state != step.expectedState {
			t.Fatalf("after %+v the stream is %s with %d bytes on board, expected %s with %d", step.command, state, heldBytes, step.expectedState, step.expectedHeldBytes)
		}
	}
}

func TestOutcomeCountsBytesBelowTheReadLimitAsInDoubt(t *testing.T) {
	for kind, cutStream := range map[custody.EventKind]func(*testPair, uint64){
		custody.EventCancelled: func(pair *testPair, number uint64) {
			pair.ground.apply(number, custody.Command{Operation: &custody.Cancel{}}, 0)
		},
		custody.EventExpired: func(pair *testPair, number uint64) {
			pair.ground.saveReport(custody.Report{Number: number, Saved: 1000, End: custody.EndFIN, IsCut: true})
		},
		custody.EventFailed: func(pair *testPair, number uint64) {
			pair.rebootWithEmptyDisk()
			pair.exchangeReports(number)
		},
	} {
		pair := newTestPair(t)
		number := pair.announceDownlink(1000)
		pair.ground.apply(number, custody.Command{Operation: &custody.RaiseReadLimit{Limit: 600}}, 0)
		pair.ground.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: 400}}, 0)
		cutStream(pair, number)
		pair.ground.apply(number, custody.Command{Operation: &custody.RaiseReadLimit{Limit: 1000}}, 0)
		events, limit := pair.ground.GetRecentHistory().Events, pair.ground.getStream(number).In.GetReadLimit()
		if len(events) != 1 || events[0].Kind != kind || events[0].DeliveredBytes != 400 || events[0].InDoubtBytes != 200 || limit != 600 {
			t.Errorf("the read limit is %d after events %+v, expected 600 after one %s event with 400 delivered and 200 in doubt", limit, events, kind)
		}
	}
}
