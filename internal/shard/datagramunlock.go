package shard

import (
	"math"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link"
)

// This file locks the datagrams of a spacecraft without a counter. The ground counts its unlocks instead (custody/datagramseal.go).

var _ link.UnlockStore = (*linkStore)(nil)

// groundUnlocks is the state of one boot.
type groundUnlocks struct {
	// count is that of the unlocks that the ground has confirmed. The first of an epoch shows that it implements them, and precedes any lock.
	count uint64
	// unlockEpoch and sessionEpoch are the PeerBoot.GroundEpoch of the last unlock, which its seal has too, and of the last session.
	unlockEpoch, sessionEpoch uint64
	// isSealed says that an open seal was proposed after the last unlock.
	isSealed bool
}

// isLocked reports whether datagrams need an unlock. The ground of a later epoch can neither validate nor invalidate the seal.
func (u groundUnlocks) isLocked() bool { return u.isSealed && u.sessionEpoch <= u.unlockEpoch }

// GetUnlockRequest implements link.UnlockStore.
func (s *linkStore) GetUnlockRequest() (unlockID uint64, isRequired bool) {
	unlocks := s.host.groundUnlocks
	if !s.mayUnlockOnGround() || unlocks.count > 0 && unlocks.unlockEpoch == unlocks.sessionEpoch && (!unlocks.isSealed || !s.queue.HasDatagrams()) {
		return 0, false
	}
	return s.host.config.BootID + unlocks.count + 1, unlocks.isLocked()
}

func (s *linkStore) mayUnlockOnGround() bool {
	return s.host.config.BootID != 0 && s.host.flusher.Counter == nil && !s.host.isDraining.Load() && !s.shard.machine.HasSealedDatagrams(s.queue) && !s.isResuming
}

// ReceiveUnlock implements link.UnlockStore.
func (s *linkStore) ReceiveUnlock(unlockID uint64) (needsEcho bool) {
	count := unlockID - s.peer.ID
	if s.host.config.BootID != 0 {
		if s.mayUnlockOnGround() && count == s.host.groundUnlocks.count+1 {
			if s.host.groundUnlocks = (groundUnlocks{count: count, unlockEpoch: s.peer.GroundEpoch, sessionEpoch: s.peer.GroundEpoch}); s.sealTimer == nil {
				s.sealTimer = s.loop.NewTimer(s.lockUntilNextUnlock)
			}
			if s.sealTimer.Reset(datagramLockDelay); len(s.taken) == 0 && !s.queue.HasDatagrams() {
				s.sealTimer.Reset(0)
			}
			s.changes.notifyDatagrams()
		}
		return false
	}
	if count > math.MaxUint32 {
		return false
	}
	if !s.IsUnlockCommitted(unlockID) {
		unlock := &custody.DatagramUnlock{BootID: s.peer.ID, Count: count}
		s.proposeCommand(0, custody.Command{SaveDatagramUnlock: unlock}, nil, func(*custody.Result) { s.changes.notifyDatagrams() })
	}
	return true
}

// IsUnlockCommitted implements link.UnlockStore.
func (s *linkStore) IsUnlockCommitted(unlockID uint64) bool {
	last := s.queue.GetLastBoot()
	return last.ID == s.peer.ID && last.ID+last.UnlockCount == unlockID
}

// lockUntilNextUnlock commits an open seal. It repeats that if a concurrent removal has made the seal invalid.
func (s *linkStore) lockUntilNextUnlock() {
	if !s.mayUnlockOnGround() {
		return
	}
	for _, taken := range s.taken {
		if taken.byteCount > 0 { // Its removal could follow the seal in the log.
			s.sealTimer.Reset(datagramLockDelay)
			return
		}
	}
	s.host.groundUnlocks.isSealed = true
	seal := custody.DatagramSeal{BootID: s.host.config.BootID + s.host.groundUnlocks.count, GroundEpoch: s.host.groundUnlocks.unlockEpoch}
	s.proposeOpenSeal(seal, func(result *custody.Result) {
		if result.Failure == custody.FailureConflict {
			s.sealTimer.Reset(datagramLockDelay)
		}
	})
}
