package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

func changeRegistry(t testing.TB, state *State, change RegistryChange) fleet.Records {
	t.Helper()
	change.Author = "operator"
	return applyCommand(t, state, Command{Time: testNow.Add(time.Hour), Registry: &change}).Added
}

func newLoggingState(t testing.TB) *State {
	state := newSeededState(t)
	changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{LogKey: &fleet.Key{7}}})
	return state
}

func seedFromFile(t testing.TB, bootstrap Bootstrap) *State {
	var decoded Bootstrap
	encoded, encodeErr := json.Marshal(bootstrap)
	decodeErr := json.Unmarshal(encoded, &decoded)
	seed, err := PrepareSeed(decoded)
	if err := errors.Join(encodeErr, decodeErr, err); err != nil {
		t.Fatal(err)
	}
	state := NewState()
	applyCommand(t, state, Command{Seed: seed})
	return state
}

func restoreBackup(t testing.TB, backup Bootstrap, generation uint64) *State {
	backup.Records.Version, backup.Contacts = fleet.GetBaseVersion(generation), []fleet.Contact{newContact("gs-1", 100), newContact("gs-2", 200)}
	backup.Records.Recovery.Suspension, backup.Records.Recovery.AwaitedStations = fleet.SuspensionReplaying, []string{"gs-1", "gs-2"}
	return seedFromFile(t, backup)
}

// reportLog answers as a station that has followed source, until state no longer asks.
func reportLog(t *testing.T, state *State, station string, source View) {
	view, err := NewView().ApplyUpdate(ComputeStationUpdate(NewView(), source, station))
	if err != nil || view.Registry.Recovery.LogKey != (fleet.Key{}) {
		t.Fatalf("the station's view has the log key, or the error %v", err)
	}
	for state.view.Registry.Recovery.IsAwaited(station) && state.view.Registry.Recovery.Suspension != fleet.SuspensionReseeded {
		log := SelectStationLog(view.Registry.ChangeLog, state.view.Registry.GetLastChange().Version)
		log.Station, log.Membership = station, ExtractStationMembership(&view.Registry.Records)
		for range 2 { // Each gateway submits the part.
			changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{StationLog: &log, Revision: RecoveryRevision}})
		}
	}
}

func requireSuspension(t *testing.T, state *State, expected fleet.Suspension) {
	t.Helper()
	if actual := state.view.Registry.Recovery.Suspension; actual != expected {
		t.Fatalf("the suspension is %q, expected %q", actual, expected)
	}
}

func addCustomer(t testing.TB, state *State, name string) fleet.Records {
	return changeRegistry(t, state, RegistryChange{Add: fleet.Records{Customers: []fleet.Customer{{Name: name}}, Payloads: []fleet.Payload{{Name: name, Spacecraft: 1}}}})
}

func fillLog(t *testing.T, state *State, byteCount int) {
	spacecraft := state.view.Registry.Spacecraft[0]
	spacecraft.TLE = strings.Repeat("x", 4096)
	for range byteCount/len(spacecraft.TLE) + 1 {
		changeRegistry(t, state, RegistryChange{Update: fleet.Records{Spacecraft: []fleet.Spacecraft{spacecraft}}})
	}
}

func TestRestoreReplaysLaterChanges(t *testing.T) {
	original := newLoggingState(t)
	backup, outdated := original.ExportRegistry(), original.GetView()
	addCustomer(t, original, "beta")
	fillLog(t, original, 2*maxStationLogBytes)
	changeRegistry(t, original, RegistryChange{Add: newAccount("engineer-2", 2)})
	changeRegistry(t, original, RegistryChange{Remove: fleet.Records{Devices: []fleet.Device{{ID: 1}}}, CancelsStreams: true})
	changeRegistry(t, original, RegistryChange{Add: fleet.Records{Stations: []fleet.Station{{Name: "gs-3"}}}, Remove: fleet.Records{Stations: []fleet.Station{{Name: "gs-2"}}}})
	for generation := uint64(1); generation <= 2; generation++ {
		addCustomer(t, original, fmt.Sprint("customer-", generation))
		restored := restoreBackup(t, backup, generation)
		reportLog(t, restored, "gs-2", outdated)
		reportLog(t, restored, "gs-1", original.GetView())
		requireSuspension(t, restored, fleet.SuspensionReplaying)
		restored = restoreSnapshot(t, restored)
		reportLog(t, restored, "gs-3", NewView())
		requireSuspension(t, restored, "")

		expected, actual := original.ExportRegistry(), restored.ExportRegistry()
		actual.Records.Version, actual.Records.ChangeLog = expected.Records.Version, actual.Records.ChangeLog[:len(actual.Records.ChangeLog)-1]
		for _, history := range []*RegistryHistory{&expected.History, &actual.History} {
			history.AuditLog = slices.DeleteFunc(slices.Clone(history.AuditLog), func(entry AuditEntry) bool { return entry.Author == "" })
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("generation %d has %+.2000v, expected %+.2000v", generation, fmt.Sprint(actual), fmt.Sprint(expected))
		}
		if count := restored.view.Plan.CountContacts(); count != 1 {
			t.Fatalf("the plan has %d contacts, expected only that of gs-1", count)
		}
		original = restored
	}
}

