package shard

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link"
)

var _ link.BootStore = (*linkStore)(nil)

// NeedsPreviousBoot implements link.BootStore.
func (s *linkStore) NeedsPreviousBoot() bool {
	return !s.host.isDraining.Load() && s.shard.machine.HasSealedDatagrams(s.queue)
}

// GetPreviousBoot implements link.BootStore.
func (s *linkStore) GetPreviousBoot() (id uint64, isCommitted bool) {
	last := s.queue.GetLastBoot()
	return last.PreviousID, last.ID != 0 && last.ID == s.peer.ID
}

// SavePreviousBoot implements link.BootStore.
func (s *linkStore) SavePreviousBoot(id uint64) {
	previous := &custody.PeerBoot{ID: id, GroundEpoch: s.peer.GroundEpoch}
	s.proposeCommand(0, custody.Command{UnsealDatagrams: previous}, nil, func(*custody.Result) { s.changes.notifyDatagrams() })
}

// sealDatagrams requires that the node is draining.
func (s *linkStore) sealDatagrams() {
	own := s.peer
	if s.isResuming { // The waiting datagrams are an earlier boot's, although its open seal does not say so yet.
		own.GroundEpoch = 0
	}
	seal := s.shard.machine.BuildDatagramSeal(s.queue, own)
	if seal.BootID == s.host.config.BootID {
		seal.MaxUnlockCount = s.host.groundUnlocks.count + 1 // The ground may have committed a request whose echo is lost.
	}
	s.proposeOpenSeal(*seal, nil)
}

// proposeOpenSeal exempts the saves and expiries that are still being committed from the check of seal.
func (s *linkStore) proposeOpenSeal(seal custody.DatagramSeal, done func(*custody.Result)) {
	seal.MaxCheckedIndex, seal.BuiltAt = s.shard.lastDatagramIndex, s.host.config.Clock.Now()
	s.proposeCommand(0, custody.Command{SealDatagrams: s.queue.BuildOpenDatagramSeal(seal)}, nil, done)
}
