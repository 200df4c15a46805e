package control

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A replica in a shard's first placement commits a Join before its first vote. So one without a Join has
// been in no quorum, and the shard need not wait for it. See journal/bugs/old-13.md.

// Join records that a gateway may vote in shards from now on.
type Join struct {
	Gateway string
	Groups  []fleet.GroupID
}

// UnjoinedReplicas has, by shard, the gateways of its first placement that have not joined it. It is immutable.
type UnjoinedReplicas map[fleet.GroupID][]string

// trackJoins starts the records of the shards from firstShard on. It starts none if the control group could lose a Join
// with one disk, or if an override may have lost a shard with the same ID.
func (s *State) trackJoins(firstShard int) {
	groups := s.view.Registry.Groups
	if s.overrideEpoch != 0 || firstShard >= len(groups) || len(groups[fleet.ControlGroup].Replicas) < shardReplicaCount {
		return
	}
	next := UnjoinedReplicas{}
	maps.Copy(next, s.unjoined)
	for _, placement := range groups[firstShard:] {
		if len(placement.Replicas) == shardReplicaCount {
			next[placement.Group] = placement.Replicas
		}
	}
	s.unjoined = next
}

// applyJoin returns the records of join.Groups as they were before. A record is void after
// a move, from which on replicas vote without a Join, and after an override, which may have lost one.
func (s *State) applyJoin(join Join) UnjoinedReplicas {
	previous, next := UnjoinedReplicas{}, maps.Clone(s.unjoined)
	maps.DeleteFunc(next, func(group fleet.GroupID, _ []string) bool {
		return s.overrideEpoch != 0 || s.view.Registry.GetPlacement(group).Epoch != 1
	})
	for _, group := range join.Groups {
		if names := next[group]; names != nil {
			previous[group] = names
			if next[group] = removeName(names, join.Gateway); slices.Equal(names, []string{join.Gateway}) {
				delete(next, group)
			}
		}
	}
	s.unjoined = next
	return previous
}