func TestIncompleteLogKeepsAccessSuspended(t *testing.T) {
	for name, damageLog := range map[string]func(*State){
		"empty":   func(state *State) { state.view.Registry.ChangeLog = nil },
		"trimmed": func(state *State) { fillLog(t, state, maxChangeLogBytes) },
		"omitted": func(state *State) { state.view.Registry.ChangeLog = slices.Delete(state.view.Registry.ChangeLog, 1, 2) },
		"altered": func(state *State) { state.view.Registry.ChangeLog[1].Ciphertext[20]++ },
	} {
		t.Run(name, func(t *testing.T) {
			original := newLoggingState(t)
			restored := restoreBackup(t, original.ExportRegistry(), 1)
			addCustomer(t, original, "beta")
			lostID := addCustomer(t, original, "gamma").Customers[0].ID
			damageLog(original)
			reportLog(t, restored, "gs-1", original.GetView())
			reportLog(t, restored, "gs-2", original.GetView())
			requireSuspension(t, restored, fleet.SuspensionReplaying)
			for _, change := range []RegistryChange{{Add: newAccount("engineer-2", 2)}, {Recovery: &RecoveryStep{ResumesAccess: true}}} {
				if _, err := restored.Apply(Command{Registry: &change}); !errors.Is(err, ErrConflict) {
					t.Errorf("a change during the replay returned %v, expected a conflict", err)
				}
			}
			changeRegistry(t, restored, RegistryChange{Recovery: &RecoveryStep{ReviewerTokenHash: "hash"}})
			if id := addCustomer(t, restored, "gamma").Customers[0].ID; id <= lostID {
				t.Errorf("the new customer has ID %d, expected one above %d", id, lostID)
			}
			requireSuspension(t, restored, fleet.SuspensionReview)
			changeRegistry(t, restored, RegistryChange{Recovery: &RecoveryStep{ResumesAccess: true}})
			requireSuspension(t, restored, "")
		})
	}
}

func TestLoggedStepsOfTheFirstRevisionStillReplay(t *testing.T) {
	original := newLoggingState(t)
	restored := restoreBackup(t, original.ExportRegistry(), 1)
	addCustomer(t, original, "beta")
	for _, station := range []string{"gs-1", "gs-2"} {
		log := SelectStationLog(original.view.Registry.ChangeLog, restored.view.Registry.GetLastChange().Version)
		log.Station = station
		changeRegistry(t, restored, RegistryChange{Recovery: &RecoveryStep{StationLog: &log}})
	}
	if requireSuspension(t, restored, ""); restored.view.Registry.GetCustomerByName("beta") == nil {
		t.Fatal("the change was not replayed")
	}
}

func TestReplayContinuesALogWhoseGapAnotherStationFills(t *testing.T) {
	original := newLoggingState(t)
	restored := restoreBackup(t, original.ExportRegistry(), 1)
	fillLog(t, original, 2*maxStationLogBytes)
	outdated := original.GetView()
	addCustomer(t, original, "beta")
	original.view.Registry.ChangeLog = original.view.Registry.ChangeLog[5:]
	reportLog(t, restored, "gs-1", original.GetView())
	reportLog(t, restored, "gs-2", outdated)
	requireSuspension(t, restored, fleet.SuspensionReplaying)
	reportLog(t, restored, "gs-1", original.GetView())
	requireSuspension(t, restored, "")
	if restored.view.Registry.GetCustomerByName("beta") == nil {
		t.Fatal("the last change was not replayed")
	}
}

func TestReplayUpdatesASpacecraftOfAnAddedShard(t *testing.T) {
	original := newLoggingState(t)
	restored := restoreBackup(t, original.ExportRegistry(), 1)
	groups := original.view.Registry.Groups
	changeRegistry(t, original, RegistryChange{Add: fleet.Records{Groups: []fleet.Placement{{Group: fleet.GroupID(len(groups)), Replicas: groups[0].Replicas}}}})
	added := slices.Clone(changeRegistry(t, original, RegistryChange{Add: fleet.Records{Spacecraft: []fleet.Spacecraft{{Name: "later", LinkPublicKey: fleet.Key{9}}}}}).Spacecraft)
	added[0].TLE = "elements"
	changeRegistry(t, original, RegistryChange{Update: fleet.Records{Spacecraft: added}})
	reportLog(t, restored, "gs-1", original.GetView())
	reportLog(t, restored, "gs-2", original.GetView())
	requireSuspension(t, restored, "")
}

