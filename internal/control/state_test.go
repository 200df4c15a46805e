package control

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const testNow = fleet.Time(1_800_000_000 * time.Second)

func newContact(station string, startMinute int) fleet.Contact {
	start := testNow.Add(time.Duration(startMinute) * time.Minute)
	return fleet.Contact{Station: station, Spacecraft: "sat-1", Start: start, End: start.Add(time.Minute / 2), Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 2e6}}}
}

func newAccount(name string, key byte) fleet.Records {
	return fleet.Records{
		Engineers: []fleet.Engineer{{Name: name, Customer: 1}},
		Devices:   []fleet.Device{{Name: "laptop", PublicKey: fleet.Key{key}}},
		Tokens:    []fleet.Token{{Hash: fmt.Sprintf("%064x", key)}},
	}
}

func newSeededState(t testing.TB) *State {
	t.Helper()
	records := newAccount("engineer-1", 1)
	records.Gateways, records.Groups = []fleet.Gateway{{Name: "gateway-1"}}, BuildPlacement([]string{"gateway-1"}, 2)
	records.Stations = []fleet.Station{{Name: "gs-1"}, {Name: "gs-2"}}
	records.Spacecraft = []fleet.Spacecraft{{Name: "sat-1", LinkPublicKey: fleet.Key{1}}, {Name: "sat-2", LinkPublicKey: fleet.Key{2}}}
	records.Customers, records.Payloads = []fleet.Customer{{Name: "demo"}}, []fleet.Payload{{Name: "camera", Spacecraft: 2}}
	seed, err := PrepareSeed(Bootstrap{Records: records, Contacts: []fleet.Contact{newContact("gs-1", 1), newContact("gs-1", 2), newContact("gs-2", 3)}})
	if err != nil {
		t.Fatal(err)
	}
	state := NewState()
	applyCommand(t, state, Command{Seed: seed})
	applyCommand(t, state, Command{Seed: seed})
	return state
}

