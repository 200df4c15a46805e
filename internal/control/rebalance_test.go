package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// newClusterState returns a cluster whose first three gateways hold everything.
func newClusterState(gatewayCount, zoneCount, shardCount int) ClusterState {
	state, records := ClusterState{View: NewView(), Now: testNow, Members: map[fleet.GroupID]GroupMembers{}}, fleet.Records{}
	for index := range gatewayCount {
		records.Gateways = append(records.Gateways, fleet.Gateway{Name: fmt.Sprint("gateway-", index), Zone: fmt.Sprint(index % zoneCount)})
		state.Live = append(state.Live, records.Gateways[index].Name)
	}
	records.Groups = BuildPlacement(state.Live[:3], shardCount)
	state.View.Registry = fleet.NewRegistry(records)
	finishMoves(state)
	return state
}

func finishMoves(state ClusterState) {
	for _, placement := range state.View.Registry.Groups {
		state.Members[placement.Group] = GroupMembers{Voters: placement.Replicas}
	}
}

func startMoves(t *testing.T, state ClusterState) (changeCount, copyCount int) {
	t.Helper()
	moves := PlanMoves(state)
	for _, move := range moves.Placements {
		placement := state.View.Registry.GetPlacement(move.Group)
		added := slices.DeleteFunc(slices.Clone(move.Replicas), func(name string) bool { return slices.Contains(placement.Replicas, name) })
		if len(added) > 1 || len(slices.Compact(slices.Sorted(slices.Values(move.Replicas)))) < 3 {
			t.Fatalf("group %d changes from %v to %v", move.Group, placement.Replicas, move.Replicas)
		}
		placement.Replicas, copyCount = move.Replicas, copyCount+len(added)
	}
	return len(moves.Placements), copyCount
}

func runUntilBalanced(t *testing.T, state ClusterState) (totalCopyCount int) {
	t.Helper()
	for range 1000 {
		changeCount, copyCount := startMoves(t, state)
		if totalCopyCount += copyCount; changeCount == 0 {
			return totalCopyCount
		}
		finishMoves(state)
	}
	t.Fatal("the placement did not converge in 1000 steps")
	return 0
}

func TestGrowthSpreadsReplicasAndLeaders(t *testing.T) {
	for _, gatewayCount := range []int{4, 6, 12} {
		state := newClusterState(gatewayCount, gatewayCount, 24)
		copyCount := runUntilBalanced(t, state)
		var replicaCounts, leaderCounts []int
		for _, name := range state.Live {
			loads := newPlanner(state)
			replicaCounts, leaderCounts = append(replicaCounts, int(loads.replicaLoad[name]/idleShardLoad)), append(leaderCounts, int(loads.leaderLoad[name]/idleShardLoad))
		}
		t.Logf("%d gateways: %d copies, replicas %v, leaders %v", gatewayCount, copyCount, replicaCounts, leaderCounts)
		if slices.Max(replicaCounts)-slices.Min(replicaCounts) > 1 || slices.Max(leaderCounts) > 24/gatewayCount+1 {
			t.Error("expected replicas within 1 of each other, and leaders at most 1 above the mean")
		}
	}
}

func TestPlacementLeavesLostGatewaysAndCoversZones(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		state := newClusterState(5+random.IntN(6), 1+random.IntN(4), 1+random.IntN(20))
		runUntilBalanced(t, state)
		registry, order := state.View.Registry, random.Perm(len(state.Live))
		dead, draining := state.Live[order[0]], state.Live[order[1]]
		registry.GetGateway(draining).IsDraining, state.Dead, state.Live = true, []string{dead}, removeName(state.Live, dead)
		runUntilBalanced(t, state)
		countZones := func(names []string) int {
			zones := map[string]bool{}
			for _, name := range names {
				zones[registry.GetGateway(name).Zone] = true
			}
			return len(zones)
		}
		for _, placement := range registry.Groups {
			expectedZoneCount := min(len(placement.Replicas), countZones(removeName(state.Live, draining)))
			if slices.Contains(placement.Replicas, dead) || slices.Contains(placement.Replicas, draining) || countZones(placement.Replicas) != expectedZoneCount {
				t.Fatalf("seed %d: group %d is on %v, expected %d zones without %s and %s", seed, placement.Group, placement.Replicas, expectedZoneCount, dead, draining)
			}
		}
	}
}

