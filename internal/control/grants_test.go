package control

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
)

func buildGrantRecords(t *testing.T, engineer fleet.EngineerID, group, target string) fleet.Records {
	row, err := grant.Normalize(fleet.Grant{Customer: 1, Engineer: engineer, Group: group, Targets: []string{target}})
	if err != nil {
		t.Fatal(err)
	}
	return fleet.Records{Grants: []fleet.Grant{row}}
}

func updateAccount(t *testing.T, state *State, id fleet.EngineerID, modify func(*fleet.Engineer)) {
	account := *state.view.Registry.GetEngineer(id)
	modify(&account)
	changeRegistry(t, state, RegistryChange{Update: fleet.Records{Engineers: []fleet.Engineer{account}}})
}

func TestGrantRestrictsUntilTheMarkIsCleared(t *testing.T) {
	state := newSeededState(t)
	requireState := func(step string, isRestricted bool, grantCount int) {
		t.Helper()
		if registry := restoreSnapshot(t, state).view.Registry; registry.GetEngineer(1).IsRestricted != isRestricted || len(registry.Grants) != grantCount {
			t.Fatalf("after %s, the account is %+v with grants %+v", step, registry.GetEngineer(1), registry.Grants)
		}
	}
	clearMark := func(account *fleet.Engineer) { account.IsRestricted = false }
	own := buildGrantRecords(t, 1, "", "camera")
	changeRegistry(t, state, RegistryChange{Add: own})
	requireState("a grant", true, 1)
	changeRegistry(t, state, RegistryChange{Remove: own})
	requireState("its removal", true, 0)
	narrowedVersion := state.view.Registry.Version
	updateAccount(t, state, 1, func(account *fleet.Engineer) { account.NarrowedVersion = 0 })
	if actual := state.view.Registry.GetEngineer(1).NarrowedVersion; actual != narrowedVersion {
		t.Errorf("the account was narrowed in version %d, expected %d", actual, narrowedVersion)
	}
	changeRegistry(t, state, RegistryChange{Add: own})
	updateAccount(t, state, 1, clearMark)
	requireState("clearing the mark", false, 0)

	changeRegistry(t, state, RegistryChange{Add: buildGrantRecords(t, 0, "interns", "camera")})
	requireState("a grant to another group", false, 1)
	updateAccount(t, state, 1, func(account *fleet.Engineer) { account.Groups = fleet.NewGroupSet("interns") })
	requireState("joining that group", true, 1)
	updateAccount(t, state, 1, clearMark)
	changeRegistry(t, state, RegistryChange{Add: buildGrantRecords(t, 0, "others", "camera")})
	state = seedFromFile(t, state.ExportRegistry())
	requireState("clearing the mark, and a seed", false, 2)
	changeRegistry(t, state, RegistryChange{Add: buildGrantRecords(t, 0, "interns", "sat-*")})
	requireState("another grant to its group", true, 3)

	changeRegistry(t, state, RegistryChange{Add: own})
	changeRegistry(t, state, RegistryChange{Remove: fleet.Records{Engineers: []fleet.Engineer{{ID: 1}}, Payloads: []fleet.Payload{{Name: "camera"}}, Customers: []fleet.Customer{{ID: 1}}}})
	if grants := state.view.Registry.Grants; len(grants) > 0 {
		t.Errorf("a removed customer has the grants %+v", grants)
	}
	for _, expected := range []string{
		"add grant: " + own.Grants[0].ID + ` of engineer-1: targets ["camera"]`, "remove grant: ", "of group:interns: ", "update engineer: engineer-1, restricted", "engineer-1, no longer restricted",
	} {
		if !slices.ContainsFunc(state.ListAuditEntries(1, 100), func(entry AuditEntry) bool { return strings.Contains(entry.Action+": "+entry.Subject, expected) }) {
			t.Errorf("the audit log lacks %q: %+v", expected, state.ListAuditEntries(1, 100))
		}
	}
}

func TestChangesOfGrantsSurviveARestoreAndAnOverride(t *testing.T) {
	survivor := newLoggingState(t)
	changeRegistry(t, survivor, RegistryChange{Add: newAccount("engineer-2", 2)})
	removed := buildGrantRecords(t, 1, "", "*")
	changeRegistry(t, survivor, RegistryChange{Add: removed})
	lost := restoreSnapshot(t, survivor)
	changeRegistry(t, lost, RegistryChange{Remove: removed})
	changeRegistry(t, lost, RegistryChange{Add: buildGrantRecords(t, 2, "", "camera")})
	for name, state := range map[string]*State{"restore": restoreBackup(t, survivor.ExportRegistry(), 1), "override": overrideSnapshot(t, survivor, 1)} {
		reportLog(t, state, "gs-1", lost.GetView())
		reportLog(t, state, "gs-2", lost.GetView())
		requireSuspension(t, state, "")
		actual, expected := state.view.Registry, lost.view.Registry
		if !reflect.DeepEqual(actual.Grants, expected.Grants) || slices.ContainsFunc(actual.Engineers, func(account fleet.Engineer) bool {
			return !account.IsRestricted || account.NarrowedVersion <= survivor.view.Registry.Version
		}) {
			t.Errorf("the %s has %+v and %+v, expected %+v and %+v", name, actual.Grants, actual.Engineers, expected.Grants, expected.Engineers)
		}
	}
	if view, err := NewView().ApplyUpdate(ComputeStationUpdate(NewView(), lost.GetView(), "gs-1")); err != nil || len(view.Registry.Grants) > 0 {
		t.Errorf("a station has grants, or the error %v", err)
	}
}

func TestGrantsAreLimitedAndNeedTheirAccount(t *testing.T) {
	state := newSeededState(t)
	for index := range maxSubjectGrantCount {
		changeRegistry(t, state, RegistryChange{Add: buildGrantRecords(t, 1, "", fmt.Sprint("sat-", index))})
	}
	for _, records := range []fleet.Records{buildGrantRecords(t, 1, "", "camera"), buildGrantRecords(t, 2, "", "camera")} {
		if _, err := state.Apply(Command{Registry: &RegistryChange{Add: records}}); !errors.Is(err, ErrConflict) {
			t.Errorf("%+v gives %v, expected a conflict", records.Grants, err)
		}
	}
}
