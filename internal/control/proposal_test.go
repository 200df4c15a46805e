package control

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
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
