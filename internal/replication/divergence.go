package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// An override continues a group without the commits of a lost gateway, which may return. Raft assumes that a
// committed entry is in every later leader's log, so it would keep that replica's entries and their state.
// A replica therefore follows the leader of a later epoch only once that has compared its log with the
// replica's last commit. If the two differ, the replica starts again empty. If the leader has trimmed that
// entry, the replica gets a snapshot or has a later entry in common, and either is safe.

func getEpoch(term uint64) uint64 { return term >> epochShift }

func (g *group) getCommitPosition() raftlog.Position {
	return g.storage.GetPosition(g.storage.GetCommit())
}

// mayFollow reports whether the leader of term is known to have this replica's commits. If not, tickRecovery asks it.
func (g *group) mayFollow(leader, term uint64) bool {
	state := &g.recovery
	if getEpoch(term) <= max(getEpoch(g.writtenLast.Term), state.comparedEpoch) || !bootstrapPosition.IsBefore(g.getCommitPosition()) {
		state.uncomparedLeader = raft.None
		return true
	}
	state.uncomparedLeader = leader
	return false
}

// lacksCommit reports whether a leader's log shows that it does not have the entry at commit.
func lacksCommit(s *raftlog.Storage, commit raftlog.Position) bool {
	own := s.GetPosition(commit.Index)
	return commit.Index > s.GetLast().Index || own.Term != 0 && own != commit
}

// compareWithLeader handles the answer of a leader. It returns false if this replica must not continue.
func (g *group) compareWithLeader(reply *peerprotocol.Answer) bool {
	state := &g.recovery
	if getEpoch(reply.Term) <= getEpoch(g.storage.GetLast().Term) || reply.ComparedCommit != g.getCommitPosition() {
		return true
	}
	if !reply.LacksCommit {
		state.comparedEpoch, state.uncomparedLeader = max(state.comparedEpoch, getEpoch(reply.Term)), raft.None
		return true
	}
	if g.lastWrite == nil { // Otherwise a later answer deletes it.
		g.host.config.Logger.Error("discarding a replica whose commits an override has replaced", "group", g.id, "commit_index", reply.ComparedCommit.Index)
		if g.deleteReplica(); slices.Contains(g.listPlacedIDs(), g.host.id) {
			g.host.addGroup(g.id, raftlog.NewStorage())
		}
	}
	return false
}
