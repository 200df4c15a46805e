package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// newSilentStationFixture has an uplink-only pass of 2.1 MB over each of stations, every 20 s from second 10, and a backlog that fills them.
func newSilentStationFixture(t *testing.T, streamCount int, stations ...string) *fixture {
	passes := []pass{earlierPass}
	for index, name := range stations {
		passes = append(passes, pass{name, float64(10 + 20*index), float64(20 + 20*index), uplinkBPS, 0, 10, 0})
	}
	f := newFixture(t, 1, passes...)
	f.runUntil(3)
	f.addBacklog(f.groundStore, streamCount, uint64(12e6/streamCount))
	f.runUntil(8)
	return f
}

func TestNewLeaderTakesTheAccountOfASilentStation(t *testing.T) {
	for _, streamCount := range []int{1, 20} {
		f := newSilentStationFixture(t, streamCount, "gs-1", "gs-2", "gs-2")
		backhaul := f.backhauls["gs-1"]
		f.cutBackhaul("gs-1")
		f.runUntil(22)
		f.changeLeader()
		f.runUntil(25)
		f.backhauls["gs-1"] = backhaul
		f.runUntil(62)
		f.assertRange(fmt.Sprintf("bytes of %d streams after three passes", streamCount), float64(f.spaceStore.ReceivedBytes), 5.8e6, 12e6)
	}
}

func TestTwoSilentStationsCostNoPassOnceBothHaveAnswered(t *testing.T) {
	for _, order := range [][]string{{"gs-1", "gs-2"}, {"gs-2", "gs-1"}} {
		for _, streamCount := range []int{1, 20} {
			f := newSilentStationFixture(t, streamCount, "gs-1", "gs-2", "gs-1", "gs-1")
			backhaul := f.backhauls["gs-1"]
			f.cutBackhaul("gs-1")
			f.runUntil(28)
			f.cutBackhaul("gs-2")
			for index, name := range order {
				f.runUntil(float64(42 + 3*index))
				f.backhauls[name] = backhaul
			}
			f.runUntil(82)
			f.assertRange(fmt.Sprintf("bytes of %d streams with answers from %v", streamCount, order), float64(f.spaceStore.ReceivedBytes), 7.6e6, 12e6)
		}
	}
}

func TestNewLeaderKnowsTheSizeOfACutOffSpool(t *testing.T) {
	f := newFixture(t, 1, earlierPass, buildPass("gs-1", 30, 40))
	f.runUntil(3)
	number := f.openStream(f.groundStore, 1, 0, 300e3)
	f.runUntil(14)
	f.cutBackhaul("gs-1")
	f.changeLeader()
	f.runUntil(20)
	spools := f.gateways["gateway-2"].ListSpools(fleet.StreamID{Spacecraft: 1})
	if len(spools) != 1 || !spools[0].IsCutOff || spools[0].Bytes/1000 != 300 {
		t.Errorf("the spools are %+v, expected one that is cut off with 300 kB", spools)
	}
	skiptest.ExpectFailure(t, "passes3-6", func() error {
		if count := len(f.gateways["gateway-2"].ListSpools(fleet.StreamID{Spacecraft: 1, Number: number})); count != 1 {
			return fmt.Errorf("the stream is listed in %d spools, expected 1", count)
		}
		return nil
	})
}

func TestDeadStationCostsOneOfSeveralAdjacentUplinkOnlyPasses(t *testing.T) {
	for _, streamCount := range []int{1, 20, 500} {
		f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 20, uplinkBPS, 0, 10, 0},
			pass{"gs-2", 30, 40, uplinkBPS, 0, 10, 0}, pass{"gs-2", 40, 50, uplinkBPS, 0, 10, 0}, pass{"gs-2", 50, 60, uplinkBPS, 0, 10, 0})
		f.runUntil(3)
		f.addBacklog(f.groundStore, streamCount, uint64(12e6/streamCount))
		f.runUntil(8)
		f.loops["gs-1"].Kill()
		f.memory.RemoveNode("gs-1")
		f.runUntil(62)
		f.assertRange(fmt.Sprintf("bytes of %d streams", streamCount), float64(f.spaceStore.ReceivedBytes), 5.4e6, 12e6)
	}
}
