package api

import (
	"net/netip"
	"time"
)

// State is a stream's state as its sender sees it.
type State string

// The states. The last five are outcomes, and never change.
const (
	StateQueued      State = "queued"
	StateActive      State = "active"
	StateUnconfirmed State = "unconfirmed"
	StateDelivered   State = "delivered"
	StateTruncated   State = "truncated"
	StateExpired     State = "expired"
	StateCancelled   State = "cancelled"
	StateFailed      State = "failed"
)

// OpenStreamRequest describes a new stream to a payload's TCP port.
type OpenStreamRequest struct {
	// Target is a payload's name or address, or the name of a spacecraft on
	// which the customer has one payload.
	Target string `json:"target"`
	Port   uint16 `json:"port"`
	// Priority (expedited, normal, bulk) and LifetimeSeconds override the port rule.
	Priority        string  `json:"priority,omitempty"`
	LifetimeSeconds float64 `json:"lifetime_s,omitempty"`
	// IdempotencyKey makes a repeat by the same engineer to the same spacecraft return the first stream.
	IdempotencyKey string `json:"idempotency_key,omitempty"`
	// IsKeyNew asserts that IdempotencyKey was not used before the time that CodeKeyUnverifiable gave. A known key still returns its stream.
	IsKeyNew bool `json:"is_key_new,omitempty"`
	// After is the ID of a stream to the same spacecraft that must be delivered first.
	After string `json:"after,omitempty"`
	Label string `json:"label,omitempty"`
	// ExpectedBytes reserves space for that many bytes, or has the stream refused at once.
	ExpectedBytes uint64 `json:"expected_bytes,omitempty"`
	// IsUnattended says that the sender will not wait for the outcome, so that a closed port is dialled again until the deadline.
	IsUnattended bool `json:"is_unattended,omitempty"`
	// IsUnstaged keeps the bytes on the gateways until a pass is in progress, so that a cancellation in a gap is final at once.
	IsUnstaged bool `json:"is_unstaged,omitempty"`
	// AwaitsUpload has no effect: every stream is kept from the payload until its first upload or read.
	AwaitsUpload bool `json:"awaits_upload,omitempty"`
}

// StreamSelection limits a filtered cancellation or retry to the streams of its dry run.
type StreamSelection struct {
	// StreamIDs is ordered newest first.
	StreamIDs []string `json:"stream_ids"`
}

// UpdateStreamRequest changes a stream that has no outcome yet.
type UpdateStreamRequest struct {
	Priority string `json:"priority"`
}

// ReplyAcknowledgement frees the reply bytes below Offset from custody.
type ReplyAcknowledgement struct {
	Offset uint64 `json:"offset"`
}

