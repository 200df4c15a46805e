package replication

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// Recovery can require entries whose only holder cannot be elected: a learner that has not heard that its
// promotion is committed, or a voter that was just demoted or removed. A voter then copies them from the holder.
// A more current log has every committed entry of a less current one, so adopting it loses none.

const relayRequestTicks = 5

// needsRelay includes a replica whose only other voter does not answer, since that one may require the entries.
func (g *group) needsRelay() bool {
	return g.node != nil && (g.writtenLast.IsBefore(g.recovery.minLog) || g.isOtherVoterLost()) && g.node.BasicStatus().Lead == raft.None
}

func (g *group) tickRelay() {
	if g.host.tickCount%relayRequestTicks != 0 || !g.needsRelay() || g.download != nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(g.recovery.answers)) {
		if holder := g.recovery.answers[id]; g.writtenLast.IsBefore(holder.Last) && !slices.Contains(holder.Members.Voters, id) {
			g.sendMessage(id, &peerprotocol.Message{Relay: &peerprotocol.Relay{Previous: raftlog.Position{Index: max(g.recovery.relayedIndex, g.storage.GetCommit())}, Last: g.writtenLast, Term: g.writtenVote.Term}})
			return
		}
	}
}

func (g *group) answerRelay(to uint64, request *peerprotocol.Relay) {
	stored := g.storage
	if request.Last.IsBefore(stored.Base) {
		if g.node != nil && g.uploads[to] == nil {
			g.startUpload(to, request.Term).manifest.IsRelay = true
		}
		return
	}
	reply := &peerprotocol.Relay{Previous: stored.GetPosition(max(request.Previous.Index, stored.Base.Index)), Last: stored.GetLast()}
	if reply.Previous.Index >= reply.Last.Index {
		return
	}
	entries, _ := stored.Entries(reply.Previous.Index+1, reply.Last.Index+1, maxMessageBytes) // The range is in the log.
	var indexes []uint64
	for _, entry := range entries {
		reply.Entries, indexes = append(reply.Entries, raftlog.ConvertEntry(entry)), append(indexes, entry.GetIndex())
	}
	reply.OmittedChecksums = g.listOmittedChecksums(reply.Entries, 0)
	ReadBodies(g, indexes, func(bodies [][]byte, _ bool) {
		clear(bodies[:len(reply.OmittedChecksums)])
		if stored.GetLast() == reply.Last {
			g.sendMessage(to, &peerprotocol.Message{Relay: reply, Bodies: bodies})
		}
	})
}

func (g *group) appendRelayedEntries(received *peerprotocol.Relay, bodies [][]byte) {
	input := &peerprotocol.RaftMessage{
		Type: raftpb.MsgApp, Term: g.writtenVote.Term, LogTerm: received.Previous.Term, Index: received.Previous.Index,
		Entries: received.Entries, OmittedChecksums: received.OmittedChecksums,
	}
	if count := len(input.OmittedChecksums); count > 0 {
		input.Commit = input.Index + uint64(count)
	}
	if !g.needsRelay() || g.lastWrite != nil || !g.writtenLast.IsBefore(received.Last) || !input.HasBodies(bodies) {
		return
	}
	if g.storage.GetPosition(received.Previous.Index) != received.Previous {
		g.recovery.relayedIndex = 0
		return
	}
	// Raft sees an append from a leader of its current term. No node has that ID, so the acknowledgement goes nowhere.
	const senderID = 1<<63 + 1
	g.stepRaft(senderID, input, bodies)
	_ = g.node.ForgetLeader() // fails only on a leader
	g.recovery.relayedIndex = received.Previous.Index + uint64(len(received.Entries))
}

func (g *group) handleRelay(from uint64, received *peerprotocol.Relay, bodies [][]byte) {
	if len(received.Entries) == 0 {
		g.answerRelay(from, received)
		return
	}
	// This makes writtenLast and writtenVote current.
	if g.processReady(); received.Last.Term <= g.writtenVote.Term {
		g.appendRelayedEntries(received, bodies)
	}
}
