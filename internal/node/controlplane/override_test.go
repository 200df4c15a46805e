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
