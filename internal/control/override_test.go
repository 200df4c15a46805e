package control

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// overrideSnapshot returns a state that awaits only the stations.
func overrideSnapshot(t *testing.T, survivor *State, epochOffset uint64) *State {
	state := startOverride(t, survivor, epochOffset)
	reportGateways(t, state, 0)
	return state
}

func startOverride(t *testing.T, survivor *State, epochOffset uint64) *State {
	state := restoreSnapshot(t, survivor)
	applyCommand(t, state, Command{Time: testNow, OverrideEpoch: fleet.ComputeOverrideEpoch(testNow.ToTime(), 1<<20) + epochOffset})
	requireSuspension(t, state, fleet.SuspensionReplaying)
	return restoreSnapshot(t, state)
}

func TestOverrideReplaysLostRevocationsAndExceedsAnEarlierOverride(t *testing.T) {
	survivor := newLoggingState(t)
	lost := restoreSnapshot(t, survivor)
	changeRegistry(t, lost, RegistryChange{Remove: fleet.Records{Devices: []fleet.Device{{ID: 1}}}, CancelsStreams: true})
	for epoch, name := range []string{"beta", "gamma"} {
		lostID := addCustomer(t, lost, name).Customers[0].ID
		state := overrideSnapshot(t, survivor, uint64(epoch+1))
		reportLog(t, state, "gs-1", survivor.GetView())
		requireSuspension(t, state, fleet.SuspensionReplaying)
		reportLog(t, state, "gs-2", lost.GetView())
		requireSuspension(t, state, "")
		if registry := state.view.Registry; !reflect.DeepEqual(registry.Devices, lost.view.Registry.Devices) || registry.GetCustomer(lostID) == nil {
			t.Errorf("override %d lacks the revocation or customer %d", epoch+1, lostID)
		}
		if actual, expected := state.view.GetRevision(), lost.view.GetRevision()+overrideVersionCount/2; actual < expected {
			t.Errorf("override %d has revision %d, expected at least %d", epoch+1, actual, expected)
		}
		lost = state
	}
}

func TestOverrideAcceptsStationsThatLagBehindTheSurvivor(t *testing.T) {
	survivor := newLoggingState(t)
	outdated := survivor.GetView()
	addCustomer(t, survivor, "beta")
	state := overrideSnapshot(t, survivor, 1)
	reportLog(t, state, "gs-1", outdated)
	reportLog(t, state, "gs-2", NewView())
	requireSuspension(t, state, "")
}

func TestOverrideWithoutAStationEndsAfterAReview(t *testing.T) {
	state := overrideSnapshot(t, newLoggingState(t), 1)
	lastID := state.lastIDs.Device
	changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{ReviewerTokenHash: "hash", Revision: RecoveryRevision}})
	changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{ResumesAccess: true}})
	if requireSuspension(t, state, ""); state.lastIDs.Device != lastID+skippedDeviceCount {
		t.Errorf("the last device ID is %d, expected %d", state.lastIDs.Device, lastID+skippedDeviceCount)
	}
}

func TestLateStationSuspendsAccessOnlyWithALostChange(t *testing.T) {
	survivor := newLoggingState(t)
	lost := restoreSnapshot(t, survivor)
	addCustomer(t, lost, "beta")
	state := overrideSnapshot(t, survivor, 1)
	endWait := RegistryChange{Recovery: &RecoveryStep{EndsOverrideWait: true}}
	changeRegistry(t, state, endWait)
	if recovery := state.view.Registry.Recovery; !recovery.IsAwaited("gs-1") || !recovery.IsAwaited("gs-2") {
		t.Fatalf("the awaited stations are %v, expected gs-1 and gs-2", recovery.AwaitedStations)
	}
	reportLog(t, state, "gs-1", survivor.GetView())
	requireSuspension(t, state, "")
	reportLog(t, state, "gs-2", lost.GetView())
	changeRegistry(t, state, endWait)
	requireSuspension(t, state, fleet.SuspensionReplaying)
	changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{ReviewerTokenHash: "hash", Revision: RecoveryRevision}})
	changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{ResumesAccess: true}})
	requireSuspension(t, state, "")
}

