package custody

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// overrideAfterReboot records the next override as the first command of a new clock epoch.
func (p *testPair) overrideAfterReboot() {
	p.now = p.now.Add(10 * time.Second)
	p.ground.apply(0, Command{RecordOverride: p.ground.GetOverrideEpoch() + 1, ClockEpoch: fleet.BuildClockEpoch(p.now, false)}, 0)
}

func TestP1OverrideThatLosesAnUnlockDoesNotConnectAgain(t *testing.T) {
	runRestarts(t, map[string]func(lockedStream){
		"timed lock": func(s lockedStream) {
			survivor, disk := s.ground.Snapshot()(), s.copyDisk()
			s.deliverAfterUnlock()
			s.rebootAfter(time.Second, disk)
			s.overrideFrom(survivor)
		},
		"final lock": func(s lockedStream) {
			s.renewLock(true)
			survivor, disk := s.ground.Snapshot()(), s.copyDisk()
			s.rebootAfter(time.Second, disk)
			s.exchangeReports(s.number)
			s.deliverAfterUnlock()
			s.rebootAfter(2*testLockDuration, disk)
			s.overrideFrom(survivor)
		},
	}, func(s lockedStream) {
		s.requireDeliveredBytes(0)
		s.requireState(s.number, StateFailed, 0, 100)
	})
}

func TestP5LockCountsAgainAfterAPassThatFollowsAnOverride(t *testing.T) {
	restartAfterPass := func(isFinal bool) func(lockedStream) {
		return func(s lockedStream) {
			s.overrideFrom(s.ground.Snapshot()())
			s.exchangeReports(s.number)
			s.renewLock(isFinal)
			s.rebootAfter(time.Second, s.copyDisk())
		}
	}
	runRestarts(t, map[string]func(lockedStream){"crash": restartAfterPass(false), "shutdown": restartAfterPass(true)}, lockedStream.deliverAfterUnlock)
}

func TestP5OverrideKeepsAStreamThatWaitsInTheKnownBoot(t *testing.T) {
	for name, test := range map[string]struct {
		isReleaseLost, hasCounter bool
		correction                time.Duration
		overrideCount             int
	}{
		"lost release":       {isReleaseLost: true, overrideCount: 1},
		"earlier correction": {correction: -3 * time.Second, overrideCount: 1},
		"two overrides":      {overrideCount: 2},
		"counter":            {hasCounter: true, overrideCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newHeardPair(t)
			locked := lockedStream{pair, pair.saveUpload(100)}
			survivor := pair.ground.Snapshot()()
			pair.ground.release(locked.number, 100)
			pair.exchangeReports(locked.number)
			if pair.boot.HasCounter = test.hasCounter; !test.hasCounter {
				locked.renewLock(false)
			}
			if test.correction != 0 {
				pair.correctClock(test.correction)
			}
			if test.isReleaseLost {
				var err error
				if pair.ground.Machine, err = RestoreMachine(1, false, survivor); err != nil {
					t.Fatal(err)
				}
			}
			for range test.overrideCount {
				pair.overrideAfterReboot()
			}
			if pair.exchangeReports(locked.number); test.hasCounter {
				locked.requireDeliveredBytes(100)
			} else {
				pair.requireState(locked.number, StateActive, 0, 0)
				locked.deliverAfterUnlock()
			}
			pair.exchangeReports(locked.number)
			pair.requireState(locked.number, StateDelivered, 100, 0)
		})
	}
}

func TestP1OverrideTrustsOnlyAnExistingRecordOfACommittedBoot(t *testing.T) {
	for _, hasOldDisk := range []bool{false, true} {
		pair := newHeardPair(t)
		number := pair.saveUpload(100)
		if hasOldDisk { // The survivor is a deposed leader, which has logged a handshake with the next boot.
			pair.ground.apply(0, Command{SaveBoot: &KnownBoot{ID: pair.boot.ID + 1}}, 0)
		}
		survivor := pair.ground.Snapshot()()
		pair.ground.release(number, 100)
		pair.exchangeReports(number)
		disk := pair.space.Snapshot()()
		lockedStream{pair, number}.requireDeliveredBytes(100)
		pair.exchangeReports(number)
		if pair.advanceTime(time.Second); hasOldDisk {
			pair.rebootWithDisk(disk)
		} else {
			pair.space.saveReport(Report{Number: number, IsClosed: true})
			pair.restartWithCounter(pair.space.Snapshot()())
		}
		pair.overrideFrom(survivor)
		pair.ground.release(number, 100)
		pair.exchangeReports(number)
		lockedStream{pair, number}.requireDeliveredBytes(0)
		pair.requireState(number, StateFailed, 0, 100)
	}
}
