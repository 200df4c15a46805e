package replication

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestBusyShardSendsItsCommitIndexWithItsNextEntry(t *testing.T) {
	const entryCount, interval = 100, 40 * time.Millisecond
	for payloadBytes, isOmitted := range map[int]bool{100: true, 2 * maxUrgentBytes: false} {
		c := newCluster(t, 1, 3, 3, 2)
		c.startNodes(c.nodes...)
		c.requireConvergence()
		route, emptyCount := c.network.Route, 0
		c.network.Route = func(from, to transport.Peer, protocol transport.Protocol, data []byte) (time.Duration, bool) {
			if sent, isValid := decodeEnvelope(data); isValid {
				for _, next := range sent.Messages {
					if next.Raft != nil && next.Raft.Type == raftpb.MsgApp && len(next.Raft.Entries) == 0 {
						emptyCount++
					}
				}
			}
			return route(from, to, protocol, data)
		}
		for range entryCount {
			c.proposeCommand(1, payloadBytes, false)
			c.RunFor(interval)
		}
		if (emptyCount < entryCount) != isOmitted {
			t.Errorf("%d entries of %d bytes caused %d appends without entries", entryCount, payloadBytes, emptyCount)
		}
		c.waitUntil("the last commit index", 2*heartbeatTicks*tickInterval, func() bool { return c.hasAppliedAll(c.histories) })
	}
}