func TestMovesWithoutAWritableQuorumBlockNoOther(t *testing.T) {
	const dead, full = "gateway-3", "gateway-4"
	state := newClusterState(5, 5, 20)
	runUntilBalanced(t, state)
	for group := range fleet.GroupID(maxMovingGroupCount) {
		state.View.Registry.GetPlacement(group + 1).Replicas = []string{"gateway-0", dead, full}
	}
	state.View.Registry.GetPlacement(maxMovingGroupCount + 1).Replicas = []string{"gateway-0", "gateway-1", dead}
	finishMoves(state)
	state.Live, state.Dead = state.Live[:3], []string{dead, full}
	for range 100 {
		startMoves(t, state)
		for _, placement := range state.View.Registry.Groups {
			if voters := state.Members[placement.Group].Voters; len(voters) > 3 || !slices.Contains(voters, dead) || !slices.Contains(voters, full) {
				state.Members[placement.Group] = GroupMembers{Voters: placement.Replicas}
			}
		}
	}
	for _, placement := range state.View.Registry.Groups {
		if voters := state.Members[placement.Group].Voters; slices.Contains(voters, dead) != slices.Contains(voters, full) {
			t.Errorf("group %d has a writable quorum, and is still on %v", placement.Group, voters)
		}
	}
}

func TestRepairsAreRateLimitedAndSurviveTheDestination(t *testing.T) {
	state := newClusterState(5, 5, 8)
	state.Live = []string{"gateway-1", "gateway-2", "gateway-3"}
	if changeCount, _ := startMoves(t, state); changeCount != 0 {
		t.Fatalf("%d groups changed before the timeout, expected 0", changeCount)
	}
	state.Dead = []string{"gateway-0"}
	for _, expected := range []int{maxMovingGroupCount, 0} {
		if _, copyCount := startMoves(t, state); copyCount != expected {
			t.Fatalf("%d copies started, expected %d", copyCount, expected)
		}
	}
	state.Live[2], state.Dead = "gateway-4", []string{"gateway-0", "gateway-3"}
	if startMoves(t, state); !slices.Contains(state.View.Registry.GetPlacement(1).Replicas, "gateway-4") {
		t.Errorf("shard 1 is on %v, expected gateway-4 instead of the dead destination", state.View.Registry.GetPlacement(1).Replicas)
	}
}

func TestBalancingSeparatesBusyShardsBetweenPasses(t *testing.T) {
	state := newClusterState(3, 3, 6)
	// Shards 1 and 4 have the same leader.
	state.View.Registry.Spacecraft = []fleet.Spacecraft{{Name: "sat-1", Shard: 1}, {Name: "sat-2", Shard: 4}}
	contacts := []fleet.Contact{newContact("gs-1", 0), newContact("gs-1", 30)}
	contacts[0].ID, contacts[1].ID, contacts[1].Spacecraft = "first", "second", "sat-2"
	var err error
	if state.View.Plan, err = plan.New(1, testNow.Add(loadWindow), contacts); err != nil {
		t.Fatal(err)
	}
	runUntilBalanced(t, state)
	if inContact, inGap := state.View.Registry.GetPlacement(1), state.View.Registry.GetPlacement(4); inContact.Replicas[0] != "gateway-0" || inGap.Replicas[0] == "gateway-0" {
		t.Errorf("the shard in contact is on %v and the other on %v, expected only the other to leave gateway-0", inContact.Replicas, inGap.Replicas)
	}
}

