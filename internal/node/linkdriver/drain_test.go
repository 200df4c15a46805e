package linkdriver

import "testing"

// Admission counts the rate of a drained station.
func TestDrainedTwoWayStationKeepsItsRateBesideASlowerUplinkOnlyOne(t *testing.T) {
	for name, test := range map[string]struct {
		drainedStations []string
		isFaded         bool
	}{
		"two-way drained":     {[]string{"gs-1"}, false},
		"uplink-only faded":   {[]string{"gs-1"}, true},
		"uplink-only drained": {[]string{"gs-2"}, false},
		"both drained":        {[]string{"gs-1", "gs-2"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1, earlierPass, pass{"gs-1", 10, 140, uplinkBPS, 1e6, 10, 0}, pass{"gs-2", 12, 140, uplinkBPS / 2, 0, 10, 0})
			f.runUntil(4)
			for _, station := range test.drainedStations {
				f.registry.GetStation(station).IsDraining = true
			}
			if test.isFaded {
				f.addFade("gs-2", 11, 141)
			}
			f.addBacklog(f.groundStore, 1, 1e9)
			uplink, _ := f.measureGoodput(110, 135)
			f.assertRange("uplink bit/s", uplink, 0.9*uplinkBPS, 1.05*uplinkBPS)
		})
	}
}
