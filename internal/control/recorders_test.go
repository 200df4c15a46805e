package control

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func newRecorderRecords(name, address string, stations ...string) fleet.Records {
	return fleet.Records{Recorders: []fleet.Recorder{{Name: name, Address: address, Stations: stations}}}
}

func TestInvalidRecorderIsRefused(t *testing.T) {
	state := newSeededState(t)
	applyCommand(t, state, Command{Registry: &RegistryChange{Add: newRecorderRecords("site-1", "host:1", "gs-1")}})
	for description, test := range map[string]struct {
		records  fleet.Records
		expected error
	}{
		"second recorder of a station": {newRecorderRecords("site-2", "host:2", "gs-1"), ErrConflict},
		"repeated station":             {newRecorderRecords("site-2", "host:2", "gs-2", "gs-2"), ErrConflict},
		"unknown station":              {newRecorderRecords("site-2", "host:2", "gs-9"), ErrConflict},
		"name of a station":            {newRecorderRecords("gs-2", "host:2", "gs-2"), ErrConflict},
		"name of a spacecraft":         {newRecorderRecords("sat-1", "host:2", "gs-2"), ErrConflict},
		"no address":                   {newRecorderRecords("site-2", "", "gs-2"), ErrInvalid},
		"no port":                      {newRecorderRecords("site-2", "host", "gs-2"), ErrInvalid},
	} {
		if _, err := state.Apply(Command{Registry: &RegistryChange{Add: test.records}}); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", description, err, test.expected)
		}
	}
}

func TestRecorderFollowsRemovals(t *testing.T) {
	state, afterContacts := newSeededState(t), testNow+fleet.Time(fleet.MaxLifetime)
	applyCommand(t, state, Command{Registry: &RegistryChange{Add: newRecorderRecords("site", "host:1", "gs-1", "gs-2")}})
	applyCommand(t, state, Command{Time: afterContacts, Registry: &RegistryChange{Remove: fleet.Records{Stations: []fleet.Station{{Name: "gs-2"}}}}})
	if stations := state.GetView().Registry.GetRecorder("site").Stations; !slices.Equal(stations, []string{"gs-1"}) {
		t.Errorf("the recorder has the stations %q after the removal of gs-2, expected gs-1", stations)
	}
	applyCommand(t, state, Command{Registry: &RegistryChange{Remove: newRecorderRecords("site", "")}})
	if recorder := state.GetView().Registry.GetStationRecorder("gs-1"); recorder != nil {
		t.Errorf("gs-1 has the removed recorder %v", recorder)
	}
	if _, err := state.Apply(Command{Registry: &RegistryChange{Add: newRecorderRecords("site", "host:1", "gs-1")}}); !errors.Is(err, ErrConflict) {
		t.Errorf("reusing the name of a removed recorder gave %v, expected ErrConflict", err)
	}
}

func TestSiteViewsHaveOnlyTheirOwnRecorder(t *testing.T) {
	state, own := newSeededState(t), newRecorderRecords("site-1", "host:1", "gs-1")
	applyCommand(t, state, Command{Registry: &RegistryChange{Add: own}})
	applyCommand(t, state, Command{Registry: &RegistryChange{Add: newRecorderRecords("site-2", "host:2", "gs-2")}})
	for name, test := range map[string]struct {
		computeUpdate func(base, target View, name string) Update
		contactCount  int
	}{"gs-1": {ComputeStationUpdate, 2}, "site-1": {ComputeRecorderUpdate, 0}} {
		view, err := NewView().ApplyUpdate(test.computeUpdate(NewView(), state.GetView(), name))
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(view.Registry.Recorders, own.Recorders) || len(view.Registry.Customers) > 0 || view.Plan.CountContacts() != test.contactCount {
			t.Errorf("%s got the recorders %v, %d customers and %d contacts, expected %v, none and %d",
				name, view.Registry.Recorders, len(view.Registry.Customers), view.Plan.CountContacts(), own.Recorders, test.contactCount)
		}
		if view.GetRevision() != state.GetView().GetRevision() {
			t.Errorf("%s has revision %d, expected %d", name, view.GetRevision(), state.GetView().GetRevision())
		}
	}
}