func TestSeedAcceptsAnOverbookedPlan(t *testing.T) {
	state := newSeededState(t)
	station := *state.view.Registry.GetStation("gs-1")
	station.AntennaCount = 1
	changeRegistry(t, state, RegistryChange{
		Add: fleet.Records{Spacecraft: []fleet.Spacecraft{{Name: "later", LinkPublicKey: fleet.Key{9}}}}, Update: fleet.Records{Stations: []fleet.Station{station}},
	})
	backup := state.ExportRegistry()
	backup.Contacts = []fleet.Contact{newContact("gs-1", 100), newContact("gs-1", 100)}
	backup.Contacts[1].Spacecraft = "later"
	if count := seedFromFile(t, backup).view.Plan.CountContacts(); count != 2 {
		t.Fatalf("the plan has %d contacts, expected 2", count)
	}
}

func TestStoppedReplayReusesNoIDOrAddressOfALostDevice(t *testing.T) {
	original := newLoggingState(t)
	restored := restoreBackup(t, original.ExportRegistry(), 1)
	lost := changeRegistry(t, original, RegistryChange{Add: newAccount("engineer-2", 2)}).Devices[0]
	changeRegistry(t, restored, RegistryChange{Recovery: &RecoveryStep{ReviewerTokenHash: "hash", Revision: RecoveryRevision}})
	restored = seedFromFile(t, restoreSnapshot(t, restored).ExportRegistry())
	added := changeRegistry(t, restored, RegistryChange{Add: newAccount("engineer-3", 3)}).Devices[0]
	if added.ID <= lost.ID || added.Engineer <= lost.Engineer || !lost.Address.Less(added.Address) {
		t.Fatalf("the new device is %+v, expected IDs and an address above those of %+v", added, lost)
	}
}

func TestStationRevealsAReusedSeed(t *testing.T) {
	bootstrap := newSeededState(t).ExportRegistry()
	bootstrap.Records.Recovery = fleet.Recovery{LogKey: fleet.Key{7}, AwaitedStations: []string{"gs-1", "gs-2"}}
	first, second := seedFromFile(t, bootstrap), seedFromFile(t, bootstrap)
	reportLog(t, first, "gs-1", NewView())
	requireSuspension(t, first, "")
	addCustomer(t, second, "beta")
	reportLog(t, second, "gs-1", first.GetView())
	requireSuspension(t, second, fleet.SuspensionReseeded)
}

func TestUseRenewsOnlyARenewableToken(t *testing.T) {
	const day = 24 * time.Hour
	state, fixed := newSeededState(t), newAccount("engineer-3", 3)
	fixed.Tokens[0].Expiry = testNow.Add(50 * day)
	changeRegistry(t, state, RegistryChange{Add: newAccount("engineer-2", 2)})
	changeRegistry(t, state, RegistryChange{Add: fixed})
	for _, step := range []struct {
		tokenIndex         int
		elapsedDays        time.Duration
		expectedExpiryDays []time.Duration
	}{
		{0, 0, []time.Duration{90, 90, 50}}, {0, 29, []time.Duration{90, 90, 50}}, {0, 31, []time.Duration{121, 90, 50}},
		{2, 49, []time.Duration{121, 90, 50}}, {1, 91, []time.Duration{121, 90, 50}},
	} {
		change := RegistryChange{RenewedTokenHash: state.view.Registry.Tokens[step.tokenIndex].Hash}
		applyCommand(t, state, Command{Time: testNow.Add(step.elapsedDays * day), Registry: &change})
		for index, token := range state.view.Registry.Tokens {
			if expected := testNow.Add(step.expectedExpiryDays[index] * day); token.Expiry != expected {
				t.Errorf("on day %d, token %d expires at %s, expected %s", int(step.elapsedDays), index, token.Expiry, expected)
			}
		}
	}
}

func FuzzStationLogCannotChangeRecords(f *testing.F) {
	restored := restoreBackup(f, newLoggingState(f).ExportRegistry(), 1)
	forged := sealChange(fleet.Key{8}, loggedChange{Version: 9, Change: &RegistryChange{Add: newAccount("engineer-2", 2)}})
	f.Add(wire.Encode(StationLog{Station: "gs-1", Changes: []fleet.SealedChange{forged}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var log StationLog
		if _, err := wire.Decode(data, &log); err != nil {
			return
		}
		state := restored.Clone()
		changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{StationLog: &log}})
		requireSuspension(t, state, fleet.SuspensionReplaying)
		if change := ComputeUpdate(restored.view, state.view).Registry; !reflect.ValueOf(change).IsZero() {
			t.Fatalf("the log caused the change %+v", change)
		}
	})
}

