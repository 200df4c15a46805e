package statemachine

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// waitingStream is a stream of 100 bytes that has been released, and is not yet connected.
type waitingStream struct {
	*testPair
	number uint64
}

func startWaitingStream(t *testing.T, hasArrived bool) waitingStream {
	pair := newTestPair(t)
	pair.commitBoot()
	number := pair.saveUpload(100)
	if pair.ground.release(number, 100); hasArrived {
		pair.exchangeReports(number)
	}
	return waitingStream{pair, number}
}

// runPass returns the number of bytes that the payload gets.
func (s waitingStream) runPass() uint64 {
	s.ground.release(s.number, 100)
	s.exchangeReports(s.number)
	defer s.exchangeReports(s.number)
	if stream := s.space.getStream(s.number); stream == nil || stream.ConnectBoot != s.boot.ID {
		return 0
	}
	return s.deliverToPayload(s.number, 100)
}

func (s waitingStream) requireDelivery() {
	s.t.Helper()
	s.runPass()
	s.requireState(s.number, custody.StateDelivered, 100, 0)
}

func (s waitingStream) requireFailureInDoubt() {
	s.t.Helper()
	if byteCount := s.runPass(); byteCount != 0 {
		s.t.Fatalf("the payload got %d bytes, expected 0", byteCount)
	}
	s.requireState(s.number, custody.StateFailed, 0, 100)
}

func TestP1OnlyTheCounterDecidesAfterARestartWhateverTheClocksDo(t *testing.T) {
	for _, step := range []time.Duration{0, -time.Minute, time.Minute} {
		for _, hasArrived := range []bool{false, true} {
			for _, isCounterLost := range []bool{false, true} {
				s := startWaitingStream(t, hasArrived)
				disk := s.space.Snapshot()()
				if s.advanceTime(step); isCounterLost {
					s.deliverToPayload(s.number, 100)
					s.rebootWithDisk(disk)
					s.requireFailureInDoubt()
				} else {
					s.restartWithCounter(disk)
					s.requireDelivery()
				}
			}
		}
	}
}

// upgradeAfterShutdown gives both sides the state that the migration leaves after an orderly stop, and returns the spacecraft's disk.
func (s waitingStream) upgradeAfterShutdown() []byte {
	s.ground.getStream(s.number).ShutdownProof, s.space.GetQueue(1).stoppedBoot = s.boot.ID, s.boot.ID
	if stream := s.space.getStream(s.number); stream != nil {
		stream.ShutdownProof = s.boot.ID
	}
	return s.space.Snapshot()()
}

func TestP5ShutdownProofOfAnEarlierReleaseIsUsedOnce(t *testing.T) {
	for _, hasArrived := range []bool{false, true} {
		for _, isRolledBack := range []bool{false, true} {
			s := startWaitingStream(t, hasArrived)
			disk := s.upgradeAfterShutdown()
			if s.rebootWithDisk(disk); !isRolledBack {
				s.exchangeReports(s.number)
				s.requireDelivery()
				continue
			}
			if s.ground.transmit(s.number, s.space); hasArrived {
				s.space.transmit(s.number, s.ground)
			}
			s.ground.release(s.number, 100)
			if s.ground.transmit(s.number, s.space); s.deliverToPayload(s.number, 100) != 100 {
				t.Fatalf("with hasArrived %t, the first boot after the upgrade did not deliver the stream", hasArrived)
			}
			s.rebootWithDisk(disk)
			s.requireFailureInDoubt()
		}
	}
}

func TestOnlyTheSameBootMayRetractAnUnacceptedHandshake(t *testing.T) {
	for _, isSameBoot := range []bool{true, false} {
		s := startWaitingStream(t, true)
		s.space.apply(s.number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true, AwaitsAcceptance: true}}, 0)
		acceptance := custody.Command{Stream: s.space.getStream(s.number).ID, Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}
		if !s.space.IsCounted(&acceptance) {
			t.Fatal("the counter does not cover the acceptance")
		}
		if !isSameBoot {
			s.rebootWithDisk(s.space.Snapshot()())
		}
		s.space.apply(s.number, custody.Command{Operation: &custody.Attach{BootID: s.boot.ID}}, 0)
		s.space.apply(s.number, custody.Command{Operation: &custody.Attach{Connection: []byte{1}, IsRetracted: true}}, 0)
		if isRetracted := !s.space.getStream(s.number).IsEstablished; isRetracted != isSameBoot {
			t.Errorf("isRetracted is %t with isSameBoot %t", isRetracted, isSameBoot)
		}
	}
}

func TestStreamThatWaitedAfterItsReleaseHasNoLiveClient(t *testing.T) {
	s := startWaitingStream(t, true)
	stream := s.space.getStream(s.number)
	if stream.HasWaited(s.now.Add(custody.MaxLiveDelay/2)) || !stream.HasWaited(s.now.Add(2*custody.MaxLiveDelay)) {
		t.Fatal("HasWaited does not change at MaxLiveDelay after the stream was opened on the ground")
	}
}
