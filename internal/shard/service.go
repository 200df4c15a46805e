package shard

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/link/ipfragment"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// Errors of Service and Attachment, besides *RefusalError and context errors.
var (
	ErrNotFound       = errors.New("stream not found")
	ErrForbidden      = errors.New("the device may not reach this payload")
	ErrFenced         = errors.New("another gateway owns the device")
	ErrConflict       = errors.New("the stream's state does not allow this")
	ErrUnavailable    = rpc.ErrUnavailable
	ErrRevoked        = rpc.ErrRevoked
	ErrCut            = errors.New("the stream was cut")
	ErrConnectOverdue = errors.New("the stream must not be connected yet")
	ErrFreed          = errors.New("the bytes are no longer in custody")
	// ErrOutcomeUnknown reports traffic that was not acknowledged, but may still be committed and delivered.
	ErrOutcomeUnknown  = errors.New("the outcome is unknown because the gateway has no quorum")
	ErrContentMismatch = errors.New("the idempotency key was used for other content")
)

// The reasons of a RefusalError.
const (
	ReasonQueueFull     = "queue_full"
	ReasonContactVolume = "contact_volume"
	ReasonStreamLimit   = "stream_limit"
	ReasonEventQuota    = "event_quota"
	ReasonDiskFull      = "disk_full"
	ReasonNoQuorum      = custody.ReasonNoQuorum
	ReasonSlowCommit    = api.ReasonSlowCommit
	ReasonNotInContact  = custody.ReasonNotInContact
)

// RefusalError is an explicit refusal (P3). The service has already recorded its event.
type RefusalError struct {
	Reason string
	// RetryAt is 0 for a length that can never fit.
	RetryAt fleet.Time
}

func (e *RefusalError) Error() string {
	if e.RetryAt == 0 {
		return fmt.Sprintf("refused: %s; this size does not fit even an empty queue, so a retry cannot succeed", e.Reason)
	}
	return fmt.Sprintf("refused: %s; retry at %s", e.Reason, e.RetryAt)
}

// KeyLossError rejects an unknown idempotency key, because it may have been in a lost history batch, or in the commands that a restore or a recovery override has lost.
type KeyLossError struct{ LostUntil fleet.Time }

func (e *KeyLossError) Error() string {
	return fmt.Sprintf("the idempotency key is unknown, but keys from before %s may have been lost in a restore or a recovery override, or damaged on every replica", e.LostUntil)
}

// Service is custody as the edge and the HTTP API use it, on a gateway or on
// board. It is safe for concurrent use. Calls find the shard's leader, and
// survive a change of leader. After a few seconds without one they fail with
// ErrUnavailable, or, for new traffic, with a ReasonNoQuorum refusal. Calls
// that read several shards return what they got together with the error.
type Service interface {
	// OpenStream commits a new stream and attaches to it.
	OpenStream(ctx context.Context, request OpenRequest) (Attachment, error)
	// Attach takes over an existing stream, and fences attachments of a lower ownerEpoch.
	Attach(ctx context.Context, id fleet.StreamID, ownerEpoch uint64) (Attachment, error)
	// ListConnections returns a device's streams that have a connection record
	// and are not detached, linearizably. Spacecraft 0 means all of the
	// customer's. On board, pass 0 for both.
	ListConnections(ctx context.Context, spacecraft fleet.SpacecraftID, device fleet.DeviceID) ([]custody.StreamInfo, error)

	// SendDatagram queues an IP packet without blocking, and takes ownership of
	// it. Datagrams of one spacecraft keep their order. done runs on the loop of their shard, so it must not block.
	SendDatagram(datagram Datagram, done func(err error))
	// ReportRefusal adds the event of traffic that the edge has refused by itself. It does not block.
	ReportRefusal(refusal Refusal)
	// ReportDenial adds the event of a request that grant.Check has denied, within the limits of grant.EventLimiter. It does not block.
	ReportDenial(denial *grant.DenialError, deviceAddress netip.AddrPort)
	// SetNoticeHandler sets the edge's receiver of notices. It runs on several loops at once, so it must not block.
	SetNoticeHandler(handler func(Notice))

	// ClaimDevice makes this gateway the device's owner, or updates its endpoint.
	// It fails with ErrFenced if the claim is out of date.
	ClaimDevice(ctx context.Context, claim DeviceClaim) (custody.DeviceOwner, error)
	// ListDevices returns the devices that a gateway owns, linearizably.
	ListDevices(ctx context.Context, gateway string) ([]custody.DeviceOwner, error)

	// GetStream returns a stream. The caller checks who may see it.
	GetStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error)
	// WaitForOutcome blocks until the stream's state is an outcome.
	WaitForOutcome(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error)
	// ListStreams returns matching streams, newest first.
	ListStreams(ctx context.Context, filter StreamFilter) ([]custody.StreamInfo, error)
	// ReadReply blocks until bytes from the far side are saved at offset, and
	// returns up to about 1 MiB, read-only. At the end it returns io.EOF after a
	// FIN and ErrCut after a cut. Delivered or expired bytes give ErrFreed.
	ReadReply(ctx context.Context, id fleet.StreamID, offset uint64) ([]byte, error)
	// ReadUndelivered reads back the sender's own bytes from DeliveredBytes on, then io.EOF.
	ReadUndelivered(ctx context.Context, id fleet.StreamID, offset uint64) ([]byte, error)
	// CancelStream cuts a stream in both directions, and discards what it holds.
	CancelStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error)
	// RetryStream moves the bytes of a failed stream that is still whole to a new stream, which is admitted like an open.
	RetryStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error)
	// SetPriority changes the priority of a stream's remaining uplink bytes, once for each requestID that is not empty.
	SetPriority(ctx context.Context, id fleet.StreamID, priority fleet.Priority, requestID string) (custody.StreamInfo, error)
	// ListEvents returns events after filter.Cursor, oldest first, and the next cursor.
	ListEvents(ctx context.Context, filter EventFilter) ([]custody.Event, string, error)
	// ListEventPages is up to maxPageCount successive calls of ListEvents, for which it calls the shards only once. It always returns a page.
	ListEventPages(ctx context.Context, filter EventFilter, maxPageCount int) ([]EventPage, error)
	// ExportKeys passes every stream with a durable idempotency key to writePage, for RestoredKeys. It fails unless all shards answer.
	ExportKeys(ctx context.Context, writePage func([]custody.KeyRecord) error) error
	// ListQueues returns the queues that hold traffic. Customer 0 means all spacecraft.
	ListQueues(ctx context.Context, customer fleet.CustomerID) ([]QueueInfo, error)
}

