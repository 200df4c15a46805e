package fleet

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
)

// SealedChange is one change of the registry, encrypted and authenticated with Recovery.LogKey.
// Stations store these, so that a restore can replay the changes made after its backup.
type SealedChange struct {
	// Version is the registry version that the change created.
	Version    uint64 `json:"version"`
	Ciphertext []byte `json:"ciphertext"`
}

// ChangeID identifies a SealedChange.
type ChangeID struct {
	Version uint64 `json:"version"`
	// Digest is the first 8 bytes of the ciphertext's SHA-256, in hexadecimal.
	Digest string `json:"digest"`
}

// ComputeID returns the change's ID, which is the zero value for the zero change.
func (c SealedChange) ComputeID() ChangeID {
	if c.Version == 0 {
		return ChangeID{}
	}
	digest := sha256.Sum256(c.Ciphertext)
	return ChangeID{c.Version, hex.EncodeToString(digest[:8])}
}

// Suspension is a reason why the registry may hold a revoked credential. The zero value is none.
type Suspension string

// The suspensions.
const (
	// SuspensionReplaying lasts from a restore or a recovery override until the stations have returned the later changes.
	SuspensionReplaying Suspension = "restore_replaying"
	// SuspensionReview lasts from an operator's stop of the replay until that operator resumes access.
	SuspensionReview Suspension = "restore_review"
	// SuspensionReseeded means that the cluster started from a bootstrap file that had been used before.
	SuspensionReseeded Suspension = "restore_required"
	// SuspensionUnconfirmed lasts from a first start with an old bootstrap file until the stations or an operator confirm that it is the first.
	SuspensionUnconfirmed Suspension = "first_start_unconfirmed"
)

// Recovery is the state that keeps a restore or a reinstallation from undoing changes. See journal/restore.md.
type Recovery struct {
	// LogKey seals the change log. While it is zero, no change is logged.
	LogKey     Key        `json:"log_key,omitzero"`
	Suspension Suspension `json:"suspension,omitempty"`
	// AwaitedStations have not reported their change log since the seed, and get no update or traffic until they do.
	AwaitedStations []string `json:"awaited_stations,omitempty"`
	// ReportedStations have returned an authentic change since the restore or the override. A station on an empty disk has not.
	ReportedStations []string `json:"reported_stations,omitempty"`
	// MembershipVersion is, during the replay of an override, the registry version that the gateways and placements are from.
	MembershipVersion uint64 `json:"membership_version,omitempty"`
	// MembershipMAC is set only in a station's view. It authenticates that view's gateways, placements and shards.
	MembershipMAC Key `json:"membership_mac,omitzero"`
	// ReportedVersion is that of the latest authentic change that a station or a gateway has reported.
	ReportedVersion uint64 `json:"reported_version,omitempty"`
	// ReviewerTokenHash identifies the only token that works during SuspensionReview.
	ReviewerTokenHash string `json:"reviewer_token_hash,omitempty"`
	// IsOverridden says that Suspension and AwaitedStations follow a recovery override, or a restore that has resumed without some nodes.
	IsOverridden bool `json:"is_overridden,omitempty"`
	// ReplayEndVersion, unless 0, says that an override can replay no more changes. While access is resumed, it is that of the last change before.
	ReplayEndVersion uint64 `json:"replay_end_version,omitempty"`
	// ReviewedVersions are those of the lost changes that a review after an override has covered, or that the current suspension's review will cover.
	ReviewedVersions []uint64 `json:"reviewed_versions,omitempty"`
	// ReportedChanges were missing from the log when a node reported them after an override. ReviewedChanges are those that a review has covered.
	ReportedChanges []ChangeID `json:"reported_changes,omitempty"`
	ReviewedChanges []ChangeID `json:"reviewed_changes,omitempty"`
	// RestoredAt is the time of the latest restore, or 0.
	RestoredAt Time `json:"restored_at,omitempty"`
	// OverriddenAt is the time of the latest recovery override of the control group, or 0.
	OverriddenAt Time `json:"overridden_at,omitempty"`
	// RestoredKeyCounts has the number of idempotency keys and jobs that each shard must restore before it serves.
	RestoredKeyCounts map[GroupID]int `json:"restored_key_counts,omitempty"`
	// AwaitedGateways have not reported the last change in their generation_file since the restore or the override.
	AwaitedGateways []string `json:"awaited_gateways,omitempty"`
	// HasOmittedGroups says that the change log has omitted groups of a sign-in, and so must have the members of a group that gets its first grant.
	HasOmittedGroups bool `json:"has_omitted_groups,omitempty"`
}

// IsSuspended reports whether credentials must be refused.
func (r *Recovery) IsSuspended() bool { return r.Suspension != "" }

// IsAwaited reports whether station is one of AwaitedStations.
func (r *Recovery) IsAwaited(station string) bool { return slices.Contains(r.AwaitedStations, station) }

// GetLastChange returns the latest entry of the change log, or the zero value.
func (r *Records) GetLastChange() SealedChange {
	if len(r.ChangeLog) == 0 {
		return SealedChange{}
	}
	return r.ChangeLog[len(r.ChangeLog)-1]
}

// CountWriteQuorum returns the number of stations that must store a change for it to outlive a restore or an override.
func (r *Records) CountWriteQuorum() int { return len(r.Stations)/2 + 1 }

// CountReadQuorum returns how many of stationCount stations intersect every write quorum.
func CountReadQuorum(stationCount int) int { return stationCount - stationCount/2 }

// StationWait is why a restarted sole voter does not serve yet.
type StationWait struct {
	// LaterStations have reported a revision or a traffic mark that its disk lacks. SilentStations have reported none, or an empty disk.
	LaterStations, SilentStations []string
	// MissingCount is how many more reports a read quorum needs.
	MissingCount int
}

// CountMissingReports returns how many more stations must report before the reports intersect every write quorum.
func (r *Registry) CountMissingReports() int {
	count := CountReadQuorum(len(r.Stations))
	for _, name := range r.Recovery.ReportedStations {
		if r.GetStation(name) != nil {
			count--
		}
	}
	return max(count, 0)
}
