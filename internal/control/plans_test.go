package control

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

func changePlan(t *testing.T, state *State, change PlanChange, now fleet.Time) PlanResult {
	t.Helper()
	command, result, err := state.ResolvePlanChange("", change, now)
	if err != nil {
		t.Fatal(err)
	}
	result.Version = applyCommand(t, state, command).PlanVersion
	return result
}

func TestPruningAloneCreatesNoVersion(t *testing.T) {
	state := newSeededState(t)
	change := PlanChange{Contacts: []fleet.Contact{newContact("gs-1", 1), newContact("gs-1", 600)}, IsForced: true}
	first := changePlan(t, state, change, testNow)
	if repeated := changePlan(t, state, change, testNow.Add(2*plan.Retention)); repeated.Version != first.Version {
		t.Errorf("the repeated change created version %d after %d", repeated.Version, first.Version)
	}
}

func TestRollbackOmitsEndedContactsOfARemovedStation(t *testing.T) {
	state, now := newSeededState(t), testNow.Add(10*time.Minute)
	changePlan(t, state, PlanChange{Contacts: []fleet.Contact{newContact("gs-1", 600)}, IsForced: true}, now)
	changeRegistry(t, state, RegistryChange{Remove: fleet.Records{Stations: []fleet.Station{{Name: "gs-2"}}}})
	changePlan(t, state, PlanChange{RollbackVersion: 1}, now)
	if restored := state.GetView().Plan; restored.CountContacts() != 2 || restored.GetSpacecraftHorizon("sat-2") != 0 {
		t.Errorf("%d contacts and a horizon of %s for sat-2, expected 2 and none", restored.CountContacts(), restored.GetSpacecraftHorizon("sat-2"))
	}
}
