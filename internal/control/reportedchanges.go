package control

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Two overrides from the same state reuse versions, so only a fleet.ChangeID shows whether a reported change is logged or reviewed.

func (s *State) isChangeLogged(id fleet.ChangeID) bool {
	return slices.ContainsFunc(s.view.Registry.ChangeLog, func(logged fleet.SealedChange) bool { return logged.Version == id.Version && logged.ComputeID() == id })
}

// isReportedChangeLost reports whether the change log has continued without the change, and no review has covered it.
func (s *State) isReportedChangeLost(id fleet.ChangeID) bool {
	return s.spansVersion(id.Version) && !s.isChangeLogged(id) && !slices.Contains(s.view.Registry.Recovery.ReviewedChanges, id)
}

// addReportedChange ignores a change that is logged. recovery is from deriveRecovery.
func (s *State) addReportedChange(recovery *fleet.Recovery, id fleet.ChangeID) {
	if !s.isChangeLogged(id) && !slices.Contains(recovery.ReportedChanges, id) {
		recovery.ReportedChanges = append(slices.Clip(recovery.ReportedChanges), id)
	}
}

// checkReportedChanges adds the changes of step to recovery, which is from deriveRecovery, and suspends access for a review of the lost ones.
// It checks earlier reports again, because a replay may have given their version to another change.
func (s *State) checkReportedChanges(recovery *fleet.Recovery, step RecoveryStep) {
	if step.Revision < 3 || !recovery.IsOverridden {
		return
	}
	if step.KnownDigest != "" {
		s.addReportedChange(recovery, fleet.ChangeID{Version: step.KnownVersion, Digest: step.KnownDigest})
	}
	if step.StationLog != nil {
		for _, sealed := range step.StationLog.Changes {
			if _, isAuthentic := openChange(recovery.LogKey, sealed); isAuthentic {
				s.addReportedChange(recovery, sealed.ComputeID())
			}
		}
	}
	for _, id := range recovery.ReportedChanges {
		if s.isReportedChangeLost(id) {
			suspendForReview(recovery, id.Version)
		}
	}
}

// addReviewedChanges follows a review, once recovery.ReviewedVersions is complete.
func addReviewedChanges(recovery *fleet.Recovery) {
	for _, id := range recovery.ReportedChanges {
		if slices.Contains(recovery.ReviewedVersions, id.Version) && !slices.Contains(recovery.ReviewedChanges, id) {
			recovery.ReviewedChanges = append(slices.Clip(recovery.ReviewedChanges), id)
		}
	}
}
