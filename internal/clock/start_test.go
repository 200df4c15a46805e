package clock

import (
	"slices"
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

// rebootGateways is restartGateways without a resumed time.
func (c *testCluster) rebootGateways(skews map[string]time.Duration, names ...string) {
	for _, name := range gatewayNames {
		c.killNode(name)
	}
	c.skews = skews
	clear(c.resumedTimes)
	c.RunFor(30 * time.Second)
	for _, name := range names {
		c.startNode(name)
	}
}

// requireElapsedTime checks that every clock has advanced by the true time, from origin.
func (c *testCluster) requireElapsedTime(origin time.Duration) {
	c.t.Helper()
	for name, clock := range c.clocks {
		if actual := time.Duration(clock.Now()) - c.Now() - origin; actual.Abs() > AgreementBound {
			c.t.Errorf("%s has gained %s, expected at most %s", name, actual, AgreementBound)
		}
	}
}

func startSkewedCluster(t *testing.T, skew time.Duration) (cluster *testCluster, origin time.Duration) {
	cluster = newTestCluster(t, map[string]time.Duration{"a": skew, "b": skew, "c": skew}, "a", "b", "c", stationName)
	cluster.RunFor(time.Second)
	return cluster, time.Duration(cluster.clocks["a"].Now()) - cluster.Now()
}

func TestCorrectionChangesOnlyUTC(t *testing.T) {
	for _, restart := range []func(*testCluster, map[string]time.Duration, ...string){(*testCluster).restartGateways, (*testCluster).rebootGateways} {
		for _, names := range [][]string{gatewayNames, {"a", "b"}} {
			for _, skew := range []time.Duration{time.Hour, -time.Hour, 3 * time.Second, -1_799_999_000 * time.Second} {
				cluster, origin := startSkewedCluster(t, skew)
				restart(cluster, nil, names...)
				cluster.RunFor(startTimeout + 3*time.Second)
				cluster.runAndCheck(time.Minute, 2*time.Millisecond)
				cluster.requireElapsedTime(origin)
			}
		}
	}
}

func TestTimeIsNotSettledBeforeItsCorrection(t *testing.T) {
	cluster, _ := startSkewedCluster(t, time.Hour)
	cluster.restartGateways(nil, gatewayNames...)
	isSettled := func(name string) bool { return cluster.clocks[name].ReadSettledTime() != 0 }
	if !cluster.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(gatewayNames, isSettled) }) || cluster.utcOffset == 0 {
		t.Errorf("the UTC offset is %s when a gateway's time is first settled, expected -1h", cluster.utcOffset)
	}
}

func TestStationsSupplyTheTimeIfWallClocksDisagreeAfterAReboot(t *testing.T) {
	cluster, origin := startSkewedCluster(t, 0)
	cluster.rebootGateways(map[string]time.Duration{"a": time.Hour}, "a", "b")
	cluster.RunFor(startTimeout + time.Second)
	cluster.runAndCheck(time.Minute, time.Millisecond)
	cluster.requireElapsedTime(origin)
}

func TestMinorityOfStationsSuppliesNoTime(t *testing.T) {
	cluster, origin := startSkewedCluster(t, 0)
	cluster.stationNames = []string{stationName, "silent"}
	cluster.loops[stationName].lostTime = -time.Hour
	cluster.rebootGateways(nil, gatewayNames...)
	cluster.RunFor(startTimeout + 10*time.Second)
	cluster.requireElapsedTime(origin)
}

func TestStationsAloneDoNotMoveRunningGateways(t *testing.T) {
	cluster, origin := startSkewedCluster(t, 0)
	cluster.loops[stationName].lostTime = -time.Hour
	cluster.RunFor(time.Minute)
	cluster.requireElapsedTime(origin)
}

func TestRebootOfEverythingLosesOnlyItsDowntime(t *testing.T) {
	cluster, origin := startSkewedCluster(t, time.Hour)
	cluster.killNode(stationName)
	cluster.rebootGateways(nil, gatewayNames...)
	cluster.startNode(stationName)
	cluster.RunFor(3 * time.Second)
	cluster.runAndCheck(time.Second, 2*time.Millisecond)
	if lostTime := origin + cluster.Now() - time.Duration(cluster.clocks["a"].Now()); lostTime < 30*time.Second || lostTime > 31*time.Second {
		t.Errorf("cluster time has lost %s, expected the 30 s of downtime", lostTime)
	}
}

func TestFreezeOfAllGatewaysLosesNoTime(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		cluster, origin := startSkewedCluster(t, 0)
		for _, name := range gatewayNames {
			cluster.loops[name].Pause()
		}
		cluster.RunFor(time.Minute)
		for _, name := range gatewayNames {
			cluster.loops[name].lostTime = time.Minute
			cluster.loops[name].Resume()
		}
		if isRestarted {
			cluster.restartGateways(nil, gatewayNames...)
		}
		cluster.runAndCheck(10*time.Second, AgreementBound)
		cluster.requireElapsedTime(origin)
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
