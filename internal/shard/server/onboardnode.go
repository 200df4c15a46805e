package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// The monotonic clock and cluster time differ in rate by at most 1/clockDriftDivisor.
const clockDriftDivisor = 1000

// onboardNode is the nodeSide of a spacecraft, which has one loop.
type onboardNode struct {
	config    *Config
	startedAt time.Duration
}

func (*onboardNode) isOnBoard() bool { return true }

func (*onboardNode) hasHistory() bool { return false }

func (*onboardNode) mayServe(*replica) bool { return true }

func (*onboardNode) newQueueSide(q *queueLeader) queueSide { return newOnboardSide(q) }

// describeCurrentStream needs no barrier, because a sole replica is never deposed. Its edge asks for one new stream after another.
func (*onboardNode) describeCurrentStream(shard *replica, call *rpc.Incoming[protocol.GetStreamRequest, protocol.StreamReply]) {
	_, stream := shard.findStream(call.Request.Stream)
	call.Reply(shard.describeStream(stream), nil)
}

func (*onboardNode) buildLossCommand(id fleet.StreamID, _ uint64) custody.Command {
	return custody.Command{Stream: id, Operation: &custody.Lose{}}
}

func (o *onboardNode) getMaxClockLag() time.Duration {
	if o.config.Clock.Now() == 0 {
		return o.getUptime()
	}
	return o.config.GetMaxClockLag()
}

func (o *onboardNode) getUptime() time.Duration {
	uptime := min(o.config.Loop.Now()-o.startedAt, custody.MaxUptime)
	return uptime - uptime/clockDriftDivisor
}

func (*onboardNode) getDeferralInterval() time.Duration { return onBoardDeferralInterval }

func (*onboardNode) isDeferrable(command *custody.Command) bool {
	return custody.IsOperation[custody.MarkDelivered](command)
}

func (*onboardNode) isCongested(time.Duration) bool { return false }
