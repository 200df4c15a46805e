package replication

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// This file trims the Raft log and, on a leader, moves the group toward its placement.

const (
	trimTicks = 100
	// At most this many entries, about 3 MB of memory, are kept for a lagging member or a snapshot transfer.
	maxRetainedEntries = 20_000
	// A member is caught up if it has what was applied between one and two times this many ticks ago.
	catchUpTicks = 4
	// A member that has not answered for this many ticks is unreachable.
	unreachableTicks = 10
	// Leadership returns to the preferred replica once that has been caught up for this many ticks.
	returnTicks = 200
	// An election under load gives all groups of a failed gateway to the follower with the longer logs. If the
	// outage is longer than a restart, leadership moves on to the next replica of the placement, which spreads them.
	successorTicks = 1200
)

type maintenanceState struct {
	// leaderBaseIndex is the last entry that the leader has trimmed. A heartbeat carries it as its Index.
	leaderBaseIndex uint64
	trimIndex       uint64
	// changeIndex is the latest change of the members, or the start of the leadership.
	changeIndex      uint64
	recentIndexes    [2]uint64
	heardAtTick      map[uint64]int
	preferredIndex   int
	preferredTicks   int
	resetRequestTick int
	isChanging       bool
	// Until leavingUntilTick, leavingVoter is known to be shutting down.
	leavingVoter     uint64
	leavingUntilTick int
	// demotedVoter is the member that this replica demoted last, unless it was removed since. addedLearner is the one that it added last.
	demotedVoter, addedLearner uint64
	// isBlocked is IsBlocked of the last heartbeat.
	isBlocked bool
}

func (g *group) getProgress(member uint64) (result tracker.Progress) {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == member {
			result = progress
		}
	})
	return result
}

func (g *group) markHeard(member uint64) {
	if g.maintenance.heardAtTick == nil {
		g.maintenance.heardAtTick = map[uint64]int{}
	}
	g.maintenance.heardAtTick[member] = g.host.tickCount
}

func (g *group) isReachable(member uint64) bool {
	heardAt, wasHeard := g.maintenance.heardAtTick[member]
	return wasHeard && g.host.tickCount-heardAt <= unreachableTicks
}

func (g *group) isCaughtUp(member uint64) bool {
	return member == g.host.id || g.isResponsive(member) && g.getProgress(member).Match >= max(g.maintenance.recentIndexes[0], 1)
}

func (h *Host) tickTrimming() {
	if h.tickCount%h.countTicks(trimTicks*tickInterval) != 0 {
		return
	}
	needsSpace := h.isRetentionTooLarge()
	for _, g := range h.listGroups() {
		if g.node != nil {
			g.trimAppliedEntries(needsSpace)
		}
	}
	if h.isSpaceLow() && h.hasReclaimableSegment() {
		h.reclaimSpace()
	}
}

// trimAppliedEntries drops the entries that were applied before its previous call. Unless needsSpace, it keeps those that a member can use.
func (g *group) trimAppliedEntries(needsSpace bool) {
	index := g.maintenance.trimIndex
	g.maintenance.trimIndex = g.storage.GetAppliedIndex()
	switch {
	case index > g.storage.Base.Index+maxRetainedEntries, needsSpace && len(g.storage.ListFreed()) > 0:
		// Raft announces a newer snapshot.
		for _, to := range slices.Sorted(maps.Keys(g.uploads)) {
			g.abandonUpload(to)
		}
	case slices.ContainsFunc(slices.Collect(maps.Keys(g.uploads)), g.mayCatchUp):
		return
	case g.leadingTerm != 0:
		for _, member := range g.storage.Members.ListAll() {
			if g.isReachable(member) && g.mayCatchUp(member) {
				index = min(index, g.getProgress(member).Match)
			}
		}
	case g.node != nil && g.node.BasicStatus().Lead != raft.None:
		// As the next leader, this replica would otherwise have only a snapshot for a follower that lags by seconds.
		index = min(index, g.maintenance.leaderBaseIndex)
	}
	g.storage.TrimLog(index)
}

func (g *group) mayCatchUp(member uint64) bool {
	return g.host.isWritable(member) || g.isFullMemberRequired(member)
}

func (g *group) tickMaintenance() {
	state := &g.maintenance
	if g.leadingTerm == 0 {
		return
	}
	if g.host.tickCount%catchUpTicks == 0 {
		state.recentIndexes = [2]uint64{state.recentIndexes[1], g.storage.GetAppliedIndex()}
		g.reconcileSilentVoter()
		g.reconcileMembers()
	}
	g.reconcileLeader()
}

