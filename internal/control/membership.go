package control

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Membership is the part of the registry from which a starting gateway learns whom it must ask.
type Membership struct {
	// Version is that of the registry.
	Version  uint64            `json:"version"`
	Gateways []fleet.Gateway   `json:"gateways"`
	Groups   []fleet.Placement `json:"groups"`
	// LastChangeVersion is that of the change log's last entry. It is 0 during a restore, which can be repeated with another result.
	LastChangeVersion uint64 `json:"last_change_version,omitempty"`
	// LastChangeDigest is that entry's fleet.ChangeID.Digest.
	LastChangeDigest string `json:"last_change_digest,omitempty"`
}

// GetLastChange returns LastChangeVersion and LastChangeDigest.
func (m Membership) GetLastChange() fleet.ChangeID {
	return fleet.ChangeID{Version: m.LastChangeVersion, Digest: m.LastChangeDigest}
}

// WithLastChange returns m with the LastChangeVersion and LastChangeDigest of id.
func (m Membership) WithLastChange(id fleet.ChangeID) Membership {
	m.LastChangeVersion, m.LastChangeDigest = id.Version, id.Digest
	return m
}

// ExtractMembership returns the Membership of records.
func ExtractMembership(records *fleet.Records) Membership {
	membership := Membership{Version: records.Version, Gateways: records.Gateways, Groups: records.Groups}
	if !records.Recovery.IsSuspended() {
		return membership.WithLastChange(records.GetLastChange().ComputeID())
	}
	return membership
}

// RecordedMembership is what a recovery override takes from a registry that its log may lack.
type RecordedMembership struct {
	Membership
	SpacecraftShards map[string]fleet.GroupID `json:"spacecraft_shards"`
}

// ExtractRecordedMembership returns the RecordedMembership of records.
func ExtractRecordedMembership(records *fleet.Records) RecordedMembership {
	recorded := RecordedMembership{Membership: ExtractMembership(records), SpacecraftShards: map[string]fleet.GroupID{}}
	for _, spacecraft := range records.Spacecraft {
		recorded.SpacecraftShards[spacecraft.Name] = spacecraft.Shard
	}
	return recorded
}

// ListLostRemovals returns the draining gateways without a replica whose removal a recovery override has lost. The replay restores only their tombstones.
// A tombstone from before a restore does not count, because a restore chooses its own gateways.
func ListLostRemovals(state ClusterState) (gateways []fleet.Gateway) {
	registry := state.View.Registry
	for _, gateway := range registry.Gateways {
		mayHoldReplica := func(placement fleet.Placement) bool {
			members, hasLeader := state.Members[placement.Group]
			return !hasLeader || slices.Contains(slices.Concat(placement.Replicas, members.Voters, members.Learners), gateway.Name)
		}
		removedAt := registry.GetTombstone(fleet.TombstoneKey{Gateway: gateway.Name}).RemovedAt
		if gateway.IsDraining && removedAt > registry.Recovery.RestoredAt && !slices.ContainsFunc(registry.Groups, mayHoldReplica) {
			gateways = append(gateways, fleet.Gateway{Name: gateway.Name})
		}
	}
	return gateways
}

// IsOnlyReplica reports whether a group is placed on gateway alone.
func (m Membership) IsOnlyReplica(gateway string) bool {
	return slices.ContainsFunc(m.Groups, func(placement fleet.Placement) bool { return slices.Equal(placement.Replicas, []string{gateway}) })
}

// HasSameMembers compares the generations, the gateways and each group's replicas. It ignores the preferred leaders.
func (m Membership) HasSameMembers(other Membership) bool {
	return fleet.GetGeneration(m.Version) == fleet.GetGeneration(other.Version) && slices.Equal(m.Gateways, other.Gateways) &&
		slices.EqualFunc(m.Groups, other.Groups, func(a, b fleet.Placement) bool {
			return slices.Equal(slices.Sorted(slices.Values(a.Replicas)), slices.Sorted(slices.Values(b.Replicas)))
		})
}

// ApplyMembership returns v with the gateways and placements of membership, if that is later. The revision does not change.
func (v View) ApplyMembership(membership Membership) View {
	if membership.Version > v.Registry.Version {
		records := v.Registry.Records
		records.Gateways, records.Groups = membership.Gateways, membership.Groups
		v.Registry = fleet.NewRegistry(records)
	}
	return v
}

// mergeMembership restores the gateways and the moves of existing groups that an override has lost, since the replicas have moved.
// A gateway that later lacks stays registered as draining, because a log that survived may need its vote.
// An invalid result is discarded. The caller raises the registry's version.
// It restores added shards only with spacecraftShards, since they change what a replay allocates.
func (s *State) mergeMembership(later Membership, spacecraftShards map[string]fleet.GroupID, knownVersion uint64) {
	current := s.view.Registry
	if later.Version <= knownVersion || fleet.GetGeneration(later.Version) != fleet.GetGeneration(current.Version) {
		return
	}
	var change RegistryChange
	for _, gateway := range current.Gateways {
		if !later.HasGateway(gateway.Name) {
			gateway.IsDraining = true
			change.Update.Gateways = append(change.Update.Gateways, gateway)
		}
	}
	for _, gateway := range later.Gateways {
		if current.GetGateway(gateway.Name) == nil {
			change.Add.Gateways = append(change.Add.Gateways, gateway)
		} else {
			change.Update.Gateways = append(change.Update.Gateways, gateway)
		}
	}
	for _, placement := range later.Groups {
		if existing := current.GetPlacement(placement.Group); existing != nil && existing.Epoch < placement.Epoch {
			change.Update.Groups = append(change.Update.Groups, placement)
		} else if existing == nil && len(spacecraftShards) > 0 {
			change.Add.Groups = append(change.Add.Groups, placement)
		}
	}
	records, err := applyToTables(current.Records, &change)
	if err != nil {
		return
	}
	if next := current.DeriveRegistry(records); validateRegistry(current, next) == nil {
		if s.view.Registry = next; len(spacecraftShards) > 0 {
			s.replayShards = spacecraftShards
		}
	}
}

// HasGateway reports whether name is one of m.Gateways.
func (m Membership) HasGateway(name string) bool {
	return slices.ContainsFunc(m.Gateways, func(gateway fleet.Gateway) bool { return gateway.Name == name })
}

// HasOnlyPeers reports whether b is for a gateway that joins a cluster. It has no account, and so must not start one.
func (b *Bootstrap) HasOnlyPeers() bool { return len(b.Records.Engineers) == 0 }
