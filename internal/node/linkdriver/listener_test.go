package linkdriver

import (
	"fmt"
	"testing"
	"time"
)

func TestReceiveOnlyPassIsUsedBesideAFadedStation(t *testing.T) {
	const rateBPS = 2e6
	for _, test := range []struct {
		listenerStart float64
		twoWayBPS     uint64
	}{{3, rateBPS}, {20, rateBPS}, {3, rateBPS / 4}, {3, 4 * rateBPS}} {
		f := newFixture(t, 1, pass{"gs-1", 1, 70, uplinkBPS, test.twoWayBPS, 10, 0}, pass{"gs-2", test.listenerStart, 60, 0, rateBPS, 10, 0})
		f.addFade("gs-1", 5, 45)
		f.addBacklog(f.spaceStore, 1, 1e9)
		_, downlink := f.measureGoodput(24, 44)
		f.assertRange(fmt.Sprintf("utilization in the fade with %+v", test), downlink/float64(max(rateBPS, test.twoWayBPS)), 0.8, 1)
		_, downlink = f.measureGoodput(48, 58)
		f.assertRange("utilization after the fade", downlink/float64(max(rateBPS, test.twoWayBPS)), 0.9, 1.1)
	}
}

func TestReceiveOnlyPassIsUsedBesideAStationThatIsNeverHeard(t *testing.T) {
	const rateBPS = 2e6
	for name, inject := range map[string]func(*fixture){
		"faded from its AOS": func(f *fixture) { f.addFade("gs-1", 19, 70) },
		"without a permit": func(f *fixture) {
			f.gateways["gateway-1"].config.StagingLead = time.Second
			f.cutBackhaul("gs-1")
		},
	} {
		f := newFixture(t, 1, pass{"gs-2", 1, 4, uplinkBPS, rateBPS, 10, 0}, pass{"gs-1", 20, 70, uplinkBPS, rateBPS, 10, 0}, pass{"gs-2", 20, 60, 0, rateBPS, 10, 0})
		inject(f)
		f.runUntil(5)
		f.addBacklog(f.spaceStore, 1, 1e9)
		_, downlink := f.measureGoodput(24, 44)
		f.assertRange("utilization beside a station "+name, downlink/rateBPS, 0.8, 1)
	}
}

func TestFullReceiveOnlyPassSurvivesALeaderChange(t *testing.T) {
	const rateBPS = 2e6
	f := newFixture(t, 1, pass{"gs-1", 1, 4, uplinkBPS, rateBPS, 10, 0}, pass{"gs-2", 10, 50, 0, rateBPS, 10, 0})
	f.runUntil(5)
	f.addBacklog(f.spaceStore, 1, 1e9)
	f.runUntil(20)
	f.changeLeader()
	f.runUntil(51)
	f.assertRange("utilization", float64(f.groundStore.ReceivedBytes)*8/40/rateBPS, 0.8, 1)
}