func (g *group) proposeChange(kind raftpb.ConfChangeType, member uint64) {
	if g.leadingTerm != 0 && !g.maintenance.isChanging {
		change := &raftpb.ConfChange{Type: &kind, NodeId: &member}
		if remote := g.host.peers[member]; remote != nil {
			change.Context = []byte(remote.name)
		}
		g.maintenance.isChanging = g.node.ProposeConfChange(change) == nil
		g.scheduleFlush()
	}
}

// resetMember makes Raft forget what a member acknowledged, by removing it. The
// placement then brings it back as a learner. If the other voters are no quorum,
// the member is needed for the next election, which also makes Raft forget.
func (g *group) resetMember(member uint64) {
	state, voters := &g.maintenance, g.storage.Members.Voters
	if state.resetRequestTick == 0 || g.host.tickCount-state.resetRequestTick > unreachableTicks {
		state.resetRequestTick = g.host.tickCount
	}
	// A voter that failed together with the member was heard recently, but not since the request.
	reachable := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool {
		return id == member || id != g.host.id && state.heardAtTick[id] <= state.resetRequestTick
	})
	if len(reachable) > len(voters)/2 {
		g.discardAppends(member)
		g.proposeChange(raftpb.ConfChangeRemoveNode, member)
	}
}

// reconcileMembers takes one step: add a learner, promote one that has caught up, and only then remove.
func (g *group) reconcileMembers() {
	placed, current := g.listPlacedIDs(), g.storage.Members
	if !g.host.isPlacementCurrent {
		return
	}
	isComplete := len(placed) > 0
	for _, member := range placed {
		switch {
		case slices.Contains(current.Voters, member):
			continue
		case !slices.Contains(current.Learners, member):
			g.maintenance.demotedVoter, g.maintenance.addedLearner = raft.None, member
			g.proposeChange(raftpb.ConfChangeAddLearnerNode, member)
		case g.isPromotable(member):
			g.proposeChange(raftpb.ConfChangeAddNode, member)
		}
		isComplete = false
	}
	isComplete = isComplete && len(slices.DeleteFunc(slices.Clone(placed), g.hasAllCommits)) <= (len(placed)-1)/2
	for _, member := range current.ListAll() {
		if isComplete && member != g.host.id && !slices.Contains(placed, member) {
			g.proposeChange(raftpb.ConfChangeRemoveNode, member)
		}
	}
}

func (g *group) reconcileLeader() {
	placed := g.listPlacedIDs()
	// A leader reads the bodies that it lacks from its peers, so a complete replica leads if it can.
	isCandidate := func(member uint64) bool {
		return member != g.host.id && slices.Contains(g.storage.Members.Voters, member) && g.isCaughtUp(member) && !g.refusesLeadership[member] &&
			(g.hasAllCommits(member) || !g.mayLead())
	}
	hasAmpleSpace := func(member uint64) bool {
		return isCandidate(member) && g.host.hasFreeSegments(member, ampleSegmentCount)
	}
	isEligible, mustLeave := isCandidate, !g.mayLead() || g.host.isPlacementCurrent && !slices.Contains(placed, g.host.id)
	// Each level at which a member receives the leadership is above the one at which it hands over, so that leadership settles.
	switch isLow := !g.host.hasFreeSegments(g.host.id, lowSegmentCount); {
	case slices.ContainsFunc(placed, hasAmpleSpace), !isLow && !mustLeave:
		isEligible, mustLeave = hasAmpleSpace, mustLeave || isLow || g.storage.Bodies.HasMissing()
	case !mustLeave:
		isEligible = func(member uint64) bool {
			return isCandidate(member) && g.host.hasFreeSegments(member, reservedSegmentCount+1)
		}
		mustLeave = g.host.GetFreeBytes() == 0
	}
	if !mustLeave {
		placed = placed[:min(len(placed), max(slices.Index(placed, g.host.id), 1))]
	}
	state, index := &g.maintenance, slices.IndexFunc(placed, isEligible)
	if state.preferredTicks++; index != state.preferredIndex {
		state.preferredIndex, state.preferredTicks = index, 1
	}
	if index >= 0 && (mustLeave || index == 0 && state.preferredTicks >= returnTicks || state.preferredTicks >= successorTicks) {
		state.preferredTicks = 0
		g.node.TransferLeader(placed[index])
	}
}
