package control

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func proposeChange(state *State, requestID string, change RegistryChange, hasEarlierRelease bool) (Result, error) {
	command, err := state.PrepareRegistryCommand(Command{RequestID: requestID, Time: testNow, Registry: &change}, hasEarlierRelease)
	if err != nil {
		return Result{}, err
	}
	return state.Apply(command)
}

func TestKeyOfOtherContentIsRefused(t *testing.T) {
	state := newLoggingState(t)
	addStation := func(requestID, name string) (Result, error) {
		return proposeChange(state, requestID+RequestScopeSeparator+"scope", RegistryChange{Add: fleet.Records{Stations: []fleet.Station{{Name: name}}}}, false)
	}
	// A gateway of release 0.4 sends an ID without content.
	for index, ids := range [][2]string{{"new#content=a", "new#content=a"}, {"old", "old#content=a"}, {"mixed#content=a", "mixed"}} {
		first, firstErr := addStation(ids[0], fmt.Sprint("added-", index))
		repeat, repeatErr := addStation(ids[1], fmt.Sprint("added-", index))
		if err := errors.Join(firstErr, repeatErr); err != nil || repeat.RegistryVersion != first.RegistryVersion {
			t.Errorf("%q gave the versions %d and %d and the error %v, expected one result", ids, first.RegistryVersion, repeat.RegistryVersion, err)
		}
	}
	if _, err := addStation("new#content=b", "other"); !errors.Is(err, ErrKeyReused) {
		t.Errorf("other content gave the error %v, expected %v", err, ErrKeyReused)
	}
}

func TestNewFieldsWaitForTheLastGatewayOfAnEarlierRelease(t *testing.T) {
	state := newLoggingState(t)
	for _, change := range []RegistryChange{{RetainsGrants: true}, {Add: fleet.Records{Tombstones: []fleet.Tombstone{{Key: fleet.TombstoneKey{Device: 1}}}}}} {
		if _, err := proposeChange(state, "", change, true); !errors.Is(err, ErrConflict) {
			t.Errorf("%+v gave the error %v, expected %v", change, err, ErrConflict)
		}
	}
	command, err := state.PrepareRegistryCommand(Command{Registry: &RegistryChange{SignIn: &SignIn{Groups: "flight"}}}, true)
	if err != nil || command.Registry.SignIn.MayShareGroups {
		t.Errorf("the sign-in is %+v with the error %v, expected the format of release 0.4", command.Registry.SignIn, err)
	}
}

func TestChangeLogHasEachSetOfGroupsOnce(t *testing.T) {
	original := newLoggingState(t)
	addProviders(t, original)
	var names []string
	for index := range 150 {
		names = append(names, fmt.Sprintf("%036d", index))
	}
	backup, groups := original.ExportRegistry(), fleet.NewGroupSet(names...)
	for index, subject := range []string{"alice", "alice", "bob"} {
		signIn := buildSignIn("people", subject, index, testNow)
		signIn.Groups = groups
		if _, err := proposeChange(original, "", RegistryChange{SignIn: signIn}, false); err != nil {
			t.Fatal(err)
		}
	}
	if byteCount := countLogBytes(original.view.Registry.ChangeLog) - countLogBytes(backup.Records.ChangeLog); byteCount > 2*len(groups) {
		t.Errorf("three sign-ins take %d bytes of the log, expected one copy of the groups' %d", byteCount, len(groups))
	}
	restored := restoreBackup(t, backup, 1)
	reportLog(t, restored, "gs-1", original.GetView())
	for _, name := range []string{"alice", "bob"} {
		if account := restored.view.Registry.GetEngineerByName(name); account == nil || account.Groups != groups {
			t.Errorf("the restored account %s lacks its groups", name)
		}
	}
}

// Each sign-in has its own 150 of a customer's 1,000 groups. The first ones also log the names.
func TestChangeLogHoldsSignInsWithDistinctGroups(t *testing.T) {
	if err := checkSignInCapacity(t, 1000); err != nil {
		t.Error(err)
	}
}

func TestChangeLogHoldsSignInsWithFewCommonGroups(t *testing.T) {
	skiptest.ExpectFailure(t, "external-11", func() error { return checkSignInCapacity(t, 10_000) })
}

func checkSignInCapacity(t *testing.T, groupCount int) error {
	const signInCount, warmUpCount, promisedCount = 120, 80, 5000
	state, random := newLoggingState(t), rand.New(rand.NewPCG(1, 1))
	addProviders(t, state)
	backup := state.ExportRegistry()
	var initialBytes int
	for index := range signInCount {
		if index == warmUpCount {
			initialBytes = countLogBytes(state.view.Registry.ChangeLog)
		}
		var names []string
		for _, number := range random.Perm(groupCount)[:150] {
			names = append(names, fmt.Sprintf("%.18x", sha256.Sum256(fmt.Append(nil, number))))
		}
		signIn := buildSignIn("people", fmt.Sprint("person-", index), index, testNow)
		signIn.Groups = fleet.NewGroupSet(names...)
		if _, err := proposeChange(state, "", RegistryChange{SignIn: signIn}, false); err != nil {
			t.Fatal(err)
		}
	}
	restored := restoreBackup(t, backup, 1)
	reportLog(t, restored, "gs-1", state.GetView())
	if !slices.Equal(restored.view.Registry.Engineers, state.view.Registry.Engineers) {
		t.Error("the restored accounts differ")
	}
	if capacity := maxSessionLogBytes * (signInCount - warmUpCount) / (countLogBytes(state.view.Registry.ChangeLog) - initialBytes); capacity < promisedCount {
		return fmt.Errorf("the change log holds %d such sign-ins, expected %d", capacity, promisedCount)
	}
	return nil
}
