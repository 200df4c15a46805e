package custody

import (
	"cmp"
	"math"
	"net/netip"

	"github.com/kovarra-orbital/passvpn/internal/custody/blobtable"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file has the operations on the queue of Command.Stream.Spacecraft, and those on the whole shard. Command.Stream.Number is 0.

type queueOperation interface{ applyToQueue(t *transaction) }

func getSliceLimit(sliceLength int) int { return cmp.Or(max(sliceLength, 0), math.MaxInt) }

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
	// IsRetained is that of the Stream.
	IsRetained bool `cbor:",omitempty"`
	// ExpectedBytes, if not 0, is the length for which the leader reserves space.
	ExpectedBytes uint64 `cbor:",omitempty"`
	// CallID, if not 0, identifies the call for WithdrawOpen. Its retransmissions have the same one.
	CallID uint64 `cbor:",omitempty"`
	// ReadPaths are those of the Stream.
	ReadPaths []string `cbor:",omitempty"`
}

func (o *Open) applyToQueue(t *transaction) { t.openStream(o, t.ownerEpoch) }

// WithdrawOpen says that the client of an Open with these fields was refused.
type WithdrawOpen struct {
	Engineer fleet.EngineerID
	Key      string
	CallID   uint64
}

func (o *WithdrawOpen) applyToQueue(t *transaction) { t.withdrawOpen(o) }

// SaveReports applies the peer's reports.
type SaveReports struct {
	Peer    PeerBoot
	Reports []PeerReport
	Tallies []passlog.Tally `cbor:",omitempty"`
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
}

func (o *SaveReports) applyToQueue(t *transaction) {
	t.queue.passLog.ApplyTallies(o.Tallies)
	for _, report := range o.Reports {
		t.applyReport(&report, o.Peer)
	}
}

// SaveBoot records the spacecraft's boot.
type SaveBoot struct{ Boot KnownBoot }

func (o *SaveBoot) applyToQueue(t *transaction) { t.saveBoot(o.Boot) }

// SaveOneWayProgress replaces the positions up to which uplink-only passes have transmitted.
type SaveOneWayProgress struct{ Positions []StreamPosition }

func (o *SaveOneWayProgress) applyToQueue(t *transaction) { t.queue.oneWayProgress = o.Positions }

// SaveDatagram queues the entry's payload, unless the edge with this
// Incarnation has already saved Counter or a later one. Without a payload it
// records a refusal. Saving a refused datagram fails with FailureConflict.
type SaveDatagram struct {
	Incarnation, Counter uint64
	// BatchStart, unless 0, is the first Counter of the call. The edge repeats no earlier one.
	BatchStart uint64 `cbor:",omitempty"`
	Class      Class
	Datagram   Datagram
	// Refusal is the event of a command without a payload. A repeat of the command does not add it again.
	Refusal *Event `cbor:",omitempty"`
}

func (o *SaveDatagram) applyToQueue(t *transaction) { t.saveDatagram(o) }

// TakeDatagrams removes a class's datagrams from log entry FirstIndex to LastIndex, inclusive.
type TakeDatagrams struct {
	Class                 Class
	FirstIndex, LastIndex uint64
	// CallID lets a deposed leader recognize its own command.
	CallID uint64 `cbor:",omitempty"`
}

func (o *TakeDatagrams) applyToQueue(t *transaction) { t.takeDatagrams(o) }

// CancelDatagrams discards the datagrams of a device.
type CancelDatagrams struct {
	Device fleet.DeviceID
	// Reason is that of the events.
	Reason string `cbor:",omitempty"`
}

func (o *CancelDatagrams) applyToQueue(t *transaction) { t.cancelDatagrams(o.Device, o.Reason) }

// SetEstimates logs delivery estimates.
type SetEstimates struct{ Estimates []Estimate }

// Estimate says when, and in which pass, a stream is expected to be delivered. Both are 0 beyond the plan.
type Estimate struct {
	Number           uint64
	Arrival, PassEnd fleet.Time
	// IsOnBoard says that the estimate is for a stream that waits only for its payload.
	IsOnBoard bool `cbor:",omitempty"`
}

func (o *SetEstimates) applyToQueue(t *transaction) { t.setEstimates(o.Estimates) }

func (o *ObservePasses) applyToQueue(t *transaction) {
	t.queue.passLog.RecordObservation((*passlog.Observation)(o), t.now)
}

// Expire ends the streams and datagrams whose deadline has passed.
type Expire struct {
	// SliceLength, unless 0, limits how many it changes. See Result.IsIncomplete.
	SliceLength int `cbor:",omitempty"`
}

func (o *Expire) applyToQueue(t *transaction) { t.expireQueue(getSliceLimit(o.SliceLength)) }

// SetDownlinkSource names the contact toward which downlink bytes count from now on.
type SetDownlinkSource struct{ Contact fleet.ContactID }

func (o *SetDownlinkSource) applyToQueue(t *transaction) { t.queue.passLog.DownlinkSource = o.Contact }

// SaveUptime records Command.Uptime, on board, for one process.
type SaveUptime struct{ ProcessID uint64 }

func (o *SaveUptime) applyToQueue(t *transaction) { t.saveUptime(o.ProcessID, t.uptime) }

// AddEvent adds an event.
type AddEvent struct{ Event Event }

func (o *AddEvent) applyToQueue(t *transaction) { t.addEvent(o.Event) }

// AddLocalEvents adds the events that a node has recorded by itself.
type AddLocalEvents struct{ Events []LocalEvent }

func (o *AddLocalEvents) applyToQueue(t *transaction) { t.addLocalEvents(o.Events) }

// ConfirmEvents removes, on board, the events that the ground has saved.
type ConfirmEvents struct{ Last EventID }

func (o *ConfirmEvents) applyToQueue(t *transaction) { t.confirmEvents(o.Last) }

// ResumeDatagrams starts, on board, the handling of datagrams in a boot.
type ResumeDatagrams struct{ BootID uint64 }

func (o *ResumeDatagrams) applyToQueue(t *transaction) { t.resumeDatagrams(o.BootID) }

// LockDatagrams locks, on board, the datagrams of a boot.
type LockDatagrams struct{ BootID uint64 }

func (o *LockDatagrams) applyToQueue(t *transaction) { t.datagramLockBoot = o.BootID }

// UnlockDatagrams undoes LockDatagrams.
type UnlockDatagrams struct{}

func (*UnlockDatagrams) applyToQueue(t *transaction) { t.datagramLockBoot = 0 }

// RecordOverride has the fence epoch of a leader that follows a recovery override.
type RecordOverride struct{ Epoch uint64 }

func (o *RecordOverride) applyToQueue(t *transaction) { t.recordOverride(o.Epoch) }

// RecordRestarts says how often a gateway with the only replica has restarted in its fence's epoch.
type RecordRestarts struct{ Count uint64 }

func (o *RecordRestarts) applyToQueue(t *transaction) { t.recordRestarts(o.Count) }

func (o *Archive) applyToQueue(t *transaction) { t.archiveHistory(o) }

func (o *RestoreKeys) applyToQueue(t *transaction) { t.restoreKeys(o) }

func (o *PutRecord) applyToQueue(t *transaction) { t.putRecord(o) }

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

func (o *ClaimDevice) applyToQueue(t *transaction) { t.claimDevice(o) }

// ChangeBlobs changes the index of a customer's blob store.
type ChangeBlobs struct{ Command blobtable.Command }

func (o *ChangeBlobs) applyToQueue(t *transaction) { t.changeBlobs(&o.Command) }
