package httpapi

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestStopIsUnsafeWhileTheOtherVotersArePartitioned(t *testing.T) {
	names := []string{"a", "b", "c"}
	members := control.GroupMembers{Voters: names, Reachable: map[string][]string{"a": names, "b": {"a", "b"}, "c": {"a", "c"}}}
	var gateways []api.NodeStatus
	for _, name := range names {
		gateways = append(gateways, api.NodeStatus{Name: name, IsReachable: true})
	}
	for _, name := range names {
		if risk := findStopRisk(fleet.Placement{Replicas: names}, members, gateways, name); (risk != "") != (name == "a") {
			t.Errorf("the risk of stopping %s is %q, expected one only for a", name, risk)
		}
	}
}
