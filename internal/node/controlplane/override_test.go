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
	requireReplayed(overrideReportTimeout/2, false) // gs-1 is silent.
	requireReplayed(overrideReportTimeout, true)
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
	if cluster.RunFor(3 * overrideReportTimeout); !cluster.leader.GetRegistry().Recovery.IsSuspended() {
		t.Fatal("access has resumed without the change that the gateway has seen")
	}
	cluster.restartStation()
	cluster.RunFor(2 * overrideReportTimeout)
	if registry := cluster.leader.GetRegistry(); registry.Recovery.IsSuspended() || len(registry.Customers) != 2 {
		t.Errorf("the suspension is %q with %d customers, expected none and 2", registry.Recovery.Suspension, len(registry.Customers))
	}
}