// Stream describes a stream. For one that a payload opened, the Reply fields describe the payload's bytes.
type Stream struct {
	ID             string     `json:"stream_id"`
	State          State      `json:"state"`
	Reason         string     `json:"reason,omitempty"`
	Spacecraft     string     `json:"spacecraft"`
	Payload        string     `json:"payload"`
	PayloadAddress netip.Addr `json:"payload_address"`
	Port           uint16     `json:"port"`
	Customer       string     `json:"customer"`
	Engineer       string     `json:"engineer"`
	Label          string     `json:"label,omitempty"`
	Priority       string     `json:"priority"`
	IsFromPayload  bool       `json:"is_from_payload"`
	// DevicePort is the device's port, if the stream is a TCP connection through the tunnel.
	DevicePort uint16 `json:"device_port,omitempty"`
	// IsDetached says that the client's connection has ended.
	IsDetached bool `json:"is_detached"`
	// IsAbandoned says that the client went away before its saved bytes were delivered.
	IsAbandoned bool `json:"is_abandoned,omitempty"`
	// IsFINUnconfirmed says that the receiver of a delivered stream has every byte, but that its socket was gone before the FIN.
	IsFINUnconfirmed bool `json:"is_fin_unconfirmed,omitempty"`
	// After is the ID of the stream whose delivery this one awaits. Later streams overtake it meanwhile.
	After string `json:"after,omitempty"`
	// IsUnstaged says that the sender or a port rule opted out of staging.
	IsUnstaged bool `json:"is_unstaged,omitempty"`

	SavedBytes     uint64 `json:"saved_bytes"`
	DeliveredBytes uint64 `json:"delivered_bytes"`
	// InDoubtBytes after DeliveredBytes may have been delivered.
	InDoubtBytes uint64 `json:"in_doubt_bytes"`
	// IsComplete says that the sender's FIN is saved.
	IsComplete bool `json:"is_complete"`
	// ContentHash is that of the saved bytes of a stream with an idempotency key.
	ContentHash *ContentHash `json:"content_crc64,omitempty"`

	ReplySavedBytes     uint64 `json:"reply_saved_bytes"`
	ReplyDeliveredBytes uint64 `json:"reply_delivered_bytes"`
	IsReplyComplete     bool   `json:"is_reply_complete"`
	// IsReplyPaused says that the rest waits on board until the customer frees downlink bytes. A listing omits it.
	IsReplyPaused bool `json:"is_reply_paused,omitempty"`
	// IsNearStreamLimit says that the customer has half of the streams that it may have, counting those that keep a reply. A listing omits it.
	IsNearStreamLimit bool `json:"is_near_stream_limit,omitempty"`

	OpenedAt time.Time `json:"opened_at"`
	EndedAt  time.Time `json:"ended_at,omitzero"`
	Deadline time.Time `json:"deadline,omitzero"`
	// EstimatedDelivery is null if the plan has no pass with enough volume.
	EstimatedDelivery *time.Time `json:"estimated_delivery"`
	// Spools has the stations that hold some of the stream. A listing omits it.
	Spools []Spool `json:"spools,omitempty"`
	// Recordings has the reachable recorders that hold some of the payload's bytes. Only a request for one stream has it.
	Recordings []Recording `json:"recordings,omitempty"`
}

// The values of Spool.Recall. Bytes that were transmitted before a confirmed recall may still be delivered.
const (
	RecallPending   = "pending"
	RecallConfirmed = "confirmed"
)

// Spool is what is staged at one station for one contact.
type Spool struct {
	Station   string `json:"station"`
	ContactID string `json:"contact_id"`
	// StagedBytes had not been transmitted when the station was last heard.
	StagedBytes uint64 `json:"staged_bytes"`
	// IsCutOff says that the station is not heard. If it is running, it transmits its spool without a backhaul.
	IsCutOff bool `json:"is_cut_off"`
	// Recall is pending while the station may hold a stream that was cut. Only the response to a cancellation has confirmed.
	Recall string `json:"recall,omitempty"`
}

// StreamList holds streams, newest first.
type StreamList struct {
	Streams []Stream `json:"streams"`
	// IsTruncated says that more streams match than the limit.
	IsTruncated bool `json:"is_truncated"`
}

// UploadProgress is one line of the response to an upload with progress=true.
// The last line has Stream or Error.
type UploadProgress struct {
	SavedBytes uint64  `json:"saved_bytes"`
	Stream     *Stream `json:"stream,omitempty"`
	Error      *Error  `json:"error,omitempty"`
}