var endOverrideWait = RegistryChange{Recovery: &RecoveryStep{EndsOverrideWait: true}}

func reportGateways(t *testing.T, state *State, knownVersion uint64) {
	for _, gateway := range state.view.Registry.Gateways {
		changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{Gateway: gateway.Name, KnownVersion: knownVersion, Revision: RecoveryRevision}})
	}
}

// requireReview checks that only an operator can resume access.
func requireReview(t *testing.T, state *State) {
	t.Helper()
	changeRegistry(t, state, endOverrideWait)
	requireSuspension(t, state, fleet.SuspensionReplaying)
	changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{ReviewerTokenHash: "hash", Revision: RecoveryRevision}})
	changeRegistry(t, state, RegistryChange{Recovery: &RecoveryStep{ResumesAccess: true}})
	requireSuspension(t, state, "")
}

func TestSecondOverrideDoesNotHideAChangeThatTheFirstHasLost(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		survivor := newLoggingState(t)
		lost := restoreSnapshot(t, survivor)
		addCustomer(t, lost, "beta")
		state := overrideSnapshot(t, survivor, 1)
		changeRegistry(t, state, endOverrideWait)
		if state = overrideSnapshot(t, state, 2); isLate {
			changeRegistry(t, state, endOverrideWait)
		}
		reportLog(t, state, "gs-1", survivor.GetView())
		if isLate {
			requireSuspension(t, state, "")
		}
		reportLog(t, state, "gs-2", lost.GetView())
		requireReview(t, state)
	}
}

func TestOverrideDoesNotHideAChangeThatOnlyAGatewayKnows(t *testing.T) {
	for _, order := range []string{"first", "last", "late", "after another override", "before the log of another override"} {
		for _, isLost := range []bool{false, true} {
			t.Run(fmt.Sprint(order, " ", isLost), func(t *testing.T) {
				survivor := newLoggingState(t)
				known, stationView := restoreSnapshot(t, survivor), survivor.GetView()
				if isLost {
					addCustomer(t, known, "beta")
				}
				if strings.HasSuffix(order, "another override") {
					earlier := startOverride(t, survivor, 1)
					changeRegistry(t, earlier, endOverrideWait)
					if stationView = earlier.GetView(); order == "after another override" {
						survivor = earlier
					}
				}
				state, version := startOverride(t, survivor, 2), known.view.Registry.GetLastChange().Version
				if order == "first" || strings.HasPrefix(order, "before") {
					reportGateways(t, state, version)
				}
				reportLog(t, state, "gs-1", stationView)
				reportLog(t, state, "gs-2", stationView)
				if order == "late" {
					changeRegistry(t, state, endOverrideWait)
					requireSuspension(t, state, "")
				}
				if reportGateways(t, state, version); isLost {
					requireReview(t, state)
				}
				requireSuspension(t, state, "")
			})
		}
	}
}

func TestReviewedChangeNeedsNoReviewAfterAnotherOverride(t *testing.T) {
	state := newLoggingState(t)
	var reviewedVersions []uint64
	for index, name := range []string{"beta", "gamma"} {
		lost := restoreSnapshot(t, state)
		addCustomer(t, lost, name)
		reviewedVersions = append(reviewedVersions, lost.view.Registry.GetLastChange().Version)
		state = startOverride(t, state, uint64(index+1))
		changeRegistry(t, state, endOverrideWait)
		reportGateways(t, state, reviewedVersions[index])
		requireReview(t, state)
	}
	for index, version := range reviewedVersions {
		state = startOverride(t, state, uint64(index+3))
		changeRegistry(t, state, endOverrideWait)
		reportGateways(t, state, version)
		requireSuspension(t, state, "")
	}
}

// loseChange returns the view after a change that survivor lacks.
func loseChange(t *testing.T, survivor *State, customerName string) View {
	lost := restoreSnapshot(t, survivor)
	addCustomer(t, lost, customerName)
	return lost.GetView()
}

