package clock

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// restartGateways stops all gateways, and starts the named ones with their previous time, 1 s apart.
func (c *testCluster) restartGateways(skews map[string]time.Duration, names ...string) {
	offsets := map[string]time.Duration{}
	for _, name := range gatewayNames {
		offsets[name] = time.Duration(c.clocks[name].Now()) - c.Now()
		c.killNode(name)
	}
	c.skews = skews
	for _, name := range names {
		c.RunFor(time.Second)
		c.resumedTimes[name] = fleet.Time(c.Now() + offsets[name])
		c.startNode(name)
	}
}

func TestRestartOfAllGatewaysResumesClusterTime(t *testing.T) {
	for name, test := range map[string]struct {
		skews map[string]time.Duration
		names []string
	}{
		"one dead and one slightly wrong": {map[string]time.Duration{"b": 500 * time.Millisecond}, []string{"a", "b"}},
		"one dead and one behind":         {map[string]time.Duration{"b": -time.Hour}, []string{"a", "b"}},
		"two far ahead":                   {map[string]time.Duration{"a": 96 * time.Hour, "b": 96 * time.Hour}, gatewayNames},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, nil, gatewayNames...)
			cluster.RunFor(time.Second)
			cluster.restartGateways(test.skews, test.names...)
			cluster.runAndCheck(startTimeout+time.Second, 10*time.Millisecond)
		})
	}
}

func TestCorrectionOfAllWallClocksReachesFollowers(t *testing.T) {
	for _, names := range [][]string{gatewayNames, {"a", "b"}} {
		for _, skew := range []time.Duration{time.Hour, -time.Hour} {
			cluster := newTestCluster(t, map[string]time.Duration{"a": skew, "b": skew, "c": skew}, "a", "b", "c", stationName)
			cluster.RunFor(time.Second)
			cluster.restartGateways(nil, names...)
			cluster.RunFor(startTimeout + 3*time.Second)
			cluster.runAndCheck(time.Second, time.Millisecond)
		}
	}
}

func TestFollowerDoesNotStepBackToAMinority(t *testing.T) {
	cluster := newTestCluster(t, nil, "a", "b", "c", stationName)
	cluster.RunFor(time.Second)
	cluster.killNode("b")
	cluster.killNode("c")
	cluster.loops["a"].lostTime = time.Hour
	start := cluster.clocks[stationName].Now()
	if cluster.RunFor(time.Minute); cluster.clocks[stationName].Now() < start {
		t.Errorf("the station went back from %s to %s", start, cluster.clocks[stationName].Now())
	}
}

func TestOnboardClockStepsBackOnlyBeyondMaxAge(t *testing.T) {
	onboard, start := NewOnboard(loop.NewScheduler(1).NewLoop()), fleet.Time(1000*time.Hour)
	onboard.SetTime(start, 0)
	if onboard.SetTime(start.Add(-time.Hour), time.Hour); onboard.Now() != start {
		t.Fatalf("time = %s after a delayed frame, expected %s", onboard.Now(), start)
	}
	if onboard.SetTime(start.Add(-time.Hour), time.Second); onboard.Now() != start.Add(-time.Hour) || onboard.GetMaxLag() != time.Second {
		t.Errorf("time = %s with a lag of %s, expected %s and 1s", onboard.Now(), onboard.GetMaxLag(), start.Add(-time.Hour))
	}
}
