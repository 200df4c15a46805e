package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// deliverRequest returns a stream without a FIN, whose 100 bytes the payload has. The ground does not know that yet.
func (p *testPair) deliverRequest() uint64 {
	number := p.ground.openStream(0)
	p.ground.apply(number, custody.Command{Operation: &custody.Append{}}, 100)
	p.ground.release(number, 100)
	p.exchangeReports(number)
	p.deliverToPayload(number, 100)
	return number
}

// saveDownlink returns a complete stream that a payload opened.
func (p *testPair) saveDownlink(byteCount int) uint64 {
	number := p.space.openStream(0)
	p.space.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, byteCount)
	return number
}

func (p *testPair) advanceBothSides(duration time.Duration) {
	p.advanceTime(duration)
	p.space.apply(0, custody.Command{Operation: &custody.Expire{}}, 0)
}

func TestResetAfterThePayloadsFINFailsOnlyFurtherBytes(t *testing.T) {
	for expected, test := range map[custody.State]struct {
		command   custody.Command
		bodyBytes int
	}{
		custody.StateDelivered: {custody.Command{Operation: &custody.Append{Offset: 100, IsFIN: true}}, 0},
		custody.StateFailed:    {custody.Command{Operation: &custody.Append{Offset: 100, IsFIN: true}}, 1},
		custody.StateTruncated: {custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, 0},
		custody.StateCancelled: {custody.Command{Operation: &custody.Cancel{}}, 0},
	} {
		pair := newTestPair(t)
		number := pair.deliverRequest()
		pair.space.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 50)
		pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, Delivered: 100, Sent: 100}}, 0)
		pair.space.release(number, 50)
		pair.exchangeReports(number)
		if stream := pair.ground.getStream(number); pair.ground.IsWriteCut(stream) || stream.In.End != custody.EndFIN || pair.space.getStream(number) != nil {
			t.Fatalf("the ground has %+v, expected an uncut stream with a complete reply, and no record on board", stream)
		}
		pair.ground.apply(number, test.command, test.bodyBytes)
		pair.requireState(number, expected, 100, 0)
	}
}

func TestSpacecraftDeletesAClosedStreamWhileItsDeviceIsOffline(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveDownlink(10)
	pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, 0)
	pair.space.release(number, 10)
	pair.exchangeReports(number)
	if stream := pair.ground.getStream(number); pair.ground.IsWriteCut(stream) || pair.space.getStream(number) != nil {
		t.Fatalf("the ground has %+v, expected an uncut stream, and no record on board", stream)
	}
}

func TestUploadIsDeliveredOnlyWithItsFIN(t *testing.T) {
	pair := newTestPair(t)
	number := pair.deliverRequest()
	pair.exchangeReports(number)
	dependent := pair.ground.openStream(number)
	pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 100, IsFIN: true}}, 0)
	pair.requireState(number, custody.StateActive, 100, 0)
	pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, StopDetail: custody.StopDetail{IsFINUnacked: true}, Delivered: 100, Sent: 100}}, 0)
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateFailed, 100, 0)
	pair.requireState(dependent, custody.StateFailed, 0, 0)
}

func TestAbortAfterAHalfCloseFailsTheUpload(t *testing.T) {
	pair := newTestPair(t)
	number := pair.deliverRequest()
	pair.space.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 0)
	pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, StopDetail: custody.StopDetail{IsFINUnacked: true, IsAborted: true}, Delivered: 100, Sent: 100}}, 0)
	pair.exchangeReports(number)
	pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 100, IsFIN: true}}, 0)
	pair.requireState(number, custody.StateFailed, 100, 0)
}

func TestResetWithoutStopDetailMayAcknowledgeOnlyASavedFIN(t *testing.T) {
	for expected, isFINSaved := range map[custody.State]bool{custody.StateDelivered: true, custody.StateFailed: false} {
		pair := newTestPair(t)
		number := pair.deliverRequest()
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 100, IsFIN: isFINSaved}}, 0)
		pair.exchangeReports(number)
		pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, Delivered: 100, Sent: 100}}, 0)
		pair.exchangeReports(number)
		pair.requireState(number, expected, 100, 0)
	}
}

