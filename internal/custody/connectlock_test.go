package custody

import (
	"testing"
	"time"
)

const testLockDuration = time.Minute

// lockedStream is a stream of 100 bytes that waits on board.
type lockedStream struct {
	*testPair
	number uint64
}

func (s lockedStream) renewLock(isFinal bool) {
	s.space.apply(0, Command{UpdateLocks: &UpdateLocks{Renew: []uint64{s.number}, Until: s.now.Add(testLockDuration), IsFinal: isFinal}}, 0)
}

func (s lockedStream) copyDisk() []byte { return s.space.Snapshot()() }

func (s lockedStream) rebootAfter(downtime time.Duration, disk []byte) {
	s.advanceTime(downtime)
	s.rebootWithDisk(disk)
}

func (s lockedStream) runWithoutContact(uptime time.Duration) {
	s.advanceTime(uptime)
	s.space.apply(0, Command{UpdateLocks: &UpdateLocks{Extend: []uint64{s.number}, Extension: BootUptime{s.boot.ID, uptime}}}, 0)
}

func (s lockedStream) requireDeliveredBytes(expected uint64) {
	s.t.Helper()
	if actual := s.deliverToPayload(s.number, 100); actual != expected {
		s.t.Fatalf("the payload got %d bytes, expected %d", actual, expected)
	}
}

func (s lockedStream) deliverAfterUnlock() {
	s.requireDeliveredBytes(0)
	stream := s.space.getStream(s.number)
	report := s.space.BuildLinkStream(stream, s.boot).Report
	report.ConnectLock = ConnectLock{Epoch: stream.ConnectLock.Epoch, IsUnlocked: true}
	s.ground.saveReport(report)
	s.ground.transmit(s.number, s.space)
	s.requireDeliveredBytes(100)
}

func (s lockedStream) deliverAfterLockEnd() {
	s.advanceTime(testLockDuration)
	s.space.apply(0, Command{UpdateLocks: &UpdateLocks{End: []uint64{s.number}}}, 0)
	s.requireDeliveredBytes(100)
}

func runRestarts(t *testing.T, histories map[string]func(lockedStream), check func(lockedStream)) {
	for name, history := range histories {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			locked := lockedStream{pair, pair.saveUpload(100)}
			pair.ground.release(locked.number, 100)
			pair.exchangeReports(locked.number)
			locked.renewLock(false)
			history(locked)
			pair.exchangeReports(locked.number)
			check(locked)
		})
	}
}

func TestP5LockedStreamSurvivesARestart(t *testing.T) {
	runRestarts(t, map[string]func(lockedStream){
		"crash": func(s lockedStream) { s.rebootAfter(59*time.Second, s.copyDisk()) },
		"shutdown with a long downtime": func(s lockedStream) {
			s.renewLock(true)
			s.rebootAfter(30*time.Minute, s.copyDisk())
		},
		"three crashes in one gap": func(s lockedStream) {
			for range 3 {
				s.rebootAfter(19*time.Second, s.copyDisk())
				s.runWithoutContact(10 * time.Minute)
			}
		},
		"second crash before the ground's answer": func(s lockedStream) {
			s.rebootAfter(time.Second, s.copyDisk())
			s.space.transmit(s.number, s.ground)
			s.rebootAfter(time.Second, s.copyDisk())
		},
	}, func(s lockedStream) {
		s.requireState(s.number, StateActive, 0, 0)
		if actual := s.space.getStream(s.number).ConnectBoot; actual != s.boot.ID {
			s.t.Fatalf("ConnectBoot is %d, expected %d", actual, s.boot.ID)
		}
		s.deliverAfterUnlock()
		s.exchangeReports(s.number)
		s.requireState(s.number, StateDelivered, 100, 0)
	})
}

func TestP1LockOnAnOldDiskDoesNotConnectAgain(t *testing.T) {
	runRestarts(t, map[string]func(lockedStream){
		"unlocked by the ground": func(s lockedStream) {
			disk := s.copyDisk()
			s.deliverAfterUnlock()
			s.rebootAfter(0, disk)
		},
		"ended lock, extended by two boots": func(s lockedStream) {
			disk := s.copyDisk()
			s.deliverAfterLockEnd()
			s.rebootAfter(0, disk)
			s.runWithoutContact(time.Minute)
			s.rebootAfter(0, s.copyDisk())
			s.runWithoutContact(time.Minute)
		},
		"copy made during a shutdown": func(s lockedStream) {
			s.renewLock(true)
			disk := s.copyDisk()
			s.rebootAfter(0, disk)
			s.exchangeReports(s.number)
			s.deliverAfterLockEnd()
			s.rebootAfter(0, disk)
		},
	}, func(s lockedStream) {
		s.requireState(s.number, StateFailed, 0, 100)
		if stream := s.space.getStream(s.number); stream != nil {
			s.t.Fatalf("the spacecraft has %+v, expected no record", stream)
		}
	})
}
