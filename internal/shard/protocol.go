package shard

import (
	"io"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// The calls from a client to a shard's leader.
const (
	methodOpen            rpc.Method[openCall, streamReply]               = "open"
	methodCommand         rpc.Method[custody.Command, streamReply]        = "command"
	methodAppend          rpc.Method[appendBatch, appendReplies]          = "append"
	methodWatch           rpc.Method[watchRequest, streamReply]           = "watch"
	methodReturnCredit    rpc.Method[attachmentKey, streamReply]          = "return_credit"
	methodGetStream       rpc.Method[getStreamRequest, streamReply]       = "get_stream"
	methodRead            rpc.Method[readRequest, failure]                = "read"
	methodSendDatagrams   rpc.Method[datagramBatch, []*RefusalError]      = "send_datagrams"
	methodClaimDevice     rpc.Method[custody.ClaimDevice, claimReply]     = "claim_device"
	methodGetDevice       rpc.Method[fleet.DeviceID, custody.DeviceOwner] = "get_device"
	methodListDevices     rpc.Method[deviceQuery, []custody.DeviceOwner]  = "list_devices"
	methodListConnections rpc.Method[StreamFilter, []custody.StreamInfo]  = "list_connections"
	methodPeekConnections rpc.Method[StreamFilter, []custody.StreamInfo]  = "peek_connections"
	methodListStreams     rpc.Method[StreamFilter, []custody.StreamInfo]  = "list_streams"
	methodListEvents      rpc.Method[eventsRequest, []eventPage]          = "list_events"
	methodListQueues      rpc.Method[fleet.CustomerID, []QueueInfo]       = "list_queues"

	noticeNotification rpc.Notification[Notice] = "notice"
)

// failure is an error code in a reply. It extends custody.Failure.
type failure custody.Failure

const (
	failureFreed failure = iota + 128
	failureEOF
	failureRevoked
)

var failureErrors = map[failure]error{
	failure(custody.FailureNotFound):       ErrNotFound,
	failure(custody.FailureFenced):         ErrFenced,
	failure(custody.FailureConflict):       ErrConflict,
	failure(custody.FailureCut):            ErrCut,
	failure(custody.FailureConnectOverdue): ErrConnectOverdue,
	failure(custody.FailureMismatch):       ErrContentMismatch,
	failure(custody.FailureFull):           ErrRecordLimit,
	failure(custody.FailureDependency):     ErrDependency,
	failure(custody.FailureSuperseded):     ErrUnavailable,
	failureFreed:                           ErrFreed,
	failureEOF:                             io.EOF,
	failureRevoked:                         ErrRevoked,
}

var replyNotFound = streamReply{Failure: failure(custody.FailureNotFound)}

type openCall struct {
	Spacecraft fleet.SpacecraftID
	Open       custody.Open
	OwnerEpoch uint64
	IsLiveOnly bool
	IsKeyNew   bool `cbor:",omitempty"`
	// FullCallerLimit is the stream limit of the calling gateway if its attachments have reached it, else 0.
	FullCallerLimit int `cbor:",omitempty"`
}

// statusVersion orders the statuses of one stream across leaders.
type statusVersion struct {
	Fence   fleet.Fence
	Counter uint64
}

func (v statusVersion) isBefore(other statusVersion) bool {
	return v.Fence.IsBelow(other.Fence) || v.Fence == other.Fence && v.Counter < other.Counter
}

type streamReply struct {
	Failure failure             `cbor:",omitempty"`
	Refusal *RefusalError       `cbor:",omitempty"`
	KeyLoss *KeyLossError       `cbor:",omitempty"`
	Info    *custody.StreamInfo `cbor:",omitempty"`
	Status  *Status             `cbor:",omitempty"`
	Version statusVersion
}

// getError returns callErr, or else the failure that the reply carries.
func (r *streamReply) getError(callErr error) error {
	switch {
	case callErr != nil:
		return callErr
	case r.Refusal != nil:
		return r.Refusal
	case r.KeyLoss != nil:
		return r.KeyLoss
	default:
		return failureErrors[r.Failure]
	}
}

// attachmentKey identifies an attachment, and carries its credit to a new leader.
type attachmentKey struct {
	Stream     fleet.StreamID
	OwnerEpoch uint64
	Credit     uint64
	HandleID   uint64
}

type appendRequest struct {
	WriterDevice fleet.DeviceID `cbor:",omitempty"`
	Attachment   attachmentKey
	Append       custody.Append
	ByteCount    uint32
}

// appendBatch describes the bytes that are concatenated in the call's payload.
type appendBatch []appendRequest

// appendReplies has an element for each one of an appendBatch.
type appendReplies []appendReply

// appendReply has no Status if Version is zero.
type appendReply struct {
	Failure failure
	Version statusVersion
	Status  Status
}

// watchRequest is answered once the stream's status has another version than Known.
type watchRequest struct {
	Attachment attachmentKey
	Known      statusVersion
	// BlockedEnd is 1 above the latest offset of Attachment.ReportBlockedByte, or 0.
	BlockedEnd uint64
}

type getStreamRequest struct {
	Stream        fleet.StreamID
	AwaitsOutcome bool
}

// readRequest is answered once there are bytes at Offset, or none can come.
type readRequest struct {
	Stream     fleet.StreamID
	Offset     uint64
	IsOutbound bool `cbor:",omitempty"`
	// MaxBufferedBytes limits a reply from the leader's memory. With 0, only saved bytes are read.
	MaxBufferedBytes uint64 `cbor:",omitempty"`
	// IsProbe leaves saved bytes out of the reply, for a caller that has its own replica.
	IsProbe bool `cbor:",omitempty"`
	// customer is charged for the reply on the calling node. It is not transmitted.
	customer fleet.CustomerID
}

// datagramBatch describes the packets that are concatenated in the call's payload.
type datagramBatch struct {
	Spacecraft fleet.SpacecraftID
	Datagrams  []datagramRequest
}

type datagramRequest struct {
	Save       custody.SaveDatagram
	Spec       custody.Spec
	IsLiveOnly bool
}

type claimReply struct {
	Failure failure
	Owner   custody.DeviceOwner
}

type eventsRequest struct {
	Customer fleet.CustomerID
	Engineer fleet.EngineerID
	After    map[fleet.GroupID]uint64
	Limit    int
}

// eventPage is one shard's reply. Events has all of the reader's events up to LastSequence.
type eventPage struct {
	Shard        fleet.GroupID
	Events       []custody.Event
	LastSequence uint64
}
