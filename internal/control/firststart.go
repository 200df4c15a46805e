package control

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Gateways that are reinstalled from the file of `cluster init` equal those of a new cluster, and would accept credentials that have been revoked.
// Only the stations and the operator know the difference. See journal/bugs/0.4-limit-8.md.

// NewClusterTime is how long `cluster init` stands for the operator's word that the cluster has never run.
const NewClusterTime = time.Hour

// RequireConfirmation suspends access in the first seed of a cluster, unless its file is unused, and was created at createdAt, within NewClusterTime of now.
func (s *Seed) RequireConfirmation(createdAt, now time.Time, isUsed bool) {
	if recovery := &s.Records.Recovery; !recovery.IsSuspended() && (isUsed || now.Sub(createdAt).Abs() > NewClusterTime) {
		recovery.Suspension, recovery.AwaitedStations = fleet.SuspensionUnconfirmed, nil
		for _, station := range s.Records.Stations {
			recovery.AwaitedStations = append(recovery.AwaitedStations, station.Name)
		}
	}
}

// CountMissingConfirmations returns how many more stations must report that they have no change of an earlier start.
func CountMissingConfirmations(registry *fleet.Registry) int {
	return fleet.CountReadQuorum(len(registry.Stations)) - (len(registry.Stations) - len(registry.Recovery.AwaitedStations))
}

// applyFirstStationLog counts a station on an empty disk too, since each station of a new cluster has one.
func (s *State) applyFirstStationLog(log *StationLog, now fleet.Time) {
	if !s.view.Registry.Recovery.IsAwaited(log.Station) {
		return
	}
	recovery := s.deriveRecovery()
	if slices.ContainsFunc(log.Changes, func(sealed fleet.SealedChange) bool {
		_, isAuthentic := openChange(recovery.LogKey, sealed)
		return isAuthentic
	}) {
		recovery.Suspension = fleet.SuspensionReseeded
		return
	}
	if recovery.AwaitedStations = removeName(recovery.AwaitedStations, log.Station); len(recovery.AwaitedStations) == 0 {
		recovery.AwaitedStations = nil // A decoded snapshot has nil.
	}
	if CountMissingConfirmations(s.view.Registry) <= 0 {
		s.confirmFirstStart("", "the stations know of no earlier one", now)
	}
}

// confirmFirstStart leaves the silent stations awaited, so that each can still show an earlier start.
func (s *State) confirmFirstStart(author, subject string, now fleet.Time) {
	s.deriveRecovery().Suspension = ""
	s.logChange(nil, now)
	s.addAuditEntry(AuditEntry{Time: now, Author: author, Action: "confirm first start", Subject: subject})
}
