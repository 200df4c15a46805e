package linkdriver

import "testing"

func TestDrainedTwoWayStationYieldsToAnUplinkOnlyOneThatIsHeard(t *testing.T) {
	for name, test := range map[string]struct {
		drainedStations []string
		isFaded         bool
		minBPS, maxBPS  float64
	}{
		"two-way drained":     {[]string{"gs-1"}, false, 0.3 * uplinkBPS, 0.5 * uplinkBPS},
		"uplink-only faded":   {[]string{"gs-1"}, true, 0.9 * uplinkBPS, 1.05 * uplinkBPS},
		"uplink-only drained": {[]string{"gs-2"}, false, 0.9 * uplinkBPS, 1.05 * uplinkBPS},
		"both drained":        {[]string{"gs-1", "gs-2"}, false, 0.9 * uplinkBPS, 1.05 * uplinkBPS},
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
			f.assertRange("uplink bit/s", uplink, test.minBPS, test.maxBPS)
		})
	}
}
