package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// rebootWithDisk starts a new boot from an earlier snapshot of the spacecraft.
func (p *testPair) rebootWithDisk(snapshot []byte) {
	index := p.space.index
	p.rebootWithEmptyDisk()
	var err error
	if p.space.Machine, err = RestoreMachine(1, true, snapshot); err != nil {
		p.t.Fatal(err)
	}
	for p.space.index < index {
		p.space.index++
		p.space.retained[p.space.index] = true
	}
}

func TestP5BytesThatAnEarlierBootMayHaveDeliveredAreInDoubt(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	pair.deliverToPayload(number, 10)
	oldDisk := pair.space.Snapshot()()
	pair.deliverToPayload(number, 60)
	pair.rebootWithDisk(oldDisk)
	pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, Delivered: 10, Sent: 10}}, 0)
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateFailed, 10, 90)
}

func TestP5DownlinkEndsWhenAnOldDiskHasLostAnnouncedBytes(t *testing.T) {
	pair := newTestPair(t)
	number := pair.space.openStream(0)
	oldDisk := pair.space.Snapshot()()
	pair.space.apply(number, custody.Command{Operation: &custody.Append{}}, 100)
	pair.space.release(number, 0)
	pair.exchangeReports(number)
	pair.rebootWithDisk(oldDisk)
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateFailed, 0, 0)
}

func TestP5CancelledDownlinkIsInDoubtOnlyWithAnEstablishedConnection(t *testing.T) {
	for isEstablished, expected := range map[bool]uint64{true: 100, false: 0} {
		pair := newTestPair(t)
		number := pair.space.openStream(0)
		pair.space.apply(number, custody.Command{Operation: &custody.Append{}}, 100)
		pair.space.release(number, 100)
		pair.exchangeReports(number)
		pair.ground.apply(number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: isEstablished}}, 0)
		stream := pair.ground.apply(number, custody.Command{Operation: &custody.Cancel{}}, 0).Stream
		if events := pair.ground.GetRecentHistory().Events; len(events) != 1 || events[0].InDoubtBytes != expected {
			t.Errorf("events are %+v, expected one with %d bytes in doubt", events, expected)
		}
		if hasConnection(stream) != isEstablished {
			t.Errorf("with isEstablished %t, the connection record is %v", isEstablished, stream.Connection)
		}
	}
}

func TestP3RepeatedDatagramKeepsItsFirstResult(t *testing.T) {
	ground := newTestPair(t).ground
	for _, step := range []struct {
		counter   uint64
		bodyBytes int
		expected  custody.Failure
	}{{1, 50, custody.FailureNone}, {2, 0, custody.FailureConflict}, {1, 0, custody.FailureNone}, {2, 50, custody.FailureConflict}, {3, 50, custody.FailureNone}} {
		command := custody.Command{Operation: &custody.SaveDatagram{Incarnation: 1, Counter: step.counter, Class: custody.Class{Customer: 1}}}
		if actual := ground.apply(0, command, step.bodyBytes).Failure; actual != step.expected {
			t.Fatalf("%+v gave failure %d", step, actual)
		}
	}
	if count := ground.GetQueue(1).GetCustomerUsage(1).DatagramCount; count != 2 {
		t.Fatalf("%d datagrams are queued, expected 2", count)
	}
}

func TestP5ReplyLostWithTheSpacecraftDiskIsReported(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	pair.deliverToPayload(number, 100)
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateDelivered, 100, 0)
	pair.rebootWithEmptyDisk()
	pair.exchangeReports(number)
	if events := pair.ground.GetRecentHistory().Events; len(events) != 2 || events[1].Kind != custody.EventReplyExpired || events[1].Reason != "spacecraft_state_lost" {
		t.Errorf("events are %+v, expected delivered, then reply_expired with the reason spacecraft_state_lost", events)
	}
}

func TestP5LaggingClockOnBoardExpiresNothingEarly(t *testing.T) {
	const lag = 4 * time.Second
	pair := newTestPair(t)
	number := pair.space.openStream(0)
	pair.space.apply(number, custody.Command{MaxClockLag: lag, Operation: &custody.Append{}}, 100)
	pair.now = pair.now.Add(lag + testLifetime - 1)
	for _, expected := range []custody.State{"", custody.StateExpired} {
		if pair.space.apply(0, custody.Command{Operation: &custody.Expire{}}, 0); pair.space.getStream(number).Out.Cut != expected {
			t.Fatalf("Out.Cut is %q, expected %q", pair.space.getStream(number).Out.Cut, expected)
		}
		pair.now++
	}
}

func TestAbortBeforeTheFirstByteIsCancelledAfterThePayloadAccepted(t *testing.T) {
	p := newTestPair(t)
	number := p.ground.openStream(0)
	p.ground.release(number, 0)
	p.exchangeReports(number)
	p.ground.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset}}, 0)
	p.exchangeReports(number)
	p.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopComplete}}, 0)
	p.exchangeReports(number)
	p.requireState(number, custody.StateCancelled, 0, 0)
}

func TestIdleConnectionKeepsItsRecordUntilASecondTimeout(t *testing.T) {
	pair := newTestPair(t)
	number := pair.ground.openStream(0)
	pair.ground.release(number, 0)
	pair.exchangeReports(number)
	for _, expected := range []bool{true, false} {
		pair.advanceTime(idleTimeout)
		if stream := pair.ground.getStream(number); !stream.In.IsCut || hasConnection(stream) != expected {
			t.Fatalf("stream is %+v, expected a cut with hasConnection %t", stream, expected)
		}
	}
}
