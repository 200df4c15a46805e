package control

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// maxStationLogBytes keeps a StationLog within the size limit of a station's messages.
	maxStationLogBytes = 256 << 10
	// After an incomplete replay, customer IDs continue from the generation shifted by this many bits.
	customerGenerationShift = 7
	// After an incomplete replay, this many IDs and addresses are skipped, since lost changes may have used them.
	// The address ranges have no room for the generation.
	skippedDeviceCount, skippedSpacecraftCount = 4096, 256
)

// RecoveryStep changes fleet.Recovery. Exactly one field but Revision, KnownVersion and KnownDigest is set. See journal/restore.md.
type RecoveryStep struct {
	// LogKey starts the change log, unless it has started.
	LogKey *fleet.Key `cbor:",omitempty"`
	// StationLog is the report of an awaited station.
	StationLog *StationLog `cbor:",omitempty"`
	// ReviewerTokenHash stops the replay, and admits only that token.
	ReviewerTokenHash string `cbor:",omitempty"`
	// ResumesAccess ends the review, or fleet.SuspensionUnconfirmed.
	ResumesAccess bool `cbor:",omitempty"`
	// EndsOverrideWait resumes access after a restore or a recovery override, although some nodes have not reported.
	EndsOverrideWait bool `cbor:",omitempty"`
	// Revision is RecoveryRevision in a new step. A logged step keeps the effect of its own revision.
	Revision uint8 `cbor:",omitempty"`
	// KnownVersion accompanies StationLog or Gateway. It is the Membership.LastChangeVersion that the submitting gateway had at its start, or a later one.
	KnownVersion uint64 `cbor:",omitempty"`
	// KnownDigest accompanies Gateway. It is the fleet.ChangeID.Digest of KnownVersion, unless the gateway has not stored one.
	KnownDigest string `cbor:",omitempty"`
	// Gateway is an awaited gateway that reports its KnownVersion.
	Gateway string `cbor:",omitempty"`
}

// RecoveryRevision is the latest RecoveryStep.Revision.
const RecoveryRevision = quorumRevision

// From quorumRevision on, access resumes only after a read quorum of stations has reported.
const quorumRevision = 4

// StationLog is a part of the change log that a station has stored.
type StationLog struct {
	Station     string
	Changes     []fleet.SealedChange
	IsTruncated bool
	Membership  *StationMembership `cbor:",omitempty"`
}

// SelectStationLog returns the changes after version. Unless truncated, the result ends with the last change, which shows where log ends.
func SelectStationLog(log []fleet.SealedChange, version uint64) (selected StationLog) {
	byteCount := 0
	for index, sealed := range log {
		if selected.IsTruncated = byteCount >= maxStationLogBytes; selected.IsTruncated {
			break
		}
		if sealed.Version > version || index == len(log)-1 {
			selected.Changes, byteCount = append(selected.Changes, sealed), byteCount+len(sealed.Ciphertext)
		}
	}
	return selected
}

func (s *State) applyRecoveryStep(step RecoveryStep, author string, now fleet.Time) error {
	switch current := s.view.Registry.Recovery; {
	case step.LogKey != nil:
		if current.LogKey == (fleet.Key{}) {
			s.deriveRecovery().LogKey = *step.LogKey
			s.logChange(nil, now)
		}
	case step.EndsOverrideWait:
		s.endReportWait(step, now)
	case step.StationLog != nil && current.Suspension == fleet.SuspensionUnconfirmed:
		s.applyFirstStationLog(step.StationLog, now)
	case step.ResumesAccess && current.Suspension == fleet.SuspensionUnconfirmed:
		s.confirmFirstStart(author, "without the stations", now)
	case step.StationLog != nil && current.ReplayEndVersion != 0:
		s.checkLateStationLog(step)
	case step.StationLog != nil:
		if current.IsAwaited(step.StationLog.Station) && current.Suspension != fleet.SuspensionReseeded {
			s.mergeStationMembership(step.StationLog.Membership)
			s.applyStationLog(step, now)
		}
	case step.Gateway != "":
		if slices.Contains(current.AwaitedGateways, step.Gateway) {
			s.applyGatewayReport(step, now)
		}
	case step.ReviewerTokenHash != "" && (current.Suspension == fleet.SuspensionReplaying || current.Suspension == fleet.SuspensionReview):
		recovery := s.deriveRecovery()
		recovery.Suspension, recovery.AwaitedStations, recovery.ReviewerTokenHash = fleet.SuspensionReview, nil, step.ReviewerTokenHash
		recovery.AwaitedGateways = nil
		s.skipLostCustomerIDs()
		if current.IsOverridden && current.Suspension == fleet.SuspensionReplaying {
			s.finishOverrideReplay()
		} else if step.Revision > 0 && current.Suspension == fleet.SuspensionReplaying {
			s.skipLostIDs()
		}
		s.logChange(nil, now)
		s.addAuditEntry(AuditEntry{Time: now, Author: author, Action: "stop replay", Subject: "changes made after the backup may be missing"})
	case step.ResumesAccess && current.Suspension == fleet.SuspensionReview:
		s.resumeAccess(author, "after a review", now)
	default:
		return fmt.Errorf("%w: this step does not apply in the restore state %q; see passvpn status", ErrConflict, current.Suspension)
	}
	return nil
}

