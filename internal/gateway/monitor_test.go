package gateway

import (
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestStatusSuggestsNoOverrideWhileAGatewayHasAnotherRelease(t *testing.T) {
	for _, incompatible := range [][]string{nil, {"b"}} {
		var status api.Status
		describeBlockedGroups(&status, "a", []fleet.GroupID{0}, []string{"b", "c"}, incompatible, false, false)
		if len(status.Problems) != 2 {
			t.Errorf("the problems are %+v, expected 2", status.Problems)
		}
		for _, problem := range status.Problems {
			if (problem.Remedy == transport.UpgradeRemedy) != (incompatible != nil) {
				t.Errorf("with the incompatible gateways %v, %s has the remedy %q", incompatible, problem.Code, problem.Remedy)
			}
		}
	}
}

func TestStatusSuggestsNoOverrideForShardsThatWaitForAReplay(t *testing.T) {
	for _, group := range []fleet.GroupID{fleet.ControlGroup, 1} {
		for _, isReplaying := range []bool{false, true} {
			var status api.Status
			describeBlockedGroups(&status, "a", []fleet.GroupID{group}, nil, nil, isReplaying, false)
			if remedy := status.Problems[0].Remedy; (remedy == replayRemedy) != (isReplaying && group != fleet.ControlGroup) {
				t.Errorf("with isReplaying %t, group %d has the remedy %q", isReplaying, group, remedy)
			}
		}
	}
}

func TestGatewayWithAnEmptyReplicaSuggestsNoOverrideOfItself(t *testing.T) {
	for _, hasEmptyReplica := range []bool{false, true} {
		var status api.Status
		describeBlockedGroups(&status, "a", nil, []string{"c"}, nil, false, hasEmptyReplica)
		if remedy := status.Problems[0].Remedy; strings.Contains(remedy, "override-recovery a`") == hasEmptyReplica {
			t.Errorf("with hasEmptyReplica %t, the remedy is %q", hasEmptyReplica, remedy)
		}
	}
}
