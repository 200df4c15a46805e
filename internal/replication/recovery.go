package replication

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/wal"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A replica that starts may have forgotten votes and entries that others counted
// on. Every quorum that it was part of has another member, so it waits for the
// answers of enough voters to meet each such quorum. It then votes only above
// their terms, and only for a log at least as current as all of theirs.

// bootstrapPosition is the base of a new group's log. Since it is above 0, a replica without state gets a snapshot.
var bootstrapPosition = raftlog.Position{Term: 1, Index: 1}

// creationDelayTicks lets every running gateway answer before a group is created without it.
const creationDelayTicks = 60

type recoveryState struct {
	nonce                    uint64
	answers                  map[uint64]*peerprotocol.Answer
	isStarting, isOverridden bool
	// isWitnessed says that the log has everything that this replica has ever acknowledged (witness.go).
	isWitnessed bool
	// isMajorityLost is the last result of hasLostMajority.
	isMajorityLost bool
	// minEpoch is the lowest epoch in which an overridden replica starts.
	minEpoch uint64
	// hasLostEntries says that the leader counts on entries that this replica does not have.
	hasLostEntries     bool
	maxTerm, maxCommit uint64
	minLog             raftlog.Position
	// relayedIndex is the last entry that was copied from a replica that cannot be elected.
	relayedIndex uint64
	// initialVoters is the first placement, if this process started the replica empty for it.
	initialVoters []uint64
	// unjoinedIDs is the result of Config.JoinGroups, once hasJoined.
	hasJoined   bool
	unjoinedIDs []uint64
	// comparedEpoch is that of the last leader that has this replica's commits. uncomparedLeader has yet to say so.
	comparedEpoch, uncomparedLeader uint64
	lineage                         lineageState
}

func (g *group) listPlacedIDs() []uint64 { return g.host.listPlacedIDs(g.id) }

// listPlacedIDs returns a read-only slice.
func (h *Host) listPlacedIDs(id fleet.GroupID) []uint64 { return h.placedIDs[id] }

func (g *group) describeStorage() *peerprotocol.Answer {
	stored := g.storage
	return &peerprotocol.Answer{
		Term: stored.Vote.Term, Commit: stored.GetCommit(), Last: stored.GetLast(),
		Members: stored.ComputeMembers(stored.GetCommit()), LastVoters: stored.ComputeMembers(stored.GetLast().Index).Voters,
	}
}

// findNewestLog describes the most current of this replica's log and those of the answers.
func (g *group) findNewestLog() (newest *peerprotocol.Answer, hasLeader bool) {
	newest = g.describeStorage()
	for _, id := range slices.Sorted(maps.Keys(g.recovery.answers)) {
		other := g.recovery.answers[id]
		if hasLeader = hasLeader || other.IsLeader; newest.Last.IsBefore(other.Last) || newest.Last == other.Last && newest.Commit < other.Commit {
			newest = other
		}
	}
	return newest, hasLeader
}

// listVoterSets returns the configurations in whose quorums this replica may have been: those of the
// most current log and, because every log heard so far may predate a move, the latest placement.
func (g *group) listVoterSets() [][]uint64 {
	newest, hasLeader := g.findNewestLog()
	if hasLeader || g.isCurrentPair(newest) {
		return [][]uint64{newest.Members.Voters, newest.LastVoters}
	}
	// An old disk has an old placement too.
	placed, epoch := g.listPlacedIDs(), g.host.placements[g.id].Epoch
	for _, other := range g.recovery.answers {
		if other.PlacementEpoch > epoch {
			placed, epoch = other.PlacedIDs, other.PlacementEpoch
		}
	}
	return [][]uint64{newest.Members.Voters, newest.LastVoters, placed}
}

// isCurrentPair reports whether the group still has the two voters of newest. Any later change is in the logs
// of both, and only one of those can be old. An empty answer proves nothing: a move deletes a replica.
func (g *group) isCurrentPair(newest *peerprotocol.Answer) bool {
	isUnconfirmed := func(id uint64) bool {
		other := g.recovery.answers[id]
		return id != g.host.id && (other == nil || !bootstrapPosition.IsBefore(other.Last))
	}
	voters := newest.Members.Voters
	return isSealedPair(newest.Members) && slices.Equal(voters, newest.LastVoters) && !slices.ContainsFunc(voters, isUnconfirmed)
}