// A spacecraft may know customers that this registry has lost. Their IDs must not match a later customer's.
func (s *State) skipLostCustomerIDs() {
	s.lastIDs.Customer = max(s.lastIDs.Customer, fleet.CustomerID(fleet.GetGeneration(s.view.Registry.Version)<<customerGenerationShift))
}

func (s *State) skipLostIDs() {
	s.lastIDs.Spacecraft += skippedSpacecraftCount
	s.lastIDs.Engineer += skippedDeviceCount
	s.lastIDs.Device += skippedDeviceCount
	s.lastIDs.DeviceAddress = addOffset(findNextDeviceAddress(s.lastIDs, s.view.Registry.Devices), skippedDeviceCount-1)
}

// deriveRecovery starts the next version of the registry, and returns its Recovery for modification.
func (s *State) deriveRecovery() *fleet.Recovery {
	s.view.Registry = new(*s.view.Registry)
	s.view.Registry.Version++
	return &s.view.Registry.Recovery
}

func (s *State) resumeAccess(author, subject string, now fleet.Time) {
	recovery := s.deriveRecovery()
	if recovery.IsOverridden && recovery.Suspension == fleet.SuspensionReview {
		addReviewedVersion(recovery, recovery.ReportedVersion)
		addReviewedChanges(recovery)
	}
	*recovery = fleet.Recovery{
		LogKey: recovery.LogKey, ReviewedVersions: recovery.ReviewedVersions, ReviewedChanges: recovery.ReviewedChanges,
		RestoredAt: recovery.RestoredAt, OverriddenAt: recovery.OverriddenAt, RestoredKeyCounts: recovery.RestoredKeyCounts, HasOmittedGroups: recovery.HasOmittedGroups,
	}
	s.logChange(nil, now)
	s.addAuditEntry(AuditEntry{Time: now, Author: author, Action: "finish restore", Subject: subject})
}

// applyStationLog ignores what is not authentic, so a station can only withhold changes.
func (s *State) applyStationLog(step RecoveryStep, now fleet.Time) {
	log, revision, before := step.StationLog, step.Revision, s.view.Registry
	var partVersion uint64
	for _, sealed := range log.Changes {
		entry, isAuthentic := openChange(before.Recovery.LogKey, sealed)
		if !isAuthentic {
			break
		}
		// An awaited station has received nothing since the seed, so another run of this generation sealed the change.
		if !before.Recovery.IsOverridden && fleet.GetGeneration(entry.Version) >= fleet.GetGeneration(before.Version) {
			s.deriveRecovery().Suspension = fleet.SuspensionReseeded
			return
		}
		partVersion = max(partVersion, entry.Version)
		if entry.PreviousDigest == sha256.Sum256(s.view.Registry.GetLastChange().Ciphertext) && s.replayChange(entry, revision, now) == nil {
			s.appendToLog(sealed)
		}
	}
	hasReplayed, previousVersion := s.view.Registry != before, before.GetLastChange().Version
	// Several gateways submit the same part. A repeated one says nothing of the rest of the log.
	if revision > 0 && log.IsTruncated && partVersion <= previousVersion {
		return
	}
	// A station that has reported changes beyond a gap may now continue the log.
	mustAskAgain := revision > 0 && hasReplayed && before.Recovery.ReportedVersion > previousVersion
	recovery := s.deriveRecovery()
	recovery.ReportedVersion, recovery.AwaitedStations = max(recovery.ReportedVersion, partVersion), nil
	if revision >= quorumRevision && recovery.IsSuspended() && partVersion != 0 && (!log.IsTruncated || !hasReplayed) && !slices.Contains(recovery.ReportedStations, log.Station) {
		recovery.ReportedStations = append(slices.Clip(recovery.ReportedStations), log.Station)
	}
	for _, station := range s.view.Registry.Stations {
		hasReported := station.Name == log.Station && (!log.IsTruncated || !hasReplayed)
		if before.GetStation(station.Name) == nil || (mustAskAgain || before.Recovery.IsAwaited(station.Name)) && !hasReported {
			recovery.AwaitedStations = append(recovery.AwaitedStations, station.Name)
		}
	}
	if recovery.IsOverridden {
		s.checkSkippedChanges(recovery, log, before.Recovery.ReportedVersion)
	}
	s.finishReport(recovery, step, now)
}

