package controlplane

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func (c *testCluster) startChangeLog() {
	change := control.RegistryChange{Recovery: &control.RecoveryStep{LogKey: &fleet.Key{7}}}
	c.leader.SubmitCommand(control.Command{Registry: &change}, func(control.Result, error) {})
	c.RunFor(time.Second)
}

func TestOverrideIsReplayedOnlyAfterTheControlGroupHasResumedAccess(t *testing.T) {
	cluster, epoch := newTestCluster(t), fleet.ComputeOverrideEpoch(testNow.ToTime(), 1<<20)
	requireReplayed := func(duration time.Duration, expected bool) {
		t.Helper()
		for range duration / (100 * time.Millisecond) {
			cluster.leader.IsOverrideReplayed(epoch)
			cluster.RunFor(100 * time.Millisecond)
		}
		if actual := cluster.leader.IsOverrideReplayed(epoch); actual != expected {
			t.Fatalf("IsOverrideReplayed is %t, expected %t", actual, expected)
		}
	}
	cluster.startChangeLog()
	cluster.leader.machine.StopLeading()
	requireReplayed(2*callTimeout, false)
	cluster.leader.machine.StartLeading(fleet.Fence{Epoch: epoch, Term: 1})
	requireReplayed(reportGracePeriod/2, false) // gs-1 is silent.
	requireReplayed(reportGracePeriod, true)
}

func TestRunningGatewayReportsALostChangeAndAccessResumesAfterItsLateReplay(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startChangeLog()
	machine := cluster.leader.machine
	snapshot := machine.Snapshot()()
	change := control.RegistryChange{Add: fleet.Records{Customers: []fleet.Customer{{Name: "lost"}}}}
	cluster.leader.SubmitCommand(control.Command{Registry: &change}, func(control.Result, error) {})
	cluster.RunFor(10 * time.Second)
	cluster.stationLoop.Kill()
	machine.StopLeading()
	if err := machine.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	machine.StartLeading(fleet.Fence{Epoch: fleet.ComputeOverrideEpoch(testNow.ToTime(), 1<<20), Term: 1})
	if cluster.RunFor(3 * reportGracePeriod); !cluster.leader.GetRegistry().Recovery.IsSuspended() {
		t.Fatal("access has resumed without the change that the gateway has seen")
	}
	cluster.restartStation()
	cluster.RunFor(2 * reportGracePeriod)
	if registry := cluster.leader.GetRegistry(); registry.Recovery.IsSuspended() || len(registry.Customers) != 2 {
		t.Errorf("the suspension is %q with %d customers, expected none and 2", registry.Recovery.Suspension, len(registry.Customers))
	}
}

func TestCommittedViewReplacesTheHigherViewOfASupersededOverride(t *testing.T) {
	for _, holder := range []string{leaderName, outsideName} {
		t.Run(holder, func(t *testing.T) {
			cluster, epoch := newTestCluster(t), fleet.ComputeOverrideEpoch(testNow.ToTime(), 0)
			machine := cluster.leader.machine
			superseded := machine.state.Clone()
			for _, lostEpoch := range []uint64{epoch - 2, epoch - 1} {
				if _, err := superseded.Apply(control.Command{OverrideEpoch: lostEpoch}); err != nil {
					t.Fatal(err)
				}
			}
			if machine.StopLeading(); holder == leaderName {
				cluster.leader.publishView(superseded.GetView())
			}
			machine.StartLeading(fleet.Fence{Epoch: epoch, Term: 1})
			change := control.RegistryChange{Add: fleet.Records{Customers: []fleet.Customer{{Name: "committed"}}}}
			cluster.leader.SubmitCommand(control.Command{Registry: &change}, func(control.Result, error) {})
			cluster.RunFor(time.Second)
			services := []*Service{cluster.leader}
			if holder == outsideName {
				outside := startService(t, outsideName, cluster.NewLoop(), cluster.memory)
				outside.publishView(superseded.GetView())
				outside.OnChange(func() {
					if outside.IsCurrent() && len(outside.GetRegistry().Customers) != 2 {
						t.Error("IsCurrent is true for the superseded view")
					}
				})
				services = append(services, outside)
			}
			cluster.RunFor(10 * time.Second)
			for _, service := range services {
				if count := len(service.GetRegistry().Customers); count != 2 || !service.IsCurrent() {
					t.Errorf("%s has %d customers and IsCurrent %t, expected 2 and true", service.config.Name, count, service.IsCurrent())
				}
			}
		})
	}
}

