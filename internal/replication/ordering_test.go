package replication

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// receiveAppend gives g one entry from a leader of leaderTerm, and starts its write.
func receiveAppend(g *group, leaderTerm uint64, previous raftlog.Position, entryTerm uint64, body []byte) raftlog.Entry {
	entry := raftlog.Entry{
		Position: raftlog.Position{Term: entryTerm, Index: previous.Index + 1},
		Data:     append(binary.AppendUvarint(nil, uint64(len(body))), encodeCommand(entryTerm, 0)...),
	}
	g.receiveMessage(computeRaftID("gateway-0"), &peerprotocol.Message{
		Raft:   &peerprotocol.RaftMessage{Type: raftpb.MsgApp, Term: leaderTerm, LogTerm: previous.Term, Index: previous.Index, Entries: []raftlog.Entry{entry}},
		Bodies: [][]byte{body},
	})
	g.processReady()
	return entry
}

func TestCheckpointDuringDeletionOfAReplicaKeepsOtherGroups(t *testing.T) {
	c := startCluster(t, 1, 2)
	c.commitCommands(1, 10, 30000, false)
	c.requireConvergence()
	node := c.nodes[2]
	node.isIsolated = true
	host, g, expectedLast := node.host, node.host.groups[0], node.host.groups[1].storage.GetLast()
	c.setReplicas(0, 0, 1)
	exclusion := &peerprotocol.Answer{Nonce: g.recovery.nonce, IsLeader: true, Term: g.writtenVote.Term, PlacementEpoch: c.placements[0].Epoch}

	receiveAppend(g, g.writtenVote.Term, g.writtenLast, g.writtenVote.Term, nil)
	g.handleAnswer(computeRaftID("gateway-0"), exclusion)
	host.startCheckpoint()
	c.RunFor(time.Second)
	if !g.isDropped {
		g.handleAnswer(computeRaftID("gateway-0"), exclusion)
		c.RunFor(time.Second)
	}
	c.crashNodes(node)
	c.startNodes(node)

	if last := node.host.groups[1].storage.GetLast(); last != expectedLast || node.host.groups[0] != nil {
		c.failTest("group 1 ends at %v, expected %v and no replica of group 0", last, expectedLast)
	}
}

// Raft can replace an entry and restore it while all three writes are pending, and can elect this node meanwhile.
func TestRestoredEntryIsSentWithItsOwnBody(t *testing.T) {
	c := startCluster(t, 1, 1)
	node := c.nodes[2]
	node.isIsolated = true
	g := node.host.groups[0]
	term, previous, expectedBody := g.writtenVote.Term, g.writtenLast, buildBody(1, 100)

	entry := receiveAppend(g, term, previous, term, expectedBody)
	receiveAppend(g, term+1, previous, term+1, buildBody(2, 100))
	outbound := &peerprotocol.Message{Raft: &peerprotocol.RaftMessage{Index: previous.Index, Entries: []raftlog.Entry{entry}}}
	g.lastWrite.callbacks = append(g.lastWrite.callbacks, func() {
		g.attachBodies(node.host.addPeer("gateway-1"), &appendQueue{messages: []*peerprotocol.Message{outbound}})
	})
	receiveAppend(g, term+2, previous, term, expectedBody)
	c.RunFor(time.Second)

	if !bytes.Equal(outbound.Bodies[0], expectedBody) || len(g.unstable) != 0 {
		t.Fatalf("sent body %.8x with %d unstable bodies left, expected %.8x and 0", outbound.Bodies[0], len(g.unstable), expectedBody)
	}
}

func TestSnapshotOmitsBodiesOfUncommittedEntries(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.commitCommands(0, 3, 1000, false)
	leader := c.findLeader()
	leader.isIsolated = true
	c.proposeCommand(0, 1000, false)
	g := leader.host.groups[0]
	c.waitUntil("an uncommitted body", time.Second, func() bool { return g.storage.Bodies.CountLocations() == 4 })

	follower := c.nodes[(slices.Index(c.nodes, leader)+1)%len(c.nodes)]
	started := g.startUpload(computeRaftID(follower.name), g.writtenVote.Term)
	c.waitUntil("an encoded image", time.Second, func() bool { return started.image != nil })

	decoded, err := decodeImage(started.image)
	if err != nil {
		t.Fatal(err)
	}
	if imageCount, leaderCount := decoded.Storage.Bodies.CountLocations(), g.storage.Bodies.CountLocations(); imageCount != 3 || leaderCount != 4 {
		c.failTest("the image has %d bodies and the leader has %d, expected 3 and 4", imageCount, leaderCount)
	}
}