func (s *State) applyGatewayReport(step RecoveryStep, now fleet.Time) {
	recovery := s.deriveRecovery()
	recovery.AwaitedGateways = slices.DeleteFunc(slices.Clone(recovery.AwaitedGateways), func(name string) bool { return name == step.Gateway })
	if len(recovery.AwaitedGateways) == 0 {
		recovery.AwaitedGateways = nil // A decoded snapshot has nil.
	}
	if recovery.IsOverridden {
		s.checkKnownVersion(recovery, step.KnownVersion)
	}
	s.finishReport(recovery, step, now)
}

// finishReport adds step.KnownVersion to recovery, which is from deriveRecovery, and resumes access if the replay is complete.
func (s *State) finishReport(recovery *fleet.Recovery, step RecoveryStep, now fleet.Time) {
	s.checkReportedChanges(recovery, step)
	lastVersion := s.view.Registry.GetLastChange().Version
	// The replay stays incomplete without a change that a gateway has seen, and no station has.
	if step.KnownVersion > lastVersion && (recovery.IsOverridden || fleet.GetGeneration(step.KnownVersion) < fleet.GetGeneration(s.view.Registry.Version)) {
		recovery.ReportedVersion = max(recovery.ReportedVersion, step.KnownVersion)
	}
	if len(recovery.AwaitedStations)+len(recovery.AwaitedGateways) == 0 && s.mayResumeAccess(step) {
		subject := "all changes made after the backup are replayed"
		if step.Revision > 0 {
			subject = "all changes that a station has stored are replayed"
		}
		if recovery.IsOverridden {
			s.finishOverrideReplay()
		}
		s.resumeAccess("", subject, now)
	}
}

func (s *State) replayChange(entry loggedChange, revision uint8, now fleet.Time) error {
	if entry.Change != nil && revision > 0 {
		keepCurrentShards(s.view.Registry, entry.Change)
		for index, row := range entry.Change.Add.Spacecraft {
			if shard := s.replayShards[row.Name]; shard != 0 {
				entry.Change.Add.Spacecraft[index].Shard = shard
			}
		}
	}
	if entry.Change == nil {
		s.deriveRecovery()
	} else if err := s.removeContacts(&entry.Change.Remove, revision, now); err != nil {
		return err
	} else {
		previous := s.view.Registry
		s.view.Registry = addOmittedMembers(previous, entry.OmittedMembers)
		if _, err := s.applyRegistryChange(*entry.Change, entry.Time); err != nil {
			s.view.Registry = previous
			return err
		}
		s.recordOmittedGroups(entry.Change)
	}
	s.lastIDs = entry.LastIDs
	return nil
}

// keepCurrentShards replaces the shards that change names for existing records. The log has no added shards, so a replay can allocate others.
func keepCurrentShards(current *fleet.Registry, change *RegistryChange) {
	for index, row := range change.Add.Tombstones {
		if existing := current.GetSpacecraft(row.Key.Spacecraft); existing != nil && row.Shard != 0 {
			change.Add.Tombstones[index].Shard = existing.Shard
		}
	}
	updated := &change.Update
	for index, row := range updated.Spacecraft {
		if existing := current.GetSpacecraft(row.ID); existing != nil {
			updated.Spacecraft[index].Shard = existing.Shard
		}
	}
	for index, row := range updated.Customers {
		if existing := current.GetCustomer(row.ID); existing != nil {
			updated.Customers[index].FormerShards = existing.FormerShards
		}
	}
}

// removeContacts deletes the contacts of removed nodes. The log has no plan changes, so the backup's plan may still have them.
func (s *State) removeContacts(removed *fleet.Records, revision uint8, now fleet.Time) error {
	isRemoved := map[string]bool{}
	for _, row := range removed.Stations {
		isRemoved[row.Name] = true
	}
	for _, row := range removed.Spacecraft {
		if spacecraft := s.view.Registry.GetSpacecraft(row.ID); spacecraft != nil {
			isRemoved[spacecraft.Name] = true
		}
	}
	if len(isRemoved) == 0 {
		return nil
	}
	contacts := slices.DeleteFunc(s.view.Plan.CopyContacts(), func(contact fleet.Contact) bool { return isRemoved[contact.Station] || isRemoved[contact.Spacecraft] })
	horizon := s.view.Plan.GetStatedHorizon()
	if revision < 2 {
		horizon = s.view.Plan.GetHorizon()
	}
	command, _, err := PreparePlanChange(s.view, PlanChange{Contacts: contacts, Horizon: horizon, IsForced: true, Comment: "restore"}, now)
	if err != nil {
		return err
	}
	return s.applyPlanCommand(*command, now)
}
