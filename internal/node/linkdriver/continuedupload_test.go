package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/station"
)

func TestUploadFinishedInAnUplinkOnlyPassDeliversItsBytesAndThenItsEnd(t *testing.T) {
	first := pass{"gs-1", 12, 26, uplinkBPS, 0, 10, 0}
	later := []pass{earlierPass, first, {"gs-2", 30, 56, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 70, 80)}
	f := newFixture(t, 1, earlierPass, first)
	f.runUntil(4)
	upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 4.5e6)
	f.openStream(f.groundStore, 1, fleet.PriorityBulk, 1e9)
	f.runUntil(15)
	f.groundStore.UpdateStream(upload, func(stream *linktest.Stream) { stream.Report.End = custody.EndFIN })
	f.plan = newFixture(t, 1, later...).plan
	f.runUntil(57)
	f.assertRange("durable bytes", f.countDurableBytes(upload), 4.5e6, 4.5e6)
	if end := f.spaceStore.Streams[upload].PeerReport.End; end != custody.EndFIN {
		t.Errorf("End on board is %d, expected EndFIN", end)
	}
}

func TestUplinkOnlyPassRepairsAFadeOfThePreviousOne(t *testing.T) {
	for name, test := range map[string]struct {
		applied conditions
		start   float64
	}{
		"overlap":   {defaultConditions, 24},
		"handover":  {defaultConditions, 26},
		"gap":       {defaultConditions, 40},
		"gap, live": {conditionsWithoutStaging, 40},
	} {
		f := newFixtureWithConditions(t, 1, test.applied, earlierPass,
			pass{"gs-1", 12, 26, uplinkBPS, 0, 10, 0}, pass{"gs-2", test.start, test.start + 28, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 90, 120))
		f.addFade("gs-1", 14, 16)
		f.runUntil(11)
		upload := f.openStream(f.groundStore, 1, fleet.PriorityNormal, 5e6)
		f.groundStore.UpdateStream(upload, func(stream *linktest.Stream) {
			stream.StageableUntil, stream.Report.End = toTime(10_000), custody.EndFIN
		})
		f.runUntil(test.start + 31)
		f.assertRange(name+": durable bytes", f.countDurableBytes(upload), 5e6, 5e6)
	}
}

func TestUplinkOnlyPassContinuesAfterOneWithoutABackhaul(t *testing.T) {
	for _, cutTime := range []float64{8, 15} {
		for _, streamCount := range []int{1, 5} {
			f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 20, uplinkBPS, 0, 10, 0}, pass{"gs-2", 30, 40, uplinkBPS, 0, 10, 0})
			f.runUntil(3)
			f.addBacklog(f.groundStore, streamCount, uint64(3.6e6/streamCount))
			f.runUntil(cutTime)
			f.cutBackhaul("gs-1")
			f.runUntil(41)
			f.assertRange(fmt.Sprintf("bytes of %d streams after a cut at %g s", streamCount, cutTime), float64(f.spaceStore.ReceivedBytes), 3.6e6, 3.6e6)
		}
	}
}

func TestUplinkOnlyPassRepeatsTheBytesOfAStationThatHasDied(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 30, uplinkBPS, 0, 10, 0}, pass{"gs-2", 40, 80, uplinkBPS, 0, 10, 0})
	f.runUntil(3)
	f.addBacklog(f.groundStore, 1, 7.5e6)
	f.runUntil(8)
	f.loops["gs-1"].Kill()
	f.memory.RemoveNode("gs-1")
	f.runUntil(81)
	f.assertRange("bytes on board", float64(f.spaceStore.ReceivedBytes), 7.5e6, 7.5e6)
}

