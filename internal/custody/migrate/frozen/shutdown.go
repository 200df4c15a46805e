package frozen

import (
	"maps"
	"slices"
)

// This file lets every stream survive the orderly shutdown of a spacecraft that has no rollback counter.
//
// The last command of such a boot locks its waiting streams, and no stream is created after it. Every copy of
// the disk with that command therefore has a record of each stream that the boot connected and the ground has not closed.

// Shutdown says that the edge of a boot has stopped.
type Shutdown struct {
	BootID uint64
	// LastSequence is that of the queue. A log that has lost the creation of a stream does not reach it.
	LastSequence uint64
	// HasHeardGround says that streams may have been released to the boot.
	HasHeardGround bool `cbor:",omitempty"`
}

// BuildShutdown returns the Shutdown of bootID, on board.
func (q *Queue) BuildShutdown(bootID uint64, hasHeardGround bool) *Shutdown {
	return &Shutdown{BootID: bootID, LastSequence: q.lastSequence, HasHeardGround: hasHeardGround}
}

// applyShutdown retracts the boot's handshakes that have carried nothing, and returns the streams that it may connect.
func (t *transaction) applyShutdown(shutdown *Shutdown) (numbers []uint64) {
	if shutdown.HasHeardGround && t.queue.lastSequence >= shutdown.LastSequence {
		t.queue.stoppedBoot = shutdown.BootID
	}
	for _, number := range slices.Sorted(maps.Keys(t.queue.streams)) {
		stream := t.queue.streams[number]
		if stream.ID.IsFromSpace() || stream.ConnectBoot != shutdown.BootID || stream.In.Stop != StopNone {
			continue
		}
		if numbers = append(numbers, number); stream.AwaitsAcceptance {
			t.retractConnections([]uint64{number})
		}
	}
	return numbers
}

// BuildUnknownReport returns a spacecraft's report on a stream that it does not have. The lock's Epoch is the latest boot that shut down.
func (q *Queue) BuildUnknownReport(number uint64) Report {
	return Report{Number: number, IsUnknown: true, ConnectLock: ConnectLock{Epoch: q.stoppedBoot, IsFinal: q.stoppedBoot != 0}}
}

// isProvenUnreceived reports, on the ground, whether the lock of an IsUnknown report shows that no boot before peer got the stream.
func (s *Stream) isProvenUnreceived(claim ConnectLock, peer PeerBoot) bool {
	return !s.IsPeerKnown && claim.IsFinal && claim.Epoch == s.ReleaseBoot && (s.OtherReleaseBoot == 0 || s.OtherReleaseBoot == peer.ID)
}
