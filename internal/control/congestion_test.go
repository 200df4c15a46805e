package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

func TestCongestionMustLastAndBeRare(t *testing.T) {
	var tracker CongestionTracker
	now := testNow
	for index, step := range []struct {
		sampleCount       int
		sampled, expected []string
	}{
		{minCongestedSampleCount - 1, []string{"a"}, nil},
		{1, nil, nil},
		{minCongestedSampleCount - 1, []string{"a"}, nil},
		{100, []string{"b", "c"}, nil},
		{minCongestedSampleCount, []string{"a", "a"}, []string{"a"}},
		{int(congestionMemory/time.Second) - 1, nil, []string{"a"}},
		{1, nil, nil},
	} {
		members := map[fleet.GroupID]GroupMembers{0: {Voters: []string{"a", "b", "c", "d"}}}
		for groupIndex, name := range step.sampled {
			members[fleet.GroupID(groupIndex+1)] = GroupMembers{CongestedLeader: name}
		}
		var actual []string
		for range step.sampleCount {
			now = now.Add(time.Second)
			actual = tracker.AddSample(now, members)
		}
		if !slices.Equal(actual, step.expected) {
			t.Fatalf("after step %d the congested gateways are %v, expected %v", index, actual, step.expected)
		}
	}
}

func TestCongestedGatewayLeadsFewerPasses(t *testing.T) {
	const gatewayCount, passCount = 6, 48
	state := newClusterState(gatewayCount, gatewayCount, 1)
	records := fleet.Records{Gateways: state.View.Registry.Gateways, Groups: BuildPlacement(state.Live, passCount)}
	rates := []fleet.RatePeriod{{Start: testNow, UplinkBPS: fleet.DefaultUplinkBPS, DownlinkBPS: fleet.DefaultDownlinkBPS}}
	var contacts []fleet.Contact
	for index := range passCount {
		name := fmt.Sprint("sat-", index)
		records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{Name: name, Shard: fleet.GroupID(1 + index)})
		contacts = append(contacts, fleet.Contact{Station: "gs", Spacecraft: name, Start: testNow, End: testNow.Add(time.Hour), Rates: rates})
	}
	var err error
	if state.View.Plan, err = plan.New(1, 0, contacts); err != nil {
		t.Fatal(err)
	}
	state.View.Registry, state.MayBalancePasses = fleet.NewRegistry(records), true
	countLedPasses := func(congested ...string) (count int) {
		state.Congested = congested
		finishMoves(state)
		for _, move := range PlanMoves(state).Placements {
			state.View.Registry.GetPlacement(move.Group).Replicas = move.Replicas
		}
		if moves := PlanMoves(state); moves.IsForPasses {
			t.Fatalf("with %v congested, a second step has %v, expected no move", congested, moves.Placements)
		}
		for _, placement := range state.View.Registry.Groups[1:] {
			if placement.Replicas[0] == state.Live[0] {
				count++
			}
		}
		return count
	}
	counts := []int{countLedPasses(state.Live[:2]...), countLedPasses(state.Live[0]), countLedPasses()}
	if counts[0] != 8 || counts[1] > 5 || counts[2] < counts[1] {
		t.Errorf("the gateway leads %v passes, expected 8 with two congested, at most 5 alone, and no fewer afterwards", counts)
	}
}
