package gateway

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func TestMergedRoutesAreTheLeaders(t *testing.T) {
	reports := routeReports{}
	for name, ids := range map[string][]fleet.SpacecraftID{"a": {1, 2, 3, 4}, "b": {1, 2, 2, 3}} {
		sent := routeReport{From: name, Routes: make([]reportedRoute, len(ids))}
		for index, id := range ids {
			sent.Routes[index].Spacecraft, sent.Routes[index].Station = id, name
		}
		var received routeReport
		if _, err := wire.Decode(wire.Encode(sent), &received); err != nil {
			t.Fatal(err)
		}
		reports[name] = received
	}
	leaders := map[fleet.SpacecraftID]string{1: "a", 2: "b", 3: "failed", 4: "b"}
	var actual []string
	for _, route := range reports.mergeRoutes(func(id fleet.SpacecraftID) string { return leaders[id] }) {
		actual = append(actual, route.Station)
	}
	if expected := []string{"a", "b", "b", "a"}; !slices.Equal(actual, expected) {
		t.Errorf("the routes come from %v, expected %v", actual, expected)
	}
}

func TestStatusHasTheLinkProblemsOfEveryGateway(t *testing.T) {
	reports := routeReports{}
	var expected []api.Problem
	for _, code := range []string{"fence_refused", "link_version_refused", "stream_unreadable"} {
		problem := api.Problem{Code: code, Severity: api.SeverityError, Message: "message", Remedy: "remedy"}
		var received routeReport
		if _, err := wire.Decode(wire.Encode(routeReport{LinkProblems: []api.Problem{problem}}), &received); err != nil {
			t.Fatal(err)
		}
		reports["gateway-"+code], expected = received, append(expected, problem)
	}
	var status api.Status
	if reports.describeLinks(&status); !slices.Equal(status.Problems, expected) {
		t.Errorf("the problems are %v, expected %v", status.Problems, expected)
	}
}
