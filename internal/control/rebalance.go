package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// maxMovingGroupCount limits the replicas that are copied at one time.
	maxMovingGroupCount = 2
	// A shard's load is its planned volume in this window, relative to the mean, plus idleShardLoad.
	loadWindow    = 24 * time.Hour
	idleShardLoad = 0.25
	// A shard moves only between gateways whose loads differ by this many times its own.
	// Any value above 1 makes each move reduce the variance; the rest absorbs plan changes.
	imbalanceFactor = 1.5
	// Daily leader loads may differ by this share, so that no move follows each one made for a pass.
	leaderLoadTolerance = 0.3
)

// GroupMembers is a Raft group's membership as its leader reports it.
type GroupMembers struct {
	Voters, Learners []string
	// Lagging lists the members that are unreachable, catching up or unable to write.
	Lagging []string
	// Reachable has, for each gateway that has reported, those with which it has a direct connection in both directions.
	Reachable map[string][]string `cbor:"-"`
	// CongestedLeader names the leader if its commits wait for its disk, network or processors.
	CongestedLeader string
}

// IsAtPlacement reports whether exactly the given gateways are members, all of them voters.
func (m GroupMembers) IsAtPlacement(replicas []string) bool {
	return len(m.Learners) == 0 && slices.Equal(slices.Sorted(slices.Values(m.Voters)), slices.Sorted(slices.Values(replicas)))
}

// ClusterState is the input of PlanMoves.
type ClusterState struct {
	View View
	Now  fleet.Time
	// Members has no entry for a group without a leader.
	Members map[fleet.GroupID]GroupMembers
	// Live gateways are reachable and can write. Dead ones have not been live for so long that their replicas are rebuilt elsewhere.
	Live, Dead []string
	// Congested gateways have recently been unable to carry their planned load.
	Congested []string
	// StationRoundTrips holds the round trip of each direct connection, by station and then by gateway.
	StationRoundTrips map[string]map[string]time.Duration
	// MayBalancePasses allows changes of leaders for the passes of the next minutes.
	MayBalancePasses bool
}

// Moves is the next step toward the best placement.
type Moves struct {
	Placements []fleet.Placement
	// NewShards add capacity for further spacecraft.
	NewShards []fleet.Placement
	// IsForPasses says that Placements only change leaders for the passes of the next minutes.
	IsForPasses bool
	// IsDeferrable says that the step only balances load, and that a pass of its shard is in progress or imminent.
	IsDeferrable bool
	// IsBalanced says that every group is at its placement, and that no move is left.
	IsBalanced bool
}

type planner struct {
	ClusterState
	registry *fleet.Registry
	// targets are the gateways that may receive replicas.
	targets                 []string
	groupLoad               map[fleet.GroupID]float64
	replicaLoad, leaderLoad map[string]float64
	// A shard is in a pass if it has a contact within twice passWindowStart, and in contact if it has one before passWindowEnd.
	isInPass, isInContact map[fleet.GroupID]bool
	stationRoundTrips     map[fleet.GroupID]map[string]time.Duration
}

// PlanMoves changes at most one replica of each group. Groups leave dead and
// draining gateways first. Only a cluster at rest is balanced by daily load, one group at a time.
func PlanMoves(state ClusterState) Moves {
	p := newPlanner(state)
	if repairs := p.planRepairs(); len(repairs) > 0 {
		return Moves{Placements: repairs}
	}
	if state.MayBalancePasses && p.needsPassBalance() {
		if placements := p.planPassMoves(); len(placements) > 0 {
			return Moves{Placements: placements, IsForPasses: true}
		}
	}
	if state.MayBalancePasses {
		if placements := p.planProximityMoves(); len(placements) > 0 {
			return Moves{Placements: placements, IsForPasses: true}
		}
	}
	if shards := p.planNewShards(); len(shards) > 0 || !p.isAtRest() {
		return Moves{NewShards: shards}
	}
	for _, findMove := range []func(fleet.Placement) ([]string, float64){p.findZoneMove, p.findReplicaMove, p.findLeaderMove} {
		var best Moves
		var bestGain float64
		for _, placement := range p.registry.Groups {
			replicas, gain := findMove(placement)
			if replicas == nil {
				continue
			}
			isInContact := p.isInContact[placement.Group]
			if best.Placements == nil || best.IsDeferrable && !isInContact || best.IsDeferrable == isInContact && gain > bestGain {
				best, bestGain = Moves{Placements: []fleet.Placement{{Group: placement.Group, Replicas: replicas}}, IsDeferrable: isInContact}, gain
			}
		}
		if best.Placements != nil {
			return best
		}
	}
	return Moves{IsBalanced: true}
}