func overrideWithoutReports(t *testing.T, survivor *State, epochOffset uint64) *State {
	state := startOverride(t, survivor, epochOffset)
	changeRegistry(t, state, endOverrideWait)
	requireSuspension(t, state, "")
	return state
}

func TestReviewCoversOnlyTheReportedChange(t *testing.T) {
	state := newLoggingState(t)
	firstVersion := loseChange(t, state, "beta").Registry.GetLastChange().Version
	state = overrideWithoutReports(t, state, 1)
	secondVersion := loseChange(t, state, "gamma").Registry.GetLastChange().Version
	for index, version := range []uint64{secondVersion, firstVersion, secondVersion, firstVersion} {
		stationView := state.GetView()
		state = startOverride(t, state, uint64(index+2))
		reportLog(t, state, "gs-1", stationView)
		reportLog(t, state, "gs-2", stationView)
		if reportGateways(t, state, version); index < 2 {
			requireReview(t, state)
		}
		requireSuspension(t, state, "")
	}
}

func TestReviewDoesNotCoverAStationsChangeWithAReusedVersion(t *testing.T) {
	survivor := newLoggingState(t)
	reviewed, unreviewed := loseChange(t, overrideWithoutReports(t, survivor, 1), "beta"), loseChange(t, overrideWithoutReports(t, survivor, 2), "gamma")
	version := reviewed.Registry.GetLastChange().Version
	if actual := unreviewed.Registry.GetLastChange().Version; actual != version {
		t.Fatalf("the second change has version %d, expected %d", actual, version)
	}
	state := startOverride(t, survivor, 3)
	reportGateways(t, state, version)
	requireReview(t, state)
	state = overrideWithoutReports(t, state, 4)
	reportLog(t, state, "gs-1", unreviewed)
	requireReview(t, state)
}

func TestSupersededRevisionIsSkippedOnlyIfHigherInTheSameGeneration(t *testing.T) {
	state := NewState()
	state.view.Registry.Version, state.overrideEpoch = 100, fleet.ComputeFirstEpoch(1<<20)
	for revision, expected := range map[uint64]uint64{99: 100, 100: 100, 500: 500 + overrideVersionCount, fleet.GetBaseVersion(1): 100} {
		if result, err := state.Clone().Apply(Command{SupersededRevision: revision}); err != nil || result.RegistryVersion != expected {
			t.Errorf("SupersededRevision %d gave version %d and error %v, expected %d", revision, result.RegistryVersion, err, expected)
		}
	}
}

func TestOverrideReplaysEachSpacecraftOntoItsShard(t *testing.T) {
	survivor := newLoggingState(t)
	lost, shards := restoreSnapshot(t, survivor), map[string]fleet.GroupID{}
	for index, name := range []string{"before-shard", "after-shard"} {
		added := fleet.Records{Spacecraft: []fleet.Spacecraft{{Name: name, LinkPublicKey: fleet.Key{99, byte(index)}}}}
		if groups := lost.view.Registry.Groups; index == 1 {
			added.Groups = []fleet.Placement{{Group: fleet.GroupID(len(groups)), Replicas: groups[1].Replicas}}
		}
		changeRegistry(t, lost, RegistryChange{Add: added})
	}
	expected, state := lost.view.Registry, restoreSnapshot(t, survivor)
	for _, row := range expected.Spacecraft {
		shards[row.Name] = row.Shard
	}
	applyCommand(t, state, Command{OverrideEpoch: fleet.ComputeFirstEpoch(1 << 20), Membership: new(ExtractMembership(&expected.Records)), SpacecraftShards: shards})
	state = restoreSnapshot(t, state)
	reportLog(t, state, "gs-1", lost.GetView())
	if actual := state.view.Registry; !reflect.DeepEqual(actual.Groups, expected.Groups) || !reflect.DeepEqual(actual.Spacecraft, expected.Spacecraft) {
		t.Errorf("the registry has %+v and %+v, expected %+v and %+v", actual.Groups, actual.Spacecraft, expected.Groups, expected.Spacecraft)
	}
}
