package linkdriver

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/sim/channel"
)

// fadeLoss loses every frame but keeps the lock.
const fadeLoss = 0.9999999

func buildLoss(stationName string, start, end, loss float64) channel.Condition {
	return channel.Condition{Window: channel.Window{Station: stationName, Spacecraft: "sat-1", Start: toTime(start), End: toTime(end)}, DelayMS: 10, Loss: loss}
}

func (f *fixture) setLosses(losses ...channel.Condition) {
	if err := f.radio.SetSchedule(channel.Schedule{Version: channel.ScheduleVersion, IsTrackedVisible: true, Conditions: losses}); err != nil {
		f.t.Fatal(err)
	}
}

func TestFasterOneWayStationContinuesAfterAStall(t *testing.T) {
	const fastBPS = 8e6
	for name, loss := range map[string]channel.Condition{
		"lost reports": buildLoss("gs-1", 14, 39, 0.9), "lost bytes": buildLoss("gs-2", 14, 15, fadeLoss),
	} {
		f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 80, 64_000, 2e6, 10, 0}, pass{"gs-2", 11, 80, fastBPS, 0, 10, 0})
		f.setLosses(loss)
		f.runUntil(4)
		f.addBacklog(f.groundStore, 1, 1e9)
		f.addBacklog(f.spaceStore, 1, 10e6)
		uplink, _ := f.measureGoodput(50, 75)
		f.assertRange("utilization after "+name, uplink/fastBPS, 0.75, 1)
	}
}

func TestTwoWayStationReplacesAFasterOneWayOneThatStaysFaded(t *testing.T) {
	const slowBPS = 2e6
	for _, loss := range []channel.Condition{buildLoss("gs-2", 11, 90, fadeLoss), buildLoss("gs-2", 25, 90, fadeLoss), buildLoss("gs-2", 25, 90, 0.3)} {
		f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 90, slowBPS, 2e6, 10, 0}, pass{"gs-2", 11, 90, 8e6, 0, 10, 0})
		f.setLosses(loss)
		f.runUntil(4)
		f.addBacklog(f.groundStore, 3, 1e9)
		uplink, _ := f.measureGoodput(55, 89)
		f.assertRange("utilization of the two-way station", uplink/slowBPS, 0.9, 1.05)
	}
}