func applyCommand(t testing.TB, state *State, command Command) Result {
	t.Helper()
	var decoded Command
	if _, err := wire.Decode(wire.Encode(command), &decoded); err != nil {
		t.Fatal(err)
	}
	result, err := state.Apply(decoded)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func prepareMerge(t *testing.T, state *State, startMinute int) *PlanCommand {
	t.Helper()
	command, _, err := PreparePlanChange(state.GetView(), PlanChange{Contacts: []fleet.Contact{newContact("gs-1", startMinute)}, IsMerge: true}, testNow)
	if err != nil {
		t.Fatal(err)
	}
	return command
}

func restoreSnapshot(t *testing.T, state *State) *State {
	t.Helper()
	encoded := state.Snapshot()()
	restored, err := RestoreState(encoded)
	if err != nil || !bytes.Equal(encoded, restored.Snapshot()()) {
		t.Fatalf("the restored state differs; error %v", err)
	}
	return restored
}

func TestSeedAllocatesAddressesAndShards(t *testing.T) {
	registry := newSeededState(t).GetView().Registry
	if _, isAuthorized := registry.AuthorizeFlow(netip.MustParseAddr("10.144.0.2"), netip.MustParseAddr("10.128.2.2")); !isAuthorized {
		t.Errorf("devices %v cannot reach payloads %v", registry.Devices, registry.Payloads)
	}
	if registry.Version != 1 || registry.GetSpacecraft(2).Shard != 2 || registry.Tokens[0].Device != 1 {
		t.Errorf("unexpected records %+v", registry.Records)
	}
}

func TestRemovalCascadesAndNeverReusesIDs(t *testing.T) {
	state := newSeededState(t)
	before := state.GetView()
	applyCommand(t, state, Command{Registry: &RegistryChange{
		Remove: fleet.Records{Engineers: []fleet.Engineer{{ID: 1}}, Spacecraft: []fleet.Spacecraft{{ID: 2}}},
		Update: fleet.Records{Groups: before.Registry.Groups[1:2]},
	}})
	if registry := state.GetView().Registry; !registry.GetDevice(1).IsRevoked || len(registry.Tokens)+len(registry.Payloads) != 0 || registry.GetPlacement(1).Epoch != 2 {
		t.Fatalf("unexpected records %+v", registry.Records)
	}
	for range 2 {
		state = restoreSnapshot(t, state)
		result := applyCommand(t, state, Command{RequestID: "r", Registry: &RegistryChange{Add: newAccount("engineer-1", 2)}})
		if device := result.Added.Devices[0]; device.ID != 2 || device.Engineer != 2 || device.Address.String() != "10.144.0.3" || state.GetView().Registry.Version != 3 {
			t.Fatalf("unexpected result %+v", result)
		}
	}
	followed, err := before.ApplyUpdate(ComputeUpdate(before, state.GetView()))
	if err != nil || before.Registry.GetDevice(1).IsRevoked || !bytes.Equal(wire.Encode(followed.Registry.Records), wire.Encode(state.GetView().Registry.Records)) {
		t.Errorf("the update does not reproduce the registry, or the old view changed; error %v", err)
	}
}

func TestRejectedRegistryChangeChangesNothing(t *testing.T) {
	state := newSeededState(t)
	expectedSnapshot := state.Snapshot()()
	for expected, change := range map[string]RegistryChange{
		"already exists":        {Add: newAccount("engineer-1", 2)},
		"already registered":    {Add: fleet.Records{Devices: []fleet.Device{{Engineer: 1, PublicKey: fleet.Key{1}}}}},
		"name must begin":       {Add: newAccount("../x", 2)},
		"expected 7":            {ExpectedVersion: 7},
		"a gateway with this":   {Add: fleet.Records{Stations: []fleet.Station{{Name: "gateway-1"}}}},
		"expected host:port":    {Add: fleet.Records{Gateways: []fleet.Gateway{{Name: "g", APIAddress: "host"}}}},
		"two rules for port":    {Add: fleet.Records{Customers: []fleet.Customer{{Name: "c", PortRules: []fleet.PortRule{{Port: 1}, {Port: 1}}}}}},
		"overlaps that of":      {Add: fleet.Records{Spacecraft: []fleet.Spacecraft{{Name: "s", Prefix: netip.MustParsePrefix("10.128.1.128/25")}}}},
		"expected one of":       {Add: fleet.Records{Payloads: []fleet.Payload{{Name: "p", Spacecraft: 1, Customer: 1, Address: netip.MustParseAddr("10.128.2.9")}}}},
		"placement is missing":  {Add: fleet.Records{Groups: []fleet.Placement{{Group: 4}}}},
		"cannot change":         {Update: fleet.Records{Engineers: []fleet.Engineer{{ID: 1, Customer: 2}}}},
		"not found: customer 9": {Update: fleet.Records{Customers: []fleet.Customer{{ID: 9}}}},
		"refers to customer 1":  {Remove: fleet.Records{Customers: []fleet.Customer{{ID: 1}}}},
		"has a replica on":      {Remove: fleet.Records{Gateways: []fleet.Gateway{{Name: "gateway-1"}}}},
		"2 planned contacts":    {Remove: fleet.Records{Stations: []fleet.Station{{Name: "gs-1"}}}},
	} {
		if _, err := state.Apply(Command{RequestID: "r", Time: testNow, Registry: &change}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
		if !bytes.Equal(expectedSnapshot, state.Snapshot()()) {
			t.Fatalf("the change rejected with %q modified the state", expected)
		}
	}
}

func TestPlanChangeGuards(t *testing.T) {
	state := newSeededState(t)
	oneContact := []fleet.Contact{newContact("gs-1", 1)}
	for expected, change := range map[error]PlanChange{
		ErrForceRequired:   {Contacts: oneContact},
		ErrVersionMismatch: {IsMerge: true, ExpectedVersion: 2},
		ErrInvalid:         {IsMerge: true, Contacts: []fleet.Contact{newContact("gs-9", 1)}},
		nil:                {Contacts: oneContact, IsForced: true, ExpectedVersion: 1},
	} {
		if _, _, err := PreparePlanChange(state.GetView(), change, testNow); !errors.Is(err, expected) {
			t.Errorf("error = %v, expected %v", err, expected)
		}
	}
	stale := prepareMerge(t, state, 10)
	applyCommand(t, state, Command{Plan: prepareMerge(t, state, 11)})
	if _, err := state.Apply(Command{Plan: stale}); !errors.Is(err, ErrVersionMismatch) {
		t.Errorf("error of a stale command = %v", err)
	}
	if result := applyCommand(t, state, Command{Plan: prepareMerge(t, state, 11)}); result.PlanVersion != 2 {
		t.Errorf("version after a change without effect = %d, expected 2", result.PlanVersion)
	}
}

func TestHistoryIsBounded(t *testing.T) {
	state := newSeededState(t)
	for index := range 30 {
		applyCommand(t, state, Command{Plan: prepareMerge(t, state, 10+index)})
	}
	history := restoreSnapshot(t, state).GetHistory()
	if oldest, err := history.GetPlan(22); err != nil || oldest.CountContacts() != 24 {
		t.Errorf("version 22 = %v, error %v, expected 24 contacts", oldest, err)
	}
	if _, err := history.GetPlan(21); !errors.Is(err, ErrNotFound) {
		t.Errorf("error for version 21 = %v, expected ErrNotFound", err)
	}
}

func TestPlacementSpreadsLeadersAndReplicas(t *testing.T) {
	var gateways []string
	for _, expectedControlCount := range []int{1, 2, 3, 3, 5, 5, 5} {
		gateways = append(gateways, fmt.Sprint(len(gateways)))
		placements := BuildPlacement(gateways, 4*len(gateways))
		leaderCounts, replicaCounts := map[string]int{}, map[string]int{}
		for _, shard := range placements[1:] {
			leaderCounts[shard.Replicas[0]]++
			for _, name := range slices.Compact(slices.Sorted(slices.Values(shard.Replicas))) {
				replicaCounts[name]++
			}
		}
		for _, name := range gateways {
			if leaderCounts[name] != 4 || replicaCounts[name] != 4*min(3, len(gateways)) || len(placements[0].Replicas) != expectedControlCount {
				t.Fatalf("uneven placement %v", placements)
			}
		}
	}
}

func FuzzApplyCommand(f *testing.F) {
	f.Add(wire.Encode(Command{Registry: &RegistryChange{Add: newAccount("engineer-2", 2), Update: newSeededState(f).GetView().Registry.Records}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var command Command
		if _, err := wire.Decode(data, &command); err != nil {
			return
		}
		state := newSeededState(t)
		expected := state.Snapshot()()
		if _, err := state.Apply(command); err != nil && !bytes.Equal(expected, state.Snapshot()()) {
			t.Fatalf("a command rejected with %v modified the state", err)
		}
		restoreSnapshot(t, state)
	})
}

func TestRemovedNodeNameIsNeverReused(t *testing.T) {
	state := newSeededState(t)
	nodes := fleet.Records{Gateways: []fleet.Gateway{{Name: "gateway-2"}}, Stations: []fleet.Station{{Name: "gs-3"}}}
	applyCommand(t, state, Command{Registry: &RegistryChange{Add: nodes}})
	nodes.Spacecraft = []fleet.Spacecraft{{ID: 2}}
	applyCommand(t, state, Command{Registry: &RegistryChange{Remove: nodes}})
	seed, err := PrepareSeed(Bootstrap{Records: state.GetView().Registry.Records})
	if err != nil {
		t.Fatal(err)
	}
	fromBackup := NewState()
	applyCommand(t, fromBackup, Command{Seed: seed})
	for _, restored := range []*State{restoreSnapshot(t, state), fromBackup} {
		for _, name := range []string{"gateway-2", "gs-3", "sat-2"} {
			if _, err := restored.Apply(Command{Registry: &RegistryChange{Add: fleet.Records{Stations: []fleet.Station{{Name: name}}}}}); !errors.Is(err, ErrConflict) {
				t.Errorf("adding %s returned %v, expected ErrConflict", name, err)
			}
		}
	}
}

func TestIncrementalRegistryMatchesRebuiltOne(t *testing.T) {
	state, random, acceptedCount := newSeededState(t), rand.New(rand.NewPCG(1, 0)), 0
	followed := state.GetView()
	for step := range 2500 {
		before, key := state.GetView(), byte(1+random.IntN(255))
		name := fmt.Sprint("engineer-", random.IntN(400))
		engineer := fleet.Engineer{ID: fleet.EngineerID(1 + random.IntN(int(state.lastIDs.Engineer))), Name: name, Customer: 1, Role: fleet.AccessEngineer}
		token := fleet.Token{Hash: fmt.Sprintf("%064x", key), Engineer: engineer.ID, Device: fleet.DeviceID(random.IntN(2)) * fleet.DeviceID(engineer.ID)}
		var change RegistryChange
		for range 1 + random.IntN(2) {
			[]func(){
				func() { change.Add = newAccount(name, key) },
				func() { change.Add.Tokens = []fleet.Token{token} },
				func() { change.Update.Engineers = []fleet.Engineer{engineer} },
				func() { change.Update.Tokens = []fleet.Token{token} },
				func() { change.Remove.Engineers = []fleet.Engineer{engineer} },
				func() { change.Remove.Devices = []fleet.Device{{ID: token.Device}} },
				func() { change.Remove.Tokens = []fleet.Token{token} },
			}[random.IntN(7)]()
		}
		if _, err := state.Apply(Command{Registry: &change}); err == nil {
			acceptedCount++
		}
		expected := fleet.NewRegistry(state.GetView().Registry.Records)
		var err error
		followed, err = followed.ApplyUpdate(ComputeUpdate(before, state.GetView()))
		if err := errors.Join(err, validateRegistry(&fleet.Registry{}, expected)); err != nil {
			t.Fatalf("step %d: %v", step, err)
		}
		listResults := func(r *fleet.Registry) []any {
			return []any{r.Records, r.GetEngineer(engineer.ID), r.GetEngineerByName(name), r.GetDevice(token.Device), r.GetDeviceByKey(fleet.Key{key}), r.GetToken(token.Hash)}
		}
		if !reflect.DeepEqual(listResults(expected), listResults(state.GetView().Registry)) || !reflect.DeepEqual(listResults(expected), listResults(followed.Registry)) {
			t.Fatalf("step %d: lookups differ from those of a rebuilt registry after %+v", step, change)
		}
	}
	if acceptedCount < 400 {
		t.Errorf("%d changes were accepted, expected at least 400", acceptedCount)
	}
}