// listAwaitedVoters returns the silent voters of each configuration that has too many of them.
func (g *group) listAwaitedVoters() (awaited []uint64) {
	for _, voters := range g.listVoterSets() {
		// With no more silent voters than this, no quorum consists of them and this replica alone.
		toleratedCount := max(len(voters)/2-1, 0)
		if !slices.Contains(voters, g.host.id) || g.mayRelyOnWitness(voters) {
			toleratedCount = (len(voters) - 1) / 2
		}
		silent := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool {
			return id == g.host.id || g.recovery.answers[id] != nil || g.hasNoCommonQuorum(id)
		})
		if len(silent) > toleratedCount {
			awaited = append(awaited, silent...)
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// isLogMissing reports that the group has moved and no peer with a log has answered, so that its voters are unknown.
func (g *group) isLogMissing() bool {
	epoch := g.host.placements[g.id].Epoch
	for _, other := range g.recovery.answers {
		if epoch = max(epoch, other.PlacementEpoch); other.Last.Index > 0 {
			return false
		}
	}
	return epoch > 1 && !slices.Equal(g.describeStorage().Members.Voters, []uint64{g.host.id})
}

// tickRecovery also asks while the replica is no longer placed here, to learn when
// it may be deleted; while minLog may have to be lowered; while an override may follow; and during a shutdown.
func (g *group) tickRecovery() {
	isRecovered := g.node != nil && !g.recovery.hasLostEntries && !g.writtenLast.IsBefore(g.recovery.minLog) && !g.isOtherVoterLost() &&
		g.recovery.uncomparedLeader == raft.None
	intervalTicks := heartbeatTicks
	if g.download != nil && !g.host.isLeaving { // The answers share the path with the snapshot, which takes longer than this.
		intervalTicks = pullRetryTicks
	}
	if g.host.tickCount%intervalTicks != 0 || isRecovered && !g.host.isLeaving && slices.Contains(g.listPlacedIDs(), g.host.id) && len(g.listIgnoredPeers()) == 0 {
		return
	}
	ids := slices.Concat(append(g.listVoterSets(), g.listPlacedIDs(), g.storage.Members.Learners, []uint64{g.recovery.uncomparedLeader}, g.listIgnoredPeers())...)
	if g.node == nil && g.isLogMissing() {
		ids = slices.Collect(maps.Keys(g.host.peers))
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		g.sendMessage(id, &peerprotocol.Message{Query: &peerprotocol.Query{
			Nonce: g.recovery.nonce, HasLostEntries: g.recovery.hasLostEntries, IsLeaving: g.host.isLeaving, VoterEpoch: g.findVoterEpoch(id), Commit: g.getCommitPosition(),
			InheritedWitnessID: g.host.getInheritedWitnessID(),
		}})
	}
}

// findVoterEpoch returns query.VoterEpoch. It is 0 while a later log may exist, in which member no longer votes.
func (g *group) findVoterEpoch(member uint64) uint64 {
	if !g.isOtherVoterLost() || member != g.findOnlyOtherVoter() || len(g.listAwaitedVoters()) > 0 {
		return 0
	}
	if newest, _ := g.findNewestLog(); g.writtenLast.IsBefore(newest.Last) {
		return 0
	}
	return g.host.placements[g.id].Epoch
}

func (h *Host) answerQuery(from *peer, request *peerprotocol.Message) {
	g, reply := h.groups[request.Group], &peerprotocol.Answer{}
	if epoch := h.placements[request.Group].Epoch; g == nil && epoch > 0 && request.Query.VoterEpoch >= epoch {
		// This node lost its disk while the group was moving away from it.
		g = h.addGroup(request.Group, raftlog.NewStorage())
	}
	if g != nil {
		commit := request.Query.Commit
		reply = g.buildAnswer(from.id)
		reply.ComparedCommit, reply.LacksCommit, reply.HasComparedEpoch = commit, reply.IsLeader && lacksCommit(g.storage, commit), hasEpoch(g.storage, getEpoch(commit.Term))
		reply.IsTermUnrelated = !g.isTermRelated(reply.Term, from.id, commit.Term)
		if request.Query.IsLeaving {
			g.observeLeavingMember(from.id)
		}
		if request.Query.HasLostEntries && reply.Match.Index > 0 {
			g.resetMember(from.id)
		}
	}
	reply.Nonce, reply.PlacementEpoch, reply.PlacedIDs = request.Query.Nonce, h.placements[request.Group].Epoch, h.listPlacedIDs(request.Group)
	h.recordPeerWitness(from, request.Query.InheritedWitnessID, false)
	h.describeWitness(reply, g, from)
	reply.Names = h.listNames(slices.Concat(reply.Members.ListAll(), reply.LastVoters, reply.PlacedIDs))
	sendReply := func() {
		from.urgent = append(from.urgent, &peerprotocol.Message{Group: request.Group, Answer: reply})
		h.scheduleFlush()
	}
	// A stalled write may never complete. If a crash undoes it, the asker learns that from a later answer (lowerMinLog).
	if g == nil || g.lastWrite == nil || !reply.IsLeader && h.log.GetStallTime() >= maxDiskStall {
		sendReply()
	} else {
		// The asker must not wait for entries, or delete its replica for a removal, that a crash can undo.
		g.lastWrite.callbacks = append(g.lastWrite.callbacks, sendReply)
	}
}

func (g *group) buildAnswer(asker uint64) *peerprotocol.Answer {
	g.processReady()
	reply := g.describeStorage()
	reply.LastChange = findLastChange(g.storage)
	if reply.HasFullHistory = g.hasFullHistory(); g.node != nil {
		// A write in progress may yet be counted together with an acknowledgement that the asker has forgotten.
		reply.Term, reply.Last = g.writtenVote.Term, g.writtenLast
		reply.IsLeader = g.node.BasicStatus().RaftState == raft.StateLeader
	}
	if reply.IsLeader {
		reply.Match, reply.IsDemotionPending = g.storage.GetPosition(g.getProgress(asker).Match), g.isDemotionPending()
	}
	return reply
}

func (g *group) handleAnswer(from uint64, reply *peerprotocol.Answer) {
	if reply.Nonce != g.recovery.nonce {
		return
	}
	for _, name := range reply.Names {
		g.host.addPeer(name)
	}
	g.host.recordPeerWitness(g.host.peers[from], reply.InheritedWitnessID, reply.IsWitnessConfirmed)
	if !g.host.admitWitnessID(reply.AskerWitnessID) || !g.admitAnswer(from, reply) || reply.IsLeader && !g.compareWithLeader(reply) {
		return
	}
	g.recovery.maxCommit = max(g.recovery.maxCommit, reply.Commit)
	isExcluded := !slices.Contains(reply.Members.ListAll(), g.host.id) && !slices.Contains(g.listPlacedIDs(), g.host.id)
	if reply.IsLeader && isExcluded && reply.Term >= g.storage.Vote.Term && reply.PlacementEpoch == g.host.placements[g.id].Epoch {
		if g.lastWrite == nil { // Otherwise a later answer deletes it.
			g.deleteReplica()
		}
		return
	}
	if match := reply.Match; reply.IsLeader {
		own := g.storage.GetPosition(match.Index)
		g.recovery.hasLostEntries = match.Index > g.storage.GetLast().Index || own.Term != 0 && match.Term != 0 && own != match
	}
	if previous := g.recovery.answers[from]; previous != nil && previous.IsLeader && !reply.IsLeader {
		g.recovery.hasLostEntries = false
	}
	if g.recovery.answers[from] = reply; g.node == nil {
		g.tryFinishRecovery()
	} else {
		g.lowerMinLog()
	}
}

// lowerMinLog stops waiting for entries that their only holder has lost, unless they are known to be committed.
func (g *group) lowerMinLog() {
	newest, _ := g.findNewestLog()
	state, required := &g.recovery, g.recovery.computeMinLog(newest, g.host.id)
	if ownLast := g.storage.GetLast(); required.IsBefore(ownLast) {
		required = ownLast
	}
	if required.IsBefore(state.minLog) && required.Index >= state.maxCommit {
		state.minLog = required
	}
}

// computeMinLog returns the end of the most current answer that may be the only one with a committed entry.
// A replica that does not vote in newest cannot be elected, so waiting for its other entries would never end.
func (s *recoveryState) computeMinLog(newest *peerprotocol.Answer, ownID uint64) raftlog.Position {
	voters := newest.Members.Voters
	// Any quorum that had a removed voter then also had one of the voters that answered.
	coversRemovedVoters := len(voters) >= 3 && !slices.ContainsFunc(voters, func(id uint64) bool { return id != ownID && s.answers[id] == nil })
	var ofAll, ofVoters raftlog.Position
	for id, other := range s.answers {
		if ofAll.IsBefore(other.Last) {
			ofAll = other.Last
		}
		isVoter := slices.Contains(voters, id) || slices.Contains(newest.LastVoters, id)
		isCovered := coversRemovedVoters || slices.Contains(newest.Members.Learners, id) && id != newest.Members.FormerVoter
		if (isVoter || !isCovered) && ofVoters.IsBefore(other.Last) {
			ofVoters = other.Last
		}
	}
	if ofVoters.Index < s.maxCommit {
		return ofAll
	}
	return ofVoters
}

// hasFullHistory reports whether this process has held the replica ever since the group could exist.
func (g *group) hasFullHistory() bool {
	return g.host.hasCreatedCluster && g.recovery.initialVoters != nil
}

// isKnownUncreated reports whether a majority of the first placement has a full history without a leader. The group
// then need not wait for a gateway that has never started, which would otherwise last beyond that one's replacement.
func (g *group) isKnownUncreated() bool {
	state, witnessCount := &g.recovery, 1
	if !g.hasFullHistory() || state.isOverridden || g.storage.GetLast().Index > 0 || g.host.tickCount < creationDelayTicks {
		return false
	}
	for id, other := range state.answers {
		if bootstrapPosition.IsBefore(other.Last) || other.Last.Index > 0 && !slices.Equal(other.Members.Voters, state.initialVoters) {
			return false
		}
		if other.HasFullHistory && slices.Contains(state.initialVoters, id) {
			witnessCount++
		}
	}
	return 2*witnessCount > len(state.initialVoters)
}

func (g *group) tryFinishRecovery() {
	state := &g.recovery
	if g.node != nil || state.isStarting || state.hasLostEntries || len(g.listPlacedIDs()) == 0 || g.mustJoin() {
		return
	}
	isUncreated := g.isKnownUncreated()
	if !state.isOverridden && !isUncreated && (len(g.listAwaitedVoters()) > 0 || g.isLogMissing()) {
		return
	}
	wasMajorityLost := state.isMajorityLost
	if state.isMajorityLost = g.hasLostMajority(); state.isMajorityLost {
		if !wasMajorityLost {
			g.host.config.Logger.Error("most voters have lost their log; start one on its disk, or run `passvpn cluster override-recovery`, last for this gateway", "group", g.id)
		}
		return
	}
	if mayStart, _ := g.checkSoleCopy(); !state.isOverridden && (!mayStart || g.mayHaveValidFormerWitness()) {
		return
	}
	// A group that moved before it had a log looks like one whose replicas are unreachable, so only an override creates it.
	isForced := state.isOverridden && g.listPlacedIDs()[0] == g.host.id && len(g.listAwaitedVoters()) == 0
	isNewGroup := g.storage.GetLast().Index == 0 && (g.host.placements[g.id].Epoch <= 1 || isForced)
	newest, _ := g.findNewestLog()
	if required := state.computeMinLog(newest, g.host.id); state.minLog.IsBefore(required) {
		state.minLog = required
	}
	for _, other := range state.answers {
		state.maxTerm = max(state.maxTerm, other.Term)
		isNewGroup = isNewGroup && (other.PlacementEpoch <= 1 || isForced && other.Last.Index == 0) && !bootstrapPosition.IsBefore(other.Last)
	}
	if mayCreate := g.host.config.MayCreateGroup; isNewGroup && mayCreate != nil && !mayCreate(g.id) {
		return
	}
	if mayCreate, _ := g.checkCreation(); (isNewGroup || isUncreated) && !mayCreate {
		return
	}
	if state.isStarting = true; isUncreated {
		g.writeImage(buildInitialImage(state.initialVoters))
	} else if isNewGroup {
		g.host.hasCreatedCluster = g.host.hasCreatedCluster || g.id == fleet.ControlGroup && !state.isOverridden && len(g.listPlacedIDs()) >= 3
		g.writeImage(buildInitialImage(g.listPlacedIDs()))
	}
	next := g.storage.Vote
	if state.isOverridden {
		state.maxTerm = max(getEpoch(max(state.maxTerm, next.Term))+1, state.minEpoch) << epochShift
		state.lineage.overriddenAnswers, state.lineage.overriddenAt = maps.Clone(state.answers), g.host.config.Loop.Now()
	}
	if term := max(state.maxTerm, bootstrapPosition.Term); next.Term < term {
		next = raftlog.Vote{Term: term}
	}
	start := record{Vote: &next, Writer: g.host.incarnation}
	g.writeRecord(start, nil, func(wal.Location) {
		g.storage.Vote, g.storage.Writer = next, start.Writer
		other, isCurrent := g.findRemovableVoter(), !g.storage.GetLast().IsBefore(state.minLog)
		if state.isOverridden && isCurrent && other != raft.None && state.answers[other] == nil {
			g.forceRemoval(other)
		} else {
			g.startRaft()
		}
	})
}

// writeImage replaces the replica's log and state once that is durable.
func (g *group) writeImage(replacement *image) {
	g.writeInOrder(record{IsImage: true}, wire.Encode(replacement), func(wal.Location) {
		replacement.Storage.Vote, replacement.Storage.Writer = g.storage.Vote, g.storage.Writer
		*g.storage, g.download = *replacement.Storage, nil
		g.runner.restoreState(replacement.Machine)
	})
}