func TestClockSourcesFollowTheVotersOnlyWithoutALiveMajority(t *testing.T) {
	for name, test := range map[string]struct{ placed, voters, live, expected string }{
		"forced removal":               {"abcd", "bcd", "cd", "bcd"},
		"silent learner":               {"abcd", "abc", "ab", "abc"},
		"two demoted voters":           {"abcde", "abc", "ab", "abc"},
		"live voter that is leaving":   {"abd", "bcd", "cd", "bdc"},
		"live majority":                {"abcd", "abc", "abc", ""},
		"voters without a majority":    {"abcd", "abcd", "cd", ""},
		"fewer than three would stay":  {"abc", "a", "a", ""},
		"override of a pair":           {"ab", "a", "a", "a"},
		"pair of voters":               {"ab", "ab", "a", ""},
		"more than five would be kept": {"abcde", "abcdefg", "defg", ""},
	} {
		state := ClusterState{Live: strings.Split(test.live, ""), Members: map[fleet.GroupID]GroupMembers{fleet.ControlGroup: {Voters: strings.Split(test.voters, "")}}}
		state.View.Registry = fleet.NewRegistry(fleet.Records{Groups: []fleet.Placement{{Group: fleet.ControlGroup, Replicas: strings.Split(test.placed, "")}}})
		var actual string
		for _, placement := range PlanClockSources(state) {
			actual += strings.Join(placement.Replicas, "")
		}
		if actual != test.expected {
			t.Errorf("%s: replicas = %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestPairLosesAGatewayOnlyIfItsLeaderCommitsAlone(t *testing.T) {
	state := ClusterState{Live: []string{"a"}, Members: map[fleet.GroupID]GroupMembers{0: {Voters: []string{"a", "b"}}, 1: {Voters: []string{"a"}, Learners: []string{"b"}}}}
	pair := []string{"b", "a"}
	state.View.Registry = fleet.NewRegistry(fleet.Records{Groups: []fleet.Placement{{Group: 0, Replicas: pair}, {Group: 1, Replicas: pair}, {Group: 2, Replicas: pair}}})
	if actual := PlanPairReductions(state); len(actual) != 1 || actual[0].Group != 1 || !slices.Equal(actual[0].Replicas, []string{"a"}) {
		t.Errorf("placements = %+v, expected group 1 on gateway a", actual)
	}
}

func TestLostRemovalIsRepeatedOnlyForADrainedGatewayWithATombstone(t *testing.T) {
	const name = "gateway-3"
	for description, modify := range map[string]func(*fleet.Records, map[fleet.GroupID]GroupMembers){
		"":             func(*fleet.Records, map[fleet.GroupID]GroupMembers) {},
		"no tombstone": func(records *fleet.Records, _ map[fleet.GroupID]GroupMembers) { records.Tombstones = nil },
		"not draining": func(records *fleet.Records, _ map[fleet.GroupID]GroupMembers) { records.Gateways[3].IsDraining = false },
		"restored":     func(records *fleet.Records, _ map[fleet.GroupID]GroupMembers) { records.Recovery.RestoredAt = testNow },
		"no leader":    func(_ *fleet.Records, members map[fleet.GroupID]GroupMembers) { delete(members, 1) },
		"voter": func(_ *fleet.Records, members map[fleet.GroupID]GroupMembers) {
			members[1] = GroupMembers{Voters: []string{name}}
		},
	} {
		state := newClusterState(4, 1, 2)
		records := state.View.Registry.Records
		records.Gateways[3].IsDraining, records.Tombstones = true, []fleet.Tombstone{{Key: fleet.TombstoneKey{Gateway: name}, RemovedAt: testNow}}
		modify(&records, state.Members)
		state.View.Registry = fleet.NewRegistry(records)
		if removals := ListLostRemovals(state); (len(removals) > 0) != (description == "") {
			t.Errorf("ListLostRemovals = %+v in the case %q", removals, description)
		}
	}
}
