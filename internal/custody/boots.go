package custody

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// KnownBoot is the result of a handshake. With it, a later leader can stage without a session of its own.
type KnownBoot struct {
	// ID and HighestLostNumber are as in PeerBoot.
	ID                uint64
	HighestLostNumber uint64 `cbor:",omitempty"`
	// StartedBefore, an upper bound on the start of the process, attributes bytes to passes. Without HasCounter, no new stream is staged.
	StartedBefore fleet.Time
	HasCounter    bool
	// Secret is new for each process. Together with the ground's link key, it seals permits.
	Secret          fleet.Key
	LinkVersion     uint8
	SoftwareVersion string
	// MinKeySerial is that of the ground's certificate in the handshake. The spacecraft has revoked the link keys below it.
	MinKeySerial uint64 `cbor:",omitempty"`
	// DataSalt, unless 0, is that of the key of the downlink's data segments. Without it, no earlier segment can be opened.
	DataSalt uint64 `cbor:",omitempty"`
	// DataSecret, unless zero, replaces Secret in that key, because the process has resumed the key of an earlier one.
	DataSecret fleet.Key `cbor:",omitzero"`
	// IsRescue says that the process has not opened the saved data, and takes only updates. The link tells it of no customer's traffic.
	IsRescue bool `cbor:",omitempty"`
	// Interrupted, unless nil, is the boot that a rescue process has replaced. The next process can resume its data key without a handshake.
	Interrupted *InterruptedBoot `cbor:",omitempty"`
}

// InterruptedBoot is a KnownBoot that has a counter and a data key.
type InterruptedBoot struct {
	ID, HighestLostNumber  uint64
	StartedBefore          fleet.Time
	Secret, DataSecret     fleet.Key
	LinkVersion            uint8
	SoftwareVersion        string
	MinKeySerial, DataSalt uint64
}

// Interrupt returns nil unless a later process can resume the data key of b.
func (b KnownBoot) Interrupt() *InterruptedBoot {
	if b.IsRescue || !b.HasCounter || b.DataSalt == 0 {
		return nil
	}
	return &InterruptedBoot{b.ID, b.HighestLostNumber, b.StartedBefore, b.Secret, b.DataSecret, b.LinkVersion, b.SoftwareVersion, b.MinKeySerial, b.DataSalt}
}

// GetDataBoot returns the boot that has the key of the data segments. A rescue process needs none, because its receipts fit the session.
func (b KnownBoot) GetDataBoot() KnownBoot {
	i := b.Interrupted
	if i == nil {
		return b
	}
	return KnownBoot{
		ID: i.ID, HighestLostNumber: i.HighestLostNumber, StartedBefore: i.StartedBefore, HasCounter: true, Secret: i.Secret, DataSecret: i.DataSecret,
		LinkVersion: i.LinkVersion, SoftwareVersion: i.SoftwareVersion, MinKeySerial: i.MinKeySerial, DataSalt: i.DataSalt,
	}
}

// GetPeer returns the part that custody's rules use.
func (b KnownBoot) GetPeer() PeerBoot {
	digest := sha256.Sum256(b.Secret[:])
	return PeerBoot{ID: b.ID, Process: binary.BigEndian.Uint64(digest[:]), HighestLostNumber: b.HighestLostNumber}
}

// StreamPosition is a position of a stream, as in package spool.
type StreamPosition struct {
	Stream, Position uint64
	Presumed         PresumedRange `cbor:",omitzero"`
}

// PresumedRange is the positions that a silent station was planned to transmit.
type PresumedRange struct {
	Start, End uint64
	// Resume is 0 until the range is to be repeated. It is then the position that later passes had reached, which follows End.
	Resume uint64 `cbor:",omitempty"`
	// Contact and Station name the pass in which the range starts, so that a later leader can request its account.
	Contact fleet.ContactID `cbor:",omitempty"`
	Station string          `cbor:",omitempty"`
}

// Spool is a contact whose station may transmit staged bytes until End.
type Spool struct {
	Contact fleet.ContactID
	Station string
	End     fleet.Time
	// Bytes is a recent sample of SpoolInfo.Bytes, which a later leader uses until it hears the station.
	Bytes int `cbor:",omitempty"`
}

// SpoolInfo describes what one station holds for one contact.
type SpoolInfo struct {
	Contact fleet.ContactID
	Station string
	// End is the LOS of the last plan that the station is known to have.
	End fleet.Time `cbor:",omitempty"`
	// Bytes have yet to be transmitted.
	Bytes uint64
	// IsRecalling says that the station has not yet confirmed that it dropped the stream.
	IsRecalling bool `cbor:",omitempty"`
	// IsCutOff says that the leader does not hear the station.
	IsCutOff bool `cbor:",omitempty"`
	// IsSelected says that the spacecraft had named the station to transmit, when the station was last heard.
	IsSelected bool `cbor:",omitempty"`
}

// UnknownInDoubtBytes exceeds any stream's length. The ground reduces it to what it has released.
const UnknownInDoubtBytes = 1 << 48

// FindHighestGroundNumber returns the highest number of a ground-opened stream that the command names, or 0.
func (c *Command) FindHighestGroundNumber() uint64 {
	highest := GetGroundNumber(c.Stream.Number)
	if save := GetOperation[SaveReports](c); save != nil {
		for index := range save.Reports {
			highest = max(highest, GetGroundNumber(save.Reports[index].Number))
		}
	}
	return highest
}

// GetGroundNumber returns number, or 0 if a payload opened that stream.
func GetGroundNumber(number uint64) uint64 {
	if (fleet.StreamID{Number: number}).IsFromSpace() {
		return 0
	}
	return number
}

// BootUptime is a time for which a process has run.
type BootUptime struct {
	BootID uint64        `cbor:",omitempty"`
	Uptime time.Duration `cbor:",omitempty"`
}
