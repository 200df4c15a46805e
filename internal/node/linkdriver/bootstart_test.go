package linkdriver

import (
	"fmt"
	"testing"
)

func TestReleaseInAnUplinkOnlyPassFollowsTheBoundOnAStartAtItsLock(t *testing.T) {
	for name, test := range map[string]struct {
		applied                 conditions
		endTime, twoWayTime     float64
		changeTime, releaseTime float64
	}{
		"short gap":     {conditionsWithoutCounter, 312, 400, 0, 13.4},
		"long gap":      {conditionsWithoutCounter, 312, 9000, 0, 22},
		"short pass":    {conditionsWithoutCounter, 62, 9000, 0, 14},
		"leader change": {conditionsWithoutCounter, 312, 9000, 15, 25},
		"counter":       {defaultConditions, 312, 9000, 0, 12},
	} {
		f := newFixtureWithConditions(t, 1, test.applied, earlierPass, pass{"gs-2", 12, test.endTime, uplinkBPS, 0, 10, 0}, buildPass("gs-1", test.twoWayTime, test.twoWayTime+100))
		f.runUntil(11)
		command, urgent := f.openLiveStream(1, 200, 10_000), f.openLiveStream(2, 200, 350)
		if test.changeTime > 0 {
			f.runUntil(test.changeTime)
			f.changeLeader()
		}
		if f.runUntil(test.releaseTime - 0.1); f.groundStore.Streams[command].IsReleased {
			t.Errorf("%s: the command was released before %.1f s", name, test.releaseTime)
		}
		f.runUntil(max(test.releaseTime-0.1, 13))
		f.assertRange(name+": bytes of the command that cannot wait", f.countDurableBytes(urgent), 200, 200)
		f.runUntil(test.releaseTime + 2)
		f.assertRange(name+": bytes of the command that can wait", f.countDurableBytes(command), 200, 200)
	}
}

func TestUplinkOnlyPassCarriesItsPlannedVolumeWithoutACounter(t *testing.T) {
	for _, test := range []struct {
		rateBPS uint64
		endTime float64
	}{{1200, 612}, {2400, 132}, {4800, 312}, {9600, 22}, {9600, 72}, {9600, 312}, {19_200, 42}, {19_200, 312}, {64_000, 22}, {64_000, 312}, {uplinkBPS, 32}} {
		f := newFixtureWithConditions(t, 1, conditionsWithoutCounter, earlierPass, pass{"gs-2", 12, test.endTime, test.rateBPS, 0, 10, 0}, buildPass("gs-1", 9000, 9100))
		f.runUntil(4)
		volumeBytes, _ := f.plan.GetUplinkVolume("sat-1", f.Now(), toTime(test.endTime))
		upload := f.openLiveStream(1, volumeBytes, 10_000)
		f.runUntil(test.endTime + 1)
		f.assertRange(fmt.Sprintf("durable bytes at %+v", test), f.countDurableBytes(upload), float64(volumeBytes), float64(volumeBytes))
	}
}

func TestHoldAtAnUplinkOnlyLockExpiresNoStream(t *testing.T) {
	for name, test := range map[string]struct {
		byteCount uint64
		deadline  float64
		isHeld    bool
	}{
		"command that expires in the hold": {200, 21, false},
		"upload that needs its airtime":    {3e6, 32, false},
		"command that outlives the hold":   {200, 40, true},
	} {
		f := newFixtureWithConditions(t, 1, conditionsWithoutCounter, earlierPass, pass{"gs-2", 12, 552, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 9000, 9100))
		f.runUntil(11)
		own, foreign := f.openLiveStream(1, 200, 10_000), f.openLiveStream(2, 200, 10_000)
		f.runUntil(13)
		urgent := f.openLiveStream(1, test.byteCount, test.deadline)
		f.runUntil(20)
		if streams := f.groundStore.Streams; streams[foreign].IsReleased || streams[own].IsReleased == test.isHeld {
			t.Errorf("%s: IsReleased is %t for the same customer's command, and %t for another's", name, streams[own].IsReleased, streams[foreign].IsReleased)
		}
		f.runUntil(test.deadline)
		f.assertRange(name+": durable bytes", f.countDurableBytes(urgent), float64(test.byteCount), float64(test.byteCount))
	}
}
