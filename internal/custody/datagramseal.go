package custody

import (
	"cmp"
	"math"
)

// This file lets waiting datagrams survive the restart of a spacecraft that has no rollback counter.
//
// A boot seals its datagrams after its last removal, with the ID of the latest boot of this disk that had a session. A later boot
// sends them only once the ground has committed that it heard this boot directly after that one. However many copies
// of the disk are started, that is true of one boot at most.
//
// An open seal prepares for a crash, and also covers the datagrams that are saved after it. Its boot takes none until the ground has committed
// its next unlock. That raises the ID by which the ground knows the boot, so the seal is then invalid on every copy of the disk.

// DatagramSeal describes the datagrams that waited at the end of a boot.
type DatagramSeal struct {
	// BootID had a session, whose PeerBoot.GroundEpoch was GroundEpoch. In another epoch, the ground may have forgotten a boot.
	BootID, GroundEpoch uint64
	// LastIndex and IndexSum are of Datagram.Index. A log that has lost a removal does not match them.
	LastIndex, IndexSum uint64
	// IsInherited says that a later boot has started.
	IsInherited bool `cbor:",omitempty"`
	// IsOpen says that the seal covers later datagrams too. BootID then includes the boot's count of unlocks.
	IsOpen bool `cbor:",omitempty"`
	// MaxUnlockCount is how far the ground's KnownBoot.PreviousID may exceed BootID.
	MaxUnlockCount uint64 `cbor:",omitempty"`
	// MaxCheckedIndex, unless 0, is the Index of the last save that was applied before an open seal was built. Later saves do not conflict with it.
	MaxCheckedIndex uint64 `cbor:",omitempty"`
}

// DatagramUnlock invalidates the open seals that boot BootID made before its unlock number Count.
type DatagramUnlock struct{ BootID, Count uint64 }

func (t *transaction) saveDatagramUnlock(unlock DatagramUnlock) {
	if last := &t.queue.lastBoot; last.ID == unlock.BootID {
		last.UnlockCount = max(last.UnlockCount, unlock.Count)
	}
}

// HasDatagrams reports whether any datagram waits.
func (q *Queue) HasDatagrams() bool { return len(q.datagrams) > 0 }

// BuildOpenDatagramSeal returns a seal that fails with FailureConflict if a removal, or without MaxCheckedIndex a save, precedes its application.
// unlockID is the boot's ID plus its count of unlocks.
func (q *Queue) BuildOpenDatagramSeal(unlockID, groundEpoch uint64) *DatagramSeal {
	seal := &DatagramSeal{BootID: unlockID, GroundEpoch: groundEpoch, IsOpen: true}
	seal.LastIndex, seal.IndexSum = q.summarizeDatagrams()
	return seal
}

func (t *transaction) sealDatagrams(seal DatagramSeal) {
	if seal.IsOpen {
		if lastIndex, indexSum := t.queue.summarizeDatagramsThrough(cmp.Or(seal.MaxCheckedIndex, math.MaxUint64)); seal.LastIndex != lastIndex || seal.IndexSum != indexSum {
			t.result.Failure = FailureConflict
			return
		}
		seal.LastIndex, seal.IndexSum = 0, 0 // No datagram is in doubt until a later boot inherits the seal.
	}
	t.datagramSeal = seal
}

// HasDatagramSeal reports whether a new process must apply ResumeDatagrams, even without datagrams.
func (m *Machine) HasDatagramSeal() bool { return m.datagramSeal.BootID != 0 }

// HasSealedDatagrams reports whether queue has a datagram that another boot may have transmitted. None may be taken meanwhile.
func (m *Machine) HasSealedDatagrams(queue *Queue) bool {
	if !m.HasDatagramSeal() {
		return false
	}
	for _, datagrams := range queue.datagrams {
		if m.isSealed(&datagrams[0]) {
			return true
		}
	}
	return false
}

func (m *Machine) isSealed(datagram *Datagram) bool {
	return m.HasDatagramSeal() && datagram.Index <= m.datagramSeal.LastIndex
}

// BuildDatagramSeal returns a seal that any later save or removal makes invalid. own has no GroundEpoch if the boot had no session.
func (m *Machine) BuildDatagramSeal(queue *Queue, own PeerBoot) *DatagramSeal {
	seal := &DatagramSeal{BootID: own.ID, GroundEpoch: own.GroundEpoch}
	if own.GroundEpoch == 0 || m.HasSealedDatagrams(queue) {
		seal.BootID, seal.GroundEpoch, seal.MaxUnlockCount = m.datagramSeal.BootID, m.datagramSeal.GroundEpoch, m.datagramSeal.MaxUnlockCount
	}
	seal.LastIndex, seal.IndexSum = queue.summarizeDatagrams()
	return seal
}

func (q *Queue) summarizeDatagrams() (lastIndex, indexSum uint64) {
	return q.summarizeDatagramsThrough(math.MaxUint64)
}

func (q *Queue) summarizeDatagramsThrough(maxIndex uint64) (lastIndex, indexSum uint64) {
	for _, datagrams := range q.datagrams {
		for index := 0; index < len(datagrams) && datagrams[index].Index <= maxIndex; index++ {
			lastIndex, indexSum = max(lastIndex, datagrams[index].Index), indexSum+datagrams[index].Index
		}
	}
	return lastIndex, indexSum
}

// inheritDatagramSeal reports whether the last process sealed exactly the datagrams that wait. Otherwise it removes the seal.
func (t *transaction) inheritDatagramSeal() bool {
	seal := &t.datagramSeal
	if seal.IsOpen {
		seal.LastIndex, seal.IndexSum = t.queue.summarizeDatagrams()
		seal.IsOpen = false
	}
	if lastIndex, indexSum := t.queue.summarizeDatagrams(); !t.HasDatagramSeal() || seal.IsInherited || seal.LastIndex != lastIndex || seal.IndexSum != indexSum {
		*seal = DatagramSeal{}
		return false
	}
	seal.IsInherited = true
	return true
}

// unsealDatagrams discards the sealed datagrams, unless previous, which the ground heard last before this boot, has sealed them.
func (t *transaction) unsealDatagrams(previous PeerBoot) {
	seal := t.datagramSeal
	if !seal.IsInherited {
		return
	}
	if t.datagramSeal = (DatagramSeal{}); previous.ID-seal.BootID > seal.MaxUnlockCount || previous.GroundEpoch != seal.GroundEpoch {
		t.discardDatagramsThrough(seal.LastIndex)
	}
}
