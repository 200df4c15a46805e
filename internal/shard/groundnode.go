package shard

import (
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// groundNode is the nodeSide of a gateway.
type groundNode struct{}

// getCallOptions has a call wait for a slow leader, because its repeats would add to that leader's load.
func (groundNode) getCallOptions() rpc.Options {
	return rpc.Options{Timeout: callTimeout, SlowLeaderTimeout: slowLeaderTimeout}
}

func (groundNode) authorizeTraffic(registry *fleet.Registry, deviceAddress, payloadAddress netip.AddrPort) (fleet.Flow, uint16, bool) {
	flow, isAllowed := registry.AuthorizeFlow(deviceAddress.Addr(), payloadAddress.Addr())
	return flow, payloadAddress.Port(), isAllowed
}

func (groundNode) prepareOpen(open *custody.Open, isUnstaged bool) {
	open.IsTentative, open.Spec.IsUnstaged = true, isUnstaged
}

func (groundNode) sendNotice(host *Host, notice Notice) { host.notices.sendToOwner(notice) }

func (groundNode) offerConnection(host *Host, info *custody.StreamInfo) {
	host.notices.sendToOwner(Notice{Kind: NoticeStream, Stream: info.ID, Device: info.Device})
}

func (groundNode) isOnBoard() bool { return false }

func (groundNode) hasHistory() bool { return true }

// mayServe waits for the cluster time that deadlines are computed from, and for the registry.
func (groundNode) mayServe(shard *replica) bool {
	return shard.host.config.Clock.Now() != 0 && !shard.isRegistryBehind()
}

func (groundNode) newQueueSide(q *queueLeader) queueSide { return newGroundSide(q) }

func (groundNode) describeCurrentStream(shard *replica, call *rpc.Incoming[getStreamRequest, streamReply]) {
	if q, stream := shard.findStream(call.Request.Stream); q != nil && stream != nil {
		q.estimates.logFirstEstimate(stream)
	}
	shard.describeAfterBarrier(call)
}

func (groundNode) buildLossCommand(id fleet.StreamID, index uint64) custody.Command {
	return custody.Command{Stream: id, LosePayload: index}
}

func (groundNode) getMaxClockLag() time.Duration { return 0 }

func (groundNode) getUptime() time.Duration { return 0 }

func (groundNode) getDeferralInterval() time.Duration { return deferralInterval }

func (groundNode) isDeferrable(*custody.Command) bool { return true }

func (groundNode) isCongested(commitDelay time.Duration) bool {
	return commitDelay > congestedCommitDelay
}
