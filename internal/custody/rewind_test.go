package custody

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestReleaseBeforeAStepBackMayHaveReachedAnyBoot(t *testing.T) {
	pair := newTestPair(t)
	pair.now = pair.now.Add(time.Hour)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	pair.advanceTime(-time.Hour)
	if pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.boot).Report.Spec == nil {
		t.Error("the boot to which the stream was released is not asked to create it")
	}
	pair.rebootWithEmptyDisk()
	pair.exchangeReports(number)
	pair.requireState(number, StateFailed, 0, 100)
}

// startClockEpoch moves the time by step, and commits a new epoch.
func (p *testPair) startClockEpoch(step time.Duration) {
	p.advanceTime(step)
	p.ground.apply(0, Command{ClockEpoch: fleet.BuildClockEpoch(p.now, false)}, 0)
}

func TestReleaseInAnEarlierClockEpochMayHaveReachedAnyBoot(t *testing.T) {
	for name, test := range map[string]struct {
		epochChange time.Duration
		isReopened  bool
	}{"new epoch": {time.Minute, false}, "same start of the gateways": {time.Millisecond, true}} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			pair.startClockEpoch(0)
			epoch := pair.now
			pair.advanceTime(30 * time.Second)
			number := pair.saveUpload(100)
			pair.ground.release(number, 100)
			pair.advanceTime(time.Minute)
			pair.ground.apply(0, Command{ClockEpoch: epoch.Add(test.epochChange)}, 0)
			pair.rebootWithEmptyDisk()
			pair.boot.StartedBefore = epoch.Add(10 * time.Second)
			pair.ground.release(number, 100)
			if pair.exchangeReports(number); test.isReopened {
				pair.requireState(number, StateActive, 0, 0)
			} else {
				pair.requireState(number, StateFailed, 0, 100)
			}
		})
	}
}

func TestLockOfAnEarlierClockEpochProvesNothing(t *testing.T) {
	runRestarts(t, map[string]func(lockedStream){
		"old disk after the delivery": func(s lockedStream) {
			disk := s.copyDisk()
			s.deliverAfterLockEnd()
			s.startClockEpoch(-10 * time.Minute)
			s.rebootAfter(time.Second, disk)
		},
		"correction that the shard's times do not show": func(s lockedStream) {
			s.startClockEpoch(0)
			disk := s.copyDisk()
			s.deliverAfterLockEnd()
			s.advanceTime(-testLockDuration / 2)
			s.ground.apply(0, Command{ClockEpoch: fleet.BuildClockEpoch(s.now, true)}, 0)
			s.rebootAfter(time.Second, disk)
		},
	}, func(s lockedStream) { s.requireState(s.number, StateFailed, 0, 100) })
}

func TestLockSurvivesANewClockEpochUnlessItsTimeIsWrong(t *testing.T) {
	runRestarts(t, map[string]func(lockedStream){
		"power loss of all gateways": func(s lockedStream) {
			s.startClockEpoch(0)
			s.startClockEpoch(10 * time.Second)
			s.rebootAfter(time.Second, s.copyDisk())
		},
		"correction during a shutdown": func(s lockedStream) {
			s.renewLock(true)
			s.startClockEpoch(-10 * time.Minute)
			s.rebootAfter(time.Second, s.copyDisk())
		},
	}, func(s lockedStream) { s.requireState(s.number, StateActive, 0, 0) })
}

func TestOverrideIgnoresTheOpeningTimeOfAnEarlierClockEpoch(t *testing.T) {
	pair := newTestPair(t)
	number := pair.saveUpload(100)
	pair.startClockEpoch(-10 * time.Minute)
	pair.rebootWithEmptyDisk()
	pair.ground.apply(0, Command{RecordOverride: 1}, 0)
	if stream := pair.ground.getStream(number); pair.ground.mayOpen(stream, pair.boot) {
		t.Error("a boot that began after the stream's opening may be asked to create it")
	}
}

func TestStreamIsStagedForTheLastBootAfterAStepBack(t *testing.T) {
	pair := newTestPair(t)
	pair.ground.apply(0, Command{SaveBoot: &KnownBoot{ID: pair.boot.ID, StartedBefore: pair.boot.StartedBefore}}, 0)
	pair.startClockEpoch(-time.Hour)
	pair.advanceTime(time.Second)
	number := pair.saveUpload(100)
	pair.ground.release(number, 100)
	if view := pair.ground.BuildLinkStream(pair.ground.getStream(number), pair.ground.GetQueue(1).GetLastBoot().GetPeer()); view.SendLimit != 100 {
		t.Errorf("SendLimit is %d, expected 100", view.SendLimit)
	}
}

func TestReleaseAfterASavedBootsStartOutlastsAClockEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		isReleasedBeforeStart, rebootsAgain bool
		expectedState                       State
		expectedInDoubtBytes                uint64
	}{
		"release after the start":  {expectedState: StateActive},
		"release before the start": {isReleasedBeforeStart: true, expectedState: StateFailed, expectedInDoubtBytes: 100},
		"a further boot":           {rebootsAgain: true, expectedState: StateFailed, expectedInDoubtBytes: 100},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			saveBoot := func() {
				pair.ground.apply(0, Command{SaveBoot: &KnownBoot{ID: pair.boot.ID, StartedBefore: pair.boot.StartedBefore}}, 0)
			}
			pair.startClockEpoch(0)
			saveBoot()
			pair.advanceTime(time.Minute)
			number, releasedAt := pair.saveUpload(100), pair.now
			pair.ground.release(number, 100)
			pair.advanceTime(time.Minute)
			if pair.rebootWithEmptyDisk(); !test.isReleasedBeforeStart {
				pair.boot.StartedBefore = releasedAt.Add(-time.Second)
			}
			saveBoot()
			pair.startClockEpoch(time.Minute)
			if test.rebootsAgain {
				pair.rebootWithEmptyDisk()
				pair.boot.StartedBefore = releasedAt.Add(-time.Second)
			}
			pair.ground.release(number, 100)
			pair.exchangeReports(number)
			pair.requireState(number, test.expectedState, 0, test.expectedInDoubtBytes)
		})
	}
}
