package linkdriver

import "testing"

// Admission counts the rate of a drained station.
func TestDrainedTwoWayStationKeepsItsRateBesideASlowerUplinkOnlyOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 140, uplinkBPS, 1e6, 10, 0}, pass{"gs-2", 12, 140, uplinkBPS / 2, 0, 10, 0})
	f.runUntil(4)
	f.registry.GetStation("gs-1").IsDraining = true
	f.addBacklog(f.groundStore, 1, 1e9)
	uplink, _ := f.measureGoodput(110, 135)
	f.assertRange("uplink bit/s", uplink, 0.9*uplinkBPS, 1.05*uplinkBPS)
}
