package linkdriver

import (
	"fmt"
	"testing"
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
