package workload

import (
	"slices"
	"strings"
	"testing"
)

func buildSplitSource() *Workload {
	return &Workload{
		Scenario: Scenario{GatewayCount: 3},
		Contacts: []Contact{
			{Station: "gs-01", Spacecraft: "sat-001"}, {Station: "gs-02", Spacecraft: "sat-001"},
			{Station: "gs-03", Spacecraft: "sat-002"}, {Station: "gs-02", Spacecraft: "sat-003"},
		},
		Traffic: []Traffic{
			{Customer: "customer", Engineer: "engineer", Spacecraft: "sat-001", Bytes: 100},
			{Customer: "customer", Engineer: "engineer", Spacecraft: "sat-002", Bytes: 100},
		},
		Faults: []Fault{{Target: "gateway-1"}, {Target: "gs-03"}},
	}
}

func TestSlicesShareOnlyGateways(t *testing.T) {
	result, err := buildSplitSource().SplitFleet(2)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"gs-01 gs-02 sat-001 sat-003 customer engineer gateway-1", "gs-03 sat-002 customer-s2 engineer-s2 gateway-1 gs-03"} {
		names := slices.Concat(result[index].ListNodes())
		for _, row := range result[index].Traffic {
			names = append(names, row.Customer, row.Engineer)
		}
		for _, row := range result[index].Faults {
			names = append(names, row.Target)
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Errorf("slice %d names %q, expected %q", index+1, actual, expected)
		}
	}
}

func TestSplitFleetRejectsImpossibleCounts(t *testing.T) {
	for _, sliceCount := range []int{-1, 0, 3, 4} {
		if _, err := buildSplitSource().SplitFleet(sliceCount); err == nil {
			t.Errorf("SplitFleet(%d) succeeded, expected an error", sliceCount)
		}
	}
}