// PlanClockSources returns a placement of the control group with a live majority, which cluster time needs for its start, or nil if it has one or none exists.
func PlanClockSources(state ClusterState) []fleet.Placement {
	return state.followVoters(*state.View.Registry.GetPlacement(fleet.ControlGroup))
}

// PlanPairReductions removes the lost gateway from each placement of two whose group continues with the other alone.
// No move could replace it, because a gateway counts as dead only while the placements have a quorum.
// With that quorum and a replicated control group, a silent learner keeps its place, and so what it has copied.
func PlanPairReductions(state ClusterState) (placements []fleet.Placement) {
	registry := state.View.Registry
	if registry.HasQuorum(state.Live) && len(registry.GetPlacement(fleet.ControlGroup).Replicas) > 1 {
		return nil
	}
	for _, placement := range registry.Groups {
		if len(placement.Replicas) == 2 {
			placements = append(placements, state.followVoters(placement)...)
		}
	}
	return placements
}

// followVoters gives placement a live majority, or returns nil. A group's voters can elect a leader without a majority of its placement:
// during a move, and after a demotion or a recovery override. It drops only silent gateways that do not vote, and adds only live ones that do.
func (s *ClusterState) followVoters(placement fleet.Placement) []fleet.Placement {
	placed, members := placement.Replicas, s.Members[placement.Group]
	replicas := slices.DeleteFunc(slices.Clone(placed), func(name string) bool {
		return !slices.Contains(members.Voters, name) && !slices.Contains(s.Live, name)
	})
	for _, name := range members.Voters {
		if !slices.Contains(replicas, name) && slices.Contains(s.Live, name) {
			replicas = append(replicas, name)
		}
	}
	isTooSmall := len(replicas) < shardReplicaCount && len(placed) >= shardReplicaCount
	if len(members.Voters) == 0 || s.hasLiveMajority(placed) || !s.hasLiveMajority(replicas) || isTooSmall || len(replicas) > maxControlReplicaCount {
		return nil
	}
	return []fleet.Placement{{Group: placement.Group, Replicas: replicas}}
}

func (s *ClusterState) hasLiveMajority(names []string) bool {
	live := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(s.Live, name) })
	return 2*len(live) > len(names)
}

func newPlanner(state ClusterState) *planner {
	p := &planner{
		ClusterState: state, registry: state.View.Registry,
		groupLoad: map[fleet.GroupID]float64{}, replicaLoad: map[string]float64{}, leaderLoad: map[string]float64{},
		isInPass: map[fleet.GroupID]bool{}, isInContact: map[fleet.GroupID]bool{}, stationRoundTrips: computeStationRoundTrips(state),
	}
	for _, gateway := range p.registry.Gateways {
		if !gateway.IsDraining && slices.Contains(state.Live, gateway.Name) {
			p.targets = append(p.targets, gateway.Name)
		}
	}
	shardBits, totalBits := map[fleet.GroupID]float64{}, 0.0
	for _, spacecraft := range p.registry.Spacecraft {
		for _, contact := range state.View.Plan.ListSpacecraftContacts(spacecraft.Name, state.Now, state.Now.Add(loadWindow)) {
			bits := float64(contact.Rates[0].UplinkBPS+contact.Rates[0].DownlinkBPS) * contact.End.Sub(contact.Start).Seconds()
			shardBits[spacecraft.Shard], totalBits = shardBits[spacecraft.Shard]+bits, totalBits+bits
			if delay := contact.Start.Sub(state.Now); delay < passWindowEnd {
				p.isInContact[spacecraft.Shard], p.isInPass[spacecraft.Shard] = true, p.isInPass[spacecraft.Shard] || delay < 2*passWindowStart
			}
		}
	}
	// The last few passes of a plan say little about a day.
	plannedShare := min(state.View.Plan.GetHorizon().Sub(state.Now).Seconds()/loadWindow.Seconds(), 1)
	for _, placement := range p.registry.Groups {
		if placement.Group != fleet.ControlGroup {
			p.groupLoad[placement.Group] = idleShardLoad + plannedShare*shardBits[placement.Group]*float64(p.registry.CountShards())/max(totalBits, 1)
			p.addLoad(placement.Replicas, p.groupLoad[placement.Group])
		}
	}
	return p
}

