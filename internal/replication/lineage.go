package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// Two overrides that share no gateway each continue the group, and only clocks order their epochs. The higher epoch may be
// the abandoned one. A replica that has committed since an override therefore ignores a peer of a higher epoch until that
// peer shows that its log continues from the replica's epoch. If it cannot, both keep their logs, and an operator chooses.

// concurrentOverrideTime is how long an override may spread to a peer that has meanwhile continued from another one.
// An operator names the gateways one after another, so a sole voter can lead before its learner is named.
const concurrentOverrideTime = 3 * time.Second

// lineageState describes the peers whose terms have a higher epoch than this replica's last commit.
type lineageState struct {
	// admittedEpochs has the epoch of each peer's last admitted answer.
	admittedEpochs map[uint64]uint64
	ignoredPeers   map[uint64]ignoredPeer
	// overriddenAnswers are those from which this process's override chose its epoch, and nil without one.
	overriddenAnswers map[uint64]*peerprotocol.Answer
	overriddenAt      time.Duration
}

type ignoredPeer struct {
	heardAtTick int
	// isDiverged is false until the peer has answered.
	isDiverged bool
}

// needsLineageCheck reports whether term may be from an override that has not seen the one before this replica's commits.
func (g *group) needsLineageCheck(term uint64) bool {
	state, commitEpoch := &g.recovery, getEpoch(g.getCommitPosition().Term)
	isSuperseded := state.isOverridden && (g.node == nil || commitEpoch < getEpoch(state.maxTerm))
	return commitEpoch > 0 && !isSuperseded && getEpoch(term) > max(commitEpoch, state.comparedEpoch)
}

// admitTerm reports whether Raft may see the term of a message from peer. If not, tickRecovery asks that peer.
func (g *group) admitTerm(peer uint64, received *peerprotocol.RaftMessage) bool {
	lineage, term := &g.recovery.lineage, received.Term
	// A granted pre-vote repeats this candidate's term, and says nothing of the peer's.
	isEcho := received.Type == raftpb.MsgPreVoteResp && !received.IsRejected
	if isEcho || !g.needsLineageCheck(term) || getEpoch(term) == lineage.admittedEpochs[peer] {
		return true
	}
	g.ignorePeer(peer, lineage.ignoredPeers[peer].isDiverged)
	return false
}

// admitAnswer returns false if peer must count as silent.
func (g *group) admitAnswer(peer uint64, reply *peerprotocol.Answer) bool {
	lineage, commitEpoch := &g.recovery.lineage, getEpoch(g.getCommitPosition().Term)
	if g.needsLineageCheck(reply.Last.Term) {
		if getEpoch(reply.ComparedCommit.Term) != commitEpoch {
			return false
		}
		if !reply.HasComparedEpoch {
			g.ignorePeer(peer, true)
			delete(g.recovery.answers, peer)
			return false
		}
	} else if g.mayBeAbandonedTerm(reply) {
		g.ignorePeer(peer, false)
		delete(g.recovery.answers, peer)
		return false
	}
	if delete(lineage.ignoredPeers, peer); lineage.admittedEpochs == nil {
		lineage.admittedEpochs = map[uint64]uint64{}
	}
	lineage.admittedEpochs[peer] = getEpoch(reply.Term)
	return true
}

// mayBeAbandonedTerm reports whether the sender of reply has a new epoch in its term only, and may have taken that from an abandoned log.
// This replica must not be elected in it, since the two logs could then not be told apart.
func (g *group) mayBeAbandonedTerm(reply *peerprotocol.Answer) bool {
	isUnrelated := reply.IsTermUnrelated || getEpoch(reply.ComparedCommit.Term) != getEpoch(g.getCommitPosition().Term)
	return isUnrelated && g.needsLineageCheck(reply.Term) && getEpoch(reply.Term) > getEpoch(g.storage.Vote.Term)
}

// isTermRelated reports whether term is known to continue from commitTerm of asker: this replica has committed in that epoch,
// and so has made the same check, or this process has chosen term in an override that saw that epoch.
// If it saw only an earlier log of asker, that must have had no leader since, or the override must be recent.
func (g *group) isTermRelated(term, asker, commitTerm uint64) bool {
	lineage, commitEpoch := &g.recovery.lineage, getEpoch(commitTerm)
	if getEpoch(g.getCommitPosition().Term) == commitEpoch {
		return true
	}
	if lineage.overriddenAnswers == nil || getEpoch(term) != getEpoch(g.recovery.maxTerm) {
		return false
	}
	isForcedRemoval := commitTerm == commitEpoch<<epochShift // Each leader has a higher term.
	isRecent := g.host.config.Loop.Now()-lineage.overriddenAt < concurrentOverrideTime
	seen := lineage.overriddenAnswers[asker]
	return hasEpoch(g.storage, commitEpoch) || seen != nil && seen.Last.Index > 0 && (getEpoch(seen.Last.Term) == commitEpoch || isForcedRemoval || isRecent)
}

func (g *group) ignorePeer(peer uint64, isDiverged bool) {
	lineage := &g.recovery.lineage
	if delete(lineage.admittedEpochs, peer); lineage.ignoredPeers == nil {
		lineage.ignoredPeers = map[uint64]ignoredPeer{}
	}
	lineage.ignoredPeers[peer] = ignoredPeer{g.host.tickCount, isDiverged}
}

// listIgnoredPeers omits the peers that have become silent.
func (g *group) listIgnoredPeers() []uint64 {
	ignored := g.recovery.lineage.ignoredPeers
	return slices.DeleteFunc(listSortedIDs(ignored), func(id uint64) bool { return g.host.tickCount-ignored[id].heardAtTick > unreachableTicks })
}

func (g *group) listDivergedPeers() []uint64 {
	return slices.DeleteFunc(g.listIgnoredPeers(), func(id uint64) bool { return !g.recovery.lineage.ignoredPeers[id].isDiverged })
}

// hasEpoch reports whether the log or its base has an entry of epoch.
func hasEpoch(s *raftlog.Storage, epoch uint64) bool {
	_, isFound := slices.BinarySearchFunc(s.Log, epoch, func(entry raftlog.Entry, epoch uint64) int { return cmp.Compare(getEpoch(entry.Position.Term), epoch) })
	return isFound || getEpoch(s.Base.Term) == epoch
}
