package linkdriver

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestLossyStationYieldsToABetterOne(t *testing.T) {
	for _, test := range []struct {
		lossyBPS          uint64
		loss, expectedBPS float64
	}{{uplinkBPS, 0.4, uplinkBPS}, {uplinkBPS, 0.6, uplinkBPS}, {uplinkBPS, 0.9, uplinkBPS}, {2 * uplinkBPS, 0.8, uplinkBPS}, {4 * uplinkBPS, 0.4, 2.4 * uplinkBPS}} {
		for seed := range uint64(3) {
			f := newFixture(t, seed, pass{"gs-1", 1, 70, test.lossyBPS, 2e6, 10, 0}, pass{"gs-2", 3, 50, uplinkBPS, 2e6, 10, 0})
			f.setLosses(buildLoss("gs-1", 5, 40, test.loss))
			f.addBacklog(f.groundStore, 1, 1e9)
			uplink, _ := f.measureGoodput(12, 40)
			f.assertRange(fmt.Sprintf("utilization with %+v", test), uplink/test.expectedBPS, 0.85, 1.2)
			uplink, _ = f.measureGoodput(45, 49)
			f.assertRange("utilization after the loss", uplink/float64(test.lossyBPS), 0.9, 1.05)
			uplink, _ = f.measureGoodput(55, 65) // It first finishes the repairs of its earlier turn.
			f.assertRange("utilization of the recovered station alone", uplink/float64(test.lossyBPS), 0.9, 1.05)
		}
	}
}

func TestLossyStationLeavesTheUplinkToAStagedOneWithoutABackhaul(t *testing.T) {
	for seed := range uint64(3) {
		f := newFixture(t, seed, earlierPass, pass{"gs-1", 10, 70, uplinkBPS, 2e6, 10, 0}, pass{"gs-2", 12, 70, uplinkBPS, 2e6, 10, 0})
		f.setLosses(buildLoss("gs-1", 15, 50, 0.6))
		f.addBacklog(f.groundStore, 1, 1e9)
		f.addBacklog(f.spaceStore, 1, 1e9)
		f.runUntil(13)
		f.cutBackhaul("gs-2")
		uplink, downlink := f.measureGoodput(22, 35)
		f.assertRange("uplink utilization", uplink/uplinkBPS, 0.9, 1.05)
		f.assertRange("downlink utilization of the lossy station", downlink/2e6, 0.2, 0.5)
		f.assertRange("delay of a command", f.measureArrival(f.spaceStore, f.openStream(f.groundStore, 2, fleet.PriorityNormal, 200)), 0, 4)
		stream := f.openStream(f.groundStore, 2, fleet.PriorityExpedited, 20_000)
		f.assertRange("delay of an expedited stream", f.measureDelay(func() bool { return f.countDurableBytes(stream) == 20_000 }), 0, 6)
		f.runUntil(55)
		later := f.openStream(f.groundStore, 2, fleet.PriorityNormal, 1e6)
		f.assertRange("delay of an upload after the loss", f.measureDelay(func() bool { return f.countDurableBytes(later) == 1e6 }), 0, 6)
	}
}