// A pass carries 2.1 MB. The second continues the first, whose station then stays silent, and the third repeats the first.
func TestSilentStationCostsAtMostOneLaterUplinkOnlyPass(t *testing.T) {
	for name, test := range map[string]struct {
		isDead, changesLeader, returnsInSecondPass bool
		// minBytes is what the spacecraft must have in order after each of the later passes.
		minBytes [3]float64
	}{
		"cut off":              {minBytes: [3]float64{4e6, 4e6, 5.6e6}},
		"dead":                 {isDead: true, minBytes: [3]float64{0, 3.9e6, 5.6e6}},
		"dead, and new leader": {isDead: true, changesLeader: true, minBytes: [3]float64{0, 3.9e6, 5.6e6}},
		"restarted":            {isDead: true, returnsInSecondPass: true, minBytes: [3]float64{0, 3.9e6, 5.6e6}},
	} {
		for _, streamCount := range []int{1, 20} {
			f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 20, uplinkBPS, 0, 10, 0},
				pass{"gs-2", 30, 40, uplinkBPS, 0, 10, 0}, pass{"gs-2", 50, 60, uplinkBPS, 0, 10, 0}, pass{"gs-2", 70, 80, uplinkBPS, 0, 10, 0})
			f.runUntil(3)
			f.addBacklog(f.groundStore, streamCount, uint64(12e6/streamCount))
			if f.runUntil(8); test.isDead {
				f.loops["gs-1"].Kill()
				f.memory.RemoveNode("gs-1")
			} else {
				f.cutBackhaul("gs-1")
			}
			if f.runUntil(24); test.changesLeader {
				f.changeLeader()
			}
			if f.runUntil(35); test.returnsInSecondPass {
				f.startStation(station.CoreConfig{Name: "gs-1"})
			}
			for index, minBytes := range test.minBytes {
				f.runUntil(float64(42 + 20*index))
				f.assertRange(fmt.Sprintf("%s: bytes of %d streams after pass %d", name, streamCount, index+2), float64(f.spaceStore.ReceivedBytes), minBytes, 12e6)
			}
		}
	}
}

func TestLiveUploadFillsTwoUplinkOnlyPasses(t *testing.T) {
	f := newFixtureWithConditions(t, 1, conditionsWithoutStaging, earlierPass, pass{"gs-1", 10, 32, uplinkBPS, 0, 10, 0}, pass{"gs-2", 38, 52, uplinkBPS, 0, 10, 0})
	f.runUntil(4)
	upload := f.openLiveStream(1, 7.1e6, 10_000)
	f.runUntil(53)
	f.assertRange("durable bytes", f.countDurableBytes(upload), 7.1e6, 7.1e6)
}

func TestTwoWayPassRepairsOnlyTheHolesOfUplinkOnlyPasses(t *testing.T) {
	for name, fadeStart := range map[string]float64{"hole": 12, "lost opening": 9} {
		f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 50, uplinkBPS, 0, 10, 0}, pass{"gs-2", 60, 100, uplinkBPS, 0, 10, 0}, buildPass("gs-1", 110, 125))
		f.setLosses(buildLoss("gs-1", fadeStart, 15, fadeLoss), buildLoss("gs-2", 70, 72, fadeLoss))
		f.runUntil(3)
		f.addBacklog(f.groundStore, 1, 1e9)
		f.runUntil(126)
		f.assertRange(name+": bytes on board", float64(f.spaceStore.ReceivedBytes), 16e6, 21e6)
	}
}

func TestUplinkOnlyStationsContinueEachOtherWhenAFasterOneComesAndGoes(t *testing.T) {
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 70, uplinkBPS, 0, 10, 0}, pass{"gs-2", 30, 50, 2 * uplinkBPS, 0, 10, 0})
	f.runUntil(3)
	f.addBacklog(f.groundStore, 1, 1e9)
	f.runUntil(71)
	volumeBytes, _ := f.plan.GetUplinkVolume("sat-1", toTime(10), toTime(70))
	f.assertRange("share of the planned volume", float64(f.spaceStore.ReceivedBytes)/float64(volumeBytes), 1, 1.1)
}
