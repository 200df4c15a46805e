// Package timeouts defines and validates the intervals and timeouts of an edge.
package timeouts

import (
	"fmt"
	"reflect"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// Timing has every interval and timeout of an edge. Start from NewTiming.
type Timing struct {
	// RetryInterval separates the lookups of one peer, and the attempts of a failed call.
	RetryInterval time.Duration
	// MaxSlotDuration frees the slot of a lookup or a rebuild, so that an unavailable shard does not delay the others.
	MaxSlotDuration time.Duration
	// FloodInterval is how long the datagrams of a flooding device are refused without asking the limiter.
	FloodInterval time.Duration

	// ClaimTimeout is how long a SYN waits for its device's owner epoch.
	ClaimTimeout time.Duration
	// RepeatedSYNValidity is how long after a repeat of a SYN its client still waits. It is below the interval between late repeats.
	RepeatedSYNValidity time.Duration
	// ReopeningTimeout is how long a window that overload had closed holds a charge for the bytes that it may bring.
	ReopeningTimeout time.Duration
	// The SYNs that overload refuses within RefusalBatchDelay share one write of their events.
	RefusalBatchDelay time.Duration
	// FlowReuseTimeout is how long a committed SYN waits for the end of its flow's earlier connection.
	FlowReuseTimeout time.Duration
	// HandshakeTimeout ends an accepted connection whose peer has never answered. It exceeds the 63 s for which Linux repeats a SYN-ACK.
	HandshakeTimeout time.Duration
	// An unanswered handshake delays a device's later connections for up to ConfirmationOrderTimeout, in which it is repeated four times.
	ConfirmationOrderTimeout time.Duration

	// Linux keeps a half-open connection for 63 s, but only for 7 s once they fill half of the listener's backlog (reqsk_timer_handler).
	MaxHalfOpenDuration time.Duration
	// These bound the time that a server gets to accept a connection before it counts as slow.
	MinAcceptTimeout, MaxAcceptTimeout time.Duration
	// A payload's handshake that waits for MaxCommittedDuration after its commit is retracted, since a crash without a counter would fail it.
	MaxCommittedDuration time.Duration
	// For MaxPollDuration, the SYN of a dial that holds a slot is repeated at doubling delays, since the port's other dials wait for it.
	MinRepeatDelay, MaxRepeatDelay, MaxPollDuration time.Duration
	// A refused SYN is repeated at doubling delays. RedialSpacing is added to MaxRedialDelay for each dial to the port.
	MinRedialDelay, MaxRedialDelay, RedialSpacing time.Duration
	// DialStallTimeout is how long a class's dials may all wait before probes of another offer's target test whether their port is silent.
	DialStallTimeout time.Duration
	// MinSuspension is the least time for which a suspended target is not dialled.
	MinSuspension time.Duration
	// ProbeTimeout is the time for the answer to a probe. One answering target may postpone the probes of the others for MaxProofDuration.
	ProbeTimeout, MaxProofDuration time.Duration

	// TrickleInterval is the time between the held-back bytes of a paused upload to a payload.
	TrickleInterval time.Duration
	// CutACKTimeout is how long a read cut waits for acknowledgements, which make the reported offset exact.
	CutACKTimeout time.Duration
	// BlockedWriterTimeout ends the deadlock with a peer that reads its reply only after a write that will never be acknowledged.
	// A kernel's TCP gives up on such a write after about as long.
	BlockedWriterTimeout time.Duration
	// Some systems discard unread bytes at a RST, so a device gets DeviceLinger to read the prefix of a cut stream.
	DeviceLinger time.Duration
	// A payload may still reply: its RST waits until it has sent nothing for PayloadLinger, but for no longer than MaxPayloadLinger.
	PayloadLinger, MaxPayloadLinger time.Duration
	// ResetConfirmationTimeout is how long a payload's unconfirmed RST delays the stream's outcome.
	ResetConfirmationTimeout time.Duration
	// A RST that took longer than UnconfirmedResetDuration may have timed out, and is sent again when the peer is next heard.
	UnconfirmedResetDuration time.Duration
	// GapTimeout is tcp.Config.GapTimeout on board. It exceeds the longest retransmission timeout of Linux, 120 s.
	GapTimeout time.Duration

	// A device that has been silent for DeviceSilenceTimeout gets datagrams only after a handshake within DeviceAnswerTimeout.
	DeviceSilenceTimeout, DeviceAnswerTimeout time.Duration
	// PayloadAttachTimeout lets a payload on a socket reconnect.
	PayloadAttachTimeout time.Duration
	// SessionPollInterval is the interval at which waiting datagrams check for either.
	SessionPollInterval time.Duration

	// The remaining fields apply only to gateways.

	// MonitorInterval is the period of the checks for a pause, and for changes of the registry and of the live gateways.
	MonitorInterval time.Duration
	// StallTimeout is the pause that suspends transmission. It is below the half second of silence after which other gateways take over.
	StallTimeout time.Duration
	// A device that still sends here TakeoverTimeout into a suspension has not been taken over. It is answered until
	// it has been silent for RefusalTimeout, which outlasts a call that fails. A later packet could undo a slow takeover.
	TakeoverTimeout, RefusalTimeout time.Duration
	// A gateway that starts, resumes or regains quorum reconnects to the others one by one, so it adopts none of their devices during SettleDuration.
	SettleDuration time.Duration
	// VerifyInterval bounds the effect of a lost shard.NoticeDeviceLost.
	VerifyInterval time.Duration
	// A gateway that returns within MaxTakeoverDelay was only slow. For FlapMemory after that,
	// a takeover waits for twice the longest such absence, but at least for MinTakeoverDelay.
	MinTakeoverDelay, MaxTakeoverDelay, FlapMemory time.Duration
	// PrefetchDelay exceeds the duration of a claim within one site.
	PrefetchDelay time.Duration
	// After a change of owner, the handshake or a keepalive is repeated at doubling delays, up to LastUnansweredDelay while it is unanswered.
	// That repairs a lost message, and a last message of the old owner that made the client roam back.
	FirstConnectDelay, LastConnectDelay, LastUnansweredDelay time.Duration
	// EndpointCheckInterval separates the commits of a device's endpoint.
	EndpointCheckInterval time.Duration
	// SearchDelay is an adopter's own time for a handshake. Each other gateway then gets SearchInterval.
	// SearchDuration outlasts the health checks that move a floating address.
	SearchDelay, SearchInterval, SearchDuration time.Duration
	// TrialTimeout ends an unanswered handshake before WireGuard would repeat it.
	TrialTimeout time.Duration
	// RecoveryInterval is the period of the handshakes with devices that send on an unknown session.
	RecoveryInterval time.Duration
	// A device's messages may arrive for InFlightDuration after it has changed its gateway or session. A new initiation
	// invalidates the previous one, so the delay between them grows up to MaxRecoveryDelay for a distant client.
	InFlightDuration, MaxRecoveryDelay time.Duration
	// If no gateway has announced the floating address for HolderTimeout, its devices get handshakes from the gateways' own addresses.
	HolderNoticeInterval, HolderTimeout time.Duration
	// A gateway receives devices once it has been healthy for BalanceDelay, so one that keeps failing gets none.
	BalanceInterval, BalanceDelay time.Duration
	// A device counts as load while it has a stream, or was heard within OnlineTimeout. It may move once it has been sent no stream byte for MinIdleDuration.
	OnlineTimeout, MinIdleDuration time.Duration
	// A device that has not moved MoveTimeout after an attempt is tried again after MoveRetryInterval.
	MoveTimeout, MoveRetryInterval time.Duration
}

// NewTiming returns the timing that docs/internals/edge.md describes.
func NewTiming() *Timing {
	const ms, s, minute = time.Millisecond, time.Second, time.Minute
	return &Timing{
		RetryInterval: 100 * ms, MaxSlotDuration: 200 * ms, FloodInterval: 50 * ms,
		ClaimTimeout: 2 * s, RepeatedSYNValidity: 750 * ms, ReopeningTimeout: 200 * ms, RefusalBatchDelay: 100 * ms, FlowReuseTimeout: 30 * s, HandshakeTimeout: 90 * s, ConfirmationOrderTimeout: 3 * s,

		MaxHalfOpenDuration: 5 * s, MinAcceptTimeout: 10 * ms, MaxAcceptTimeout: 100 * ms, MaxCommittedDuration: 300 * ms,
		MinRepeatDelay: ms, MaxRepeatDelay: 100 * ms, MaxPollDuration: 20 * s, MinRedialDelay: 200 * ms, MaxRedialDelay: s, RedialSpacing: ms,
		DialStallTimeout: s, MinSuspension: 5 * s, ProbeTimeout: s, MaxProofDuration: 10 * s,

		TrickleInterval: custody.DefaultTrickleInterval, CutACKTimeout: s, BlockedWriterTimeout: 15 * minute,
		DeviceLinger: 200 * ms, PayloadLinger: 2 * s, MaxPayloadLinger: 10 * s,
		ResetConfirmationTimeout: 250 * ms, UnconfirmedResetDuration: minute, GapTimeout: 130 * s,
		DeviceSilenceTimeout: 30 * s, DeviceAnswerTimeout: 6 * s, PayloadAttachTimeout: s, SessionPollInterval: 10 * ms,

		MonitorInterval: 25 * ms, StallTimeout: 350 * ms, TakeoverTimeout: 2 * s, RefusalTimeout: 8 * s, SettleDuration: s, VerifyInterval: 30 * s,
		MinTakeoverDelay: s, MaxTakeoverDelay: 3 * s, FlapMemory: 20 * s, PrefetchDelay: 20 * ms,
		FirstConnectDelay: 250 * ms, LastConnectDelay: 8 * s, LastUnansweredDelay: 64 * s, EndpointCheckInterval: 250 * ms,
		SearchDelay: s, SearchInterval: 700 * ms, SearchDuration: 15 * s, TrialTimeout: 4 * s,
		RecoveryInterval: 50 * ms, InFlightDuration: 400 * ms, MaxRecoveryDelay: 1600 * ms, HolderNoticeInterval: 500 * ms, HolderTimeout: 7 * s,
		BalanceInterval: s, BalanceDelay: 10 * s, OnlineTimeout: minute, MinIdleDuration: 2 * s, MoveTimeout: 2 * s, MoveRetryInterval: 10 * minute,
	}
}

// ascendingTimings lists the fields of Timing whose order the protocol relies on.
var ascendingTimings = [][]string{
	{"MinAcceptTimeout", "MaxAcceptTimeout", "MaxCommittedDuration", "MaxHalfOpenDuration"},
	{"MinRepeatDelay", "MaxRepeatDelay", "MaxPollDuration"},
	{"MinRedialDelay", "MaxRedialDelay"},
	{"PayloadLinger", "MaxPayloadLinger"},
	{"MonitorInterval", "StallTimeout", "MinTakeoverDelay", "MaxTakeoverDelay", "FlapMemory"},
	{"TakeoverTimeout", "RefusalTimeout", "LastConnectDelay", "LastUnansweredDelay"},
	{"FirstConnectDelay", "LastConnectDelay"},
	{"RecoveryInterval", "InFlightDuration", "MaxRecoveryDelay"},
	{"HolderNoticeInterval", "HolderTimeout"},
	{"MinIdleDuration", "OnlineTimeout"},
}

// Validate returns an error unless all fields are positive, and in the order that the protocol relies on.
func (t *Timing) Validate() error {
	fields := reflect.ValueOf(*t)
	for field, value := range fields.Fields() {
		if value.Int() <= 0 {
			return fmt.Errorf("edge timing: %s is %v, expected a positive duration", field.Name, value)
		}
	}
	for _, names := range ascendingTimings {
		for index, name := range names[1:] {
			if lower, higher := fields.FieldByName(names[index]), fields.FieldByName(name); higher.Int() < lower.Int() {
				return fmt.Errorf("edge timing: %s is %v, expected at least %s, which is %v", name, higher, names[index], lower)
			}
		}
	}
	return nil
}
