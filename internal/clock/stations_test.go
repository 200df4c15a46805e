package clock

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRebootKeepsOnlyAnEpochThatTheStationsConfirm(t *testing.T) {
	for name, test := range map[string]struct {
		// skew is the error of all wall clocks before the reboot.
		skew           time.Duration
		silentStations []string
		beforeStart    func(*testCluster)
		maxStartDelay  time.Duration
		isEpochKept    bool
	}{
		"correct clocks":            {isEpochKept: true},
		"backward correction":       {skew: 25 * time.Second},
		"small backward correction": {skew: 500 * time.Millisecond},
		"forward correction":        {skew: -25 * time.Second},
		"restarted station":         {beforeStart: func(c *testCluster) { c.killNode(stationName); c.startNode(stationName) }},
		"stopped station":           {beforeStart: func(c *testCluster) { c.killNode(stationName) }, maxStartDelay: startTimeout},
		"half of the stations":      {silentStations: []string{"silent"}, maxStartDelay: startTimeout},
		"station of another epoch":  {beforeStart: func(c *testCluster) { c.clocks[stationName].epoch.Store(&epochRecord{name: 2}) }},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startSkewedCluster(t, test.skew)
			cluster.stationNames = append(test.silentStations, stationName)
			previous := cluster.requireCommonEpoch()
			if cluster.rebootGateways(30 * time.Second); test.beforeStart != nil {
				test.beforeStart(cluster)
			}
			cluster.RunFor(test.maxStartDelay + 500*time.Millisecond)
			for _, name := range gatewayNames {
				if cluster.clocks[name].Now() == 0 {
					t.Errorf("%s has no time 500 ms after maxStartDelay %s", name, test.maxStartDelay)
				}
			}
			cluster.RunFor(5 * time.Second)
			if actual := cluster.requireCommonEpoch(); (actual == previous) != test.isEpochKept {
				t.Errorf("the epoch went from %s to %s, expected to keep it: %t", previous, actual, test.isEpochKept)
			}
		})
	}
}

func TestStationThatIsAheadProvesACorrectionAtAReboot(t *testing.T) {
	for skew, isCorrection := range map[time.Duration]bool{25 * time.Second: true, 500 * time.Millisecond: false, 0: false, -25 * time.Second: false} {
		cluster := startSkewedCluster(t, skew)
		cluster.stationNames = []string{"silent", stationName}
		cluster.requireCommonEpoch()
		cluster.rebootGateways(30 * time.Second)
		cluster.RunFor(startTimeout + 5*time.Second)
		if actual := fleet.IsClockCorrection(cluster.requireCommonEpoch()); actual != isCorrection {
			t.Errorf("after a skew of %s, IsClockCorrection is %t, expected %t", skew, actual, isCorrection)
		}
	}
}
