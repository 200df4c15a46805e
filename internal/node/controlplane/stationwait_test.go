package controlplane

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func listNoCommits() control.SoleCommits { return nil }

// restartLeader starts the only voter again from snapshot, with EnableStationWait.
// The result gets the error with which the process would exit.
func (c *testCluster) restartLeader(snapshot []byte) (exitErr *error) {
	exitErr = new(error)
	c.leader.config.Loop.(interface{ Kill() }).Kill()
	c.leader = startService(c.t, leaderName, c.NewLoop(), c.memory, func(service *Service) {
		service.EnableStationWait(listNoCommits, func(err error) { *exitErr = err })
		if err := service.machine.Restore(snapshot); err != nil {
			c.t.Fatal(err)
		}
	})
	c.RunFor(time.Minute)
	return exitErr
}

// markTraffic lets the leader see one commit of a shard.
func (c *testCluster) markTraffic() {
	c.leader.startTrafficMarks(func() control.SoleCommits { return control.SoleCommits{1: {Term: 1, Index: 7}} })
	c.RunFor(2 * trafficMarkInterval)
}

func TestRestartedSoleVoterIsCurrentOnlyAfterAReadQuorumOfStations(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault            func(*testCluster)
		isCurrent, isRollback bool
	}{
		"no fault":                        {func(*testCluster) {}, true, false},
		"silent station":                  {func(c *testCluster) { c.stationLoop.Kill() }, false, false},
		"empty station":                   {func(c *testCluster) { c.stationStore.data = nil; c.restartStation() }, false, false},
		"lost traffic":                    {(*testCluster).markTraffic, false, true},
		"lost traffic, restarted station": {func(c *testCluster) { c.markTraffic(); c.restartStation() }, false, true},
		"rollback":                        {(*testCluster).extendPlan, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			cluster.leader.machine.StartLeading(fleet.Fence{Epoch: 1, Term: 2}) // This records the epoch, so the restart is not an override.
			cluster.RunFor(5 * time.Second)
			cluster.markTraffic()
			snapshot := cluster.leader.machine.Snapshot()()
			test.applyFault(cluster)
			cluster.restartLeader(snapshot)
			wait := cluster.leader.GetStationWait()
			if cluster.leader.IsCurrent() != test.isCurrent || (wait == nil) != test.isCurrent || wait != nil && slices.Contains(wait.LaterStations, stationName) != test.isRollback {
				t.Fatalf("IsCurrent is %t with the wait %+v, expected %t, and isRollback %t", cluster.leader.IsCurrent(), wait, test.isCurrent, test.isRollback)
			}
			cluster.leader.EndStationWait()
			if cluster.RunFor(time.Second); !cluster.leader.IsCurrent() || cluster.leader.GetStationWait() != nil {
				t.Error("the wait continues after EndStationWait")
			}
		})
	}
}

func TestStationThatReportsAfterTheWaitStopsARolledBackVoterUntilAnOverride(t *testing.T) {
	for _, isRollback := range []bool{false, true} {
		cluster := newTestCluster(t)
		otherLoop := cluster.NewLoop()
		otherNetwork := cluster.memory.AddNode(transport.Peer{Name: "gs-1", Role: fleet.RoleStation}, otherLoop)
		NewFollower(FollowerConfig{Name: "gs-1", Loop: otherLoop, Network: otherNetwork, Store: &memoryStore{}, Gateways: []string{leaderName}, Logger: discardLogger})
		cluster.leader.machine.StartLeading(fleet.Fence{Epoch: 1, Term: 2})
		cluster.RunFor(5 * time.Second)
		cluster.markTraffic()
		snapshot := cluster.leader.machine.Snapshot()()
		cluster.memory.Route = func(_, to transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) {
			return time.Millisecond, to.Name != "gs-1"
		}
		if isRollback {
			cluster.markTraffic()
		}
		cluster.stationLoop.Kill()
		cluster.memory.Route = func(_, _ transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) {
			return time.Millisecond, true
		}
		if cluster.restartLeader(snapshot); !cluster.leader.IsCurrent() {
			t.Fatalf("with isRollback %t, the report of gs-1 leaves the wait %+v, expected none", isRollback, cluster.leader.GetStationWait())
		}
		// The proof must outlast a second start, whose disk has later marks than the lost one.
		cluster.markTraffic()
		exitErr := cluster.restartLeader(cluster.leader.machine.Snapshot()())
		cluster.restartStation()
		if cluster.RunFor(time.Minute); (*exitErr != nil) != isRollback {
			t.Fatalf("with isRollback %t, the process exits with %v", isRollback, *exitErr)
		}
		cluster.stationLoop.Kill()
		cluster.restartLeader(cluster.leader.machine.Snapshot()())
		if wait := cluster.leader.GetStationWait(); cluster.leader.IsCurrent() == isRollback || isRollback && !slices.Equal(wait.LaterStations, []string{stationName}) {
			t.Errorf("with isRollback %t, the next start has the wait %+v", isRollback, wait)
		}
		cluster.leader.machine.StartLeading(fleet.Fence{Epoch: 2, Term: 1})
		if cluster.RunFor(time.Minute); cluster.leader.GetStationWait() != nil {
			t.Errorf("with isRollback %t, the override leaves the wait %+v, expected none", isRollback, cluster.leader.GetStationWait())
		}
		if len(cluster.leader.machine.state.ListLaterStations()) > 0 {
			t.Errorf("with isRollback %t, the proof outlasts the override", isRollback)
		}
	}
}

