package custody

import (
	"testing"
	"time"
)

// shutDown returns the spacecraft's disk after an orderly shutdown.
func (p *testPair) shutDown() []byte {
	shutdown := p.space.GetQueue(1).BuildShutdown(p.boot.ID, true)
	p.space.apply(0, Command{UpdateLocks: &UpdateLocks{Shutdown: shutdown, IsFinal: true, Until: p.now.Add(testLockDuration)}}, 0)
	return p.space.Snapshot()()
}

func (p *testPair) reportUnknown(number uint64) {
	p.ground.saveReport(p.space.GetQueue(1).BuildUnknownReport(number))
}

func TestStreamInFlightSurvivesAShutdownWithoutACounter(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.shutDown()
	pair.ground.transmit(number, pair.space)
	pair.rebootWithDisk(pair.space.Snapshot()())
	pair.reportUnknown(number)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	pair.deliverToPayload(number, 100)
	pair.exchangeReports(number)
	pair.requireState(number, StateDelivered, 100, 0)
}

func TestShutdownProvesNothingAboutAStreamThatALaterBootMayHaveGot(t *testing.T) {
	pair := newTestPair(t)
	stoppedBoot, disk := pair.boot.ID, pair.shutDown()
	pair.rebootWithDisk(disk)
	pair.advanceTime(time.Second)
	number := pair.saveUpload(100)
	pair.ground.apply(number, Command{Release: &Release{Limit: 100, BootID: stoppedBoot}}, 0)
	if pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).IsReleased {
		t.Fatal("the stream is released to a boot that no commit names")
	}
	pair.ground.release(number, 100)
	pair.ground.transmit(number, pair.space)
	pair.deliverToPayload(number, 100)
	pair.rebootWithDisk(disk)
	pair.reportUnknown(number)
	pair.requireState(number, StateFailed, 0, 100)
}

func startUnacceptedHandshake(t *testing.T) lockedStream {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.exchangeReports(number)
	pair.space.apply(number, Command{Attach: &Attach{Connection: []byte{1}, IsEstablished: true, AwaitsAcceptance: true}}, 0)
	return lockedStream{pair, number}
}

func TestUnacceptedHandshakeSurvivesAShutdownWithoutACounter(t *testing.T) {
	s := startUnacceptedHandshake(t)
	s.rebootAfter(30*time.Minute, s.shutDown())
	s.exchangeReports(s.number)
	s.deliverAfterUnlock()
}

func TestOnlyTheSameBootMayRetractAnUnacceptedHandshake(t *testing.T) {
	for _, isSameBoot := range []bool{true, false} {
		s := startUnacceptedHandshake(t)
		acceptance := Command{Stream: s.space.getStream(s.number).ID, Attach: &Attach{Connection: []byte{1}, IsEstablished: true}}
		if !s.space.IsCounted(&acceptance) {
			t.Fatal("the counter does not cover the acceptance")
		}
		if !isSameBoot {
			s.rebootWithDisk(s.copyDisk())
		}
		s.space.apply(s.number, Command{Attach: &Attach{BootID: s.boot.ID}}, 0)
		s.space.apply(s.number, Command{Attach: &Attach{Connection: []byte{1}, IsRetracted: true}}, 0)
		if isRetracted := !s.space.getStream(s.number).IsEstablished; isRetracted != isSameBoot {
			t.Errorf("isRetracted is %t with isSameBoot %t", isRetracted, isSameBoot)
		}
	}
}

func TestStreamThatWaitedAfterItsReleaseHasNoLiveClient(t *testing.T) {
	s := startUnacceptedHandshake(t)
	stream := s.space.getStream(s.number)
	if stream.HasWaited(s.now.Add(MaxLiveDelay/2)) || !stream.HasWaited(s.now.Add(2*MaxLiveDelay)) {
		t.Fatal("HasWaited does not change at MaxLiveDelay after the stream was opened on the ground")
	}
}
