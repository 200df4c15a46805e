package custody

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file has what the ground needs to stage uplink bytes at a station.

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
	// IsRescue says that the process has not opened the saved data, and takes only updates. The link tells it of no customer's traffic.
	IsRescue bool `cbor:",omitempty"`
}

// GetPeer returns the part that custody's rules use.
func (b KnownBoot) GetPeer() PeerBoot {
	digest := sha256.Sum256(b.Secret[:])
	return PeerBoot{ID: b.ID, Process: binary.BigEndian.Uint64(digest[:]), HighestLostNumber: b.HighestLostNumber}
}

// GetLastBoot returns the spacecraft's latest boot, whose ID is 0 before the first handshake.
func (q *Queue) GetLastBoot() KnownBoot { return q.lastBoot }

func (t *transaction) saveBoot(boot KnownBoot) {
	q := t.queue
	if boot.Secret != q.lastBoot.Secret {
		if q.passLog.ResetBalances(); q.lastBoot.ID != 0 {
			q.passLog.MarkUntalliedBytes(boot.StartedBefore)
		}
		q.oneWayProgress = nil
	}
	q.lastBoot = boot
}

// StreamPosition is a position of a stream, as in package spool.
type StreamPosition struct{ Stream, Position uint64 }

// GetOneWayProgress returns how far the last pass got, if it had no downlink. The result is read-only.
func (q *Queue) GetOneWayProgress() []StreamPosition { return q.oneWayProgress }

// SpoolInfo describes what one station holds for one contact.
type SpoolInfo struct {
	Contact fleet.ContactID
	Station string
	// Bytes have yet to be transmitted.
	Bytes uint64
	// IsRecalling says that the station has not yet confirmed that it dropped the stream.
	IsRecalling bool `cbor:",omitempty"`
	// IsCutOff says that the leader does not hear the station.
	IsCutOff bool `cbor:",omitempty"`
	// IsSelected says that the spacecraft had named the station to transmit, when the station was last heard.
	IsSelected bool `cbor:",omitempty"`
}

// getStageableUntil returns the time before which a contact must end for the stream to be staged in it.
func (s *Stream) getStageableUntil() fleet.Time {
	if s.Spec.IsUnstaged {
		return 0
	}
	if deadline := s.Out.getDeadline(); deadline != 0 {
		return deadline
	}
	return s.Spec.ConnectDeadline
}
