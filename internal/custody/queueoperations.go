package custody

import (
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file has the operations on the queue of Command.Stream.Spacecraft, and those on the whole shard. Command.Stream.Number is 0.

// Open creates a stream, or finds the one with the same Engineer and Key.
type Open struct {
	Spec       Spec
	Engineer   fleet.EngineerID
	Device     fleet.DeviceID
	Key, Label string `cbor:",omitempty"`
	Dependency uint64 `cbor:",omitempty"`
	Connection []byte `cbor:",omitempty"`
	BootID     uint64 `cbor:",omitempty"`
	// RegistryVersion is that of the registry that authorized the stream.
	RegistryVersion uint64 `cbor:",omitempty"`
	// IsTentative and IsUnattended are those of the Stream.
	IsTentative, IsUnattended bool `cbor:",omitempty"`
	// IsRetained and IsOrderedByFirstUse are those of the Stream.
	IsRetained, IsOrderedByFirstUse bool `cbor:",omitempty"`
	// FollowsUnconfirmed sets Stream.HasEagerDependents of Dependency.
	FollowsUnconfirmed bool `cbor:",omitempty"`
	// ExpectedBytes, if not 0, is the length for which the leader reserves space.
	ExpectedBytes uint64 `cbor:",omitempty"`
	// CallID, if not 0, identifies the call for WithdrawOpen. Its retransmissions have the same one.
	CallID uint64 `cbor:",omitempty"`
	// ReadPaths are those of the Stream.
	ReadPaths []string `cbor:",omitempty"`
}

// WithdrawOpen says that the client of an Open with these fields was refused.
type WithdrawOpen struct {
	Engineer fleet.EngineerID
	Key      string
	CallID   uint64
}

// SaveReports applies the peer's reports.
type SaveReports struct {
	Peer    PeerBoot
	Reports []PeerReport
	Tallies []passlog.Tally `cbor:",omitempty"`
	// IsPartial says that all Reports are partial and Tallies is empty, so that the command says nothing about the uplink.
	IsPartial bool `cbor:",omitempty"`
}

// PeerReport is a report and, on the ground, the recipient that its Spec addresses.
type PeerReport struct {
	Report
	Engineer fleet.EngineerID `cbor:",omitempty"`
	Device   fleet.DeviceID   `cbor:",omitempty"`
	// RegistryVersion is as in Open.
	RegistryVersion uint64 `cbor:",omitempty"`
	// A stream that Spec creates gets ForbidDevice if IsDeviceForbidden, and also Forbid if IsPayloadForbidden.
	IsDeviceForbidden, IsPayloadForbidden bool `cbor:",omitempty"`
	// IsAnsweredByLeader is that of such a stream.
	IsAnsweredByLeader bool `cbor:",omitempty"`
}

// SaveBoot records the spacecraft's boot.
type SaveBoot struct{ Boot KnownBoot }

// SaveOneWayProgress replaces the positions up to which the passes without a report have transmitted.
type SaveOneWayProgress struct {
	Positions []StreamPosition
	// Until is the time up to which Positions account for the passes. It is 0 in the logs of 0.4.
	Until fleet.Time `cbor:",omitempty"`
}

// SaveSpools replaces the spools that a later leader must update or empty.
type SaveSpools struct{ Spools []Spool }

// SaveDatagram queues the entry's body, unless the edge with this
// Incarnation has already saved Counter or a later one. Without a body it
// records a refusal. Saving a refused datagram fails with FailureConflict.
type SaveDatagram struct {
	Incarnation, Counter uint64
	// BatchStart, unless 0, is the first Counter of the call. The edge repeats no earlier one.
	BatchStart uint64 `cbor:",omitempty"`
	Class      Class
	Datagram   Datagram
	// Refusal is the event of a command without a body. A repeat of the command does not add it again.
	Refusal *Event `cbor:",omitempty"`
}

// TakeDatagrams removes a class's datagrams from log entry FirstIndex to LastIndex, inclusive.
type TakeDatagrams struct {
	Class                 Class
	FirstIndex, LastIndex uint64
	// CallID lets a deposed leader recognize its own command.
	CallID uint64 `cbor:",omitempty"`
}

// CancelDatagrams discards the datagrams of a device.
type CancelDatagrams struct {
	Device fleet.DeviceID
	// Reason is that of the events.
	Reason string `cbor:",omitempty"`
}

// SetEstimates logs delivery estimates.
type SetEstimates struct{ Estimates []Estimate }

// Estimate says when, and in which pass, a stream is expected to be delivered. Both are 0 beyond the plan.
type Estimate struct {
	Number           uint64
	Arrival, PassEnd fleet.Time
	// IsOnBoard says that the estimate is for a stream that waits only for its payload.
	IsOnBoard bool `cbor:",omitempty"`
}

// Expire ends the streams and datagrams whose deadline has passed.
type Expire struct {
	// SliceLength, unless 0, limits how many it changes. See Result.IsIncomplete.
	SliceLength int `cbor:",omitempty"`
	// PostponesTentative renews the ConnectDeadline of a connection whose handshake is incomplete. Only the edge can tell whether that has a client, or is from a copy of a SYN.
	PostponesTentative bool `cbor:",omitempty"`
}

// SetDownlinkSource names the contact toward which downlink bytes count from now on.
type SetDownlinkSource struct{ Contact fleet.ContactID }

// SaveUptime records Command.Uptime, on board, for one process.
type SaveUptime struct{ ProcessID uint64 }

// AddEvent adds an event.
type AddEvent struct{ Event Event }

// AddLocalEvents adds the events that a node has recorded by itself.
type AddLocalEvents struct{ Events []LocalEvent }

// ConfirmEvents removes, on board, the events that the ground has saved.
type ConfirmEvents struct{ Last EventID }

// ResumeDatagrams starts, on board, the handling of datagrams in a boot.
type ResumeDatagrams struct{ BootID uint64 }

// LockDatagrams locks, on board, the datagrams of a boot.
type LockDatagrams struct{ BootID uint64 }

// UnlockDatagrams undoes LockDatagrams.
type UnlockDatagrams struct{}

// RecordOverride has the fence epoch of a leader that follows a recovery override.
type RecordOverride struct{ Epoch uint64 }

// RecordRestarts says how often a gateway with the only replica has restarted in its fence's epoch.
type RecordRestarts struct{ Count uint64 }

// ClaimDevice moves a device to Gateway, if ExpectedEpoch is 0 or its current epoch.
type ClaimDevice struct {
	Device        fleet.DeviceID
	Gateway       string
	Endpoint      netip.AddrPort
	ExpectedEpoch uint64
	// HeardAt is when the device last sent to Gateway. It is 0 for an adoption.
	HeardAt fleet.Time
	// IsFloating accompanies Endpoint, as in DeviceOwner.
	IsFloating bool `cbor:",omitempty"`
	// ReplacedDevices no longer exist, so their owners are deleted.
	ReplacedDevices []fleet.DeviceID `cbor:",omitempty"`
}

// ChangeBlobs changes the index of a customer's blob store.
type ChangeBlobs struct{ Command blobtable.Command }

// PutRecord writes Record and publishes Events, if the stored record has Record.Version (0 for none).
// Otherwise it gives FailureConflict. A new pending record in a scope that has too many gives FailureFull.
type PutRecord struct {
	Record recordtable.Record
	// LimitBytes is the size from which the scope's oldest records are evicted.
	LimitBytes int
	Events     []Event `cbor:",omitempty"`
}

// ObservePasses is the command that records an observation.
type ObservePasses passlog.Observation
