package custody

import (
	"time"

	"passvpn/internal/fleet"
)

// This file lets a stream that waits on board for its payload survive a restart.
//
// One boot at a time may connect a stream. A new boot cannot tell from its disk that the
// earlier one did not, because the disk may be an old copy. So a boot commits a hold: that it
// will not connect the stream before a given time, unless the ground lifts the hold. That is
// true of every copy of the disk. If the new boot began before that time, the ground moves the
// stream to it. See journal/spacecraft-restart.md.

// Hold is the state of a stream's hold, in a record or a report.
type Hold struct {
	// Epoch rises each time that the ground lifts a hold or moves the stream to a new boot.
	Epoch uint64 `cbor:",omitempty"`
	// Until is set on board, and is 0 without a hold. A boot that began before Until follows none that connected the stream.
	Until fleet.Time `cbor:",omitempty"`
	// IsFinal says that the boot of Epoch shut down without connecting the stream.
	IsFinal bool `cbor:",omitempty"`
	// IsLifted is set in reports only. From the spacecraft it is a request; from the ground it says that Epoch began with a lift.
	IsLifted bool `cbor:",omitempty"`
}

// IsActive reports, on board, whether the stream must not be connected now.
func (h Hold) IsActive() bool { return h.Until != 0 }

// BootUptime is a time for which a boot has run.
type BootUptime struct {
	BootID uint64        `cbor:",omitempty"`
	Uptime time.Duration `cbor:",omitempty"`
}

// UpdateHolds changes holds on board. Its lists have stream numbers.
type UpdateHolds struct {
	// Renew starts or prolongs holds, to Until.
	Renew   []uint64   `cbor:",omitempty"`
	Until   fleet.Time `cbor:",omitempty"`
	IsFinal bool       `cbor:",omitempty"`
	// Extend adds Extension to holds of earlier boots, since the next boot begins at least that much later than this one.
	Extend    []uint64 `cbor:",omitempty"`
	Extension BootUptime
	// End removes holds whose time has passed.
	End []uint64 `cbor:",omitempty"`
}

func (t *transaction) updateHolds(command *UpdateHolds) {
	t.updateWaitingStreams(command.Renew, func(stream *Stream) {
		stream.Hold.Until, stream.Hold.IsFinal, stream.HoldExtension = max(stream.Hold.Until, command.Until), command.IsFinal, BootUptime{}
	})
	t.updateWaitingStreams(command.Extend, func(stream *Stream) {
		if bootID := command.Extension.BootID; stream.HoldExtension.BootID != bootID {
			stream.Hold, stream.HoldExtension = stream.getExtendedHold(bootID), BootUptime{BootID: bootID}
		}
		stream.HoldExtension.Uptime += command.Extension.Uptime
	})
	t.updateWaitingStreams(command.End, func(stream *Stream) { stream.Hold.Until = 0 })
}

func (t *transaction) updateWaitingStreams(numbers []uint64, modify func(*Stream)) {
	for _, number := range numbers {
		if stream := t.queue.streams[number]; stream != nil && !stream.IsEstablished {
			t.updateStream(stream, func() { modify(stream) })
		}
	}
}

// getExtendedHold adds the uptime of an earlier boot. That of bootID says nothing about when bootID began.
func (s *Stream) getExtendedHold(bootID uint64) Hold {
	hold := s.Hold
	if hold.IsActive() && s.HoldExtension.BootID != bootID {
		hold.Until = hold.Until.Add(s.HoldExtension.Uptime)
	}
	return hold
}

// buildHoldReport leaves out a spacecraft's own hold, whose renewals are of no use to the ground.
func (m *Machine) buildHoldReport(stream *Stream, peer PeerBoot) Hold {
	switch {
	case !m.isOnBoard:
		return Hold{Epoch: stream.Hold.Epoch, IsLifted: stream.LiftedEpoch != 0 && stream.LiftedEpoch == stream.Hold.Epoch}
	case stream.Hold.IsActive() && stream.ConnectBoot != peer.ID:
		return stream.getExtendedHold(peer.ID)
	default:
		return Hold{}
	}
}

// applyHoldReport applies the part of a report that decides which boot may connect the stream. It returns false if none may.
func (t *transaction) applyHoldReport(stream *Stream, report *Report, peer PeerBoot) bool {
	if t.isOnBoard {
		return applyGroundHoldReport(stream, report, peer.ID)
	}
	switch claim := report.Hold; {
	case !t.mayHaveReachedEarlierBoot(stream, peer):
		// A later handshake may give this boot a later StartedBefore.
		stream.ReleaseBoot = peer.ID
		if claim.IsLifted && claim.Epoch == stream.Hold.Epoch {
			stream.Hold.Epoch++
			stream.LiftedEpoch = stream.Hold.Epoch
		}
	case !claim.IsActive():
	case stream.isProvenUnconnected(claim, peer):
		stream.Hold.Epoch++
		stream.ReleaseBoot, stream.ReleasedAt = peer.ID, 0
	default:
		return report.Stop != StopNone
	}
	return true
}

// isProvenUnconnected reports, on the ground, whether claim shows that no boot before peer connected the stream.
func (s *Stream) isProvenUnconnected(claim Hold, peer PeerBoot) bool {
	if s.Out.Delivered > 0 || s.In.PeerSaved > 0 {
		return false
	}
	return claim.IsFinal && claim.Epoch == s.Hold.Epoch || claim.Epoch >= s.LiftedEpoch && peer.StartedBefore < claim.Until
}

func applyGroundHoldReport(stream *Stream, report *Report, bootID uint64) bool {
	hold := &stream.Hold
	switch {
	case stream.IsEstablished:
		return true
	case report.IsConnected:
		stream.ConnectBoot = 0
		return hold.IsActive()
	case report.Hold.Epoch > hold.Epoch:
		if hold.Epoch, hold.IsFinal = report.Hold.Epoch, false; report.Hold.IsLifted {
			hold.Until = 0
		}
	}
	stream.ConnectBoot = bootID
	return true
}