func TestEmptyDownlinkStreamIsDeliveredOnlyWithItsFIN(t *testing.T) {
	pair := newTestPair(t)
	read, unread := pair.saveDownlink(0), pair.saveDownlink(0)
	for _, number := range []uint64{read, unread} {
		pair.space.release(number, 0)
		pair.exchangeReports(number)
	}
	pair.requireEventKinds()
	pair.ground.apply(read, custody.Command{Operation: &custody.MarkDelivered{IsComplete: true}}, 0)
	pair.advanceTime(testLifetime)
	pair.requireEventKinds(custody.EventDelivered, custody.EventExpired)
}

func TestDownlinkStreamFailsIfItsReceiverResetsBeforeTheFIN(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveDownlink(10)
	pair.space.release(number, 10)
	pair.exchangeReports(number)
	pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
	pair.ground.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: 10}}, 0)
	pair.ground.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, Delivered: 10}}, 0)
	pair.requireEventKinds(custody.EventFailed)
}

func TestCancellationThatPrecedesTheFINIsNotReportedDelivered(t *testing.T) {
	pair := newTestPair(t)
	number := pair.deliverRequest()
	pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 100, IsFIN: true}}, 0)
	pair.ground.apply(number, custody.Command{Operation: &custody.Cancel{}}, 0)
	pair.exchangeReports(number)
	pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopCut, Delivered: 100, Sent: 100}}, 0)
	pair.exchangeReports(number)
	pair.requireEventKinds(custody.EventUnconfirmed, custody.EventCancelled)
}

func TestExpiryOfDeliveredRequestIsRevoked(t *testing.T) {
	pair := newTestPair(t)
	number := pair.deliverRequest()
	pair.advanceBothSides(testLifetime / 2)
	pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 100}}, 20)
	pair.advanceBothSides(testLifetime / 2)
	pair.requireState(number, custody.StateUnconfirmed, 0, 100)
	pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 120, IsFIN: true}}, 0)
	pair.exchangeReports(number)
	pair.ground.release(number, 120)
	pair.exchangeReports(number)
	pair.deliverToPayload(number, 120)
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateDelivered, 120, 0)
}

func TestExpiryOfReplyDoesNotCutTheUpload(t *testing.T) {
	for releasedBytes, expected := range map[uint64][]custody.EventKind{0: {custody.EventReplyExpired}, 50: nil} {
		pair := newTestPair(t)
		number := pair.deliverRequest()
		pair.space.apply(number, custody.Command{Operation: &custody.Append{}}, 50)
		pair.space.release(number, releasedBytes)
		pair.space.transmit(number, pair.ground)
		pair.ground.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: releasedBytes}}, 0)
		pair.advanceBothSides(testLifetime)
		if pair.space.IsWriteCut(pair.space.getStream(number)) {
			t.Fatalf("with %d released bytes, the expiry resets the payload's connection", releasedBytes)
		}
		pair.space.transmit(number, pair.ground)
		pair.exchangeReports(number)
		pair.requireEventKinds(expected...)
		if out := pair.space.getStream(number).Out; out.IsSending() != (releasedBytes > 0) {
			t.Fatalf("with %d released bytes, the reply is %+v", releasedBytes, out)
		}
	}
}

func TestPayloadIsNotResetForBytesThatArrivedInAReceiveOnlyPass(t *testing.T) {
	pair := newTestPair(t)
	received, lost := pair.saveDownlink(10), pair.saveDownlink(10)
	pair.space.release(received, 10)
	pair.space.release(lost, 10)
	pair.space.transmit(received, pair.ground)
	pair.ground.apply(received, custody.Command{Operation: &custody.MarkDelivered{Offset: 10, IsComplete: true}}, 0)
	pair.advanceBothSides(testLifetime)
	for number, isCutExpected := range map[uint64]bool{received: false, lost: true} {
		pair.exchangeReports(number)
		if stream := pair.space.getStream(number); (pair.space.IsWriteCut(stream) || stream.In.IsCut) != isCutExpected {
			t.Fatalf("the spacecraft has %+v, expected a cut: %t", stream, isCutExpected)
		}
	}
}

func TestExpiredDownlinkStreamIsNotConnected(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveDownlink(10)
	pair.advanceBothSides(testLifetime)
	pair.space.release(number, 10)
	pair.exchangeReports(number)
	pair.requireEventKinds(custody.EventExpired)
	if failure := pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}}}, 0).Failure; failure != custody.FailureCut {
		t.Fatalf("a dial gave failure %d, expected FailureCut", failure)
	}
}