// OpenRequest describes a new stream. On the ground the service authorizes the
// two addresses and applies the customer's port rules.
type OpenRequest struct {
	Credential rpc.Credential

	DeviceAddress, PayloadAddress netip.AddrPort
	// Device, unless 0, is the sender of a job's stream. It may have been retired since, and DeviceAddress may have a later holder.
	Device fleet.DeviceID
	// Key makes the call idempotent for one engineer and spacecraft: a repeat
	// attaches to the first stream. If empty, a unique one is generated.
	Key string
	// IsKeyNew says that an unknown Key was never used, so that it gives no KeyLossError.
	IsKeyNew bool
	// Priority and Lifetime override the port rule unless nil and 0.
	Priority *fleet.Priority
	Lifetime time.Duration
	// ExpectedBytes, if known, reserves space for that many, or has the stream refused at once.
	ExpectedBytes uint64
	// After, if not 0, is the number of a stream to the same spacecraft. The new
	// stream waits until that one is delivered, and fails if it is not.
	After uint64
	// IsUnattended says that no client waits for the outcome, so that a refused SYN is repeated until the deadline.
	IsUnattended bool
	// IsConfirmedLater keeps the stream off the link until its first byte or Attachment.Confirm. A gateway does that with every stream.
	IsConfirmedLater bool
	// IsRetained keeps delivered bytes for ReadUndelivered until their deadline or CancelStream.
	IsRetained bool
	// ReadPaths are those of custody.Stream. With them, a restricted account needs no grant for the port.
	ReadPaths []string
	// IsUnstaged opts out of staging even if the port rule does not.
	IsUnstaged bool
	Label      string
	Connection []byte
	OwnerEpoch uint64
	// IsClientWaiting, unless nil, reports on any goroutine whether the client is known to wait for this gateway's answer.
	// A refusal for lack of a quorum is postponed until it does. If it never does, the call fails with ErrUnavailable.
	IsClientWaiting func() bool
}

