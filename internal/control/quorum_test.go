package control

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

var endReportWait = RegistryChange{Recovery: &RecoveryStep{EndsOverrideWait: true, Revision: RecoveryRevision}}

func startRecovery(t *testing.T, survivor *State, isOverride bool) *State {
	if isOverride {
		return startOverride(t, survivor, 1)
	}
	backup := survivor.ExportRegistry()
	backup.Records.Version, backup.Records.Recovery.Suspension = fleet.GetBaseVersion(1), fleet.SuspensionReplaying
	backup.Records.Recovery.AwaitedGateways = []string{"silent"}
	for _, station := range backup.Records.Stations {
		backup.Records.Recovery.AwaitedStations = append(backup.Records.Recovery.AwaitedStations, station.Name)
	}
	return seedFromFile(t, backup)
}

// Each station is silent (s), on an empty disk (e), outdated (o), or has the revocation (r). Every combination is tried.
func TestRecoveryKeepsEveryRevocationThatAWriteQuorumHasStored(t *testing.T) {
	survivor := newLoggingState(t)
	for stationCount := 2; stationCount <= 4; stationCount++ {
		if stationCount > 2 {
			changeRegistry(t, survivor, RegistryChange{Add: fleet.Records{Stations: []fleet.Station{{Name: fmt.Sprint("gs-", stationCount)}}}})
		}
		lost := restoreSnapshot(t, survivor)
		changeRegistry(t, lost, RegistryChange{Remove: fleet.Records{Devices: []fleet.Device{{ID: 1}}}})
		views := map[byte]View{'e': NewView(), 'o': survivor.GetView(), 'r': lost.GetView()}
		for combination := range 2 << (2 * stationCount) {
			isOverride, counts := combination%2 == 0, map[byte]int{}
			state := startRecovery(t, survivor, isOverride)
			for index := range stationCount {
				kind := "seor"[combination>>(1+2*index)&3]
				if counts[kind]++; kind != 's' {
					reportLog(t, state, fmt.Sprint("gs-", index+1), views[kind])
				}
			}
			changeRegistry(t, state, endReportWait)
			registry := state.view.Registry
			// Silent and empty stations may have stored the revocation.
			canHideQuorum := counts['s']+counts['e'] >= registry.CountWriteQuorum()
			if registry.Recovery.IsSuspended() != canHideQuorum || reflect.DeepEqual(registry.Devices, lost.view.Registry.Devices) != (counts['r'] > 0) {
				t.Fatalf("with isOverride %t and the stations %v, the suspension is %q and the devices are %+v", isOverride, counts, registry.Recovery.Suspension, registry.Devices)
			}
		}
	}
}

func TestLateStationSuspendsARestoredClusterOnlyWithALostChange(t *testing.T) {
	survivor := newLoggingState(t)
	lost := restoreSnapshot(t, survivor)
	lostID := changeRegistry(t, lost, RegistryChange{Add: newAccount("engineer-2", 2)}).Devices[0].ID
	for expected, view := range map[fleet.Suspension]View{"": survivor.GetView(), fleet.SuspensionReplaying: lost.GetView()} {
		state := startRecovery(t, survivor, false)
		reportLog(t, state, "gs-1", survivor.GetView())
		changeRegistry(t, state, endReportWait)
		if id := changeRegistry(t, state, RegistryChange{Add: newAccount("engineer-3", 3)}).Devices[0].ID; id <= lostID {
			t.Errorf("the new device has ID %d, expected one above %d", id, lostID)
		}
		reportLog(t, state, "gs-2", view)
		changeRegistry(t, state, endReportWait)
		requireSuspension(t, state, expected)
	}
}

func TestOverrideTakesOnlyAnAuthenticMembershipFromAStation(t *testing.T) {
	survivor := newLoggingState(t)
	lost := restoreSnapshot(t, survivor)
	groups := lost.view.Registry.Groups
	changeRegistry(t, lost, RegistryChange{Add: fleet.Records{Gateways: []fleet.Gateway{{Name: "added"}}}})
	outdated := lost.GetView()
	changeRegistry(t, lost, RegistryChange{Add: fleet.Records{
		Groups:     []fleet.Placement{{Group: fleet.GroupID(len(groups)), Replicas: []string{"added"}}},
		Spacecraft: []fleet.Spacecraft{{Name: "later", LinkPublicKey: fleet.Key{9}}},
	}})
	state, expected := restoreSnapshot(t, survivor), lost.view.Registry
	applyCommand(t, state, Command{OverrideEpoch: fleet.ComputeFirstEpoch(1 << 20), MembershipVersion: state.view.Registry.Version})

	forged, view := state.Clone(), ExtractStationMembership(&expected.Records)
	view.MAC = ComputeStationUpdate(NewView(), lost.GetView(), "gs-1").Recovery.MembershipMAC
	view.Recorded.Gateways = append(slices.Clip(view.Recorded.Gateways), fleet.Gateway{Name: "forged"})
	changeRegistry(t, forged, RegistryChange{Recovery: &RecoveryStep{StationLog: &StationLog{Station: "gs-1", Membership: view}, Revision: RecoveryRevision}})
	if actual := forged.view.Registry.Gateways; !slices.Equal(actual, survivor.view.Registry.Gateways) {
		t.Errorf("a forged membership changed the gateways to %+v", actual)
	}

	reportLog(t, state, "gs-1", lost.GetView())
	reportLog(t, state, "gs-2", outdated)
	actual := state.view.Registry
	if !slices.Equal(actual.Gateways, expected.Gateways) || !reflect.DeepEqual(actual.Groups, expected.Groups) || !reflect.DeepEqual(actual.Spacecraft, expected.Spacecraft) {
		t.Errorf("the registry has %+v, %+v and %+v, expected %+v, %+v and %+v", actual.Gateways, actual.Groups, actual.Spacecraft, expected.Gateways, expected.Groups, expected.Spacecraft)
	}
}
