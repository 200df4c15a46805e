package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

const (
	// After this many ticks without a leader, a follower will vote for another.
	leaderLeaseTicks = 8
	// The first candidate waits this much longer, and each further one as much again.
	candidateSpacingTicks = 2
	maxElectionBackoff    = 6
	// A node whose disk takes longer than this for one batch of writes or reads does not lead.
	maxDiskStall = 2 * time.Second
)

// electionState counts ticks, not time, so a node that wakes from a pause does not suspect a healthy leader.
type electionState struct {
	silentTicks, extraTicks, attemptCount int
	lastLeader, lastTerm                  uint64
	// allowedTicks are those of Config.GetSilenceAllowance, which silentTicks does not count.
	allowedTicks int
	// leadingTicks and isIsolated are set on a leader only.
	leadingTicks int
	isIsolated   bool
}

func (g *group) runTick() {
	g.tickRepairs()
	g.tickBackfill()
	if g.tickRecovery(); g.node == nil {
		return
	}
	g.updateWitness()
	g.tickRelay()
	g.tickTransfers()
	g.tickMaintenance()
	status, election := g.node.BasicStatus(), &g.election
	if status.RaftState == raft.StateLeader {
		*election = electionState{lastLeader: g.host.id, lastTerm: status.GetTerm(), leadingTicks: election.leadingTicks + 1}
		election.isIsolated = election.leadingTicks > leaderLeaseTicks && !g.hasHeardQuorum()
		// Skipping the first tick puts all groups in phase, so that their heartbeats share envelopes.
		if election.leadingTicks > 1 || g.host.tickCount%heartbeatTicks == 0 {
			g.node.Tick()
		}
		return
	}
	election.leadingTicks, election.isIsolated = 0, false
	if status.GetTerm() != election.lastTerm { // an election is under way, and needs time
		election.lastTerm, election.silentTicks = status.GetTerm(), 0
	}
	if status.Lead != raft.None && election.silentTicks < leaderLeaseTicks && election.allowedTicks < g.host.countAllowedTicks() {
		election.allowedTicks++
		return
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

// hearsLeader reports whether this replica follows another, and has heard it within a heartbeat.
func (g *group) hearsLeader() bool {
	election := &g.election
	return election.lastLeader != raft.None && election.lastLeader != g.host.id && election.silentTicks+election.allowedTicks <= heartbeatTicks
}

func (h *Host) countAllowedTicks() int {
	if h.config.GetSilenceAllowance == nil {
		return 0
	}
	return int(h.config.GetSilenceAllowance() / tickInterval)
}

func (g *group) hasHeardQuorum() bool {
	heardCount := 0
	for _, voter := range g.storage.Members.Voters {
		if heardAt, wasHeard := g.maintenance.heardAtTick[voter]; voter == g.host.id || wasHeard && g.host.tickCount-heardAt <= leaderLeaseTicks+g.host.countAllowedTicks() {
			heardCount++
		}
	}
	return 2*heardCount > len(g.storage.Members.Voters)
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
	return slices.Contains(g.storage.Members.Voters, g.host.id) && !g.writtenLast.IsBefore(g.recovery.minLog)
}

func (g *group) mayLead() bool {
	isStalled := g.host.config.IsMachineStalled
	return !g.host.isLeaving && !g.host.isDiskStalled() && (isStalled == nil || !isStalled(g.id))
}

func (g *group) startCampaign() {
	// The only voter leads even with a slow disk, and a node without a network has no tick that would retry.
	if g.mayCampaign() && (g.mayLead() || len(g.storage.Members.Voters) == 1) {
		_ = g.node.Campaign() // a refusal is retried after the next timeout
		g.scheduleFlush()
	}
}

// suspectLeader ends the lease at once. A wrong suspicion is harmless: the other followers refuse the pre-vote.
func (g *group) suspectLeader() {
	g.election.lastTerm, g.election.silentTicks = g.node.BasicStatus().GetTerm(), max(g.election.silentTicks, leaderLeaseTicks)
	_ = g.node.ForgetLeader() // fails only on a leader
}

func (h *Host) handleDisconnect(from transport.Peer) {
	for _, g := range h.listGroups() {
		g.observeDisconnect(computeRaftID(from.Name))
		if g.node != nil && g.election.lastLeader == computeRaftID(from.Name) {
			g.suspectLeader()
			g.election.silentTicks = max(g.election.silentTicks, leaderLeaseTicks+1) // The other followers need no time to notice.
		}
	}
}

// admitPreVote orders the candidates by log and then by rank, because between distant gateways their campaigns overlap.
func (g *group) admitPreVote(from uint64, last raftlog.Position) bool {
	status, placed := g.node.BasicStatus(), g.listPlacedIDs()
	switch {
	case status.Lead != raft.None:
	case last.IsBefore(g.writtenLast):
		if status.RaftState == raft.StateFollower && status.GetTerm() == g.election.lastTerm && g.election.silentTicks >= leaderLeaseTicks {
			g.election.silentTicks = leaderLeaseTicks / 2
			g.startCampaign()
		}
	case status.RaftState == raft.StatePreCandidate && last == g.writtenLast && g.election.attemptCount == 1:
		// Granting each other's pre-votes would split the vote.
		return slices.Index(placed, from) < slices.Index(placed, g.host.id)
	}
	return true
}

// admitRaftMessage applies the limits that recovery set, and notes contact with a leader.
func (g *group) admitRaftMessage(from uint64, received *peerprotocol.RaftMessage) bool {
	switch received.Type {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if received.Type == raftpb.MsgPreVote && received.Term <= g.recovery.maxTerm {
			// After an override, the candidate can learn the new term from nobody else.
			g.sendMessage(from, &peerprotocol.Message{Raft: &peerprotocol.RaftMessage{Type: raftpb.MsgPreVoteResp, Term: g.writtenVote.Term, IsRejected: true}})
		}
		last := raftlog.Position{Term: received.LogTerm, Index: received.Index}
		return received.Term > g.recovery.maxTerm && !last.IsBefore(g.recovery.minLog) && (received.Type == raftpb.MsgVote || g.admitPreVote(from, last))
	case raftpb.MsgTimeoutNow:
		return g.mayCampaign() && g.mayLead()
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if received.Term < g.writtenVote.Term {
			return true
		}
		if received.IsIsolated && received.Term == g.writtenVote.Term {
			// Raft would keep this leader for up to 2 s more. The response ends its isolation if the path recovers first.
			if g.node.BasicStatus().Lead == from {
				g.suspectLeader()
			}
			if received.Type == raftpb.MsgHeartbeat {
				g.sendMessage(from, &peerprotocol.Message{Raft: &peerprotocol.RaftMessage{Type: raftpb.MsgHeartbeatResp, Term: received.Term}})
			}
			return false
		}
		g.election = electionState{lastLeader: from, lastTerm: received.Term}
		if !g.mayFollow(from, received.Term) {
			return false
		}
		if received.Type == raftpb.MsgHeartbeat {
			// Raft trusts a heartbeat's commit index to lie within a matching log, which an old disk breaks.
			g.recovery.hasLostEntries = g.recovery.hasLostEntries || received.Commit > g.writtenLast.Index
			if g.writtenLast.Term != received.Term || received.Commit > g.writtenLast.Index {
				received.Commit = 0
			}
		}
		return len(received.Entries) == 0 || !g.runner.hasBacklog() && g.host.mayStoreEntries(received)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		return true
	default:
		return false
	}
}
