package custody

import (
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Stream is one side's record of a stream. Only package statemachine modifies it.
type Stream struct {
	// An append reads only the fields up to Out, and its status those up to In. They are adjacent, so that they take few cache lines.
	ID         fleet.StreamID
	Sequence   uint64
	Spec       Spec
	OwnerEpoch uint64 `cbor:",omitempty"`
	// State, like Reason and EndedAt, is kept on the ground only.
	State    State
	ActiveAt fleet.Time `cbor:",omitempty"`
	// DemotedFrom is the earlier priority of a stream that is scheduled last because it is abandoned.
	DemotedFrom               *fleet.Priority `cbor:",omitempty"`
	IsEstablished, IsDetached bool            `cbor:",omitempty"`
	// IsAbandoned is as in StreamInfo.
	IsAbandoned bool `cbor:",omitempty"`
	// IsConnectOverdue is, on board, that of Report.
	IsConnectOverdue bool `cbor:",omitempty"`
	// IsLinkDone says that the peer has no record of the stream and never will.
	IsLinkDone bool `cbor:",omitempty"`
	dialState
	Out Outbound
	In  Inbound

	Engineer fleet.EngineerID `cbor:",omitempty"`
	Device   fleet.DeviceID   `cbor:",omitempty"`
	Key      string           `cbor:",omitempty"`
	Label    string           `cbor:",omitempty"`
	// ReadPaths are the sources of a restricted account's pull, which its grants must go on allowing. Snapshots share the array.
	ReadPaths []string `cbor:",omitempty"`
	// RegistryVersion is as in Open.
	RegistryVersion uint64 `cbor:",omitempty"`
	// Dependency is the stream that must be delivered before this one is connected. Its delivery moves it to DeliveredDependency.
	Dependency, DeliveredDependency uint64 `cbor:",omitempty"`
	// IsDependencyReleased says that all bytes and the FIN of Dependency are released, so that this stream may be too.
	IsDependencyReleased bool `cbor:",omitempty"`
	HasDependents        bool `cbor:",omitempty"`
	// HasEagerDependents says that a conditional cut does not delay the release of its dependents.
	HasEagerDependents bool `cbor:",omitempty"`
	// RetriedAs is the number of the stream to which a retry moved the bytes.
	RetriedAs uint64 `cbor:",omitempty"`
	// FirstAttempt is, for a retry, the number of the stream that first had its bytes.
	FirstAttempt uint64 `cbor:",omitempty"`
	// ChangeRefusedAt is the time of the latest refusal of a retry or a change of priority.
	ChangeRefusedAt fleet.Time `cbor:",omitempty"`
	// PriorityRequests has the SetPriority.RequestID of the latest changes of priority, newest first. Snapshots share the array.
	PriorityRequests []uint64 `cbor:",omitempty"`

	Connection []byte `cbor:",omitempty"`
	// IsRefused is that of StreamInfo.
	IsRefused bool `cbor:",omitempty"`
	// WasAttached says that an Attach command has been applied.
	WasAttached bool `cbor:",omitempty"`

	Reason            string     `cbor:",omitempty"`
	OpenedAt, EndedAt fleet.Time `cbor:",omitempty"`
	// EstimatedPassEnd is the end of the pass in which delivery was last expected.
	EstimatedPassEnd fleet.Time `cbor:",omitempty"`
	// FinishedAt is the time of the last command on a finished stream, and 0 for an unfinished one.
	FinishedAt fleet.Time `cbor:",omitempty"`

	// ExpectedBytes is as in Open.
	ExpectedBytes uint64 `cbor:",omitempty"`
	// IsRetained keeps delivered outbound bytes readable until their deadline, or until the stream is cancelled.
	IsRetained bool `cbor:",omitempty"`
	// IsAnsweredByLeader leaves the inbox's FIN to the leader, which may first have to answer a query in the stream.
	IsAnsweredByLeader bool `cbor:",omitempty"`
	// ScheduleSequence, unless 0, replaces Sequence in the order of transmission. Only Command.ScheduleInbox sets it.
	ScheduleSequence uint64 `cbor:",omitempty"`
	// IsOrderedByFirstUse says that the stream takes its position in the order of connections when it ceases to be tentative.
	// FirstUseOffset is then how far the queue's sequence has advanced since Sequence.
	IsOrderedByFirstUse bool   `cbor:",omitempty"`
	FirstUseOffset      uint64 `cbor:",omitempty"`
	// OrderPosition, unless 0, replaces the stream's number in the order of connections.
	OrderPosition uint64 `cbor:",omitempty"`
	// OrderSpanStart is 0 until the position is fixed. No stream of the class from that position up to this one has a later Spec.ConnectDeadline.
	OrderSpanStart uint64 `cbor:",omitempty"`
	// OrderPriority is the priority with which the position was fixed, if that has changed since.
	OrderPriority *fleet.Priority `cbor:",omitempty"`
	// ReplyPriority is the priority that a user has set since the first release. On board it schedules the reply, while Spec.Priority orders the connection.
	ReplyPriority OptionalPriority `cbor:",omitempty"`

	IsReleased bool `cbor:",omitempty"`
	// ReleasedAt and ReleaseBoot describe the first release that could carry a byte, or the boot to which the stream was moved.
	ReleasedAt  fleet.Time `cbor:",omitempty"`
	ReleaseBoot uint64     `cbor:",omitempty"`
	// ReleaseProcess is the Release.Process of the latest release.
	ReleaseProcess uint64 `cbor:",omitempty"`
	// ShutdownProof, unless 0, is from an earlier release, in which a spacecraft without a counter recorded its orderly stop.
	// If both sides have the same value, ReleaseBoot never connected the stream. It is used once, and only the migration sets it.
	ShutdownProof uint64 `cbor:",omitempty"`
	// ReleaseEpoch is, on board, the Release.GroundEpoch of the first release that could carry a byte.
	ReleaseEpoch uint64 `cbor:",omitempty"`
	// ConnectBoot is, on board, the boot that the ground has allowed to connect the stream.
	ConnectBoot uint64 `cbor:",omitempty"`
	// IsConnectDeadlineRaised says, on the ground, that the spacecraft may have an earlier Spec.ConnectDeadline.
	IsConnectDeadlineRaised bool `cbor:",omitempty"`
	// IsPeerKnown says that the peer has reported on the stream.
	IsPeerKnown bool `cbor:",omitempty"`
	// ConnectAfter is the peer's Report.After.
	ConnectAfter uint64 `cbor:",omitempty"`
	// ConnectExpiries has the used Expiries of the peer's Report.Wait. Snapshots share the array.
	ConnectExpiries []PredecessorExpiry `cbor:",omitempty"`
}

// Outbound is the direction from the local edge to the link.
type Outbound struct {
	Buffer
	// Source, unless nil, has the bytes of Buffer. It is never modified.
	Source    *Source `cbor:",omitempty"`
	SendLimit uint64  `cbor:",omitempty"`
	// Hash is that of the bytes below Saved, if IsHashed.
	IsHashed bool   `cbor:",omitempty"`
	Hash     uint64 `cbor:",omitempty"`
	// LastDeadline is, on board, Report.LastDeadline.
	LastDeadline fleet.Time `cbor:",omitempty"`
	// Cut is the outcome that this side asked for, or empty.
	Cut State `cbor:",omitempty"`
	// ExpiredEnd, unless 0, makes Cut conditional: it is revoked if Delivered reaches this offset.
	ExpiredEnd uint64 `cbor:",omitempty"`
	// IsRefused says that an Append with IsRefused, and not the sender, ended the direction.
	IsRefused bool `cbor:",omitempty"`
	// DeferredStop replaces Stop, on the ground, while the payload has closed its socket and the sender has neither ended nor sent more.
	DeferredStop Stop `cbor:",omitempty"`
	// The remaining fields come from the peer's report.
	Durable, Delivered, InDoubtBytes uint64 `cbor:",omitempty"`
	IsPaused                         bool   `cbor:",omitempty"`
	Stop                             Stop   `cbor:",omitempty"`
}

// Inbound is the direction from the link to the local edge.
type Inbound struct {
	Buffer
	PeerSaved               uint64     `cbor:",omitempty"`
	PeerEnd                 End        `cbor:",omitempty"`
	Delivered, InDoubtBytes uint64     `cbor:",omitempty"`
	Stop                    Stop       `cbor:",omitempty"`
	StopDetail              StopDetail `cbor:",omitzero"`
	// PeerDeadlines has, on the ground, the marks of undelivered bytes. Snapshots share the array.
	PeerDeadlines []DeadlineMark `cbor:",omitempty"`
	// Carrier, unless zero, gets the bytes that are saved next, instead of the queue's downlink source.
	Carrier passlog.Carrier `cbor:",omitzero"`
	// ReadLimit lets the receiver be given bytes that are not saved here. Its ACK of them advances Saved.
	ReadLimit uint64 `cbor:",omitempty"`
	// OverdueAt is when the ground last found the oldest byte of an established connection overdue.
	OverdueAt fleet.Time `cbor:",omitempty"`
	// IsCut says that the edge must hand over no more bytes.
	IsCut bool `cbor:",omitempty"`
	// HasMissedFIN says that the receiver's connection failed before the FIN, and that no byte has been read by ID since.
	HasMissedFIN bool `cbor:",omitempty"`
	// IsFINUnconfirmed says the same of any end of that connection without an ACK of the FIN, such as the receiver's own close.
	IsFINUnconfirmed bool `cbor:",omitempty"`
	// IsAbandoned says that the client reset its connection.
	IsAbandoned bool `cbor:",omitempty"`
}

// IsSending reports whether saved bytes are still meant to reach the peer.
func (o *Outbound) IsSending() bool { return o.Cut == "" && o.Stop == StopNone }

// CountPendingBytes returns the bytes that still need the link.
func (o *Outbound) CountPendingBytes() uint64 {
	if !o.IsSending() {
		return 0
	}
	return o.Saved - o.Durable
}

// IsReceiving reports whether more bytes from the link would be saved.
func (i *Inbound) IsReceiving() bool { return i.End == EndNone && i.Stop == StopNone && !i.IsCut }

// GetReadLimit returns the end of the bytes that the local receiver may be given. It never decreases.
// It is at most PeerSaved or Saved, so a peer that has lost any of those bytes contradicts its own report.
func (i *Inbound) GetReadLimit() uint64 { return max(i.Saved, min(i.ReadLimit, i.PeerSaved)) }

// countInboundInDoubt returns the unacknowledged bytes that the local receiver may have been given, or may yet be.
func (s *Stream) countInboundInDoubt() uint64 {
	if s.MayHaveDeliveredMore {
		return s.countOverriddenInDoubt()
	}
	// The inbox's collectors have no connection. They copy a stream once it is complete, or from the leader's memory below its read limit.
	hasReceiver := s.IsEstablished || s.In.ReadLimit > 0 || s.IsForInbox() && s.In.End == EndFIN
	if (s.In.IsCut || s.Reason == StopReasons[StopRefused] || s.Reason == StopReasons[StopForbidden] && s.IsDetached && s.ID.IsFromSpace()) && !hasReceiver {
		return 0
	}
	if s.ID.IsFromSpace() && s.Reason == ReasonRestored {
		return max(s.In.Saved, s.In.PeerSaved) - s.In.Delivered
	}
	return s.In.GetReadLimit() - s.In.Delivered
}

// IsFenced reports whether a newer edge than the one with ownerEpoch holds the connection.
func (s *Stream) IsFenced(ownerEpoch uint64) bool { return ownerEpoch < s.OwnerEpoch && !s.IsDetached }

// BuildInfo describes the stream, without a delivery estimate.
func (s *Stream) BuildInfo() StreamInfo {
	info := StreamInfo{
		ID: s.ID, Spec: s.Spec, Engineer: s.Engineer, Device: s.Device, Label: s.Label, ReadPaths: s.ReadPaths, Dependency: s.Dependency, FirstAttempt: s.FirstAttempt,
		Connection: s.Connection, IsEstablished: s.IsEstablished, IsDetached: s.IsDetached, IsRefused: s.IsRefused, IsTentative: s.IsTentative,
		State: s.State, Reason: s.Reason, OpenedAt: s.OpenedAt, EndedAt: s.EndedAt, AwaitsAcceptance: s.AwaitsAcceptance,
		Deadline: s.Out.GetDeadline(), IsAbandoned: s.IsAbandoned, IsHashed: s.Out.IsHashed, ContentHash: s.Out.Hash,
		SavedBytes: s.Out.Saved, DeliveredBytes: s.Out.Delivered, InDoubtBytes: s.Out.InDoubtBytes, End: s.Out.End,
		ReplySavedBytes: s.In.Saved, ReplyDeliveredBytes: s.In.Delivered, ReplyEnd: s.In.End, ExpectedBytes: s.ExpectedBytes,
	}
	if info.Deadline == 0 {
		info.Deadline = s.In.GetDeadline()
	}
	if s.State == StateUnconfirmed {
		info.InDoubtBytes = s.Out.SendLimit - s.Out.Delivered
	}
	if s.IsOverridden && s.Reason == ReasonOverridden { // An old disk on board may understate the delivery.
		info.InDoubtBytes = s.Out.Saved - s.Out.Delivered
	}
	if s.MayHaveSentMore && (s.State == StateUnconfirmed || s.State.IsOutcome() && s.State != StateDelivered) {
		info.InDoubtBytes = UnknownInDoubtBytes
	}
	return info
}
