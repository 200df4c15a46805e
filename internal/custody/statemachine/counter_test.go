package statemachine

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// restartWithCounter starts a process that continues the boot on disk.
func (p *testPair) restartWithCounter(disk []byte) {
	bootID := p.boot.ID
	p.rebootWithDisk(disk)
	p.boot.ID = bootID
	p.space.GetQueue(1).MarkRestart()
}

// requireCountedIfDecisive fails if an uncounted command ended the wait of a stream of before with less than all bytes in doubt.
func (s *testSide) requireCountedIfDecisive(before *Machine, command *custody.Command) {
	if !s.isOnBoard || before.IsCounted(command) {
		return
	}
	for _, waiting := range before.GetQueue(1).ListStreams(func(stream *custody.Stream) bool { return !stream.IsEstablished && stream.In.Stop == custody.StopNone }) {
		if after := s.getStream(waiting.ID.Number); after != nil && (after.IsEstablished || after.In.Stop != custody.StopNone && after.In.Stop != custody.StopStateLost) {
			s.pair.t.Fatalf("%+v is not counted, and changed a waiting stream to %+v", command, after)
		}
	}
}

func TestP5StreamInFlightSurvivesRestartsWithACounter(t *testing.T) {
	for _, hasArrived := range []bool{false, true} {
		pair := newTestPair(t)
		number := pair.saveUpload(100)
		if pair.ground.release(number, 100); hasArrived {
			pair.ground.transmit(number, pair.space)
		}
		for range 3 {
			pair.restartWithCounter(pair.space.Snapshot()())
			if pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).IsReleased {
				t.Fatal("a leader that has committed nothing since the restart may transmit the stream")
			}
			if pair.ground.release(number, 1); !pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).IsReleased {
				t.Fatal("the stream is not released after a new release")
			}
		}
		pair.exchangeReports(number)
		pair.deliverToPayload(number, 100)
		pair.exchangeReports(number)
		pair.requireState(number, custody.StateDelivered, 100, 0)
	}
}

func TestP5CounterDoesNotProveDeliveryOffsets(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 10)
	pair.exchangeReports(number)
	pair.deliverToPayload(number, 10)
	disk := pair.space.Snapshot()()
	pair.ground.release(number, 60)
	pair.ground.transmit(number, pair.space)
	pair.deliverToPayload(number, 60)
	pair.restartWithCounter(disk)
	pair.space.apply(number, custody.Command{Operation: &custody.Detach{Stop: custody.StopReset, Delivered: 10, Sent: 10}}, 0)
	pair.exchangeReports(number)
	pair.requireState(number, custody.StateFailed, 10, 50)
}

func TestP5CounterLimitsTheStreamsThatAnEmptyDiskFails(t *testing.T) {
	for _, isCounterLost := range []bool{false, true} {
		pair := newTestPair(t)
		connected, staged := pair.saveUpload(100), pair.saveUpload(100)
		pair.ground.release(staged, 100)
		pair.ground.transmit(connected, pair.space)
		pair.deliverToPayload(connected, 100)
		bootID := pair.boot.ID
		if pair.rebootWithEmptyDisk(); !isCounterLost {
			pair.boot.ID, pair.boot.HighestLostNumber = bootID+1, connected
		}
		for _, number := range []uint64{connected, staged} {
			pair.ground.release(number, 100)
			pair.exchangeReports(number)
			pair.deliverToPayload(number, 100)
			if pair.exchangeReports(number); number == connected || isCounterLost {
				pair.requireState(number, custody.StateFailed, 0, 100)
			} else {
				pair.requireState(number, custody.StateDelivered, 100, 0)
			}
		}
	}
}
