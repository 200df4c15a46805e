// Package protocol has the calls from a shard's clients to its leader, and the limits and registry lookups on which both sides agree.
package protocol

import (
	"io"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// A gateway that has lost an upload's client cannot tell whether the client has moved to another gateway.
// The leader can, so it logs the abandonment only once the stream has no attachment that the client may have moved to.

const MethodAbandon rpc.Method[custody.Command, StreamReply] = "abandon"

func (d *DatagramRequest) BuildRefusalEvent() custody.Event {
	event := BuildRefusalEvent(&d.Spec, d.Save.Datagram.Engineer)
	event.IsDatagram = true
	return event
}

// ShutdownNotification has the name of a gateway whose edge has closed.
const ShutdownNotification rpc.Notification[string] = "shutdown"

type DeviceQuery struct {
	Gateway string
	// SkipsBarrier allows a reply that misses the latest claims.
	SkipsBarrier bool `cbor:",omitempty"`
}

// This file takes idempotency keys into a backup and out of it.

const (
	MethodListRecentKeys   rpc.Method[struct{}, []custody.KeyRecord]          = "list_recent_keys"
	MethodListArchivedKeys rpc.Method[custody.KeyRecord, []custody.KeyRecord] = "list_archived_keys"
)

// The calls from a client to a shard's leader.
const (
	MethodOpen            rpc.Method[OpenCall, StreamReply]                    = "open"
	MethodCommand         rpc.Method[custody.Command, StreamReply]             = "command"
	MethodAppend          rpc.Method[AppendBatch, AppendReplies]               = "append"
	MethodWatch           rpc.Method[WatchRequest, StreamReply]                = "watch"
	MethodReturnCredit    rpc.Method[AttachmentKey, StreamReply]               = "return_credit"
	MethodGetStream       rpc.Method[GetStreamRequest, StreamReply]            = "get_stream"
	MethodRead            rpc.Method[ReadRequest, Failure]                     = "read"
	MethodSendDatagrams   rpc.Method[DatagramBatch, []*shard.RefusalError]     = "send_datagrams"
	MethodClaimDevice     rpc.Method[custody.ClaimDevice, ClaimReply]          = "claim_device"
	MethodGetDevice       rpc.Method[fleet.DeviceID, custody.DeviceOwner]      = "get_device"
	MethodListDevices     rpc.Method[DeviceQuery, []custody.DeviceOwner]       = "list_devices"
	MethodListConnections rpc.Method[shard.StreamFilter, []custody.StreamInfo] = "list_connections"
	MethodPeekConnections rpc.Method[shard.StreamFilter, []custody.StreamInfo] = "peek_connections"
	MethodListStreams     rpc.Method[shard.StreamFilter, []custody.StreamInfo] = "list_streams"
	MethodListEvents      rpc.Method[EventsRequest, []EventPage]               = "list_events"
	MethodListQueues      rpc.Method[fleet.CustomerID, []shard.QueueInfo]      = "list_queues"

	NoticeNotification rpc.Notification[shard.Notice] = "notice"
)

// Failure is an error code in a reply. It extends custody.Failure.
type Failure custody.Failure

const (
	FailureFreed Failure = iota + 128
	FailureEOF
	FailureRevoked
	FailureMustWait
)

var FailureErrors = map[Failure]error{
	Failure(custody.FailureNotFound):       shard.ErrNotFound,
	Failure(custody.FailureFenced):         shard.ErrFenced,
	Failure(custody.FailureConflict):       shard.ErrConflict,
	Failure(custody.FailureCut):            shard.ErrCut,
	Failure(custody.FailureConnectOverdue): shard.ErrConnectOverdue,
	Failure(custody.FailureMismatch):       shard.ErrContentMismatch,
	Failure(custody.FailureFull):           shard.ErrRecordLimit,
	Failure(custody.FailureDependency):     shard.ErrDependency,
	Failure(custody.FailureSuperseded):     shard.ErrUnavailable,
	FailureFreed:                           shard.ErrFreed,
	FailureEOF:                             io.EOF,
	FailureRevoked:                         shard.ErrRevoked,
}

var ReplyNotFound = StreamReply{Failure: Failure(custody.FailureNotFound)}

type OpenCall struct {
	Spacecraft fleet.SpacecraftID
	Open       custody.Open
	OwnerEpoch uint64
	IsLiveOnly bool
	IsKeyNew   bool `cbor:",omitempty"`
	// StartedAt is the cluster time before the call was first sent. A gateway of release 0.4 leaves it 0.
	StartedAt fleet.Time `cbor:",omitempty"`
	// FullCallerLimit is the stream limit of the calling gateway if its attachments have reached it, else 0.
	FullCallerLimit int `cbor:",omitempty"`
}

// StatusVersion orders the statuses of one stream across leaders.
type StatusVersion struct {
	Fence   fleet.Fence
	Counter uint64
}

func (v StatusVersion) IsBefore(other StatusVersion) bool {
	return v.Fence.IsBelow(other.Fence) || v.Fence == other.Fence && v.Counter < other.Counter
}

type StreamReply struct {
	Failure Failure             `cbor:",omitempty"`
	Refusal *shard.RefusalError `cbor:",omitempty"`
	KeyLoss *shard.KeyLossError `cbor:",omitempty"`
	Info    *custody.StreamInfo `cbor:",omitempty"`
	Status  *shard.Status       `cbor:",omitempty"`
	Version StatusVersion
}

// GetError returns callErr, or else the failure that the reply carries.
func (r *StreamReply) GetError(callErr error) error {
	switch {
	case callErr != nil:
		return callErr
	case r.Refusal != nil:
		return r.Refusal
	case r.KeyLoss != nil:
		return r.KeyLoss
	case r.Failure == 0:
		return nil
	default:
		return FailureErrors[r.Failure]
	}
}

// AttachmentKey identifies an attachment, and carries its credit to a new leader.
type AttachmentKey struct {
	Stream     fleet.StreamID
	OwnerEpoch uint64
	Credit     uint64
	HandleID   uint64
}

type AppendRequest struct {
	Attachment AttachmentKey
	Append     custody.Append
	ByteCount  uint32
	// Credential is that of an API request in a shared call.
	Credential rpc.Credential
}

// AppendBatch describes the bytes that are concatenated in the call's body.
type AppendBatch struct {
	Appends []AppendRequest
	// IsShared has an append that would delay the reply, or whose Credential is rejected, answered with FailureMustWait, and repeated in a call of its own.
	IsShared bool
	// IsOnTick says that the call was held for WriteTick, so that those of the other gateways arrive with it.
	IsOnTick bool
}

// AppendReplies has an encoded AppendReply for each element of an AppendBatch. A decoded one is ten times as large, and would be most of a write's garbage.
type AppendReplies [][]byte

// AppendReply has no Status if Version is zero.
type AppendReply struct {
	Failure Failure
	Version StatusVersion
	Status  shard.Status
}

// WatchRequest is answered once the stream's status has another version than Known.
type WatchRequest struct {
	Attachment AttachmentKey
	Known      StatusVersion
	// BlockedEnd is 1 above the latest offset of Attachment.ReportBlockedByte, or 0.
	BlockedEnd uint64
}

type GetStreamRequest struct {
	Stream        fleet.StreamID
	AwaitsOutcome bool
	// ReplyEnd is as in shard.WithReceivedReplyEnd.
	ReplyEnd uint64 `cbor:",omitempty"`
	// A leader of release 0.4 ignores Mode, and waits for a commit.
	Mode shard.LookupMode `cbor:",omitempty"`
}

// ReadRequest is answered once there are bytes at Offset, or none can come.
type ReadRequest struct {
	Stream     fleet.StreamID
	Offset     uint64
	IsOutbound bool `cbor:",omitempty"`
	// MaxBufferedBytes limits a reply from the leader's memory, and is the size up to which it joins extents. With 0, only saved bytes are read.
	MaxBufferedBytes uint64 `cbor:",omitempty"`
	// IsProbe leaves saved bytes out of the reply unless they are few, for a caller that has its own replica.
	IsProbe bool `cbor:",omitempty"`
	// Customer is charged for the reply on the calling node. It is not transmitted.
	Customer fleet.CustomerID
}

// DatagramBatch describes the packets that are concatenated in the call's body.
type DatagramBatch struct {
	Spacecraft fleet.SpacecraftID
	Datagrams  []DatagramRequest
}

type DatagramRequest struct {
	Save       custody.SaveDatagram
	Spec       custody.Spec
	IsLiveOnly bool
}

type ClaimReply struct {
	Failure Failure
	Owner   custody.DeviceOwner
}

type EventsRequest struct {
	Customer fleet.CustomerID
	Engineer fleet.EngineerID
	After    map[fleet.GroupID]uint64
	Limit    int
}

// EventPage is one shard's reply. Events has all of the reader's events up to LastSequence.
type EventPage struct {
	Shard        fleet.GroupID
	Events       []custody.Event
	LastSequence uint64
}

const MethodListRecords rpc.Method[recordtable.RecordFilter, []recordtable.Record] = "list_records"

const (
	MethodListPasses       rpc.Method[shard.ReportFilter, []passlog.PassRecord]    = "shard.list_passes"
	MethodListUsage        rpc.Method[shard.ReportFilter, []shard.SpacecraftUsage] = "shard.list_usage"
	MethodListLatestEvents rpc.Method[shard.ReportFilter, []custody.Event]         = "shard.list_latest_events"
	MethodListBacklog      rpc.Method[shard.ReportFilter, []shard.BacklogStream]   = "shard.list_backlog"
	MethodIsLinkConfirmed  rpc.Method[fleet.SpacecraftID, bool]                    = "shard.is_link_confirmed"
	MethodListSpools       rpc.Method[fleet.SpacecraftID, []custody.SpoolInfo]     = "shard.list_spools"
)

// This file has both sides of the calls with which users cancel, retry, reprioritize and free saved streams.

const MethodChangeStream rpc.Method[ChangeRequest, StreamReply] = "change_stream"

// ChangeRequest gives ErrNotFound unless the stream's owner, destination and label match Filter.
type ChangeRequest struct {
	Command custody.Command
	Filter  shard.StreamFilter
}
