package clock

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// requireCommonEpoch returns the epoch of all running nodes.
func (c *testCluster) requireCommonEpoch() fleet.Time {
	c.t.Helper()
	expected := c.clocks["a"].GetEpoch()
	for name, clock := range c.clocks {
		if clock.GetEpoch() != expected || expected == 0 {
			c.t.Fatalf("the epoch of %s is %d, and that of a is %d; expected one that is not 0", name, clock.GetEpoch(), expected)
		}
	}
	return expected
}

// rebootGateways stops all gateways for downtime, and starts them without a resumed time.
func (c *testCluster) rebootGateways(downtime time.Duration) {
	for _, name := range gatewayNames {
		c.killNode(name)
	}
	c.skews = nil
	clear(c.resumedTimes)
	c.RunFor(downtime)
	for _, name := range gatewayNames {
		c.startNode(name)
	}
}

func startSkewedCluster(t *testing.T, skew time.Duration) *testCluster {
	cluster := newTestCluster(t, map[string]time.Duration{"a": skew, "b": skew, "c": skew}, "a", "b", "c", stationName)
	cluster.RunFor(10 * time.Second)
	return cluster
}

func TestEpochChangesOnlyWhenTimeComesFromWallClocks(t *testing.T) {
	for name, test := range map[string]struct {
		restart    func(*testCluster)
		isNewEpoch bool
	}{
		"one gateway with an empty disk": {func(c *testCluster) { c.killNode("a"); clear(c.states); c.startNode("a") }, false},
		"all processes":                  {func(c *testCluster) { c.restartGateways(c.skews, gatewayNames...) }, false},
		"correction":                     {func(c *testCluster) { c.restartGateways(nil, gatewayNames...) }, true},
		"correction after a long outage": {func(c *testCluster) { c.rebootGateways(2 * time.Minute) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startSkewedCluster(t, time.Minute)
			previous := cluster.requireCommonEpoch()
			test.restart(cluster)
			cluster.RunFor(startTimeout + 5*time.Second)
			if actual := cluster.requireCommonEpoch(); (actual != previous) != test.isNewEpoch {
				t.Errorf("the epoch went from %s to %s, expected a change: %t", previous, actual, test.isNewEpoch)
			} else if expected := name == "correction"; fleet.IsClockCorrection(actual) != expected {
				t.Errorf("IsClockCorrection = %t, expected %t", !expected, expected)
			}
		})
	}
}

func TestTimestampsIncreaseAcrossCorrectionsAndGateways(t *testing.T) {
	cluster := startSkewedCluster(t, time.Hour)
	previous := cluster.clocks["a"].GetTimestamp()
	for _, restart := range []func(){
		func() { cluster.restartGateways(nil, gatewayNames...) },
		func() { cluster.killNode("a"); clear(cluster.states); cluster.startNode("a") },
		func() { cluster.restartGateways(nil, gatewayNames...) },
		func() { cluster.rebootGateways(time.Second) },
	} {
		restart()
		cluster.RunFor(startTimeout + 3*time.Second)
		for _, name := range gatewayNames {
			cluster.RunFor(10 * time.Millisecond)
			actual := cluster.clocks[name].GetTimestamp()
			if actual <= previous {
				t.Fatalf("the timestamp of %s is %d at %s, expected more than %d", name, actual, cluster.Now(), previous)
			}
			previous = actual
		}
	}
	if cluster.RunFor(time.Hour + time.Minute); cluster.clocks["a"].GetTimestamp() != cluster.clocks["a"].Now() {
		t.Errorf("the timestamp is %s, expected cluster time %s", cluster.clocks["a"].GetTimestamp(), cluster.clocks["a"].Now())
	}
}

func TestOriginSumsTheMeasuredCorrections(t *testing.T) {
	cluster := startSkewedCluster(t, time.Hour)
	firstEpoch := cluster.requireCommonEpoch()
	for index, test := range []struct {
		restart  func()
		expected fleet.ClockOrigin
	}{
		{func() {}, fleet.ClockOrigin{}},
		{func() {
			cluster.restartGateways(map[string]time.Duration{"a": time.Minute, "b": time.Minute, "c": time.Minute}, gatewayNames...)
		}, fleet.ClockOrigin{Epoch: firstEpoch, Step: -59 * time.Minute}},
		{func() { cluster.restartGateways(nil, gatewayNames...) }, fleet.ClockOrigin{Epoch: firstEpoch, Step: -time.Hour}},
		{func() { cluster.restartGateways(nil, gatewayNames...) }, fleet.ClockOrigin{Epoch: firstEpoch, Step: -time.Hour}},
		{func() { cluster.killNode("a"); clear(cluster.states); cluster.startNode("a") }, fleet.ClockOrigin{Epoch: firstEpoch, Step: -time.Hour}},
		{func() { cluster.rebootGateways(time.Second) }, fleet.ClockOrigin{}},
	} {
		test.restart()
		cluster.RunFor(startTimeout + 5*time.Second)
		for name, clock := range cluster.clocks {
			if actual := clock.GetOrigin(); actual.Epoch != test.expected.Epoch || (actual.Step-test.expected.Step).Abs() > AgreementBound {
				t.Errorf("after restart %d, the origin of %s is %+v, expected %+v", index, name, actual, test.expected)
			}
		}
	}
}
