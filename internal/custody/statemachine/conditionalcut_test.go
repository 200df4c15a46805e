package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// expireDeliveredRequest returns an unconfirmed stream with 100 bytes that arrived in time, and 20 later ones.
func (p *testPair) expireDeliveredRequest() uint64 {
	number := p.deliverRequest()
	p.advanceBothSides(testLifetime / 2)
	p.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 100}}, 20)
	p.advanceBothSides(testLifetime / 2)
	return number
}

func TestAbortOfAnUnconfirmedStreamOutlastsTheCut(t *testing.T) {
	pair := newTestPair(t)
	number := pair.expireDeliveredRequest()
	pair.ground.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, 0)
	pair.exchangeReports(number)
	pair.ground.release(number, 120)
	pair.exchangeReports(number)
	if end := pair.space.getStream(number).In.End; end != custody.EndReset {
		t.Fatalf("the spacecraft has End %d, expected EndReset", end)
	}
	pair.deliverToPayload(number, 120)
	pair.exchangeReports(number)
	pair.requireEventKinds(custody.EventUnconfirmed, custody.EventAbandoned, custody.EventTruncated)
}

func TestCancellationOfAnUnconfirmedStreamIsNotReportedAsExpiry(t *testing.T) {
	pair := newTestPair(t)
	number := pair.expireDeliveredRequest()
	pair.ground.apply(number, custody.Command{Operation: &custody.Cancel{}}, 0)
	pair.exchangeReports(number)
	pair.requireEventKinds(custody.EventUnconfirmed, custody.EventCancelled)
}

func TestDeviceReplyExpiresOnlyIfItWasLateAndKeepsTheConnection(t *testing.T) {
	for deliveredBytes, expected := range map[uint64][]custody.EventKind{7: {custody.EventKind(custody.StateUnconfirmed)}, 0: {custody.EventKind(custody.StateUnconfirmed), custody.EventReplyExpired}} {
		pair := newTestPair(t)
		number := pair.space.openStream(0)
		pair.space.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
		pair.space.release(number, 0)
		pair.exchangeReports(number)
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{}}, 7)
		if pair.ground.release(number, 7); deliveredBytes > 0 {
			pair.ground.transmit(number, pair.space)
			pair.space.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: deliveredBytes}}, 0)
		}
		pair.advanceBothSides(testLifetime)
		if pair.exchangeReports(number); deliveredBytes == 0 {
			pair.space.apply(number, custody.Command{Operation: &custody.Append{}}, 7)
			pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopCut}}, 0)
			pair.exchangeReports(number)
		}
		pair.requireEventKinds(expected...)
		stream := pair.ground.getStream(number)
		if isCut := pair.ground.IsWriteCut(stream); isCut != (deliveredBytes == 0) || isCut != pair.ground.PostponesReset(stream) {
			t.Errorf("with %d bytes delivered in time, the ground has %+v", deliveredBytes, stream)
		}
	}
}

func TestReleasedDeviceReplyIsInDoubtUntilTheSpacecraftReports(t *testing.T) {
	for _, isAfterDeadline := range []bool{false, true} {
		pair := newTestPair(t)
		number := pair.space.openStream(0)
		pair.space.release(number, 0)
		pair.exchangeReports(number)
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{}}, 7)
		pair.ground.release(number, 7)
		expected := []custody.EventKind{custody.EventKind(custody.StateCancelled)}
		if isAfterDeadline {
			pair.advanceTime(testLifetime)
			expected = append([]custody.EventKind{custody.EventKind(custody.StateUnconfirmed)}, expected...)
			if events := pair.ground.GetRecentHistory().Events; len(events) != 1 || events[0].InDoubtBytes != 7 {
				t.Errorf("the events at the deadline are %+v, expected one with 7 bytes in doubt", events)
			}
		}
		pair.ground.apply(number, custody.Command{Operation: &custody.Cancel{}}, 0)
		pair.requireState(number, custody.StateCancelled, 0, 7)
		pair.requireEventKinds(expected...)
	}
}
