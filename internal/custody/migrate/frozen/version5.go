package frozen

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file migrates the history of a snapshot of version 5, whose records are packed by field position. Its types must not change.

const packedSnapshotVersion = 5

type packedEventLog struct {
	ByCustomer   map[fleet.CustomerID][]Packed
	Count        int
	LastSequence uint64
	// LastEvicted holds, by customer<<32|engineer, the latest event that a count limit removed.
	LastEvicted map[uint64]Packed
}

type packedEvent struct {
	Shard                                    fleet.GroupID
	Sequence                                 uint64
	Time                                     fleet.Time
	Kind                                     string
	Customer                                 fleet.CustomerID
	Engineer                                 fleet.EngineerID
	Stream                                   fleet.StreamID
	DeviceAddress, PayloadAddress            netip.AddrPort
	IsDatagram                               bool
	Reason                                   string
	SavedBytes, DeliveredBytes, InDoubtBytes uint64
	RetryAt, EstimatedDelivery               fleet.Time
	Count                                    uint64
}

type packedStream struct {
	ID       fleet.StreamID
	Sequence uint64
	Spec     struct {
		DeviceAddress, PayloadAddress netip.AddrPort
		Customer                      fleet.CustomerID
		Priority                      fleet.Priority
		Lifetime                      time.Duration
		ConnectDeadline               fleet.Time
		Engineer                      fleet.EngineerID
	}
	Engineer                                          fleet.EngineerID
	Device                                            fleet.DeviceID
	Key, Label                                        string
	RegistryVersion, Dependency                       uint64
	HasDependents                                     bool
	Connection                                        []byte
	OwnerEpoch                                        uint64
	IsEstablished, IsDetached, IsRefused, WasAttached bool
	State, Reason                                     string
	OpenedAt, ActiveAt, EndedAt, EstimatedPassEnd     fleet.Time

	Out struct {
		ExtentCount                      uint64 `cbor:"-"` // always 0 in a finished stream
		Start, Saved, End, SendLimit     uint64
		Cut                              string
		Durable, Delivered, InDoubtBytes uint64
		IsPaused                         bool
		Stop                             uint8
	}
	In struct {
		ExtentCount                              uint64 `cbor:"-"`
		Start, Saved, End, PeerSaved, PeerEnd    uint64
		Delivered, InDoubtBytes, Stop, ReadLimit uint64
		IsCut, IsAbandoned                       bool
	}

	IsReleased               bool
	ReleasedAt               fleet.Time
	ReleaseBoot, ConnectBoot uint64
	ConnectLock              struct {
		Epoch               uint64
		Until               fleet.Time
		IsFinal, IsUnlocked bool
	}
	LockExtension struct {
		BootID uint64
		Uptime time.Duration
	}
	UnlockEpoch             uint64
	IsPeerKnown, IsLinkDone bool
	ConnectAfter            uint64
}

// migratePacked copies the fields of a packed Old to the fields of target that have the same names.
func migratePacked[Old any](packed Packed, target any) error {
	old, err := Unpack[Old](packed)
	if err == nil {
		_, err = wire.DecodeStored(wire.Encode(old), target)
	}
	return err
}

func decodePackedStream(encoded []byte, stream *Stream) (rest []byte, err error) {
	var packed Packed
	if rest, err = wire.DecodeStored(encoded, &packed); err == nil {
		err = migratePacked[packedStream](packed, stream)
	}
	stream.FinishedAt = stream.EndedAt
	return rest, err
}

func (l *packedEventLog) migrateEvents() (history, error) {
	migrated := newHistory()
	migrated.LastSequence = l.LastSequence
	for _, packed := range slices.Concat(slices.Collect(maps.Values(l.ByCustomer))...) {
		var event Event
		if err := migratePacked[packedEvent](packed, &event); err != nil {
			return migrated, err
		}
		migrated.Events = append(migrated.Events, event)
	}
	for _, packed := range l.LastEvicted {
		var last Event
		if err := migratePacked[packedEvent](packed, &last); err != nil {
			return migrated, err
		}
		migrated.Events = append(migrated.Events, Event{
			Kind: EventEventsDropped, Shard: last.Shard, Sequence: last.Sequence, Time: last.Time, Customer: last.Customer, Engineer: last.Engineer,
			Stream: fleet.StreamID{Spacecraft: last.Stream.Spacecraft}, PayloadAddress: last.PayloadAddress, Count: 1,
		})
	}
	slices.SortFunc(migrated.Events, func(a, b Event) int { return cmp.Compare(a.Sequence, b.Sequence) })
	migrated.Events = slices.Compact(migrated.Events) // LastEvicted has a customer's latest event twice.
	return migrated, nil
}