func (p *planner) addLoad(replicas []string, load float64) {
	p.leaderLoad[replicas[0]] += load
	for _, name := range replicas {
		p.replicaLoad[name] += load
	}
}

func (p *planner) isTarget(name string) bool { return slices.Contains(p.targets, name) }

func (p *planner) isLeaving(name string) bool {
	return p.registry.GetGateway(name).IsDraining || slices.Contains(p.Dead, name)
}

func (p *planner) isAtRest() bool {
	return !slices.ContainsFunc(p.registry.Groups, func(placement fleet.Placement) bool { return !p.isGroupAtRest(placement) })
}

func (p *planner) isGroupAtRest(placement fleet.Placement) bool {
	return p.Members[placement.Group].IsAtPlacement(placement.Replicas) &&
		!slices.ContainsFunc(placement.Replicas, func(name string) bool { return !p.isTarget(name) })
}

// planNewShards adds shards once all are full. A spacecraft never changes its
// shard, so this keeps shards small enough to spread without moving any queue.
func (p *planner) planNewShards() (shards []fleet.Placement) {
	shardCount := p.registry.CountShards()
	spacecraftCounts := make([]int, shardCount+1)
	for index := range p.registry.Spacecraft {
		spacecraftCounts[p.registry.Spacecraft[index].Shard]++
	}
	// A group starts only with all of its replicas, so they must be live.
	replicaCount := min(shardReplicaCount, len(p.registry.Gateways))
	if shardCount == 0 || slices.Min(spacecraftCounts[1:]) < spacecraftPerShard || len(p.targets) < replicaCount {
		return nil
	}
	for group := shardCount + 1; group <= min(shardCount+newShardCount, MaxShardCount); group++ {
		var replicas []string
		for range replicaCount {
			replicas = append(replicas, p.findDestination(replicas, replicas))
		}
		p.addLoad(replicas, 1)
		shards = append(shards, fleet.Placement{Group: fleet.GroupID(group), Replicas: replicas})
	}
	return shards
}

// hasLiveQuorum reports whether a group can commit a move. A voter that cannot write still answers heartbeats, so the group may have a leader.
func (p *planner) hasLiveQuorum(members GroupMembers) bool { return p.hasLiveMajority(members.Voters) }

func (p *planner) planRepairs() (repairs []fleet.Placement) {
	movingCount := 0
	for _, placement := range p.registry.Groups {
		members, hasLeader := p.Members[placement.Group]
		if hasLeader && p.hasLiveQuorum(members) && slices.ContainsFunc(placement.Replicas, func(name string) bool { return p.isTarget(name) && !slices.Contains(members.Voters, name) }) {
			movingCount++
		}
	}
	for _, placement := range p.registry.Groups {
		replicas := placement.Replicas
		if repaired := p.findRepair(placement); repaired != nil && movingCount < maxMovingGroupCount {
			replicas, movingCount = repaired, movingCount+1
		}
		// A group that moves before it has a log cannot start.
		_, hasLeader := p.Members[placement.Group]
		if successors := p.listSuccessors(replicas); p.isLeaving(replicas[0]) && len(successors) > 0 && (hasLeader || placement.Epoch > 1) {
			replicas = moveToFront(replicas, successors[0])
		}
		if !slices.Equal(replicas, placement.Replicas) {
			p.addLoad(placement.Replicas, -p.groupLoad[placement.Group])
			p.addLoad(replicas, p.groupLoad[placement.Group])
			repairs = append(repairs, fleet.Placement{Group: placement.Group, Replicas: replicas})
		}
	}
	return repairs
}

// findRepair replaces, adds or removes one replica, or returns nil.
func (p *planner) findRepair(placement fleet.Placement) []string {
	members, hasLeader := p.Members[placement.Group]
	isMoving := !members.IsAtPlacement(placement.Replicas)
	// While a group moves, only the destination of that move may be replaced.
	leaving := slices.DeleteFunc(slices.Clone(placement.Replicas), func(name string) bool {
		return !p.isLeaving(name) || isMoving && slices.Contains(members.Voters, name)
	})
	hasSilentReplica := slices.ContainsFunc(placement.Replicas, func(name string) bool { return !slices.Contains(p.Live, name) })
	if !hasLeader || len(leaving) == 0 && (isMoving || hasSilentReplica) {
		return nil
	}
	kept := placement.Replicas
	if len(leaving) > 0 {
		unreachableIndex := slices.IndexFunc(leaving, func(name string) bool { return !slices.Contains(p.Live, name) })
		kept = removeName(kept, leaving[max(unreachableIndex, 0)])
	}
	stayingCount := len(slices.DeleteFunc(slices.Clone(p.registry.Gateways), func(gateway fleet.Gateway) bool { return p.isLeaving(gateway.Name) }))
	expectedCount := shardReplicaCount
	if placement.Group == fleet.ControlGroup && stayingCount >= maxControlReplicaCount {
		expectedCount = maxControlReplicaCount
	}
	switch destination := p.findDestination(kept, placement.Replicas); {
	case len(kept) < expectedCount && destination != "":
		return append(slices.Clone(kept), destination)
	case len(kept) >= expectedCount && len(leaving) > 0:
		return kept
	case len(kept) > expectedCount && p.isAtRest():
		return kept[:len(kept)-1]
	}
	return nil
}

