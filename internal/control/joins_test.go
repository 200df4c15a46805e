package control

import (
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func newTrackingState(t *testing.T, tracksJoins bool) *State {
	t.Helper()
	seed, err := PrepareSeed(Bootstrap{Records: fleet.Records{
		Gateways: []fleet.Gateway{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Groups: BuildPlacement([]string{"a", "b", "c"}, 1),
	}})
	if err != nil {
		t.Fatal(err)
	}
	state := NewState()
	applyCommand(t, state, Command{Seed: seed, TracksJoins: tracksJoins})
	return state
}

func requireUnjoined(t *testing.T, state *State, gateway string, group fleet.GroupID, expected ...string) {
	t.Helper()
	actual := applyCommand(t, state, Command{Join: &Join{Gateway: gateway, Groups: []fleet.GroupID{group}}}).Unjoined[group]
	if !slices.Equal(actual, expected) {
		t.Errorf("the join of %s found %v unjoined in shard %d, expected %v", gateway, actual, group, expected)
	}
}

func TestJoinReturnsTheReplicasThatHadNotJoined(t *testing.T) {
	state := newTrackingState(t, true)
	clone := state.Clone()
	requireUnjoined(t, state, "b", 1, "a", "b", "c")
	requireUnjoined(t, clone, "c", 1, "a", "b", "c")
	applyCommand(t, state, Command{Seed: &Seed{}, TracksJoins: true})
	state = restoreSnapshot(t, state)
	requireUnjoined(t, state, "b", 1, "a", "c")
	added := fleet.Records{Groups: []fleet.Placement{{Group: 2, Replicas: []string{"c", "b", "a"}}}}
	applyCommand(t, state, Command{Registry: &RegistryChange{Add: added}, TracksJoins: true})
	requireUnjoined(t, state, "a", 1, "a", "c")
	requireUnjoined(t, state, "c", 1, "c")
	requireUnjoined(t, state, "c", 1)
	requireUnjoined(t, state, "a", 2, "c", "b", "a")
}

func TestJoinReturnsNoReplicaThatMayHaveVoted(t *testing.T) {
	requireUnjoined(t, newTrackingState(t, false), "a", 1)
	moved := fleet.Records{Groups: []fleet.Placement{{Group: 1, Replicas: []string{"c", "b", "a"}}}}
	for _, command := range []Command{{OverrideEpoch: 1}, {Registry: &RegistryChange{Update: moved}}} {
		state := newTrackingState(t, true)
		applyCommand(t, state, command)
		requireUnjoined(t, state, "a", 1)
	}
}
