package control

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// The backup knows gs-1 and gs-2, and three stations are added later. Each station either holds the revocation, or has only the backup's log.
func TestRevocationWithoutMissingHoldersSurvivesARecoveryThatLacksAddedStations(t *testing.T) {
	const stationCount = 5
	survivor := newLoggingState(t)
	lost := restoreSnapshot(t, survivor)
	for index := 3; index <= stationCount; index++ {
		changeRegistry(t, lost, RegistryChange{Add: fleet.Records{Stations: []fleet.Station{{Name: fmt.Sprint("gs-", index)}}}})
	}
	changeRegistry(t, lost, RegistryChange{Remove: fleet.Records{Devices: []fleet.Device{{ID: 1}}}})
	durableCount := 0
	for holderMask := range 1 << stationCount {
		holders := map[string]bool{}
		for index := range stationCount {
			if holderMask>>index&1 != 0 {
				holders[fmt.Sprint("gs-", index+1)] = true
			}
		}
		missingCount := lost.view.Registry.CountWriteQuorum() - len(holders)
		for _, set := range ListFormerStationSets(lost.view.Registry) {
			missingCount = max(missingCount, set.CountMissingHolders(holders))
		}
		if missingCount > 0 {
			continue
		}
		durableCount++
		for _, isOverride := range []bool{false, true} { // In the worst case, every holder is silent.
			state := startRecovery(t, survivor, isOverride)
			for _, name := range []string{"gs-1", "gs-2"} {
				if !holders[name] {
					reportLog(t, state, name, survivor.GetView())
				}
			}
			if changeRegistry(t, state, endReportWait); !state.view.Registry.Recovery.IsSuspended() {
				t.Fatalf("with isOverride %t, access has resumed without the revocation that %v hold", isOverride, holders)
			}
		}
	}
	if durableCount != 6 { // gs-1, gs-2, and gs-3 or gs-4, with or without the others.
		t.Errorf("durableCount is %d, expected 6", durableCount)
	}
}
