package custody

import (
	"cmp"
	"math"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file lets waiting datagrams survive the restart of a spacecraft that has no rollback counter.
//
// A boot seals its datagrams after its last removal, with the ID of the latest boot of this disk that had a session. A later boot
// sends them only once the ground has committed that it heard this boot directly after that one. However many copies
// of the disk are started, that is true of one boot at most.
//
// An open seal also covers the datagrams that are saved after it, and remains valid if some expire. Its boot stops, or takes none until the ground has committed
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
	// BuiltAt, unless 0, is when an open seal was built. The seal expires the datagrams that were overdue then, so their expiry does not conflict with it.
	BuiltAt fleet.Time `cbor:",omitempty"`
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

// BuildOpenDatagramSeal completes seal, whose BootID includes the boot's count of unlocks. The result fails
// with FailureConflict if a save or removal precedes its application, unless MaxCheckedIndex or BuiltAt exempts that.
func (q *Queue) BuildOpenDatagramSeal(seal DatagramSeal) *DatagramSeal {
	seal.IsOpen = true
	seal.LastIndex, seal.IndexSum = q.summarizeCheckedDatagrams(seal)
	return &seal
}

func (t *transaction) sealDatagrams(seal DatagramSeal) {
	if seal.IsOpen {
		if lastIndex, indexSum := t.queue.summarizeCheckedDatagrams(seal); seal.LastIndex != lastIndex || seal.IndexSum != indexSum {
			t.result.Failure = FailureConflict
			return
		}
		if seal.BuiltAt != 0 {
			for _, class := range t.queue.listDatagramClasses() {
				t.expireDatagrams(class, math.MaxInt)
			}
		}
		seal.LastIndex, seal.IndexSum = t.datagramSeal.LastIndex, 0 // Until a later boot inherits the seal, only the datagrams of an inherited one are in doubt.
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

// FindLastDatagramIndex returns the highest Index of a waiting datagram, or 0.
func (q *Queue) FindLastDatagramIndex() uint64 {
	lastIndex, _ := q.summarizeDatagrams()
	return lastIndex
}

func (q *Queue) summarizeDatagrams() (lastIndex, indexSum uint64) {
	return q.summarizeCheckedDatagrams(DatagramSeal{})
}

func (q *Queue) summarizeCheckedDatagrams(seal DatagramSeal) (lastIndex, indexSum uint64) {
	maxIndex := cmp.Or(seal.MaxCheckedIndex, math.MaxUint64)
	for _, datagrams := range q.datagrams {
		for index := 0; index < len(datagrams) && datagrams[index].Index <= maxIndex; index++ {
			if datagram := &datagrams[index]; isRelativeDeadline(datagram.Deadline) || !isDue(datagram.Deadline, seal.BuiltAt) {
				lastIndex, indexSum = max(lastIndex, datagram.Index), indexSum+datagram.Index
			}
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
