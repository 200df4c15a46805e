package gateway

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestStatusAndPlacementUseEveryGatewaysReplicaHealth(t *testing.T) {
	reports := routeReports{
		"a": {},
		"b": {Replicas: replicaHealth{Disk: replication.DiskLow, RebuildingGroups: []fleet.GroupID{1}}},
		"c": {Replicas: replicaHealth{Disk: replication.DiskFull}},
		"d": {Replicas: replicaHealth{Disk: replication.DiskStalled, SlowFollowers: []string{"a"}}},
	}
	var status api.Status
	var codes []string
	reports.describeReplicaHealth(&status)
	for _, problem := range status.Problems {
		codes = append(codes, problem.Code)
	}
	if expected := []string{"disk_full", "rebuilding", "disk_full", "disk_stalled", "follower_slow"}; !slices.Equal(codes, expected) {
		t.Errorf("the problems are %v, expected %v", codes, expected)
	}
	if actual, expected := reports.selectWritable([]string{"a", "b", "c", "d", "e"}), []string{"a", "b", "e"}; !slices.Equal(actual, expected) {
		t.Errorf("the writable gateways are %v, expected %v", actual, expected)
	}
}

func TestRelayedPathAndMissingReportMakeAStopUnsafe(t *testing.T) {
	reports := routeReports{"a": {}, "b": {Replicas: replicaHealth{ReachableGateways: []string{"a", "c"}}, Paths: map[string]transport.Path{"c": {Relay: "a"}}}}
	if actual := reports.listDirectPeers()["b"]; !slices.Equal(actual, []string{"a"}) {
		t.Errorf("the direct peers of b are %v, expected a", actual)
	}
	if actual := reports.listLagging(1, control.GroupMembers{Voters: []string{"a", "b", "c"}}); !slices.Equal(actual, []string{"c"}) {
		t.Errorf("the lagging members are %v, expected c", actual)
	}
}

func TestReplicaThatRebuildsItsIndexMakesAStopUnsafe(t *testing.T) {
	reports := routeReports{"a": {}, "b": {Replicas: replicaHealth{RebuildingGroups: []fleet.GroupID{1}}}}
	for group, expected := range map[fleet.GroupID][]string{1: {"b"}, 2: nil} {
		if actual := reports.listLagging(group, control.GroupMembers{Voters: []string{"a", "b"}}); !slices.Equal(actual, expected) {
			t.Errorf("the lagging members of group %d are %v, expected %v", group, actual, expected)
		}
	}
}
