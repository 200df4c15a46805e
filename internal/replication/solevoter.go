package replication

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// A group's only voter commits alone, so no peer's answer shows that its disk is current. It reports its commits to a witness
// outside the group, and starts only on a log that has those, and the commits of its learners. See journal/sole-voters.md.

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