// Attachment is the local end of a stream. It is safe for concurrent use.
// Writes and progress are repeated to each new leader for as long as it is open.
type Attachment interface {
	// GetInfo returns the stream as it was when attached.
	GetInfo() custody.StreamInfo
	// GetStatus returns the latest status, and a channel that is closed when it changes.
	GetStatus() (Status, <-chan struct{})
	// Write queues a copy of data for commit, without blocking.
	// Writes are contiguous from Status.Saved or earlier, and end at or below Status.Credit.
	// Those of a stream with IsHashed start at GetInfo().SavedBytes or earlier.
	Write(offset uint64, data []byte)
	// SetWriter precedes the writes of an API request. The leader checks device, and the credential of ctx, at each of them.
	// Without it, the writer is the device that opened the stream.
	SetWriter(ctx context.Context, device fleet.DeviceID)
	// ReportBlockedByte says that an API upload or a dialled host has a byte at offset, and no credit for it. Until then, a lack of credit beyond ExpectedBytes is no refusal.
	ReportBlockedByte(offset uint64)
	// CloseWrite queues the FIN after length bytes.
	CloseWrite(length uint64)
	// Read is Service.ReadReply, but waits for a leader indefinitely, and may
	// instead return up to maxBufferedBytes that are only in a gateway's memory.
	Read(ctx context.Context, offset, maxBufferedBytes uint64) ([]byte, error)
	// MarkDelivered records that the local receiver acknowledged the bytes below
	// offset, and the FIN if isComplete. It does not block, and coalesces calls.
	MarkDelivered(offset uint64, isComplete bool)
	// Confirm says that the client of a tentative stream was not refused. It does not block.
	Confirm()
	// SaveConnection commits the connection record of a stream that the far side
	// opened: before its first SYN, and again with isEstablished before its
	// first byte. It fails with ErrCut if the stream must no longer be connected,
	// with ErrConnectOverdue if the edge must wait for the end of Status.IsConnectOverdue, and with ErrConflict for request.After.
	SaveConnection(ctx context.Context, request custody.Attach) error
	// Detach commits the end of the local connection, after queued writes, and
	// closes the attachment. Saved bytes are still delivered; without a FIN, a RST follows them.
	Detach(ctx context.Context, request Detachment) error
	// Abandon records, without blocking, that the client of an incomplete upload has gone, unless another attachment continues the upload.
	Abandon()
	// Resume undoes Abandon without blocking, as a write does.
	Resume()
	// SaveDelivered is MarkDelivered that waits for the commit, and returns the committed offset.
	SaveDelivered(ctx context.Context, offset uint64, isComplete bool) (uint64, error)
	// Close frees the attachment and its credit, and leaves the stream for a later Attach.
	Close()
}

// Detachment says how a local connection ended.
type Detachment struct {
	// Stop is the cause. On the ground, StopReset stops the download, whereas
	// after StopUnreachable the reply is still collected, to be read by stream ID.
	Stop custody.Stop
	// Delivered is what the receiver acknowledged. Sent is the most that it can have received.
	Delivered, Sent uint64
	StopDetail      custody.StopDetail
}

// Status is the committed progress of a stream, as its local end sees it.
type Status struct {
	// Saved bytes, and the FIN if IsFINSaved, may be acknowledged to the sender.
	Saved      uint64
	IsFINSaved bool
	// Credit is the offset up to which writes are accepted. It never decreases.
	Credit uint64
	// Refusal is set while Credit is used up and admission grants no more.
	Refusal *RefusalError
	// IsStalled says that no write has been saved for seconds, until the next one is. They may still be committed, even after Close.
	IsStalled bool `cbor:"-"`
	// IsWriteCut says that no more bytes will be saved: the stream expired, failed
	// or was cancelled. The edge delivers what is readable and a saved FIN, then sends a RST.
	IsWriteCut bool
	// IsWriteRefused says that a live-only rule caused that cut, so the RST does not wait for bytes that are still on board.
	IsWriteRefused bool `cbor:",omitempty"`
	// IsUnconfirmed postpones that RST, because the stream may yet be settled as delivered.
	IsUnconfirmed bool `cbor:",omitempty"`

	// Readable bytes of the far side have arrived, and ReadEnd follows them. Without a ReadEnd, the
	// last of them may be only in the leader's memory, so Readable can decrease.
	Readable uint64
	ReadEnd  custody.End
	// ReadLimit is the most that any attachment can have read.
	ReadLimit uint64
	// IsReadableFinal says that no byte follows Readable. ReadEnd is set at the latest once all are delivered.
	IsReadableFinal bool
	// HasMore says that the far side holds saved bytes beyond Readable.
	HasMore bool
	// Announced is the end of the bytes that the spacecraft has reported, while the client's gateway may fetch them from their holder, and otherwise 0.
	// IsAnnouncedFinal says that no byte follows them.
	Announced        uint64 `cbor:",omitempty"`
	IsAnnouncedFinal bool   `cbor:",omitempty"`
	// Delivered is the committed result of MarkDelivered.
	Delivered uint64
	// IsReadCut orders the edge to hand over no more bytes, wait briefly for
	// outstanding acknowledgements, send a RST, and Detach with StopCut.
	IsReadCut bool
	// IsReadPostponed orders the edge to hand over no bytes for now, because their deadline may have passed.
	IsReadPostponed bool `cbor:",omitempty"`
	// ReadDeadlines suspends the edge's transmissions while its oldest unacknowledged byte is overdue, even if no cut can be committed.
	ReadDeadlines custody.ReadDeadlines `cbor:",omitzero"`
	// OverdueAt, unless 0, asks the attachment for its progress, which decides whether overdue bytes cut the stream.
	OverdueAt fleet.Time `cbor:",omitempty"`
	// MayTrickle exempts the trickle of an upload from IsReadPostponed: only downtime could have made its bytes overdue.
	MayTrickle bool `cbor:",omitempty"`
	// IsConnectOverdue says that the connection must not be established yet.
	IsConnectOverdue bool `cbor:",omitempty"`
	// IsUnattended says that the edge must repeat a refused SYN.
	IsUnattended bool `cbor:",omitempty"`

	// Err ends the attachment: ErrFenced (drop the connection silently) or ErrNotFound (reset it).
	Err error `cbor:"-"`
}

