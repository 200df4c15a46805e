package server

import (
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/isolation"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/offer"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/receive"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// nodeSide is the part of a Node that differs between a gateway (groundNode) and a spacecraft (onboardNode).
type nodeSide interface {
	isOnBoard() bool
	// hasHistory reports whether finished streams and events are archived.
	hasHistory() bool
	mayServe(shard *replica) bool
	newQueueSide(q *queueLeader) queueSide
	// describeCurrentStream answers a call with a stream's state as of the call or later.
	describeCurrentStream(shard *replica, call *rpc.Incoming[protocol.GetStreamRequest, protocol.StreamReply])
	// buildLossCommand fails a stream whose extent with a log index is unreadable on every replica.
	buildLossCommand(id fleet.StreamID, index uint64) custody.Command

	// getMaxClockLag and getUptime return the fields of a custody.Command.
	getMaxClockLag() time.Duration
	getUptime() time.Duration
	// getDeferralInterval returns how long a command waits if isDeferrable, and no client or radio waits for it.
	getDeferralInterval() time.Duration
	isDeferrable(command *custody.Command) bool
	isCongested(commitDelay time.Duration) bool
}

// queueSide is the part of a queue's leader that differs between a gateway (groundSide) and a spacecraft (onboardSide).
type queueSide interface {
	receive.Side
	offer.Side
	isolation.Side

	// startSide runs before the leader reads the queue.
	startSide()
	// observeResult follows each applied command.
	observeResult(command *custody.Command, result *custody.Result)
	// observeContacts follows a change of the plan or of the spacecraft's routes.
	observeContacts()
	// observeWriterRemoval follows the loss of a stream's attachment, which a change of leader causes too.
	observeWriterRemoval(number uint64)
	// observeRelease follows the link's request for byteCount more bytes.
	observeRelease(byteCount uint64)

	// getLimitBytes returns the size of the outbound queue.
	getLimitBytes() int64
	isOutOfContact() bool
	// limitGrant returns the part of a credit grant for a long stream that may be given now.
	limitGrant(stream *custody.Stream, grant int64) int64

	// countFreeVolume returns the contact volume left for new bytes before their deadline.
	// Up to smallBytes of them overtake the backlog of their own priority.
	countFreeVolume(spec *custody.Spec, smallBytes int64) (byteCount int64, isKnown bool)
	// countDependentVolume returns the contact volume that the stream's dependency leaves for it.
	countDependentVolume(stream *custody.Stream) (byteCount uint64, isKnown bool)
	// isAtPayloadStreamLimit reports whether the customer's payloads have so many streams that this side may open none like spec.
	isAtPayloadStreamLimit(spec *custody.Spec) bool
	// EstimateDelivery returns 0 if it has no estimate.
	EstimateDelivery(stream *custody.Stream) fleet.Time
	MayTransmit(stream *custody.Stream) bool

	// identifyBoot returns the spacecraft's boot in a session with peer.
	identifyBoot(peer custody.PeerBoot) custody.PeerBoot
	// buildUnknownReport returns the report on a stream that the queue does not have.
	buildUnknownReport(number uint64) custody.Report
	// completeReport adds volatile state to this side's report on a stream.
	completeReport(stream *custody.Stream, report custody.Report) custody.Report
	// authorizeReport removes a Spec that must not create a stream, and finds the recipient of one that may.
	authorizeReport(report custody.Report) custody.PeerReport
	// AuthorizeDatagram returns the recipient of a received datagram of customer.
	AuthorizeDatagram(customer fleet.CustomerID, source, destination netip.Addr, packet []byte) (device fleet.DeviceID, isAllowed bool)
}

func newNodeSide(config *Config) nodeSide {
	if config.BootID == 0 {
		return groundNode{}
	}
	return &onboardNode{config: config, startedAt: config.Loop.Now()}
}

func buildOfferNotice(stream *custody.Stream) shard.Notice {
	return shard.Notice{Kind: shard.NoticeStream, Stream: stream.ID, Device: stream.Device, Spec: new(stream.Spec)}
}

// checkDatagramOwner counts a datagram as undeliverable, and returns false, if another customer has its payload.
func (h *Host) checkDatagramOwner(payloadAddress netip.Addr, customer fleet.CustomerID) bool {
	if h.HasOtherOwner(payloadAddress, customer) {
		h.Counters.UndeliverableNotices.Add(1)
		return false
	}
	return true
}
