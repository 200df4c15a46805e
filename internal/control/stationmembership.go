package control

import (
	"cmp"
	"crypto/hmac"
	"encoding/json"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// StationMembership is the membership in a station's view. The change log has no gateways or placements, so an override takes them from here.
type StationMembership struct {
	Recorded RecordedMembership
	MAC      fleet.Key
}

// ExtractStationMembership returns the StationMembership of a station's view.
func ExtractStationMembership(records *fleet.Records) *StationMembership {
	return &StationMembership{ExtractRecordedMembership(records), records.Recovery.MembershipMAC}
}

// computeMembershipMAC does not depend on the order of the tables, which an update does not preserve.
func computeMembershipMAC(key fleet.Key, recorded RecordedMembership) fleet.Key {
	recorded.Membership = Membership{
		Version:  recorded.Version,
		Gateways: slices.SortedFunc(slices.Values(recorded.Gateways), func(a, b fleet.Gateway) int { return cmp.Compare(a.Name, b.Name) }),
		Groups:   slices.SortedFunc(slices.Values(recorded.Groups), func(a, b fleet.Placement) int { return cmp.Compare(a.Group, b.Group) }),
	}
	encoded, _ := json.Marshal(recorded) // No field has a type that fails.
	return fleet.Key(computeMAC(key, "membership", encoded))
}

// mergeStationMembership precedes the replay of the station's changes, which may add spacecraft to its shards.
func (s *State) mergeStationMembership(reported *StationMembership) {
	recovery := s.view.Registry.Recovery
	if reported == nil || recovery.MembershipVersion == 0 || reported.Recorded.Version <= recovery.MembershipVersion {
		return
	}
	if expected := computeMembershipMAC(recovery.LogKey, reported.Recorded); hmac.Equal(expected[:], reported.MAC[:]) {
		s.mergeMembership(reported.Recorded.Membership, reported.Recorded.SpacecraftShards, recovery.MembershipVersion)
		s.deriveRecovery().MembershipVersion = reported.Recorded.Version
	}
}