// Datagram is an IP packet other than TCP. Ports are 0 unless it is UDP.
type Datagram struct {
	DeviceAddress, PayloadAddress netip.AddrPort
	Packet                        []byte
}

// MaxDatagramBytes is the largest IP packet that fits one frame. It is also the tunnel MTU. The link fragments a larger Datagram.
const MaxDatagramBytes = ipfragment.MaxFragmentBytes

// StreamFilter selects streams. A zero field matches everything.
type StreamFilter struct {
	Customer   fleet.CustomerID
	Engineer   fleet.EngineerID
	Device     fleet.DeviceID
	Spacecraft fleet.SpacecraftID
	Label      string
	Port       uint16
	State      custody.State
	Payload    netip.Addr
	// IsPending selects streams without an outcome. IsUnfinished also selects those that still hold bytes or a connection.
	IsPending, IsUnfinished                bool
	IsAbandoned, IsRetryable, IsFromGround bool
	// IncludesUnused adds the streams that were opened through the API, and not used since, and those whose SYN was refused.
	IncludesUnused bool
	Limit          int
}

// EventFilter selects events. A zero field matches everything.
type EventFilter struct {
	Customer fleet.CustomerID
	Engineer fleet.EngineerID
	// Cursor comes from an earlier ListEvents, or is api.CursorNow. An invalid one gives ErrInvalidCursor.
	Cursor string
	Limit  int
}

// EventPage has at most EventFilter.Limit events, and the cursor that follows them.
type EventPage struct {
	Events []custody.Event
	Cursor string
}

// ErrInvalidCursor reports an EventFilter.Cursor that ListEvents did not return.
var ErrInvalidCursor = errors.New("invalid event cursor")

// QueueInfo describes one spacecraft's queue.
type QueueInfo struct {
	Spacecraft fleet.SpacecraftID
	LimitBytes uint64
	// SilentContacts are the current and future contacts that estimates omit, because their station or the spacecraft does not answer.
	SilentContacts []fleet.ContactID
	// EstimatedDrain is when the plan has carried all uplink bytes, or 0 if it does not.
	EstimatedDrain fleet.Time
	Customers      []CustomerUsage
	Spools         []custody.SpoolInfo
}

// CustomerUsage is one customer's part of a queue.
type CustomerUsage struct {
	Customer                   fleet.CustomerID
	UplinkBytes, DownlinkBytes uint64
	StreamCount, DatagramCount int
	// PendingBytes is the part of UplinkBytes that still needs the link.
	PendingBytes uint64
	// EstimatedDrain is as in QueueInfo, for this customer's bytes.
	EstimatedDrain fleet.Time
	Outboxes       []OutboxUsage `cbor:",omitempty"`
}

// OutboxUsage describes the files of one priority that waited on a payload at ReportedAt.
type OutboxUsage struct {
	Payload                     string
	Priority                    fleet.Priority
	FileCount, Bytes            uint64
	OldestWrittenAt, ReportedAt fleet.Time
}

// AcknowledgeReply frees the far side's bytes below offset from custody, and returns the committed offset.
func AcknowledgeReply(ctx context.Context, attachment Attachment, offset uint64) (uint64, error) {
	status, _ := attachment.GetStatus()
	return attachment.SaveDelivered(ctx, offset, status.ReadEnd == custody.EndFIN && offset == status.Readable)
}
