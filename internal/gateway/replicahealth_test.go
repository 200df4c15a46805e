package gateway

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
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
