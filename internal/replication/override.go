package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// A replica reports its only other voter as lost after this many failed campaigns.
const lostVoterAttemptCount = 4

// OverrideRecovery stops waiting for the gateways in GroupStatus.Awaited, raises the
// fence epoch, and returns the number of replicas affected. If this node's disk
// is old, acknowledged data can be lost. The replicas that answer may not know of an
// earlier override, so minEpoch must exceed the epoch of each.
func (h *Host) OverrideRecovery(minEpoch uint64) (count int) {
	for _, g := range h.listGroups() {
		if g.processReady(); g.isOtherVoterLost() && g.lastWrite == nil {
			delete(g.recovery.answers, g.findOnlyOtherVoter())
			g.node, g.recovery.isStarting = nil, false
		}
		if g.node == nil {
			// The leader that counted on lost entries may be the gateway that is lost.
			g.recovery.isOverridden, g.recovery.hasLostEntries, count = true, false, count+1
			g.recovery.minEpoch = minEpoch
			g.tryFinishRecovery()
		}
	}
	return count
}

// OverrideSoleVoters raises the fence epoch of the running replicas that are their group's only voter, and returns their number.
// The control group comes last, so a crash cannot leave it overridden without the shards.
func (h *Host) OverrideSoleVoters(minEpoch uint64) (count int) {
	for _, g := range slices.Backward(h.listGroups()) {
		if g.node == nil || !slices.Equal(g.storage.Members.Voters, []uint64{h.id}) {
			continue
		}
		// Raft takes a higher term from any message. This one cannot fail, since its sender is a member.
		term := max(getEpoch(g.node.BasicStatus().GetTerm())+1, minEpoch) << epochShift
		_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(h.id), To: new(h.id), Term: &term})
		g.processReady()
		g.startCampaign()
		count++
	}
	return count
}

// findOnlyOtherVoter returns raft.None unless this replica is one of two voters, as while a third is rebuilt.
func (g *group) findOnlyOtherVoter() uint64 {
	stored := g.describeStorage()
	voters := stored.Members.Voters
	if index := slices.Index(voters, g.host.id); index >= 0 && len(voters) == 2 && slices.Contains(stored.LastVoters, g.host.id) {
		return voters[1-index]
	}
	return raft.None
}

// findRemovableVoter extends findOnlyOtherVoter to a log that ends during a move, with an even number of voters of which
// exactly half are silent. It returns one of those, if possible one that is no longer placed, or else raft.None.
func (g *group) findRemovableVoter() uint64 {
	stored := g.describeStorage()
	voters := stored.LastVoters
	if len(voters) < 4 {
		return g.findOnlyOtherVoter()
	}
	silent := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return id == g.host.id || g.recovery.answers[id] != nil })
	if _, hasLeader := g.findNewestLog(); hasLeader || 2*len(silent) != len(voters) || !slices.Contains(voters, g.host.id) {
		return raft.None
	}
	// Two forced removals would be different commits at one index, so of equal logs only that of the lowest ID gets one.
	for id, other := range g.recovery.answers {
		if slices.Contains(voters, id) && (stored.Last.IsBefore(other.Last) || other.Last == stored.Last && id < g.host.id) {
			return raft.None
		}
	}
	return silent[max(slices.IndexFunc(silent, func(id uint64) bool { return !slices.Contains(g.listPlacedIDs(), id) }), 0)]
}

func (g *group) isOtherVoterLost() bool {
	if g.node == nil || g.election.attemptCount < lostVoterAttemptCount {
		return false
	}
	other := g.findOnlyOtherVoter()
	return other != raft.None && !g.isReachable(other)
}

// forceRemoval commits the removal of voter without a quorum, then starts
// Raft. Every quorum included this replica or a peer that has answered.
func (g *group) forceRemoval(voter uint64) {
	entryType, data, err := raftpb.MarshalConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &voter})
	if err != nil {
		g.Halt(err)
		return
	}
	entry := raftlog.Entry{Position: raftlog.Position{Term: g.storage.Vote.Term, Index: g.storage.GetLast().Index + 1}, Type: entryType, Data: data}
	g.writeInOrder(record{Entry: &entry, Commit: entry.Position.Index}, nil, func(wal.Location) {
		g.storage.AppendEntry(entry, wal.Location{})
		g.election = electionState{}
		g.startRaft()
	})
}
