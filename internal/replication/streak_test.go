package replication

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestBusyShardSendsItsCommitIndexWithItsNextEntry(t *testing.T) {
	const entryCount, interval = 100, 40 * time.Millisecond
	const uploadBytes = 3 * maxUrgentBytes
	for bodyBytes, isOmitted := range map[int]bool{100: true, 2 * maxUrgentBytes: false, uploadBytes: true} {
		c := newCluster(t, 1, 3, 3, 2)
		c.startNodes(c.nodes...)
		for _, node := range c.nodes {
			node.host.config.IsUpload = func([]byte) bool { return bodyBytes == uploadBytes }
		}
		c.requireConvergence()
		route, emptyCount := c.network.Route, 0
		c.network.Route = func(from, to transport.Peer, protocol transport.Protocol, data []byte) (time.Duration, bool) {
			if sent, isValid := peerprotocol.DecodeEnvelope(data); isValid {
				for _, next := range sent.Messages {
					if next.Raft != nil && next.Raft.Type == raftpb.MsgApp && len(next.Raft.Entries) == 0 {
						emptyCount++
					}
				}
			}
			return route(from, to, protocol, data)
		}
		for range entryCount {
			c.proposeCommand(1, bodyBytes, false)
			c.RunFor(interval)
		}
		if (emptyCount < entryCount) != isOmitted {
			t.Errorf("%d entries of %d bytes caused %d appends without entries", entryCount, bodyBytes, emptyCount)
		}
		c.waitUntil("the last commit index", 2*heartbeatTicks*tickInterval, func() bool { return c.hasAppliedAll(c.histories) })
	}
}

func TestBusyShardProbesAFollowerThatHasLostAllAppendsInFlight(t *testing.T) {
	const interval = 20 * time.Millisecond
	c := newCluster(t, 1, 3, 3, 2)
	c.startNodes(c.nodes...)
	c.requireConvergence()
	follower := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.host.groups[1].leadingTerm == 0 })]
	route, isCutOff := c.network.Route, false
	c.network.Route = func(from, to transport.Peer, protocol transport.Protocol, data []byte) (time.Duration, bool) {
		delay, isDelivered := route(from, to, protocol, data)
		return delay, isDelivered && (!isCutOff || to.Name != follower.name && from.Name != follower.name)
	}
	writeEntries := func(count int) {
		for range count {
			c.proposeCommand(1, 100, false)
			c.RunFor(interval)
		}
	}
	writeEntries(100)
	isCutOff = true
	writeEntries(maxInflightCount + 10)
	isCutOff = false
	initialIndex := follower.host.groups[1].storage.GetLast().Index
	if writeEntries(100); follower.host.groups[1].storage.GetLast().Index < initialIndex+maxInflightCount {
		t.Errorf("the follower's log has grown from index %d to %d in 2 s, expected it to catch up", initialIndex, follower.host.groups[1].storage.GetLast().Index)
	}
}

func TestHeartbeatsOfABusyShardCauseNoEmptyAppends(t *testing.T) {
	const interval = 40 * time.Millisecond
	c := newCluster(t, 1, 3, 3, 2)
	c.delay = 30 * time.Millisecond // An entry is always in flight.
	c.startNodes(c.nodes...)
	c.requireConvergence()
	writeEntries := func(count int) {
		for range count {
			c.proposeCommand(1, 100, false)
			c.RunFor(interval)
		}
	}
	writeEntries(50)
	route, emptyCount := c.network.Route, 0
	c.network.Route = func(from, to transport.Peer, protocol transport.Protocol, data []byte) (time.Duration, bool) {
		sent, _ := peerprotocol.DecodeEnvelope(data)
		for _, next := range sent.Messages {
			if next.Raft != nil && next.Raft.Type == raftpb.MsgApp && len(next.Raft.Entries) == 0 {
				emptyCount++
			}
		}
		return route(from, to, protocol, data)
	}
	if writeEntries(100); emptyCount > 0 {
		t.Errorf("the leader sent %d appends without entries, expected none", emptyCount)
	}
}
