package control

import "testing"

func reportLastChange(t *testing.T, state *State, source View) {
	known := ExtractMembership(&source.Registry.Records)
	for _, gateway := range state.view.Registry.Gateways {
		step := RecoveryStep{Gateway: gateway.Name, KnownVersion: known.LastChangeVersion, KnownDigest: known.LastChangeDigest, Revision: RecoveryRevision}
		changeRegistry(t, state, RegistryChange{Recovery: &step})
	}
}

func TestReviewCoversAGatewaysChangeOnlyIfItsDigestIsEqual(t *testing.T) {
	for _, isFromStation := range []bool{false, true} {
		survivor := newLoggingState(t)
		reviewed, unreviewed := loseChange(t, overrideWithoutReports(t, survivor, 1), "beta"), loseChange(t, overrideWithoutReports(t, survivor, 2), "gamma")
		state := overrideWithoutReports(t, survivor, 3)
		if isFromStation {
			reportLog(t, state, "gs-1", reviewed)
		} else {
			reportLastChange(t, state, reviewed)
		}
		requireReview(t, state)
		state = overrideWithoutReports(t, state, 4)
		reportLastChange(t, state, reviewed)
		requireSuspension(t, state, "")
		state = overrideWithoutReports(t, state, 5)
		reportLastChange(t, state, unreviewed)
		requireReview(t, state)
	}
}

func TestReplayCoversAGatewaysChangeOnlyIfItsDigestIsEqual(t *testing.T) {
	survivor := newLoggingState(t)
	replayed, other := loseChange(t, survivor, "beta"), loseChange(t, survivor, "gamma")
	for needsReview, known := range map[bool]View{false: replayed, true: other} {
		for _, isGatewayFirst := range []bool{false, true} {
			state := startOverride(t, survivor, 1)
			if isGatewayFirst {
				reportLastChange(t, state, known)
			}
			reportLog(t, state, "gs-1", replayed)
			reportLog(t, state, "gs-2", replayed)
			if reportLastChange(t, state, known); needsReview {
				requireReview(t, state)
			}
			requireSuspension(t, state, "")
		}
	}
}
