package frozen

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/migrate/frozen/fleet"
)

// This file lets a stream that waits on board for its payload survive a restart.
//
// One boot at a time may connect a stream. A new boot cannot tell from its disk that the
// earlier one did not, because the disk may be an old copy. So a boot commits a connect lock: that it
// will not connect the stream before a given time, unless the ground unlocks it. That is
// true of every copy of the disk. If the new boot began before that time, the ground moves the
// stream to it. See journal/spacecraft-restart.md.
//
// The state transitions are all here. Package shard has the timers, and the edge only waits while a lock is active.

// ConnectLock forbids connecting a stream. It is part of a record and of a report.
type ConnectLock struct {
	// Epoch rises each time that the ground unlocks the stream or moves it to a new boot.
	Epoch uint64 `cbor:",omitempty"`
	// Until is set on board, and is 0 without a lock. A boot that began before Until follows none that connected the stream.
	Until fleet.Time `cbor:",omitempty"`
	// IsFinal says that the boot of Epoch shut down without connecting the stream.
	IsFinal bool `cbor:",omitempty"`
	// IsUnlocked is set in reports only. From the spacecraft it is a request; from the ground it says that Epoch began with an unlock.
	IsUnlocked bool `cbor:",omitempty"`
}

// IsActive reports, on board, whether the stream must not be connected now.
func (l ConnectLock) IsActive() bool { return l.Until != 0 }

// BootUptime is a time for which a boot has run.
type BootUptime struct {
	BootID uint64        `cbor:",omitempty"`
	Uptime time.Duration `cbor:",omitempty"`
}

// UpdateLocks changes locks on board. Its lists have stream numbers.
type UpdateLocks struct {
	// Renew starts or prolongs locks, to Until.
	Renew   []uint64   `cbor:",omitempty"`
	Until   fleet.Time `cbor:",omitempty"`
	IsFinal bool       `cbor:",omitempty"`
	// Extend adds Extension to locks of earlier boots, since the next boot begins at least that much later than this one.
	Extend    []uint64 `cbor:",omitempty"`
	Extension BootUptime
	// End removes locks whose time has passed.
	End []uint64 `cbor:",omitempty"`
	// Shutdown, if set, replaces Renew with all streams that wait for its boot.
	Shutdown *Shutdown `cbor:",omitempty"`
}

func (t *transaction) updateLocks(command *UpdateLocks) {
	renewed := command.Renew
	if command.Shutdown != nil {
		renewed = t.applyShutdown(command.Shutdown)
	}
	t.updateWaitingStreams(renewed, func(stream *Stream) {
		stream.ConnectLock.Until, stream.ConnectLock.IsFinal, stream.LockExtension = max(stream.ConnectLock.Until, command.Until), command.IsFinal, BootUptime{}
	})
	t.updateWaitingStreams(command.Extend, func(stream *Stream) {
		if bootID := command.Extension.BootID; stream.LockExtension.BootID != bootID {
			stream.ConnectLock, stream.LockExtension = stream.getExtendedLock(bootID), BootUptime{BootID: bootID}
		}
		stream.LockExtension.Uptime += command.Extension.Uptime
	})
	t.updateWaitingStreams(command.End, func(stream *Stream) { stream.ConnectLock.Until = 0 })
}

func (t *transaction) updateWaitingStreams(numbers []uint64, modify func(*Stream)) {
	for _, number := range numbers {
		if stream := t.queue.streams[number]; stream != nil && !stream.IsEstablished {
			t.updateStream(stream, func() { modify(stream) })
		}
	}
}

// getExtendedLock adds the uptime of an earlier boot. That of bootID says nothing about when bootID began.
func (s *Stream) getExtendedLock(bootID uint64) ConnectLock {
	lock := s.ConnectLock
	if lock.IsActive() && s.LockExtension.BootID != bootID {
		lock.Until = lock.Until.Add(s.LockExtension.Uptime)
	}
	return lock
}

// buildLockReport leaves out a spacecraft's own lock, whose renewals are of no use to the ground.
func (m *Machine) buildLockReport(stream *Stream, peer PeerBoot) ConnectLock {
	switch {
	case !m.isOnBoard:
		return ConnectLock{Epoch: stream.ConnectLock.Epoch, IsUnlocked: stream.UnlockEpoch != 0 && stream.UnlockEpoch == stream.ConnectLock.Epoch}
	case stream.ConnectLock.IsActive() && stream.ConnectBoot != peer.ID:
		return stream.getExtendedLock(peer.ID)
	default:
		return ConnectLock{}
	}
}

// applyLockReport applies the part of a report that decides which boot may connect the stream. It returns false if none may.
func (t *transaction) applyLockReport(stream *Stream, report *Report, peer PeerBoot) bool {
	if t.isOnBoard {
		return applyGroundLockReport(stream, report, peer.ID)
	}
	switch claim := report.ConnectLock; {
	case !t.mayHaveRunInEarlierBoot(stream, peer):
		// A later handshake may give this boot a later StartedBefore.
		stream.ReleaseBoot, stream.OtherReleaseBoot = peer.ID, 0
		if claim.IsUnlocked && claim.Epoch == stream.ConnectLock.Epoch {
			stream.ConnectLock.Epoch++
			stream.UnlockEpoch = stream.ConnectLock.Epoch
		}
	case !claim.IsActive():
	case stream.isProvenUnconnected(claim, peer):
		stream.ConnectLock.Epoch++
		stream.ReleaseBoot, stream.ReleasedAt = peer.ID, 0
	default:
		return report.Stop != StopNone
	}
	return true
}

// isProvenUnconnected reports, on the ground, whether claim shows that no boot before peer connected the stream.
func (s *Stream) isProvenUnconnected(claim ConnectLock, peer PeerBoot) bool {
	if s.Out.Delivered > 0 || s.In.PeerSaved > 0 {
		return false
	}
	return claim.IsFinal && claim.Epoch == s.ConnectLock.Epoch || !s.IsReleasedInEarlierEpoch && claim.Epoch >= s.UnlockEpoch && peer.StartedBefore < claim.Until
}

func applyGroundLockReport(stream *Stream, report *Report, bootID uint64) bool {
	lock := &stream.ConnectLock
	switch {
	case stream.IsEstablished:
		return true
	case report.IsConnected:
		stream.ConnectBoot = 0
		return lock.IsActive()
	case report.ConnectLock.Epoch > lock.Epoch:
		if lock.Epoch, lock.IsFinal = report.ConnectLock.Epoch, false; report.ConnectLock.IsUnlocked {
			lock.Until = 0
		}
	}
	stream.ConnectBoot = bootID
	return true
}
