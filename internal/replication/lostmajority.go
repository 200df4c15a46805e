package replication

import "slices"

// hasLostMajority reports whether this replica and enough other voters for a quorum have lost their logs. That quorum may have had
// the only copies of some commits, so this replica must not elect the remaining log without an override.
func (g *group) hasLostMajority() bool {
	newest, hasLeader := g.findNewestLog()
	state, voters := &g.recovery, newest.Members.Voters
	hasLostLog := func(id uint64) bool {
		other := state.answers[id]
		isEmpty := id == g.host.id && g.storage.GetLast().Index == 0 && !g.host.config.IsFirstStart || other != nil && other.Last.Index == 0
		return isEmpty && slices.Contains(voters, id) && !slices.Contains(state.unjoinedIDs, id)
	}
	if hasLeader || state.isOverridden || !bootstrapPosition.IsBefore(newest.Last) || !hasLostLog(g.host.id) {
		return false
	}
	lostCount := 1
	for id, other := range state.answers {
		if getEpoch(other.Term) > getEpoch(newest.Last.Term) { // The override of one replica covers the others.
			return false
		} else if hasLostLog(id) {
			lostCount++
		}
	}
	return 2*lostCount > len(voters)
}
