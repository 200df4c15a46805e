package replication

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"passvpn/internal/wal"
	"passvpn/internal/wire"
)

// A replica that starts may have forgotten votes and entries that others counted
// on. Every quorum that it was part of has another member, so it waits for the
// answers of enough voters to meet each such quorum. It then votes only above
// their terms, and only for a log at least as current as all of theirs.

// bootstrapPosition is the base of a new group's log. Since it is above 0, a replica without state gets a snapshot.
var bootstrapPosition = position{Term: 1, Index: 1}

type recoveryState struct {
	nonce                    uint64
	answers                  map[uint64]*answer
	isStarting, isOverridden bool
	// hasLostEntries says that the leader counts on entries that this replica does not have.
	hasLostEntries bool
	maxTerm        uint64
	minLog         position
}

type query struct {
	Nonce          uint64
	HasLostEntries bool
}

type answer struct {
	Nonce, Term, PlacementEpoch uint64
	Last                        position
	Members                     members
	IsLeader                    bool
	// Match is, on a leader, the last entry that the asking replica has acknowledged.
	Match position
}

func (g *group) listPlacedIDs() []uint64 {
	var ids []uint64
	for _, name := range g.host.placements[g.id].Replicas {
		ids = append(ids, computeRaftID(name))
	}
	return ids
}

// listRecoveryVoters returns the voters as the most current log knows them.
func (g *group) listRecoveryVoters() []uint64 {
	voters, last := g.storage.Members.Voters, g.storage.getLast()
	for _, id := range slices.Sorted(maps.Keys(g.recovery.answers)) {
		if other := g.recovery.answers[id]; last.isBefore(other.Last) {
			voters, last = other.Members.Voters, other.Last
		}
	}
	if len(voters) == 0 {
		return g.listPlacedIDs()
	}
	return voters
}

func (g *group) listAwaitedVoters() []uint64 {
	return slices.DeleteFunc(slices.Clone(g.listRecoveryVoters()), func(id uint64) bool { return id == g.host.id || g.recovery.answers[id] != nil })
}

// tickRecovery also asks while the replica is no longer placed here, to learn when it may be deleted.
func (g *group) tickRecovery() {
	if g.host.tickCount%heartbeatTicks != 0 || g.node != nil && !g.recovery.hasLostEntries && slices.Contains(g.listPlacedIDs(), g.host.id) {
		return
	}
	ids := slices.Concat(g.listRecoveryVoters(), g.listPlacedIDs())
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		g.sendMessage(id, &message{Query: &query{g.recovery.nonce, g.recovery.hasLostEntries}})
	}
}

func (h *Host) answerQuery(from *peer, request *message) {
	reply := &answer{Nonce: request.Query.Nonce, PlacementEpoch: h.placements[request.Group].Epoch}
	if g := h.groups[request.Group]; g != nil {
		reply.Term, reply.Last, reply.Members = g.storage.Vote.Term, g.storage.getLast(), g.storage.Members
		if g.processReady(); g.node != nil {
			// A write in progress may yet be counted together with an acknowledgement that the asker has forgotten.
			reply.Term, reply.Last = g.writtenVote.Term, g.writtenLast
			reply.IsLeader = g.node.BasicStatus().RaftState == raft.StateLeader
		}
		if reply.IsLeader {
			reply.Match = g.storage.getPosition(g.getProgress(from.id).Match)
		}
		if request.Query.HasLostEntries && reply.Match.Index > 0 {
			g.resetMember(from.id)
		}
	}
	from.urgent = append(from.urgent, &message{Group: request.Group, Answer: reply})
}

func (g *group) handleAnswer(from uint64, reply *answer) {
	if reply.Nonce != g.recovery.nonce {
		return
	}
	isExcluded := !slices.Contains(reply.Members.listAll(), g.host.id) && !slices.Contains(g.listPlacedIDs(), g.host.id)
	if reply.IsLeader && isExcluded && reply.Term >= g.storage.Vote.Term && reply.PlacementEpoch == g.host.placements[g.id].Epoch {
		g.drop()
		return
	}
	if match := reply.Match; reply.IsLeader {
		own := g.storage.getPosition(match.Index)
		g.recovery.hasLostEntries = match.Index > g.storage.getLast().Index || own.Term != 0 && match.Term != 0 && own != match
	}
	if g.node == nil {
		if previous := g.recovery.answers[from]; previous != nil && previous.IsLeader && !reply.IsLeader {
			g.recovery.hasLostEntries = false
		}
		g.recovery.answers[from] = reply
		g.tryFinishRecovery()
	}
}

func (g *group) tryFinishRecovery() {
	state, voters := &g.recovery, g.listRecoveryVoters()
	// With fewer unheard voters than this, no quorum consists of them and this replica alone.
	toleratedCount := max(len(voters)/2-1, 0)
	if !slices.Contains(voters, g.host.id) {
		toleratedCount = (len(voters) - 1) / 2
	}
	if g.node != nil || state.isStarting || state.hasLostEntries || len(voters) == 0 || len(g.listAwaitedVoters()) > toleratedCount && !state.isOverridden {
		return
	}
	isNewGroup := g.storage.getLast().Index == 0 && g.host.placements[g.id].Epoch <= 1
	for _, other := range state.answers {
		if state.maxTerm = max(state.maxTerm, other.Term); state.minLog.isBefore(other.Last) {
			state.minLog = other.Last
		}
		isNewGroup = isNewGroup && other.PlacementEpoch <= 1 && !bootstrapPosition.isBefore(other.Last)
	}
	if state.isStarting = true; isNewGroup {
		initial := newStorage()
		initial.Base, initial.appliedIndex, initial.Members.Voters = bootstrapPosition, bootstrapPosition.Index, g.listPlacedIDs()
		g.writeImage(&image{Storage: initial})
	}
	next := g.storage.Vote
	if state.isOverridden {
		state.maxTerm = (max(state.maxTerm, next.Term)>>epochShift + 1) << epochShift
	}
	if term := max(state.maxTerm, bootstrapPosition.Term); next.Term < term {
		next = vote{Term: term}
	}
	g.writeRecord(record{Vote: &next}, nil, func(wal.Location) {
		g.storage.Vote = next
		g.startRaft()
	})
}

// writeImage replaces the replica's log and state once that is durable.
func (g *group) writeImage(replacement *image) {
	g.writeInOrder(record{IsImage: true}, wire.Encode(replacement), func(wal.Location) {
		replacement.Storage.Vote = g.storage.Vote
		*g.storage, g.download = *replacement.Storage, nil
		if err := g.machine.Restore(replacement.Machine); err != nil {
			g.host.config.OnFatal(err)
		}
	})
}

// OverrideRecovery starts every recovering replica with the answers that it has,
// and returns their number. If this node's disk is old, acknowledged data can be lost.
func (h *Host) OverrideRecovery() (count int) {
	for _, g := range h.listGroups() {
		if g.node == nil {
			g.recovery.isOverridden, count = true, count+1
			g.tryFinishRecovery()
		}
	}
	return count
}
