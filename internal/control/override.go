package control

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A recovery override may lose the end of the log. Stations, spacecraft and gateways still know its revisions and IDs.
const (
	// overrideVersionCount leaves room for this many lost changes of the registry and the plan.
	overrideVersionCount  = 1 << 20
	overrideCustomerCount = 1 << (customerGenerationShift - 1)
)

// GetOverrideEpoch returns the highest Command.OverrideEpoch.
func (s *State) GetOverrideEpoch() uint64 { return s.overrideEpoch }

// recordOverride makes every node take the next view for a later one than those that were lost.
// It suspends access until the stations have returned the lost changes, which may include revocations.
// A counted epoch is from an earlier release, whose updates have replaced the logs of the stations.
func (s *State) recordOverride(epoch uint64, now fleet.Time) {
	if epoch <= s.overrideEpoch {
		return
	}
	s.overrideEpoch = epoch
	recovery := s.deriveRecovery()
	s.skipLostVersions()
	switch stations := s.view.Registry.Stations; {
	case fleet.IsClockEpoch(epoch) && !recovery.IsSuspended() && recovery.LogKey != (fleet.Key{}) && len(stations) > 0:
		recovery.Suspension, recovery.IsOverridden, recovery.AwaitedStations, recovery.ReportedVersion = fleet.SuspensionReplaying, true, nil, 0
		recovery.ReplayEndVersion = 0
		for _, station := range stations {
			recovery.AwaitedStations = append(recovery.AwaitedStations, station.Name)
		}
	case recovery.Suspension != fleet.SuspensionReplaying:
		s.skipOverriddenIDs()
		s.logChange(nil, now)
	case !recovery.IsOverridden: // The replay of a restore continues the log from its last entry.
		s.skipOverriddenIDs()
	}
	s.addAuditEntry(AuditEntry{Time: now, Action: "override recovery", Subject: "the latest changes may be missing"})
}

// skipLostVersions continues above every version that a station has reported, which an earlier override may have skipped to.
func (s *State) skipLostVersions() {
	registry := s.view.Registry
	endVersion := fleet.GetBaseVersion(fleet.GetGeneration(registry.Version) + 1)
	if reported := registry.Recovery.ReportedVersion; reported < endVersion {
		registry.Version = max(registry.Version, reported)
	}
	registry.Version += min(overrideVersionCount, (endVersion-registry.Version)/2)
}

func (s *State) skipOverriddenIDs() {
	s.skipLostIDs()
	s.lastIDs.Customer += overrideCustomerCount
}

// finishOverrideReplay skips the IDs only now, because a replayed change must allocate those that it had.
func (s *State) finishOverrideReplay() {
	if registry := s.view.Registry; registry.Recovery.ReportedVersion+overrideVersionCount/2 > registry.Version {
		s.skipLostVersions()
	}
	s.skipOverriddenIDs()
}

// IsOverrideWaiting reports whether access is suspended only because stations have not reported since an override.
func (s *State) IsOverrideWaiting() bool {
	recovery := &s.view.Registry.Recovery
	return recovery.IsOverridden && recovery.Suspension == fleet.SuspensionReplaying && recovery.ReplayEndVersion == 0 &&
		recovery.ReportedVersion <= s.view.Registry.GetLastChange().Version
}

// endOverrideWait leaves the silent stations awaited, so that none carries traffic before checkLateStationLog.
func (s *State) endOverrideWait(now fleet.Time) {
	if !s.IsOverrideWaiting() {
		return
	}
	awaited, endVersion := s.view.Registry.Recovery.AwaitedStations, max(s.view.Registry.GetLastChange().Version, 1)
	s.deriveRecovery()
	s.finishOverrideReplay()
	s.resumeAccess("", "some stations have not returned their changes", now)
	recovery := &s.view.Registry.Recovery
	recovery.IsOverridden, recovery.AwaitedStations, recovery.ReplayEndVersion = true, awaited, endVersion
}

// checkLateStationLog suspends access for a review if log has a lost change, which can no longer be replayed.
func (s *State) checkLateStationLog(log *StationLog) {
	if !s.view.Registry.Recovery.IsAwaited(log.Station) {
		return
	}
	recovery := s.deriveRecovery()
	recovery.AwaitedStations = slices.DeleteFunc(slices.Clone(recovery.AwaitedStations), func(name string) bool { return name == log.Station })
	for _, sealed := range log.Changes {
		if _, isAuthentic := openChange(recovery.LogKey, sealed); isAuthentic && sealed.Version > recovery.ReplayEndVersion {
			recovery.Suspension, recovery.AwaitedStations, recovery.ReportedVersion = fleet.SuspensionReplaying, nil, sealed.Version
		}
	}
}
