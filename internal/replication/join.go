package replication

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// A shard's first replicas would wait forever for one that never starts, because a silent replica may hold commits
// that a wiped one has forgotten. So each has the control group record that it joins, before its first vote.
// Two replicas of which one had not joined when this one started have never formed a quorum.

// joinReplicaCount is the size of a group in which any two replicas, and no single one, are a quorum.
const joinReplicaCount = 3

// mayJoin reports whether the control group may have a record of this group's replicas.
func (g *group) mayJoin() bool {
	placement := g.host.placements[g.id]
	return g.host.config.JoinGroups != nil && g.id != fleet.ControlGroup && placement.Epoch == 1 && len(placement.Replicas) == joinReplicaCount
}

// mustJoin reports whether this replica may not vote yet. One with a log has joined in an earlier process.
func (g *group) mustJoin() bool {
	return g.mayJoin() && !g.recovery.hasJoined && g.storage.GetLast().Index == 0
}

func (g *group) hasAnswerOfPlacedPeer() bool {
	return slices.ContainsFunc(g.listPlacedIDs(), func(id uint64) bool { return g.recovery.answers[id] != nil })
}

// isJoinDue waits for a peer, since a replica that joins and restarts can no longer tell that it has never voted.
func (g *group) isJoinDue() bool {
	state := &g.recovery
	if g.node != nil || state.isStarting || state.hasJoined || !g.mayJoin() {
		return false
	}
	return (g.hasAnswerOfPlacedPeer() || state.isOverridden) && (g.mustJoin() || g.host.tickCount >= creationDelayTicks)
}

// tickJoins has one call in progress at a time.
func (h *Host) tickJoins() {
	if h.isJoining {
		return
	}
	var joining []*group
	var ids []fleet.GroupID
	for _, g := range h.listGroups() {
		if g.isJoinDue() {
			joining, ids = append(joining, g), append(ids, g.id)
		}
	}
	if h.isJoining = len(joining) > 0; !h.isJoining {
		return
	}
	h.config.JoinGroups(ids, func(unjoined map[fleet.GroupID][]string, err error) {
		if h.isJoining = false; err != nil {
			return
		}
		for _, g := range joining {
			if !g.isDropped {
				g.finishJoin(unjoined[g.id])
			}
		}
	})
}

// finishJoin ignores a record that this replica's log contradicts, as that of a control group that was seeded again.
func (g *group) finishJoin(unjoined []string) {
	if g.recovery.hasJoined = true; g.storage.GetLast().Index == 0 || !slices.Contains(unjoined, g.host.config.Name) {
		for _, name := range unjoined {
			g.recovery.unjoinedIDs = append(g.recovery.unjoinedIDs, computeRaftID(name))
		}
	}
	g.tryFinishRecovery()
}

// hasNoCommonQuorum reports whether this replica and voter had never been a quorum when this process started.
func (g *group) hasNoCommonQuorum(voter uint64) bool {
	unjoined := g.recovery.unjoinedIDs
	return (slices.Contains(unjoined, voter) || slices.Contains(unjoined, g.host.id)) && g.host.tickCount >= creationDelayTicks && g.hasAnswerOfPlacedPeer()
}
