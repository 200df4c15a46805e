package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

func TestLeadersMoveTowardTheirComingStations(t *testing.T) {
	for name, test := range map[string]struct {
		roundTripsMS   [3]time.Duration
		delay          time.Duration
		shardCount     int
		expectedCounts [3]int
	}{
		"similar round trips": {[3]time.Duration{90, 20, 60}, time.Minute, 3, [3]int{1, 1, 1}},
		"distant gateway":     {[3]time.Duration{250, 20, 60}, time.Minute, 6, [3]int{0, 3, 3}},
		"unreachable gateway": {[3]time.Duration{600, 0, 600}, time.Minute, 6, [3]int{3, 0, 3}},
		"passes in progress":  {[3]time.Duration{250, 20, 60}, 0, 6, [3]int{2, 2, 2}},
		"one near gateway":    {[3]time.Duration{250, 250, 20}, time.Minute, 21, [3]int{5, 5, 11}},
	} {
		state := newClusterState(3, 3, 1)
		records := fleet.Records{Gateways: state.View.Registry.Gateways, Groups: BuildPlacement(state.Live, test.shardCount)}
		var contacts []fleet.Contact
		for index := range test.shardCount {
			spacecraft, start := fmt.Sprint("sat-", index), testNow.Add(test.delay)
			records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{Name: spacecraft, Shard: fleet.GroupID(1 + index)})
			rates := []fleet.RatePeriod{{Start: start, UplinkBPS: fleet.DefaultUplinkBPS, DownlinkBPS: fleet.DefaultDownlinkBPS}}
			contacts = append(contacts, fleet.Contact{Station: "gs", Spacecraft: spacecraft, Start: start, End: start.Add(7 * time.Minute), Rates: rates})
		}
		var err error
		if state.View.Plan, err = plan.New(1, 0, contacts); err != nil {
			t.Fatal(err)
		}
		state.View.Registry, state.MayBalancePasses, state.StationRoundTrips = fleet.NewRegistry(records), true, map[string]map[string]time.Duration{"gs": {}}
		for index, gateway := range state.Live {
			state.StationRoundTrips["gs"][gateway] = test.roundTripsMS[index] * time.Millisecond
		}
		finishMoves(state)
		for _, move := range PlanMoves(state).Placements {
			state.View.Registry.GetPlacement(move.Group).Replicas = move.Replicas
		}
		counts := map[string]int{}
		for _, placement := range state.View.Registry.Groups[1:] {
			counts[placement.Replicas[0]]++
		}
		if next := PlanMoves(state); [3]int{counts[state.Live[0]], counts[state.Live[1]], counts[state.Live[2]]} != test.expectedCounts || !next.IsBalanced {
			t.Errorf("%s: leader counts are %v and further moves %+v, expected %v and none", name, counts, next, test.expectedCounts)
		}
	}
}
