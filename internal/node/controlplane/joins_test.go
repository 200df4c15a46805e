package controlplane

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestShardLeavesItsFirstPlacementOnlyWithALeader(t *testing.T) {
	cluster := newTestCluster(t)
	move := control.RegistryChange{Update: fleet.Records{Groups: []fleet.Placement{{Group: 1, Replicas: []string{outsideName}}}}}
	for index, step := range []struct {
		leader   string
		expected error
	}{{"", control.ErrConflict}, {leaderName, nil}, {"", nil}} {
		cluster.leader.config.GetShardLeader = func(fleet.GroupID) string { return step.leader }
		actual := errors.New("no reply")
		cluster.leader.SubmitCommand(control.Command{Registry: &move}, func(_ control.Result, err error) { actual = err })
		if cluster.RunFor(time.Second); !errors.Is(actual, step.expected) {
			t.Errorf("move %d with leader %q returned %v, expected %v", index, step.leader, actual, step.expected)
		}
	}
}

func TestShardIsNotMovedBeforeItsCreationIsApplied(t *testing.T) {
	cluster := newTestCluster(t)
	cluster.leader.config.GetShardLeader = func(fleet.GroupID) string { return "" }
	group := fleet.GroupID(len(cluster.leader.GetRegistry().Groups))
	move := control.RegistryChange{Update: fleet.Records{Groups: []fleet.Placement{{Group: group, Replicas: []string{outsideName}}}}}
	if err := cluster.leader.checkFirstMoves(&move); !errors.Is(err, control.ErrConflict) {
		t.Errorf("checkFirstMoves returned %v, expected ErrConflict", err)
	}
}