func TestExpiredReplyResetsThePayloadBeforeTheClientIsDetached(t *testing.T) {
	pair := newTestPair(t)
	number := pair.deliverRequest()
	pair.space.apply(number, custody.Command{Operation: &custody.Append{}}, 50)
	pair.space.release(number, 50)
	pair.exchangeReports(number)
	pair.advanceBothSides(testLifetime)
	pair.answerProgressRequest(number, 0)
	if pair.exchangeReports(number); pair.space.getStream(number).In.End != custody.EndReset {
		t.Fatalf("the spacecraft has %+v, expected EndReset", pair.space.getStream(number).In)
	}
}

func TestForbiddenReplyOfDeliveredStreamIsReported(t *testing.T) {
	for _, command := range []custody.Command{{Operation: &custody.Forbid{}}, {Operation: &custody.Cancel{Reason: "device_revoked"}}} {
		pair := newTestPair(t)
		number := pair.saveUpload(100)
		pair.ground.release(number, 100)
		pair.exchangeReports(number)
		pair.deliverToPayload(number, 100)
		pair.exchangeReports(number)
		pair.ground.apply(number, command, 0)
		pair.requireEventKinds(custody.EventDelivered, custody.EventReplyDiscarded)
	}
}

func TestDownlinkStreamFailsIfItsReceiverAbortsAfterAHalfClose(t *testing.T) {
	for name, test := range map[string]struct {
		detail   custody.StopDetail
		expected custody.EventKind
	}{
		"abort before the FIN": {custody.StopDetail{IsFINUnacked: true, IsAborted: true}, custody.EventFailed},
		"abort after the FIN":  {custody.StopDetail{IsAborted: true}, custody.EventDelivered},
		"deleted socket":       {custody.StopDetail{IsFINUnacked: true}, custody.EventDelivered},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			number := pair.saveDownlink(10)
			pair.space.release(number, 10)
			pair.exchangeReports(number)
			pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
			pair.ground.apply(number, custody.Command{Operation: &custody.MarkDelivered{Offset: 10}}, 0)
			pair.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 0)
			pair.ground.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, Delivered: 10, StopDetail: test.detail}}, 0)
			pair.requireEventKinds(test.expected)
		})
	}
}

func TestDeliveredUploadSaysWhetherItsFINWasAcknowledged(t *testing.T) {
	for expected, detach := range map[string]custody.Detach{"": {Stop: custody.StopComplete}, custody.ReasonFINUnconfirmed: {Stop: custody.StopReset, StopDetail: custody.StopDetail{IsFINUnacked: true}}} {
		pair := newTestPair(t)
		number := pair.deliverRequest()
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 100, IsFIN: true}}, 0)
		pair.space.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 0)
		pair.exchangeReports(number)
		detach.Delivered, detach.Sent = 100, 100
		pair.space.apply(number, custody.Command{Operation: &detach}, 0)
		pair.exchangeReports(number)
		pair.requireState(number, custody.StateDelivered, 100, 0)
		if events := pair.ground.GetRecentHistory().Events; len(events) != 1 || events[0].Reason != expected {
			t.Errorf("the events are %+v, expected one with the reason %q", events, expected)
		}
	}
}

func TestDeliveredStreamOfAPayloadSaysWhetherItsFINWasAcknowledged(t *testing.T) {
	for expected, detach := range map[string]custody.Detach{"": {Stop: custody.StopComplete}, custody.ReasonFINUnconfirmed: {Stop: custody.StopReset, StopDetail: custody.StopDetail{IsFINUnacked: true}}} {
		pair := newTestPair(t)
		number := pair.saveDownlink(10)
		pair.space.apply(number, custody.Command{Operation: &custody.Append{Offset: 10, IsFIN: true}}, 0)
		pair.space.release(number, 10)
		pair.exchangeReports(number)
		pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, 0)
		pair.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 0)
		detach.Delivered = 10
		pair.ground.apply(number, custody.Command{Operation: &detach}, 0)
		if stream := pair.ground.getStream(number); stream.State != custody.StateDelivered || stream.Reason != expected {
			t.Errorf("the stream is %s (%s), expected delivered with the reason %q", stream.State, stream.Reason, expected)
		}
	}
}
