package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"passvpn/internal/transport"
)

const (
	// After this many ticks without a leader, a follower will vote for another.
	leaderLeaseTicks = 8
	// The first candidate waits this much longer, and each further one as much again.
	candidateSpacingTicks = 2
	maxElectionBackoff    = 6
	// A node whose disk takes longer than this for one batch does not lead.
	maxDiskStall = 2 * time.Second
)

// electionState counts ticks, not time, so a node that wakes from a pause does not suspect a healthy leader.
type electionState struct {
	silentTicks, extraTicks, attemptCount int
	lastLeader, lastTerm                  uint64
}

func (g *group) runTick() {
	g.tickRepairs()
	if g.tickRecovery(); g.node == nil {
		return
	}
	g.tickTransfers()
	g.tickMaintenance()
	status, election := g.node.BasicStatus(), &g.election
	if status.RaftState == raft.StateLeader {
		*election = electionState{lastLeader: g.host.id, lastTerm: status.GetTerm()}
		g.node.Tick()
		return
	}
	if status.GetTerm() != election.lastTerm { // an election is under way, and needs time
		election.lastTerm, election.silentTicks = status.GetTerm(), 0
	}
	if election.silentTicks++; election.silentTicks < leaderLeaseTicks {
		return
	}
	_ = g.node.ForgetLeader() // fails only on a leader
	if election.silentTicks >= leaderLeaseTicks+candidateSpacingTicks*(g.findCandidateRank()+1)+election.extraTicks {
		election.attemptCount = min(election.attemptCount+1, maxElectionBackoff)
		election.silentTicks, election.extraTicks = leaderLeaseTicks/2, g.host.config.Random.IntN(1<<election.attemptCount)
		g.startCampaign()
	}
}

// findCandidateRank returns how many replicas should campaign before this one.
func (g *group) findCandidateRank() (rank int) {
	for _, id := range g.listPlacedIDs() {
		if id == g.host.id {
			break
		}
		if id != g.election.lastLeader {
			rank++
		}
	}
	return rank
}

func (g *group) mayCampaign() bool {
	return slices.Contains(g.storage.Members.Voters, g.host.id) && !g.writtenLast.isBefore(g.recovery.minLog)
}

func (h *Host) mayLead() bool { return !h.isLeaving && h.log.GetStallTime() < maxDiskStall }

func (g *group) startCampaign() {
	// The only voter leads even with a slow disk, and a node without a network has no tick that would retry.
	if g.mayCampaign() && (g.host.mayLead() || len(g.storage.Members.Voters) == 1) {
		_ = g.node.Campaign() // a refusal is retried after the next timeout
		g.host.scheduleFlush()
	}
}

// suspectLeader ends the lease at once. A wrong suspicion is harmless: the other followers refuse the pre-vote.
func (g *group) suspectLeader() {
	g.election.lastTerm, g.election.silentTicks = g.node.BasicStatus().GetTerm(), max(g.election.silentTicks, leaderLeaseTicks)
	_ = g.node.ForgetLeader() // fails only on a leader
}

func (h *Host) handleDisconnect(from transport.Peer) {
	for _, g := range h.listGroups() {
		if g.node != nil && g.election.lastLeader == computeRaftID(from.Name) {
			g.suspectLeader()
		}
	}
}

// admitRaftMessage applies the limits that recovery set, and notes contact with a leader.
func (g *group) admitRaftMessage(from uint64, received *raftMessage) bool {
	switch received.Type {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if received.Type == raftpb.MsgPreVote && received.Term <= g.recovery.maxTerm {
			// After an override, the candidate can learn the new term from nobody else.
			g.sendMessage(from, &message{Raft: &raftMessage{Type: raftpb.MsgPreVoteResp, Term: g.writtenVote.Term, IsRejected: true}})
		}
		return received.Term > g.recovery.maxTerm && !(position{Term: received.LogTerm, Index: received.Index}).isBefore(g.recovery.minLog)
	case raftpb.MsgTimeoutNow:
		return g.mayCampaign() && g.host.mayLead()
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if received.Term < g.writtenVote.Term {
			return true
		}
		g.election = electionState{lastLeader: from, lastTerm: received.Term}
		if received.Type == raftpb.MsgHeartbeat {
			// Raft trusts a heartbeat's commit index to lie within a matching log, which an old disk breaks.
			g.recovery.hasLostEntries = g.recovery.hasLostEntries || received.Commit > g.writtenLast.Index
			if g.writtenLast.Term != received.Term || received.Commit > g.writtenLast.Index {
				received.Commit = 0
			}
		}
		return true
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		return true
	default:
		return false
	}
}
