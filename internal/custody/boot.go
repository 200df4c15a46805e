package custody

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// This file has what the ground needs to stage uplink bytes at a station.

// KnownBoot is the result of a handshake. With it, a later leader can stage without a session of its own.
type KnownBoot struct {
	// ID, StartedBefore, HasCounter and HighestLostNumber are as in PeerBoot.
	ID                uint64
	StartedBefore     fleet.Time
	HasCounter        bool
	HighestLostNumber uint64 `cbor:",omitempty"`
	// Secret is new for each process. Together with the ground's link key, it seals permits.
	Secret          fleet.Key
	LinkVersion     uint8
	SoftwareVersion string
	Downlink        KnownDownlink `cbor:",omitzero"`
	// PreviousID is the ID plus the UnlockCount of the boot that was saved before this one, or 0. Command.SaveBoot sets it.
	PreviousID uint64 `cbor:",omitempty"`
	// UnlockCount is the highest DatagramUnlock.Count of the boot.
	UnlockCount uint64 `cbor:",omitempty"`
	// UnconfirmedStepAt, unless 0, is when link time may have gone back, if the spacecraft has confirmed no time since. Command.SaveBoot keeps it.
	UnconfirmedStepAt fleet.Time `cbor:",omitempty"`
	// CommittedID is the latest Command.ConfirmBoot. Command.SaveBoot keeps it.
	CommittedID uint64 `cbor:",omitempty"`
}

// KnownDownlink lets a later leader open the session's downlink in a pass that permits no handshake.
type KnownDownlink struct {
	// Secret and FirstByte are as in session.OpeningKey. PeerPublic is the spacecraft's link key.
	Secret, PeerPublic fleet.Key
	FirstByte          byte
	// SegmentEnd is the highest of the session's SaveReports. An earlier segment may have a report that is older than a committed one.
	SegmentEnd uint64
}

// GetPeer returns the part that custody's rules use.
func (b KnownBoot) GetPeer() PeerBoot {
	return PeerBoot{ID: b.ID, StartedBefore: b.StartedBefore, HasCounter: b.HasCounter, HighestLostNumber: b.HighestLostNumber}
}

// GetLastBoot returns the spacecraft's latest boot, whose ID is 0 before the first handshake.
func (q *Queue) GetLastBoot() KnownBoot { return q.lastBoot }

func (t *transaction) saveBoot(boot KnownBoot) {
	q := t.queue
	if boot.Secret != q.lastBoot.Secret {
		if q.passLog.resetBalances(); q.lastBoot.ID != 0 {
			q.passLog.markUntalliedBytes(boot.StartedBefore)
		}
		q.oneWayProgress = nil
	}
	if boot.PreviousID, boot.UnlockCount = q.lastBoot.PreviousID, q.lastBoot.UnlockCount; boot.ID != q.lastBoot.ID {
		boot.PreviousID, boot.UnlockCount = q.lastBoot.ID+q.lastBoot.UnlockCount, 0
	}
	boot.UnconfirmedStepAt, boot.CommittedID = q.lastBoot.UnconfirmedStepAt, q.lastBoot.CommittedID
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

// getOpeningLimit returns how much of a stream is released because a later one is.
func (r *Release) getOpeningLimit(earlier *Stream) uint64 {
	if r.StagedUntil != 0 && earlier.getStageableUntil() <= r.StagedUntil {
		return 0
	}
	return OpeningBytes
}
