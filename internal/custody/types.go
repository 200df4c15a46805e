package custody

import (
	"net/netip"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Spec is what both sides of the link know about a stream. Only ConnectDeadline changes.
type Spec struct {
	// DeviceAddress is the engineer's end. Its port is 0 for a stream of the HTTP API.
	DeviceAddress  netip.AddrPort
	PayloadAddress netip.AddrPort
	Customer       fleet.CustomerID
	Priority       fleet.Priority
	Lifetime       time.Duration
	// ConnectDeadline is when the far side stops trying to connect.
	ConnectDeadline fleet.Time
	// Engineer is set only in the ground's reports and on board, where it says which streams keep their order.
	Engineer fleet.EngineerID `cbor:",omitempty"`
	// IsUnstaged keeps the stream out of the stations' spools until it can go live. Only the ground has it.
	IsUnstaged bool `cbor:",omitempty"`
}

// End says how one direction of a stream ends after its last byte.
type End uint8

// The ways in which a direction ends.
const (
	EndNone  End = iota // more bytes may follow
	EndFIN              // complete
	EndReset            // cut: the receiver gets the prefix, then a RST
)

// Stop says why a receiving side delivers no more bytes.
type Stop uint8

// The reasons for which delivery stops.
const (
	StopNone        Stop = iota
	StopComplete         // every byte and the end were delivered
	StopCut              // the deadline passed, or the sender asked for the cut
	StopRefused          // the receiver refused the connection
	StopReset            // the receiver reset the connection
	StopUnreachable      // the receiver stopped answering
	StopStateLost        // the spacecraft lost its record of the stream
	StopForbidden        // the addresses belong to different customers
	StopCount
)

// OptionalPriority is a fleet.Priority, or 0 for none.
type OptionalPriority uint8

// MaxOptionalPriority stands for fleet.PriorityExpedited.
const MaxOptionalPriority = OptionalPriority(fleet.PriorityExpedited - fleet.PriorityBulk + 1)

// Report is one side's committed view of a stream. The sides synchronize by
// exchanging their latest reports; a report replaces all earlier ones.
type Report struct {
	Number uint64
	// Spec is set while the peer may have to create the stream.
	Spec *Spec `cbor:",omitempty"`
	// ConnectDeadline, unless 0, is from the ground, and replaces that of an earlier Spec.
	ConnectDeadline fleet.Time `cbor:",omitempty"`
	// IsConnectOverdue says that the spacecraft connects the stream only if it gets a later ConnectDeadline.
	IsConnectOverdue bool `cbor:",omitempty"`
	// After, if not 0, is a stream whose first SYN must precede this one's.
	After uint64      `cbor:",omitempty"`
	Wait  ConnectWait `cbor:",omitzero"`
	// IsUnattended asks the peer to repeat a refused SYN. IsPortClosed says that the reporter does so.
	IsUnattended, IsPortClosed bool `cbor:",omitempty"`

	// Saved and End describe what the reporter sends. With an End, Saved is the final length.
	Saved uint64 `cbor:",omitempty"`
	End   End    `cbor:",omitempty"`
	// LastDeadline, unless 0, is when the byte before Saved expires. OldestMark is for earlier bytes.
	LastDeadline fleet.Time   `cbor:",omitempty"`
	OldestMark   DeadlineMark `cbor:",omitzero"`
	// IsCut asks the peer to stop delivering and to say how far it got.
	IsCut bool `cbor:",omitempty"`
	// ExpiredEnd, unless 0, makes IsCut apply only if the peer's Delivered is below it.
	ExpiredEnd uint64 `cbor:",omitempty"`
	// IsConnected says that the peer has delivered bytes, or an earlier boot may have, so it must make no new connection.
	// From the spacecraft, it says that a ground with another log may have.
	IsConnected bool `cbor:",omitempty"`
	// ShutdownProof is that of the spacecraft's Stream.
	ShutdownProof uint64 `cbor:",omitempty"`

	// Durable and Delivered describe what the reporter receives.
	Durable   uint64 `cbor:",omitempty"`
	Delivered uint64 `cbor:",omitempty"`
	// ReplyPriority comes from the ground, and is that of its Stream.
	ReplyPriority OptionalPriority `cbor:",omitempty"`
	// IsPaused asks the peer to send no new bytes for now.
	IsPaused bool `cbor:",omitempty"`
	// Stop makes Delivered final. InDoubtBytes further bytes may have been delivered.
	Stop         Stop       `cbor:",omitempty"`
	InDoubtBytes uint64     `cbor:",omitempty"`
	StopDetail   StopDetail `cbor:",omitzero"`

	// IsClosed comes from the ground: the spacecraft may delete the stream.
	IsClosed bool `cbor:",omitempty"`
	// IsUnknown says that the reporter has no record of the stream.
	IsUnknown bool `cbor:",omitempty"`
	// IsPartial says that the report comes from a data segment, which can be hours old. It has only Number, a lower bound
	// of Saved, End, and with a Spec also IsConnected and IsUnattended.
	IsPartial bool `cbor:",omitempty"`
}

// OpeningBytes is how much of a stream is released with its Spec, so that a
// server sees the start of a request as soon as it sees the connection.
const OpeningBytes = 4096

// LinkStream is what the link needs to know about a stream.
type LinkStream struct {
	Customer fleet.CustomerID
	Priority fleet.Priority
	// Sequence orders streams by age.
	Sequence uint64
	// IsForInbox says that the stream has no reader that waits for it.
	IsForInbox bool
	// IsReleased is false until a release has been committed. Until then the
	// link transmits nothing about the stream, not even Report.
	IsReleased bool
	// HasFixedPosition says that the stream is released, or precedes one that is in the order of connections.
	HasFixedPosition bool
	// WasReleased says that IsReleased is false only because the spacecraft has restarted since the last release.
	WasReleased bool
	// The link may transmit bytes from SendStart, which the peer has durably,
	// up to SendLimit. It asks for more to be released, up to SendEnd.
	// SendStart equals SendEnd once nothing is left to send, as after a cut.
	SendStart, SendLimit, SendEnd uint64
	// StageableUntil is the time before which a contact must end for the stream to be staged in it.
	StageableUntil fleet.Time
	// LastKnownTime is, on board, a lower bound on cluster time that outlasts a reboot.
	LastKnownTime fleet.Time
	// NextWriteBy, unless 0, is when a steady sender is expected to have saved more.
	NextWriteBy fleet.Time
	// MayWithholdLastByte says that an upload is open and beyond its opening, and that its bytes can wait for a gap.
	MayWithholdLastByte bool
	// IsPaused says that the peer takes retransmissions only.
	IsPaused bool
	// IsUnreadable says that a disk read of the outbound bytes has failed since the link last got any.
	IsUnreadable bool
	// IsReceiving is false once arriving bytes are of no use.
	IsReceiving bool
	// Carrier is that of Inbound.
	Carrier passlog.Carrier
	// Report is this side's current report.
	Report Report
}

// HasOutput reports whether the peer still needs the stream's opening or bytes. view may be nil.
func (view *LinkStream) HasOutput() bool {
	if view != nil && view.IsReleased && view.Report.ExpiredEnd != 0 {
		return !view.Report.IsClosed && view.SendStart < view.SendEnd
	}
	return view != nil && (!view.IsReleased || !view.Report.IsCut && !view.Report.IsClosed && (view.Report.Spec != nil || view.SendStart < view.SendEnd))
}

// PeerBoot identifies the spacecraft process behind a link session. On board, it has only the own ID and GroundEpoch.
type PeerBoot struct {
	// ID is the lineage of the rollback counter. It continues across a restart on an intact disk (statemachine/counter.go).
	ID uint64
	// Process is new for each process.
	Process uint64 `cbor:",omitempty"`
	// HighestLostNumber bounds the ground-opened streams that earlier boots with this counter connected or stopped.
	HighestLostNumber uint64 `cbor:",omitempty"`
	// GroundEpoch is, on board, 1 above the Epoch of the session's fence, which changes with each restore and recovery override.
	GroundEpoch uint64 `cbor:",omitempty"`
}

// DatagramBacklog counts the waiting datagrams of one customer and priority.
type DatagramBacklog struct {
	Customer fleet.CustomerID
	Priority fleet.Priority
	Bytes    uint64
}

// State is a stream's state as its sender sees it. It describes the uplink
// direction, or the downlink direction of a stream that a payload opened.
type State string

// The states. The last five are outcomes, and never change.
const (
	StateQueued      State = "queued"      // nothing has been transmitted
	StateActive      State = "active"      // released to the link
	StateUnconfirmed State = "unconfirmed" // cut, and the spacecraft has not yet said where
	StateDelivered   State = "delivered"
	StateTruncated   State = "truncated" // the sender aborted, and the saved prefix was delivered
	StateExpired     State = "expired"
	StateCancelled   State = "cancelled"
	StateFailed      State = "failed"
)

// IsOutcome reports whether the state is final.
func (s State) IsOutcome() bool {
	return s == StateDelivered || s == StateTruncated || s == StateExpired || s == StateCancelled || s == StateFailed
}

// StreamInfo describes a stream to the edge and the API.
type StreamInfo struct {
	ID       fleet.StreamID
	Spec     Spec
	Engineer fleet.EngineerID
	Device   fleet.DeviceID
	// Label is the sender's own text, such as a job ID.
	Label string
	// ReadPaths are those of the Stream.
	ReadPaths []string `cbor:",omitempty"`
	// Dependency and FirstAttempt are those of the Stream.
	Dependency, FirstAttempt uint64 `cbor:",omitempty"`
	// Connection is the edge's record of the local TCP connection, or nil.
	Connection []byte
	// IsEstablished says that the local receiver may have been given bytes, unless AwaitsAcceptance is set.
	IsEstablished    bool
	AwaitsAcceptance bool `cbor:",omitempty"`
	// IsDetached says that the local connection or upload has ended.
	IsDetached bool
	// IsRefused says that the SYN was refused before it was committed. Connection stays until an edge has delivered the RST.
	IsRefused bool `cbor:",omitempty"`
	// IsTentative says that the client may have been refused. The stream stays off the link until a byte or Connection is saved.
	IsTentative bool `cbor:",omitempty"`
	// IsAbandoned says that the sender went away before its saved bytes were delivered.
	IsAbandoned bool `cbor:",omitempty"`
	// ContentHash is that of the saved bytes, if IsHashed.
	IsHashed    bool   `cbor:",omitempty"`
	ContentHash uint64 `cbor:",omitempty"`

	State State
	// Reason names the cause of an expired or failed state.
	Reason                               string
	OpenedAt, EndedAt                    fleet.Time
	Deadline, EstimatedDelivery          fleet.Time
	SavedBytes, DeliveredBytes           uint64
	InDoubtBytes                         uint64
	End                                  End
	ReplySavedBytes, ReplyDeliveredBytes uint64
	ReplyEnd                             End
	// Spools is set only where the leader describes a single stream.
	Spools []SpoolInfo `cbor:",omitempty"`
	// IsReplyPaused and IsNearStreamLimit are set there too, and are as in api.Stream.
	IsReplyPaused, IsNearStreamLimit bool `cbor:",omitempty"`
	// ExpectedBytes is as in Open.
	ExpectedBytes uint64 `cbor:",omitempty"`
}

// EventKind is the type of an Event.
type EventKind string

// The event kinds.
const (
	EventDelivered       EventKind = "delivered"
	EventTruncated       EventKind = "truncated"
	EventExpired         EventKind = "expired"
	EventCancelled       EventKind = "cancelled"
	EventFailed          EventKind = "failed"
	EventUnconfirmed     EventKind = "unconfirmed"
	EventRefused         EventKind = "refused"
	EventDelayed         EventKind = "delayed" // the estimate slipped to a later pass, or its pass ended without a confirmation
	EventReplyExpired    EventKind = "reply_expired"
	EventDatagramExpired EventKind = "datagram_expired"
	EventAbandoned       EventKind = "abandoned"       // the sender has gone, and its saved bytes are still to be delivered
	EventReplyDiscarded  EventKind = "reply_discarded" // the reply was cut, or was too long to keep for a client that has gone
	EventOutcomeUnknown  EventKind = "outcome_unknown" // traffic was neither acknowledged nor refused, and may still be delivered
	EventRestored        EventKind = "restored"        // the ground was restored from a backup, so earlier traffic may be lost
	EventInstalled       EventKind = "installed"       // the file agent has installed a push
	EventJobCompleted    EventKind = "job_completed"   // the file agent has listed or deleted files
	EventJobFailed       EventKind = "job_failed"
	EventStored          EventKind = "stored" // the customer's bucket has confirmed an outbox file
	EventStoreFailed     EventKind = "store_failed"
	EventFileExpired     EventKind = "file_expired"   // the lifetime of an outbox file has ended, and it stays on its payload
	EventFileLost        EventKind = "file_lost"      // a payload has deleted an outbox file, and the gateways lack some of it
	EventEventsDropped   EventKind = "events_dropped" // a snapshot of version 5 lacks events up to this one's time
)

// Event is a durable notice to a sender. Sequence orders the events of one shard.
type Event struct {
	Shard    fleet.GroupID
	Sequence uint64
	Time     fleet.Time
	Kind     EventKind
	Customer fleet.CustomerID
	Engineer fleet.EngineerID
	// Stream.Number is 0 for a datagram or a refused connection.
	Stream                                   fleet.StreamID
	DeviceAddress, PayloadAddress            netip.AddrPort
	IsDatagram                               bool   `cbor:",omitempty"`
	Reason                                   string `cbor:",omitempty"`
	SavedBytes, DeliveredBytes, InDoubtBytes uint64 `cbor:",omitempty"`
	// RetryAt is set for a refusal, EstimatedDelivery for a delay.
	RetryAt, EstimatedDelivery fleet.Time `cbor:",omitempty"`
	// JobID and Path are set for a job, Path and Lag for a bucket.
	JobID, Path string        `cbor:",omitempty"`
	Lag         time.Duration `cbor:",omitempty"`
	// Age, for an outbox file, is the time since it was written, or 0 if that is unknown.
	Age time.Duration `cbor:",omitempty"`
	// Count is the number of repeats that the event stands for, at least 1.
	Count uint64
}

// DeviceOwner records which gateway serves a device. Epoch rises with each change of gateway.
type DeviceOwner struct {
	Device   fleet.DeviceID
	Gateway  string
	Epoch    uint64
	Endpoint netip.AddrPort
	// HeardAt is that of the latest successful ClaimDevice that had one.
	HeardAt fleet.Time
	// IsFloating says that Endpoint sends to the floating address.
	IsFloating bool `cbor:",omitempty"`
}