func TestOverrideKeepsTheMembershipThatTheLeaderHasSeen(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.leader.config.GetShardLeader = func(fleet.GroupID) string { return leaderName }
	machine := cluster.leader.machine
	snapshot := machine.Snapshot()()
	change := control.RegistryChange{
		Add:    fleet.Records{Gateways: []fleet.Gateway{{Name: "gateway-3"}}},
		Update: fleet.Records{Groups: []fleet.Placement{{Group: 1, Replicas: []string{"gateway-3"}}}},
		Remove: fleet.Records{Gateways: []fleet.Gateway{{Name: outsideName}}},
	}
	cluster.leader.SubmitCommand(control.Command{Registry: &change}, func(_ control.Result, err error) {
		if err != nil {
			t.Error(err)
		}
	})
	cluster.RunFor(time.Second)
	machine.StopLeading()
	if err := machine.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	machine.StartLeading(fleet.Fence{Epoch: fleet.ComputeOverrideEpoch(testNow.ToTime(), 0), Term: 1})
	cluster.RunFor(time.Second)
	registry := machine.state.GetView().Registry
	if registry.GetGateway("gateway-3") == nil || registry.GetPlacement(1).Replicas[0] != "gateway-3" || !registry.GetGateway(outsideName).IsDraining {
		t.Errorf("Gateways is %+v and Groups is %+v, expected shard 1 on gateway-3, and %s draining", registry.Gateways, registry.Groups, outsideName)
	}
}

func TestStationLeavesASupersededViewThatItsLastChangeProves(t *testing.T) {
	for name, isProven := range map[string]bool{"superseded change": true, "committed change": false} {
		t.Run(name, func(t *testing.T) {
			cluster, epoch := newTestCluster(t), fleet.ComputeOverrideEpoch(testNow.ToTime(), 0)
			machine := cluster.leader.machine
			commitChange := func(change control.RegistryChange) {
				cluster.leader.SubmitCommand(control.Command{Registry: &change}, func(control.Result, error) {})
				cluster.RunFor(10 * time.Second)
			}
			commitChange(control.RegistryChange{Recovery: &control.RecoveryStep{LogKey: &fleet.Key{1}}})
			machine.StopLeading()
			machine.StartLeading(fleet.Fence{Epoch: epoch, Term: 1})
			cluster.RunFor(10 * time.Second)
			superseded := machine.state.Clone()
			if isProven {
				if _, err := superseded.Apply(control.Command{Registry: &control.RegistryChange{Add: fleet.Records{Customers: []fleet.Customer{{Name: "lost"}}}}}); err != nil {
					t.Fatal(err)
				}
			}
			view := superseded.GetView()
			view.Registry = new(*view.Registry)
			view.Registry.Version += 1000
			cluster.station.publishView(view)
			commitChange(control.RegistryChange{Add: fleet.Records{Stations: []fleet.Station{{Name: "committed"}}}})
			revision := cluster.leader.GetView().GetRevision()
			if hasSkipped := revision > view.GetRevision(); hasSkipped != isProven || isProven && cluster.station.GetView().GetRevision() != revision {
				t.Errorf("the leader has revision %d and the station %d after %d, expected a skip to be %t", revision, cluster.station.GetView().GetRevision(), view.GetRevision(), isProven)
			}
		})
	}
}

// overrideFromSnapshot continues the control group from snapshot.
func (c *testCluster) overrideFromSnapshot(snapshot []byte) {
	c.leader.machine.StopLeading()
	if err := c.leader.machine.Restore(snapshot); err != nil {
		c.t.Fatal(err)
	}
	c.leader.machine.StartLeading(fleet.Fence{Epoch: fleet.ComputeOverrideEpoch(testNow.ToTime(), 1<<20), Term: 1})
}

func TestOverrideAdmitsNobodyBeforeAReadQuorumOfStationsHasReported(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.startChangeLog()
	cluster.stationLoop.Kill()
	cluster.overrideFromSnapshot(cluster.leader.machine.Snapshot()())
	if cluster.RunFor(time.Minute); !cluster.leader.GetRegistry().Recovery.IsSuspended() {
		t.Fatal("access has resumed while every station is silent")
	}
	cluster.restartStation()
	if cluster.RunFor(2 * reportGracePeriod); cluster.leader.GetRegistry().Recovery.IsSuspended() {
		t.Fatal("access is suspended after one of two stations has reported")
	}
}