func TestReplayedTombstoneNamesTheShardOfTheRestore(t *testing.T) {
	original := newLoggingState(t)
	restored := restoreBackup(t, original.ExportRegistry(), 1)
	groups := original.view.Registry.Groups
	changeRegistry(t, original, RegistryChange{Add: fleet.Records{Groups: []fleet.Placement{{Group: fleet.GroupID(len(groups)), Replicas: groups[0].Replicas}}}})
	removed := changeRegistry(t, original, RegistryChange{Add: fleet.Records{Spacecraft: []fleet.Spacecraft{{Name: "later", LinkPublicKey: fleet.Key{9}}}}})
	changeRegistry(t, original, RegistryChange{Remove: removed, Add: fleet.Records{Tombstones: removed.BuildTombstones(testNow)}})
	reportLog(t, restored, "gs-1", original.GetView())
	if actual := restored.view.Registry.ListRemovedSpacecraft(); len(actual) != 1 || int(actual[0].Shard) >= len(groups) {
		t.Errorf("the removed spacecraft are %+v, expected one with a shard below %d", actual, len(groups))
	}
}

func TestRestoreWaitsForAChangeThatOnlyAGatewayHasSeen(t *testing.T) {
	original := newLoggingState(t)
	backup, outdated := original.ExportRegistry(), original.GetView()
	changeRegistry(t, original, RegistryChange{Remove: fleet.Records{Devices: []fleet.Device{{ID: 1}}}})
	knownVersion := ExtractMembership(&original.view.Registry.Records).LastChangeVersion
	for source, expected := range map[*View]fleet.Suspension{&outdated: fleet.SuspensionReplaying, new(original.GetView()): ""} {
		restored := restoreBackup(t, backup, 1)
		for _, station := range []string{"gs-1", "gs-2"} {
			log := StationLog{Station: station, Changes: source.Registry.ChangeLog}
			changeRegistry(t, restored, RegistryChange{Recovery: &RecoveryStep{StationLog: &log, Revision: RecoveryRevision, KnownVersion: knownVersion}})
		}
		requireSuspension(t, restored, expected)
	}
}

func TestRestoreWaitsForTheReportOfEveryGateway(t *testing.T) {
	original := newLoggingState(t)
	backup, outdated := original.ExportRegistry(), original.GetView()
	backup.Records.Recovery.AwaitedGateways = []string{"first", "second"}
	changeRegistry(t, original, RegistryChange{Remove: fleet.Records{Devices: []fleet.Device{{ID: 1}}}})
	knownVersions := map[string]uint64{"second": ExtractMembership(&original.view.Registry.Records).LastChangeVersion}
	for source, expected := range map[*View]fleet.Suspension{&outdated: fleet.SuspensionReplaying, new(original.GetView()): ""} {
		for _, order := range [][]string{{"gs-1", "gs-2", "first", "first", "second"}, {"second", "first", "gs-1", "gs-2"}, {"gs-1", "second", "gs-2", "first"}} {
			restored := restoreBackup(t, backup, 1)
			for _, name := range order {
				requireSuspension(t, restored, fleet.SuspensionReplaying)
				if strings.HasPrefix(name, "gs-") {
					reportLog(t, restored, name, *source)
				} else {
					changeRegistry(t, restored, RegistryChange{Recovery: &RecoveryStep{Gateway: name, Revision: RecoveryRevision, KnownVersion: knownVersions[name]}})
				}
			}
			requireSuspension(t, restored, expected)
		}
	}
}

func TestReplayedRemovalOfTheLastContactStatesNoHorizon(t *testing.T) {
	for revision, isStated := range map[uint8]bool{1: true, RecoveryRevision: false} {
		original := newLoggingState(t)
		backup := original.ExportRegistry()
		backup.Horizon = 0
		restored := restoreBackup(t, backup, 1)
		changeRegistry(t, original, RegistryChange{Remove: fleet.Records{Stations: []fleet.Station{{Name: "gs-2"}}}})
		log := SelectStationLog(original.view.Registry.ChangeLog, restored.view.Registry.GetLastChange().Version)
		log.Station = "gs-1"
		changeRegistry(t, restored, RegistryChange{Recovery: &RecoveryStep{StationLog: &log, Revision: revision}})
		if count, horizon := restored.view.Plan.CountContacts(), restored.view.Plan.GetStatedHorizon(); count != 1 || (horizon != 0) != isStated {
			t.Errorf("revision %d leaves %d contacts and the stated horizon %d, expected 1 contact and isStated %t", revision, count, horizon, isStated)
		}
	}
}
