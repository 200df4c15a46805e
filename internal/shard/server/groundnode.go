package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// A gateway is congested while its commits take this much longer than their shard's shortest one, on average.
const congestedCommitDelay = 40 * time.Millisecond

// groundNode is the nodeSide of a gateway.
type groundNode struct{}

func (groundNode) isOnBoard() bool { return false }

func (groundNode) hasHistory() bool { return true }

// mayServe waits for the cluster time that deadlines are computed from, and for the registry.
func (groundNode) mayServe(shard *replica) bool {
	return shard.host.config.Clock.Now() != 0 && !shard.isRegistryBehind()
}

func (groundNode) newQueueSide(q *queueLeader) queueSide { return newGroundSide(q) }

func (groundNode) describeCurrentStream(shard *replica, call *rpc.Incoming[protocol.GetStreamRequest, protocol.StreamReply]) {
	if q, stream := shard.findStream(call.Request.Stream); q != nil && stream != nil {
		q.estimates.LogBaseline(stream, q.side.EstimateDelivery(stream), func() {}) // It shares the barrier's commit.
	}
	shard.describeAfterBarrier(call)
}

func (groundNode) buildLossCommand(id fleet.StreamID, index uint64) custody.Command {
	return custody.Command{Stream: id, Operation: &custody.LosePayload{Index: index}}
}

func (groundNode) getMaxClockLag() time.Duration { return 0 }

func (groundNode) getUptime() time.Duration { return 0 }

func (groundNode) getDeferralInterval() time.Duration { return protocol.WriteTick }

func (groundNode) isDeferrable(*custody.Command) bool { return true }

func (groundNode) isCongested(commitDelay time.Duration) bool {
	return commitDelay > congestedCommitDelay
}
