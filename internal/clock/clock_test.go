package clock

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const stationName = "station"

var gatewayNames = []string{"a", "b", "c"}

// stoppableLoop models a monotonic clock that lost time.
type stoppableLoop struct {
	*loop.Virtual
	lostTime time.Duration
}

func (s *stoppableLoop) Now() time.Duration { return s.Virtual.Now() - s.lostTime }

type testCluster struct {
	*loop.Scheduler
	t       *testing.T
	network *transport.Memory
	loops   map[string]*stoppableLoop
	clocks  map[string]*Clock
	skews   map[string]time.Duration
	// resumedTimes has each node's Config.ResumedTime for its next start.
	resumedTimes map[string]fleet.Time
	// storedTimes has each node's time when it was last killed.
	storedTimes map[string]fleet.Time
	// utcOffset is the registry's.
	utcOffset time.Duration
	// stationNames is the result of Config.ListStations.
	stationNames []string
}

func newTestCluster(t *testing.T, skews map[string]time.Duration, names ...string) *testCluster {
	scheduler := loop.NewScheduler(1)
	cluster := &testCluster{
		Scheduler: scheduler, t: t, network: transport.NewMemory(scheduler), loops: map[string]*stoppableLoop{}, clocks: map[string]*Clock{}, skews: skews,
		resumedTimes: map[string]fleet.Time{}, storedTimes: map[string]fleet.Time{}, stationNames: []string{stationName},
	}
	for _, name := range names {
		cluster.startNode(name)
	}
	return cluster
}

func (c *testCluster) getTrueTime() time.Time { return time.Unix(1_800_000_000, 0).Add(c.Now()) }

func (c *testCluster) startNode(name string) {
	c.loops[name] = &stoppableLoop{Virtual: c.NewLoop()}
	config := Config{Name: name, Loop: c.loops[name], ListSources: func() []string { return gatewayNames }, Logger: slog.New(slog.DiscardHandler)}
	peer := transport.Peer{Name: name, Role: fleet.RoleStation}
	if slices.Contains(gatewayNames, name) {
		peer.Role, config.ReadWallClock = fleet.RoleGateway, func() time.Time { return c.getTrueTime().Add(c.skews[name]) }
	}
	config.ResumedTime, config.StoredTime = c.resumedTimes[name], c.storedTimes[name]
	config.GetUTCOffset, config.CorrectUTCOffset = func() time.Duration { return c.utcOffset }, func(offset time.Duration) { c.utcOffset = offset }
	config.ListStations = func() []string { return c.stationNames }
	config.Network = c.network.AddNode(peer, config.Loop)
	c.clocks[name] = New(config)
}

func (c *testCluster) killNode(name string) {
	c.storedTimes[name] = c.clocks[name].Now()
	c.loops[name].Kill()
	c.network.RemoveNode(name)
	delete(c.clocks, name)
}

// runAndCheck asserts that no clock decreases, and that each one's UTC ends within maxError of true time.
func (c *testCluster) runAndCheck(duration, maxError time.Duration) {
	c.t.Helper()
	previous := map[string]fleet.Time{}
	c.RunUntil(duration, func() bool {
		for name, clock := range c.clocks {
			if clock.Now() < previous[name] {
				c.t.Fatalf("%s went back from %s to %s", name, previous[name], clock.Now())
			}
			previous[name] = clock.Now()
		}
		return false
	})
	for name, clock := range c.clocks {
		if actual := clock.UTC().Now().Sub(fleet.FromTime(c.getTrueTime())); actual.Abs() > maxError {
			c.t.Fatalf("error of %s = %s, expected at most %s", name, actual, maxError)
		}
	}
}

func TestOneWrongClockAtStartIsIgnored(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		cluster := newTestCluster(t, map[string]time.Duration{"a": skew}, "a", "b", "c", stationName)
		cluster.runAndCheck(150*time.Millisecond, time.Millisecond)
		cluster.runAndCheck(3*time.Second, time.Millisecond)
		if status := cluster.clocks["b"].GetStatus(); status.IsHoldover || len(status.SkewedGateways) != 1 || status.SkewedGateways[0] != (Skew{"a", skew}) {
			t.Errorf("status = %+v, expected only a skew of %s on a", status, skew)
		}
	}
}

func TestHealthyStartNeverReportsHoldover(t *testing.T) {
	cluster := newTestCluster(t, nil, gatewayNames...)
	if cluster.RunUntil(time.Minute, func() bool { return cluster.clocks["a"].GetStatus().IsHoldover }) {
		t.Errorf("holdover at %s", cluster.Now())
	}
}

func TestWrongClockWithGatewayDownCausesHoldover(t *testing.T) {
	cluster := newTestCluster(t, map[string]time.Duration{}, "a", "b", "c", stationName)
	cluster.RunFor(time.Second)
	cluster.killNode("c")
	cluster.skews["a"] = 100 * time.Hour
	for _, name := range []string{"a", "b", stationName} {
		cluster.killNode(name)
		cluster.startNode(name)
		cluster.runAndCheck(time.Minute, time.Millisecond)
	}
	if !cluster.clocks["b"].GetStatus().IsHoldover {
		t.Error("IsHoldover = false without a majority")
	}
	cluster.startNode("c")
	cluster.runAndCheck(5*time.Second, time.Millisecond)
	if cluster.clocks["b"].GetStatus().IsHoldover {
		t.Error("IsHoldover = true with a majority")
	}
}

