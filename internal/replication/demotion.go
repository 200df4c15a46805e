package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// A restarted voter of three must hear both others, so with one of them dead, a restart would block the group.
// The leader therefore demotes a dead voter to a learner. Each of the two remaining voters then has every
// commit, and can confirm the other's disk. See journal/voter-demotion.md.
//
// That holds only for the entries after the demotion was applied: entries in flight can still commit
// with the demoted voter. So the leader then commits the same change again, which seals it.

const (
	// defaultDemotionDelay exceeds a restart, and ends before successorTicks, since a new leader counts from 0.
	defaultDemotionDelay = 50 * time.Second
	// earlyDemotionTicks replaces that delay for a voter whose process has ended, and while another voter shuts down.
	earlyDemotionTicks = 40
)

// isSealedPair reports whether there are two voters, and no entry can have committed without both.
func isSealedPair(m raftlog.Members) bool {
	return len(m.Voters) == 2 && len(m.Learners) > 0 && m.FormerVoter == raft.None
}

// findUnsealedLearner returns the member whose demotion is the latest change, or raft.None.
func findUnsealedLearner(m raftlog.Members) uint64 {
	if slices.Contains(m.Learners, m.FormerVoter) {
		return m.FormerVoter
	}
	return raft.None
}

// findSilentVoter returns, on a leader, the only one of three voters that is not responsive, or raft.None.
func (g *group) findSilentVoter() uint64 {
	voters := g.storage.Members.Voters
	silent := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == g.host.id || g.isResponsive(id) })
	if len(voters) != 3 || len(silent) != 1 {
		return raft.None
	}
	return silent[0]
}

// reconcileSilentVoter proposes a demotion or its seal, if one is due. The remaining voters must have every body first.
func (g *group) reconcileSilentVoter() {
	state, delayTicks := &g.maintenance, g.host.countTicks(g.host.config.DemotionDelay)
	if g.isAnyVoterLeaving() || g.isCrashedVoterSilent() {
		delayTicks = min(delayTicks, g.host.countTicks(earlyDemotionTicks*tickInterval))
	}
	member := findUnsealedLearner(g.storage.Members)
	if silent := g.findSilentVoter(); silent != raft.None && min(g.countUnresponsiveTicks(silent), g.election.leadingTicks) >= delayTicks &&
		!slices.ContainsFunc(g.storage.Members.Voters, func(id uint64) bool { return id != silent && !g.hasAllCommits(id) }) {
		member, state.demotedVoter = silent, silent
	}
	if member != raft.None {
		g.proposeChange(raftpb.ConfChangeAddLearnerNode, member)
	}
}

func (g *group) countUnresponsiveTicks(member uint64) int {
	lastTick := g.maintenance.heardAtTick[member]
	if remote := g.host.peers[member]; remote != nil {
		lastTick = min(lastTick, remote.writingAtTick)
	}
	return g.host.tickCount - lastTick
}

// observeDisconnect takes a connection that closes without a preceding silence as a crash or the end of a shutdown. An early demotion
// then costs no availability, because the member cannot vote again before it has heard both other voters.
func (g *group) observeDisconnect(member uint64) {
	if g.isReachable(member) && slices.Contains(g.storage.Members.Voters, member) {
		g.host.peers[member].crashedAtTick = g.host.tickCount
	}
}

// isCrashedVoterSilent ignores the messages that were in flight at the crash.
func (g *group) isCrashedVoterSilent() bool {
	silent := g.host.peers[g.findSilentVoter()]
	return silent != nil && silent.crashedAtTick > 0 && g.maintenance.heardAtTick[silent.id] <= silent.crashedAtTick+unreachableTicks
}

// isPromotable does not wait for a voter that this replica has demoted to catch up: it would be as far behind without the demotion.
// Nor does it while one of two voters shuts down. One that another leader has demoted needs the log, but no bodies. A new or wiped replica needs all.
func (g *group) isPromotable(learner uint64) bool {
	hasReturned := learner != g.maintenance.addedLearner && g.isCaughtUp(learner)
	return g.hasAllCommits(learner) || (hasReturned || learner == g.maintenance.demotedVoter || g.isAnyVoterLeaving()) && g.mayCompletePair(learner)
}

// mayCompletePair reports whether learner could be the third voter.
func (g *group) mayCompletePair(learner uint64) bool {
	return isSealedPair(g.storage.Members) && g.isReachable(learner) && g.host.isWritable(learner) && slices.Contains(g.listPlacedIDs(), learner)
}

func (g *group) isAnyVoterLeaving() bool {
	return g.host.isLeaving || g.host.tickCount < g.maintenance.leavingUntilTick
}

// observeLeavingMember follows each query of a member that shuts down.
func (g *group) observeLeavingMember(member uint64) {
	if slices.Contains(g.storage.Members.Voters, member) {
		g.maintenance.leavingVoter, g.maintenance.leavingUntilTick = member, g.host.tickCount+2*unreachableTicks
	}
}

func (g *group) isLeaving(member uint64) bool {
	return member == g.maintenance.leavingVoter && g.host.tickCount < g.maintenance.leavingUntilTick
}

func (g *group) isDemotionPending() bool {
	return g.findSilentVoter() != raft.None || findUnsealedLearner(g.storage.Members) != raft.None ||
		slices.ContainsFunc(g.storage.Members.Learners, g.mayCompletePair)
}

// CountPendingDemotions returns, after TransferLeadership, the number of groups that have yet to
// demote a silent voter, or to promote one that is back. If this node stops before that, its restart waits for the first, or the group for its restart.
func (h *Host) CountPendingDemotions() (count int) {
	for _, g := range h.groups {
		if g.node == nil || !slices.Contains(g.storage.Members.Voters, h.id) {
			continue
		}
		leader := g.node.BasicStatus().Lead
		if reply := g.recovery.answers[leader]; reply != nil && reply.IsDemotionPending || leader == h.id && g.isDemotionPending() {
			count++
		}
	}
	return count
}
