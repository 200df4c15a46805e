package control

import (
	"reflect"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func overrideSnapshot(t *testing.T, survivor *State, epochOffset uint64) *State {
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