func TestColdStartWaitsForMajority(t *testing.T) {
	cluster := newTestCluster(t, map[string]time.Duration{"a": time.Hour}, "a", "b", stationName)
	readyCount := 0
	for _, clock := range cluster.clocks {
		clock.OnReady(func() { readyCount++ })
	}
	if cluster.RunFor(10 * time.Second); readyCount != 0 {
		t.Fatalf("ready count = %d without a majority", readyCount)
	}
	cluster.startNode("c")
	if cluster.runAndCheck(time.Second, time.Millisecond); readyCount != 3 {
		t.Errorf("ready count = %d, expected 3", readyCount)
	}
}

func TestMajorityStepIsFollowedAtBoundedRate(t *testing.T) {
	for _, sign := range []time.Duration{1, -1} {
		cluster := newTestCluster(t, nil, "a", "b", "c", stationName)
		cluster.RunFor(time.Second)
		cluster.skews = map[string]time.Duration{"a": sign * time.Hour, "b": sign * time.Hour}
		cluster.runAndCheck(100*time.Second, 100*time.Millisecond)
		if moved := sign * cluster.clocks["c"].Now().Sub(fleet.FromTime(cluster.getTrueTime())); moved < 90*time.Millisecond {
			t.Errorf("slewed by %s in 100 s, expected about 100 ms", moved)
		}
	}
}

func TestFrozenNodesStepForward(t *testing.T) {
	cluster := newTestCluster(t, nil, "a", "b", "c", stationName)
	cluster.RunFor(time.Second)
	for _, name := range []string{"a", stationName} {
		cluster.loops[name].Pause()
		cluster.RunFor(time.Minute)
		cluster.loops[name].lostTime = time.Minute
		cluster.loops[name].Resume()
		cluster.runAndCheck(1500*time.Millisecond, time.Millisecond)
	}
}

func TestSlowFirstProbeDoesNotBiasFollower(t *testing.T) {
	cluster := newTestCluster(t, nil, gatewayNames...)
	cluster.RunFor(time.Second)
	connectedAt := cluster.Now() + 600*time.Millisecond
	cluster.network.Route = func(from, _ transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) {
		if from.Name == stationName {
			return max(connectedAt-cluster.Now(), 0) + 20*time.Millisecond, true
		}
		return 20 * time.Millisecond, true
	}
	cluster.startNode(stationName)
	cluster.runAndCheck(750*time.Millisecond, time.Millisecond)
}

func TestOnboardClockStepsForwardAndSlewsBack(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	onboard, start := NewOnboard(scheduler.NewLoop()), fleet.Time(1000*time.Hour)
	if onboard.SetTime(0, 0); onboard.Now() != 0 {
		t.Fatalf("time = %s before the first SetTime", onboard.Now())
	}
	onboard.SetTime(start.Add(-time.Hour), 0)
	onboard.SetTime(start, 0)
	if onboard.SetTime(start.Add(-time.Second), 0); onboard.Now() != start {
		t.Fatalf("time = %s, expected %s", onboard.Now(), start)
	}
	if scheduler.RunFor(time.Minute); onboard.Now() != start.Add(59*time.Second) {
		t.Errorf("elapsed time = %s, expected 59s", onboard.Now().Sub(start))
	}
}

func TestOnboardClockBoundsClusterTime(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	onboard, now := NewOnboard(scheduler.NewLoop()), fleet.Time(1000*time.Hour)
	for _, frame := range []struct{ delay, maxAge, expectedLag time.Duration }{
		{4 * time.Second, 5 * time.Second, 5 * time.Second}, {time.Second, time.Minute, 2 * time.Second}, {0, time.Millisecond, time.Millisecond},
	} {
		onboard.SetTime(now.Add(-frame.delay), frame.maxAge)
		if lag := onboard.GetMaxLag(); lag != frame.expectedLag || onboard.GetEarliestTime() > now {
			t.Errorf("after %+v, the lag is %s and the earliest time %s", frame, lag, onboard.GetEarliestTime())
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	f.Add(wire.Encode(message{IsReply: true, SentAt: time.Hour, WallTime: 1, ClusterTime: 1 << 62}))
	f.Fuzz(func(t *testing.T, data []byte) {
		cluster := newTestCluster(t, nil, gatewayNames...)
		cluster.RunFor(time.Second)
		cluster.clocks["a"].handleMessage(transport.Peer{Name: "b", Role: fleet.RoleGateway}, data)
		cluster.runAndCheck(time.Second, 2*time.Millisecond)
	})
}

func TestClocksSynchronizeOverTheLongestPath(t *testing.T) {
	cluster := newTestCluster(t, nil, "a", "b", "c", stationName)
	cluster.network.GetConditions = func(_, _ transport.Peer) transport.Conditions {
		return transport.Conditions{Delay: transport.MaxRoundTrip / 2}
	}
	cluster.runAndCheck(15*time.Second, time.Millisecond)
	if cluster.RunUntil(time.Minute, func() bool { return cluster.clocks[stationName].GetStatus().IsHoldover }) {
		t.Errorf("holdover at %s", cluster.Now())
	}
}