// Event is a durable notice to a sender.
type Event struct {
	// ID is the same in every listing of the event, and differs from that of any other. A gateway of release 0.4 omits it.
	ID   string    `json:"id,omitempty"`
	Time time.Time `json:"time"`
	// Kind is delivered, truncated, expired, cancelled, failed, unconfirmed, refused, outcome_unknown,
	// abandoned, delayed, reply_expired, reply_discarded, datagram_expired, restored, events_dropped,
	// installed, job_completed, job_failed, stage_started, rollout_paused, rollout_resumed,
	// rollout_halted, rollout_completed, stored, store_failed, file_expired or file_lost.
	Kind   string `json:"kind"`
	Reason string `json:"reason,omitempty"`
	// IsFINUnconfirmed is that of the delivered Stream.
	IsFINUnconfirmed bool `json:"is_fin_unconfirmed,omitempty"`
	// IsPause says that overload or a slow commit has refused bytes of open streams, which may continue. Without StreamID, the event stands for Count pauses of any streams, and has no SavedBytes.
	IsPause bool `json:"is_pause,omitempty"`
	// StreamID is absent for a datagram or a refused connection.
	StreamID          string         `json:"stream_id,omitempty"`
	Spacecraft        string         `json:"spacecraft"`
	Payload           string         `json:"payload"`
	PayloadAddress    netip.Addr     `json:"payload_address"`
	Port              uint16         `json:"port"`
	DeviceAddress     netip.AddrPort `json:"device_address"`
	Customer          string         `json:"customer"`
	Engineer          string         `json:"engineer"`
	IsDatagram        bool           `json:"is_datagram"`
	SavedBytes        uint64         `json:"saved_bytes"`
	DeliveredBytes    uint64         `json:"delivered_bytes"`
	InDoubtBytes      uint64         `json:"in_doubt_bytes"`
	RetryAt           time.Time      `json:"retry_at,omitzero"`
	EstimatedDelivery time.Time      `json:"estimated_delivery,omitzero"`
	JobID             string         `json:"job_id,omitempty"`
	// Path is a job's path on the payload, the URL of a stored file, the path of an expired file in its outbox, or what no grant has allowed.
	Path string `json:"path,omitempty"`
	// LagSeconds, for a bucket, is the time since the ground learned of the file, or of its last part.
	LagSeconds float64 `json:"lag_s,omitempty"`
	// AgeSeconds, for an outbox file, is the time since it was written.
	AgeSeconds float64 `json:"age_s,omitempty"`
	// Count is the number of repeats that the event stands for. It never changes: later repeats are another event.
	Count uint64 `json:"count"`
}

// CursorNow is the event cursor that follows all existing events.
const CursorNow = "now"

// EventPage holds events, oldest first, and the cursor that follows them.
type EventPage struct {
	Events []Event `json:"events"`
	Cursor string  `json:"cursor"`
	// IsPartial says that some shards did not answer. Their events follow Cursor.
	IsPartial bool `json:"is_partial"`
}

// Queue is the custody queue of one spacecraft. An engineer sees only their own customer's part.
type Queue struct {
	Spacecraft    string `json:"spacecraft"`
	LimitBytes    uint64 `json:"limit_bytes"`
	UplinkBytes   uint64 `json:"uplink_bytes"`
	DownlinkBytes uint64 `json:"downlink_bytes"`
	// OutboxBytes sums the customers' Outboxes.
	OutboxBytes uint64 `json:"outbox_bytes"`
	// EstimatedDrain is when the plan has carried these uplink bytes.
	EstimatedDrain time.Time    `json:"estimated_drain,omitzero"`
	Customers      []QueueUsage `json:"customers"`
	// Spools, for operators, has the stations that hold some of the uplink bytes.
	Spools []Spool `json:"spools,omitempty"`
	// Recordings sums those of the customers.
	Recordings []Recording `json:"recordings,omitempty"`
}

// QueueUsage is one customer's part of a queue.
type QueueUsage struct {
	Customer      string `json:"customer"`
	UplinkBytes   uint64 `json:"uplink_bytes"`
	DownlinkBytes uint64 `json:"downlink_bytes"`
	StreamCount   int    `json:"stream_count"`
	DatagramCount int    `json:"datagram_count"`
	// Outboxes has the files that wait on board, for each payload and priority.
	Outboxes   []OutboxUsage `json:"outboxes,omitempty"`
	Recordings []Recording   `json:"recordings,omitempty"`
}

// OutboxUsage describes the files of one priority that the gateways had not confirmed when a payload's agent last reported.
type OutboxUsage struct {
	Payload         string    `json:"payload"`
	Priority        string    `json:"priority"`
	FileCount       uint64    `json:"file_count"`
	Bytes           uint64    `json:"bytes"`
	OldestWrittenAt time.Time `json:"oldest_written_at"`
	ReportedAt      time.Time `json:"reported_at"`
}

// QueueList holds the queues that have traffic.
type QueueList struct {
	Queues []Queue `json:"queues"`
}

// IdempotencyKeyHeader names the request header that makes it safe to repeat
// the opening of a stream, or a change of the plan or the registry.
const IdempotencyKeyHeader = "Idempotency-Key"

// TransientKeyPrefix starts an idempotency key that only covers the retries of one request. It is forgotten a day after its stream has finished.
const TransientKeyPrefix = "transient:"
