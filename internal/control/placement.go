package control

import "passvpn/internal/fleet"

const (
	shardReplicaCount      = 3
	maxControlReplicaCount = 5
)

// BuildPlacement returns the first placement of a cluster: the control group on
// 5 gateways if there are that many, otherwise on up to 3, and shardCount shards
// of up to 3 replicas. Preferred leaders rotate over the gateways, and so do
// their successors, so that the shards of a failed gateway are spread.
func BuildPlacement(gateways []string, shardCount int) []fleet.Placement {
	if len(gateways) == 0 {
		return nil
	}
	replicaCount := min(shardReplicaCount, len(gateways))
	controlCount := replicaCount
	if len(gateways) >= maxControlReplicaCount {
		controlCount = maxControlReplicaCount
	}
	placements := []fleet.Placement{{Group: fleet.ControlGroup, Epoch: 1, Replicas: append([]string(nil), gateways[:controlCount]...)}}
	for index := range shardCount {
		leaderIndex, round := index%len(gateways), index/len(gateways)
		replicas := []string{gateways[leaderIndex]}
		for follower := range replicaCount - 1 {
			distance := 1 + (round+follower)%(len(gateways)-1)
			replicas = append(replicas, gateways[(leaderIndex+distance)%len(gateways)])
		}
		placements = append(placements, fleet.Placement{Group: fleet.GroupID(index + 1), Epoch: 1, Replicas: replicas})
	}
	return placements
}
