package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// releaseEmptyStream returns an open stream without bytes that waits on board.
func (p *testPair) releaseEmptyStream() uint64 {
	number := p.ground.openStream(0)
	p.ground.release(number, 0)
	p.exchangeReports(number)
	return number
}

func TestFirstByteRaisesTheConnectDeadlineOnBoard(t *testing.T) {
	for _, isInPass := range []bool{true, false} {
		pair := newTestPair(t)
		number := pair.releaseEmptyStream()
		pair.advanceBothSides(testLifetime / 2)
		if pair.ground.apply(number, custody.Command{Operation: &custody.Append{IsFIN: true}}, 100); isInPass {
			pair.exchangeReports(number)
		}
		pair.advanceBothSides(testLifetime - time.Second)
		pair.ground.release(number, 100)
		pair.space.transmit(number, pair.ground)
		pair.exchangeReports(number)
		pair.deliverToPayload(number, 100)
		pair.exchangeReports(number)
		pair.requireState(number, custody.StateDelivered, 100, 0)
	}
}

func TestEmptyStreamIsNotConnectedAfterItsDeadline(t *testing.T) {
	pair := newTestPair(t)
	number := pair.releaseEmptyStream()
	pair.advanceTime(testLifetime)
	if pair.deliverToPayload(number, 0); pair.space.getStream(number).IsEstablished {
		t.Fatal("the stream was connected")
	}
	pair.exchangeReports(number)
	pair.requireEventKinds(custody.EventExpired)
}

func TestBytesOfAnEstablishedConnectionKeepTheirDeadlineOnBoard(t *testing.T) {
	pair := newTestPair(t)
	number := pair.deliverRequest()
	pair.exchangeReports(number)
	pair.ground.apply(number, custody.Command{Operation: &custody.Append{Offset: 100}}, 10)
	pair.advanceBothSides(testLifetime / 2)
	pair.ground.release(number, 110)
	pair.exchangeReports(number)
	for _, isCutExpected := range []bool{false, true} {
		if pair.advanceBothSides(testLifetime/4 + time.Second); pair.space.getStream(number).In.IsCut != isCutExpected {
			t.Fatalf("at %s the spacecraft has %+v, expected IsCut %t", pair.now, pair.space.getStream(number).In, isCutExpected)
		}
	}
}

func TestOnlyASteadyOpenUploadHasANextWrite(t *testing.T) {
	for _, test := range []struct {
		age               time.Duration
		byteCount         int
		isFIN, isExpected bool
	}{{10 * time.Second, 500_000, false, true}, {10 * time.Second, 500_000, true, false}, {time.Second, 500_000, false, false}, {time.Minute, 10_000, false, false}} {
		pair := newTestPair(t)
		stream := pair.ground.apply(0, custody.Command{Operation: &custody.Open{Spec: custody.Spec{Customer: 1, Lifetime: minSteadyLifetime}}}, 0).Stream
		pair.advanceTime(test.age)
		pair.ground.apply(stream.ID.Number, custody.Command{Operation: &custody.Append{IsFIN: test.isFIN}}, test.byteCount)
		if actual := pair.ground.BuildLinkStream(stream, pair.boot).NextWriteBy; (actual > pair.now) != test.isExpected {
			t.Errorf("%+v gave NextWriteBy %s at %s", test, actual, pair.now)
		}
	}
}

func TestEmptyDownlinkStreamThatArrivesAfterItsDeadlineExpiresOnArrival(t *testing.T) {
	for delay, expected := range map[time.Duration]custody.State{testLifetime - time.Second: custody.StateActive, testLifetime + time.Second: custody.StateExpired} {
		pair := newTestPair(t)
		number := pair.saveDownlink(0)
		pair.advanceBothSides(delay)
		pair.space.release(number, 0)
		pair.exchangeReports(number)
		if stream := pair.ground.getStream(number); stream.State != expected || stream.In.IsCut != (expected == custody.StateExpired) {
			t.Errorf("after %v the stream is %s with IsCut %t, expected %s", delay, stream.State, stream.In.IsCut, expected)
		}
	}
}
