package control

import (
	"bytes"
	"cmp"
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
// It suspends access until the stations have returned the lost changes, which may include revocations, and the gateways have reported their last one.
// A counted epoch is from an earlier release, whose updates have replaced the logs of the stations.
func (s *State) recordOverride(command Command) {
	epoch, now := command.OverrideEpoch, command.Time
	if epoch <= s.overrideEpoch {
		return
	}
	if s.overrideEpoch = epoch; command.Membership != nil {
		s.mergeMembership(*command.Membership, command.SpacecraftShards, s.view.Registry.Version)
	}
	recovery := s.deriveRecovery()
	s.skipLostVersions()
	overriddenAt := cmp.Or(now, s.view.Registry.ConvertFromUTC(fleet.ComputeOverrideTime(epoch))) // The survivors may be too few to set the cluster's clock.
	recovery.OverriddenAt = max(recovery.OverriddenAt, overriddenAt)
	s.acceptLostMarks(overriddenAt)
	switch {
	case fleet.IsClockEpoch(epoch) && !recovery.IsSuspended() && recovery.LogKey != (fleet.Key{}):
		recovery.Suspension, recovery.IsOverridden, recovery.AwaitedStations, recovery.ReportedVersion = fleet.SuspensionReplaying, true, nil, 0
		recovery.ReplayEndVersion, recovery.AwaitedGateways, recovery.ReportedStations, recovery.MembershipVersion = 0, nil, nil, command.MembershipVersion
		for _, station := range s.view.Registry.Stations {
			recovery.AwaitedStations = append(recovery.AwaitedStations, station.Name)
		}
		for _, gateway := range s.view.Registry.Gateways {
			recovery.AwaitedGateways = append(recovery.AwaitedGateways, gateway.Name)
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
func (s *State) skipLostVersions() { s.skipVersionsAbove(s.view.Registry.Recovery.ReportedVersion) }

// skipVersionsAbove modifies the current registry, which the same command must have created. It ignores a lostVersion of a later generation.
func (s *State) skipVersionsAbove(lostVersion uint64) {
	registry := s.view.Registry
	endVersion := fleet.GetBaseVersion(fleet.GetGeneration(registry.Version) + 1)
	if lostVersion < endVersion {
		registry.Version = max(registry.Version, lostVersion)
	}
	registry.Version += min(overrideVersionCount, (endVersion-registry.Version)/2)
}

// CanSkipRevision reports whether revision is above that of s, in the same generation, after an override.
// The survivor of an override may lack an earlier one, whose views have then skipped as many versions.
func (s *State) CanSkipRevision(revision uint64) bool {
	return fleet.IsClockEpoch(s.overrideEpoch) && revision > s.view.GetRevision() &&
		fleet.GetGeneration(revision-s.view.Plan.GetVersion()) == fleet.GetGeneration(s.view.Registry.Version)
}

// LimitStationRevision bounds the revision that a station reports, which is not trusted, by the last change of its log.
// It returns 0 unless that change is authentic and missing from this log, as one of a superseded override is.
func (s *State) LimitStationRevision(revision uint64, last fleet.SealedChange) uint64 {
	registry := s.view.Registry
	entry, isAuthentic := openChange(registry.Recovery.LogKey, last)
	if !isAuthentic || entry.Version <= registry.GetLastChange().Version && !s.isChangeSkipped(last) {
		return 0
	}
	return min(revision, entry.Version+s.view.Plan.GetVersion()+overrideVersionCount)
}

// skipSupersededRevision makes the nodes that hold a view of revision accept the committed one.
func (s *State) skipSupersededRevision(revision uint64) {
	if s.CanSkipRevision(revision) {
		s.deriveRecovery()
		s.skipVersionsAbove(revision - s.view.Plan.GetVersion())
	}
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

// isReplayComplete reports whether the log has every change that a node has reported since the restore or the override.
func (s *State) isReplayComplete() bool {
	recovery, lastVersion := &s.view.Registry.Recovery, s.view.Registry.GetLastChange().Version
	if recovery.Suspension != fleet.SuspensionReplaying {
		return false
	}
	if recovery.IsOverridden { // The stations may lag behind the log that has survived.
		return recovery.ReplayEndVersion == 0 && recovery.ReportedVersion <= lastVersion
	}
	return recovery.ReportedVersion != 0 && recovery.ReportedVersion == lastVersion
}

// CanResumeAccess reports whether a read quorum of stations has reported, and all reported changes are replayed.
func (s *State) CanResumeAccess() bool {
	return s.isReplayComplete() && s.view.Registry.CountMissingReports() == 0
}

// endReportWait leaves the silent stations awaited, so that none carries traffic before checkLateStationLog, and the silent gateways too.
// A restore then continues as an override does.
func (s *State) endReportWait(step RecoveryStep, now fleet.Time) {
	if !s.mayResumeAccess(step) {
		return
	}
	before, endVersion := s.view.Registry.Recovery, max(s.view.Registry.GetLastChange().Version, 1)
	subject := "some stations have not returned their changes"
	if len(before.AwaitedStations) == 0 {
		subject = "all changes that a station has stored are replayed; some gateways have not reported"
	}
	if s.deriveRecovery(); before.IsOverridden {
		s.finishOverrideReplay()
	} else if len(before.AwaitedStations) > 0 {
		s.skipLostCustomerIDs()
		s.skipLostIDs()
	}
	s.resumeAccess("", subject, now)
	recovery := &s.view.Registry.Recovery
	recovery.IsOverridden, recovery.AwaitedStations, recovery.AwaitedGateways, recovery.ReplayEndVersion = true, before.AwaitedStations, before.AwaitedGateways, endVersion
}

func (s *State) mayResumeAccess(step RecoveryStep) bool {
	return s.CanResumeAccess() || step.Revision < quorumRevision && s.isReplayComplete()
}

// checkLateStationLog suspends access for a review if step.StationLog has a lost change, which can no longer be replayed.
func (s *State) checkLateStationLog(step RecoveryStep) {
	log := step.StationLog
	if !s.view.Registry.Recovery.IsAwaited(log.Station) {
		return
	}
	recovery := s.deriveRecovery()
	recovery.AwaitedStations = slices.DeleteFunc(slices.Clone(recovery.AwaitedStations), func(name string) bool { return name == log.Station })
	for _, sealed := range log.Changes {
		if _, isAuthentic := openChange(recovery.LogKey, sealed); isAuthentic && (sealed.Version > recovery.ReplayEndVersion || s.isChangeSkipped(sealed)) {
			suspendForReview(recovery, sealed.Version)
		}
	}
	s.checkReportedChanges(recovery, step)
}

// checkSkippedChanges suspends access for a review if the change log has continued without a change of log, or without
// that of reportedVersion. An earlier override does so. recovery is from deriveRecovery.
func (s *State) checkSkippedChanges(recovery *fleet.Recovery, log *StationLog, reportedVersion uint64) {
	if s.isChangeSkipped(fleet.SealedChange{Version: reportedVersion}) {
		suspendForReview(recovery, reportedVersion)
	}
	for _, sealed := range log.Changes {
		if _, isAuthentic := openChange(recovery.LogKey, sealed); isAuthentic && s.isChangeSkipped(sealed) {
			suspendForReview(recovery, sealed.Version)
		}
	}
}

// checkKnownVersion does the same for a gateway's report. Before access resumes, a station may still return a later change.
func (s *State) checkKnownVersion(recovery *fleet.Recovery, version uint64) {
	if s.isChangeSkipped(fleet.SealedChange{Version: version}) || recovery.ReplayEndVersion != 0 && version > s.view.Registry.GetLastChange().Version {
		suspendForReview(recovery, version)
	}
}

// isChangeSkipped reports whether the change log spans the version of sealed without having it. sealed may lack its Ciphertext.
// A reviewed version then counts as present. It does not identify a Ciphertext, because two overrides from the same state reuse versions.
func (s *State) isChangeSkipped(sealed fleet.SealedChange) bool {
	if sealed.Ciphertext == nil && slices.Contains(s.view.Registry.Recovery.ReviewedVersions, sealed.Version) {
		return false
	}
	return s.spansVersion(sealed.Version) &&
		!slices.ContainsFunc(s.view.Registry.ChangeLog, func(logged fleet.SealedChange) bool {
			return logged.Version == sealed.Version && (sealed.Ciphertext == nil || bytes.Equal(logged.Ciphertext, sealed.Ciphertext))
		})
}

func (s *State) spansVersion(version uint64) bool {
	log := s.view.Registry.ChangeLog
	return len(log) > 0 && log[0].Version <= version && version <= log[len(log)-1].Version
}

// suspendForReview leaves a suspension that no report and no timeout ends.
func suspendForReview(recovery *fleet.Recovery, lostVersion uint64) {
	recovery.Suspension, recovery.AwaitedStations, recovery.AwaitedGateways = fleet.SuspensionReplaying, nil, nil
	recovery.ReportedVersion, recovery.ReplayEndVersion = max(recovery.ReportedVersion, lostVersion), max(recovery.ReplayEndVersion, 1)
	addReviewedVersion(recovery, lostVersion)
}

func addReviewedVersion(recovery *fleet.Recovery, version uint64) {
	if version != 0 && !slices.Contains(recovery.ReviewedVersions, version) {
		recovery.ReviewedVersions = append(slices.Clip(recovery.ReviewedVersions), version)
	}
}