func TestFirstStartWaitsForNoStation(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.stationLoop.Kill()
	if cluster.restartLeader(nil); !cluster.leader.IsCurrent() {
		t.Errorf("the first start waits for %+v", cluster.leader.GetStationWait())
	}
}

func TestClusterWithoutAChangeLogStartsOne(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.leader.StartChangeLog(fleet.Key{7})
	cluster.extendPlan()
	cluster.RunFor(time.Minute)
	change := control.RegistryChange{Add: fleet.Records{Customers: []fleet.Customer{{Name: "added"}}}}
	cluster.leader.SubmitCommand(control.Command{Registry: &change}, func(control.Result, error) {})
	if cluster.RunFor(time.Minute); len(cluster.station.GetRegistry().ChangeLog) != 2 {
		t.Errorf("the station has %d changes, expected 2", len(cluster.station.GetRegistry().ChangeLog))
	}
}

func TestFormerSoleVoterDistributesNoMark(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.markTraffic()
	cluster.leader.config.IsSoleVoter = func() bool { return false }
	cluster.RunFor(time.Second)
	later := control.TrafficMark{Run: 1, Time: testNow.Add(time.Hour)}
	cluster.station.mark.recordMark(later)
	if cluster.RunFor(5 * time.Second); cluster.station.mark.latest != later {
		t.Errorf("the station has the mark %v, expected %v", cluster.station.mark.latest, later)
	}
}

func TestGatewayThatIsPlacedAloneButDoesNotVoteChecksNoMark(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.leader.machine.StartLeading(fleet.Fence{Epoch: 1, Term: 2})
	cluster.RunFor(5 * time.Second)
	snapshot := cluster.leader.machine.Snapshot()()
	cluster.markTraffic()
	cluster.leader.config.Loop.(interface{ Kill() }).Kill()
	service := startService(t, leaderName, cluster.NewLoop(), cluster.memory, func(service *Service) {
		service.config.IsSoleVoter = func() bool { return false }
		service.EnableStationWait(listNoCommits, func(err error) { t.Error(err) })
		if err := service.machine.Restore(snapshot); err != nil {
			t.Fatal(err)
		}
	})
	if cluster.RunFor(time.Minute); !service.IsCurrent() {
		t.Errorf("the gateway waits for %+v, expected no wait", service.GetStationWait())
	}
}

func TestStartingGatewayLearnsTheSoleCommitsOnlyFromAConfirmedLog(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.leader.machine.StartLeading(fleet.Fence{Epoch: 1, Term: 2})
	cluster.RunFor(5 * time.Second)
	cluster.markTraffic()
	cluster.stationLoop.Kill()
	cluster.restartLeader(cluster.leader.machine.Snapshot()())
	other := startService(t, outsideName, cluster.NewLoop(), cluster.memory)
	cluster.RunFor(time.Minute)
	if _, isKnown := other.GetWitnessedCommit(1); isKnown {
		t.Fatal("isKnown is true during the leader's wait for the stations")
	}
	cluster.restartStation()
	cluster.RunFor(time.Minute)
	if commit, isKnown := other.GetWitnessedCommit(1); !isKnown || commit.Index != 7 || !other.IsCurrent() {
		t.Errorf("GetWitnessedCommit = %v, %t, and IsCurrent = %t, expected index 7, true and true", commit, isKnown, other.IsCurrent())
	}
}