// countZonePeers counts the replicas in the zone of gateway name. A gateway without a zone is alone in one.
func (p *planner) countZonePeers(replicas []string, name string) (count int) {
	for _, other := range replicas {
		if zone := p.registry.GetGateway(name).Zone; zone != "" && p.registry.GetGateway(other).Zone == zone {
			count++
		}
	}
	return count
}

// findDestination returns the best target outside excluded for a replica beside kept, or "".
func (p *planner) findDestination(kept, excluded []string) string {
	candidates := slices.DeleteFunc(slices.Clone(p.targets), func(name string) bool { return slices.Contains(excluded, name) })
	if len(candidates) == 0 {
		return ""
	}
	return slices.MinFunc(candidates, func(a, b string) int {
		return cmp.Or(cmp.Compare(p.countZonePeers(kept, a), p.countZonePeers(kept, b)), cmp.Compare(p.replicaLoad[a], p.replicaLoad[b]))
	})
}

// findBestMove returns the accepted move of one replica that has the largest difference in load.
func (p *planner) findBestMove(placement fleet.Placement, isAccepted func(zoneGain int, loadGain float64) bool) (best []string, bestGain float64) {
	for _, source := range placement.Replicas {
		kept := removeName(placement.Replicas, source)
		destination := p.findDestination(kept, placement.Replicas)
		if destination == "" {
			break
		}
		gain := p.replicaLoad[source] - p.replicaLoad[destination]
		if isAccepted(p.countZonePeers(kept, source)-p.countZonePeers(kept, destination), gain) && (best == nil || gain >= bestGain) {
			best, bestGain = slices.Concat(kept, []string{destination}), gain
		}
	}
	return best, bestGain
}

func (p *planner) findZoneMove(placement fleet.Placement) ([]string, float64) {
	return p.findBestMove(placement, func(zoneGain int, _ float64) bool { return zoneGain > 0 })
}

func (p *planner) isImbalanced(group fleet.GroupID, loadDifference float64) bool {
	return group != fleet.ControlGroup && loadDifference > imbalanceFactor*p.groupLoad[group]
}

func (p *planner) findReplicaMove(placement fleet.Placement) ([]string, float64) {
	return p.findBestMove(placement, func(zoneGain int, loadGain float64) bool {
		return zoneGain == 0 && p.isImbalanced(placement.Group, loadGain)
	})
}

// listSuccessors returns the followers that may lead, least loaded first.
func (p *planner) listSuccessors(replicas []string) []string {
	successors := slices.DeleteFunc(slices.Clone(replicas[1:]), func(name string) bool { return !p.isTarget(name) })
	slices.SortStableFunc(successors, func(a, b string) int { return cmp.Compare(p.leaderLoad[a], p.leaderLoad[b]) })
	return successors
}

func (p *planner) findLeaderMove(placement fleet.Placement) ([]string, float64) {
	if p.isInContact[placement.Group] && p.needsPassBalance() { // planPassMoves chooses its leader.
		return nil, 0
	}
	for _, successor := range p.listSuccessors(placement.Replicas) {
		if slices.Contains(p.Congested, successor) || p.isDistant(placement, successor) {
			continue
		}
		if gain := p.leaderLoad[placement.Replicas[0]] - p.leaderLoad[successor]; p.isImbalanced(placement.Group, gain) && gain > leaderLoadTolerance*p.leaderLoad[successor] {
			return moveToFront(placement.Replicas, successor), gain
		}
	}
	return nil, 0
}

func removeName(names []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == removed })
}

func moveToFront(names []string, first string) []string {
	return append([]string{first}, removeName(names, first)...)
}
