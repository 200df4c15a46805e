package fleetapi

import (
	"context"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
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

// isolatedMonitor reaches no leader.
type isolatedMonitor struct{ call.Monitor }

func (isolatedMonitor) ListMembers(context.Context) map[fleet.GroupID]control.GroupMembers {
	return nil
}

func (isolatedMonitor) GetStatus(context.Context) (api.Status, error) { return api.Status{}, nil }

func TestIsolatedGatewayApprovesNoStop(t *testing.T) {
	registry := fleet.NewRegistry(fleet.Records{
		Gateways: []fleet.Gateway{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "drained"}},
		Groups:   []fleet.Placement{{Replicas: []string{"a", "b", "c"}}},
	})
	caller := call.Request{Handler: &call.Handler{Config: call.Config{Monitor: isolatedMonitor{}}}, Registry: registry}
	state, err := GetClusterState(&caller)
	if err != nil {
		t.Fatal(err)
	}
	for _, gateway := range state.(api.ClusterState).Gateways {
		if gateway.StopRisk == "" {
			t.Errorf("%s is safe to stop, although no leader has confirmed its replicas", gateway.Name)
		}
	}
}
