package replication

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// A group's only voter commits alone, so no peer's answer shows that its disk is current. It reports its commits to a witness
// outside the group, and starts only on a log that has those, and the commits of its learners. See journal/sole-voters.md.
// The same witness knows which shards have had a leader, so that one whose disks are all empty is not created again.

// IsSoleVoter reports whether the committed log of this node's replica of group id names no other voter.
func (h *Host) IsSoleVoter(id fleet.GroupID) bool {
	g := h.groups[id]
	return g != nil && slices.Equal(g.storage.ComputeMembers(g.storage.GetCommit()).Voters, []uint64{h.id})
}

// ListSoleCommits returns the last commit of each shard that this node leads as its only voter.
func (h *Host) ListSoleCommits() map[fleet.GroupID]raftlog.Position {
	commits := map[fleet.GroupID]raftlog.Position{}
	for id, g := range h.groups {
		if id != fleet.ControlGroup && g.leadingTerm != 0 && h.IsSoleVoter(id) {
			commits[id] = g.getCommitPosition()
		}
	}
	return commits
}

// ListCreatedShards returns, for each shard that this node leads with other voters, the position that all its logs have.
func (h *Host) ListCreatedShards() map[fleet.GroupID]raftlog.Position {
	positions := map[fleet.GroupID]raftlog.Position{}
	for id, g := range h.groups {
		if id != fleet.ControlGroup && g.leadingTerm != 0 && !h.IsSoleVoter(id) {
			positions[id] = bootstrapPosition
		}
	}
	return positions
}

// checkCreation reports whether a replica that has found no log of its group may create it, and whether the group is known to have had one.
// An override of one replica covers the others.
func (g *group) checkCreation() (mayCreate, isLost bool) {
	getWitnessed := g.host.config.GetWitnessedCommit
	if getWitnessed == nil || g.id == fleet.ControlGroup || g.recovery.isOverridden {
		return true, false
	}
	witnessed, isKnown := getWitnessed(g.id)
	isLost = witnessed.Index > 0
	for _, other := range g.recovery.answers {
		isLost = isLost && getEpoch(other.Term) <= getEpoch(witnessed.Term) && !bootstrapPosition.IsBefore(other.Last)
	}
	return isKnown && !isLost, isLost
}

// checkSoleCopy reports whether a recovering replica may start, and whether it is known to lack commits that it made alone.
func (g *group) checkSoleCopy() (mayStart, isRolledBack bool) {
	newest, _ := g.findNewestLog()
	own, last := []uint64{g.host.id}, g.storage.GetLast()
	isSoleVoter := slices.Equal(newest.Members.Voters, own) && slices.Equal(newest.LastVoters, own) || newest.Last.Index == 0 && slices.Equal(g.listPlacedIDs(), own)
	switch getWitnessed := g.host.config.GetWitnessedCommit; {
	case !isSoleVoter || getWitnessed == nil:
		return true, false
	case last.Index < newest.Commit:
		return false, true
	case g.id == fleet.ControlGroup: // The stations are its witnesses.
		return true, false
	default:
		witnessed, isKnown := getWitnessed(g.id)
		isRolledBack = isKnown && last.IsBefore(witnessed)
		return isKnown && !isRolledBack, isRolledBack
	}
}
