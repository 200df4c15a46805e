package control

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// StationSet is the stations of an earlier registry. A recovery from that registry waits only for a read quorum of them.
type StationSet struct {
	// remaining has those that are still registered. A removed station is assumed to be stopped.
	remaining  []string
	totalCount int
}

// CountMissingHolders returns how many more of the stations must store a change before each of their read quorums has a holder.
func (s StationSet) CountMissingHolders(holders map[string]bool) int {
	count := 1 - fleet.CountReadQuorum(s.totalCount)
	for _, name := range s.remaining {
		if !holders[name] {
			count++
		}
	}
	return max(count, 0)
}

// ListFormerStationSets returns the set before each addition of stations in the change log, unless it was empty. It decrypts the whole log.
func ListFormerStationSets(registry *fleet.Registry) (sets []StationSet) {
	remaining, totalCount := map[string]bool{}, len(registry.Stations)
	for _, station := range registry.Stations {
		remaining[station.Name] = true
	}
	for _, sealed := range slices.Backward(registry.ChangeLog) {
		entry, isAuthentic := openChange(registry.Recovery.LogKey, sealed)
		if !isAuthentic || entry.Change == nil {
			continue
		}
		added := entry.Change.Add.Stations
		for _, station := range added {
			delete(remaining, station.Name)
		}
		if totalCount += len(entry.Change.Remove.Stations) - len(added); len(added) > 0 && totalCount > 0 {
			sets = append(sets, StationSet{slices.Collect(maps.Keys(remaining)), totalCount})
		}
	}
	return sets
}
