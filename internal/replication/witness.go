package replication

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
)

// A disk can be replaced or rolled back between two processes, but the machine's memory cannot. So before a replica votes or acknowledges,
// it notes there how far its log reaches. A later process whose log reaches as far has forgotten nothing, like one that was only paused,
// and needs the answers of only a majority. See journal/local-witness.md.

// Witness is a file that outlives the process but not the machine's boot, and is never restored with the data directory. It does not block.
type Witness interface {
	io.ReaderAt
	io.WriterAt
}

// witnessSlotBytes divides a page, so that a slot is written whole or not at all.
const witnessSlotBytes = 64

// witnessedVoterCount is the size of the configurations in which a witness counts.
const witnessedVoterCount = 3

// witnessSlot is a group's part of the Witness. The zero value proves nothing.
type witnessSlot struct {
	// Identity is the log's storage.Writer XOR Host.witnessID, so that a new ID invalidates all slots. On a node with a Counter it is the lineage.
	Identity, VoteTerm, LastTerm, LastIndex uint64
}

// The groups have the even slots. The first odd one has the witness's own ID, and the others those of the peers' witnesses.
const ownIDSlotIndex, slotIndexStep = 1, 2

// readWitnessSlot returns the zero value for a slot that is missing or damaged.
func (h *Host) readWitnessSlot(slotIndex int64) (slot witnessSlot) {
	if h.config.Witness == nil {
		return slot
	}
	var data [witnessSlotBytes]byte
	if _, err := h.config.Witness.ReadAt(data[:], slotIndex*witnessSlotBytes); err == nil && binary.LittleEndian.Uint32(data[:]) == crc32.ChecksumIEEE(data[crc32.Size:]) {
		_, _ = binary.Decode(data[crc32.Size:], binary.LittleEndian, &slot) // The data is long enough.
	}
	return slot
}

// writeWitnessSlot replaces previous. It reports false, and halts the node, if an outdated slot remains.
func (h *Host) writeWitnessSlot(slotIndex int64, previous *witnessSlot, slot witnessSlot) bool {
	if h.config.Witness == nil || slot == *previous {
		return true
	}
	data := h.witnessBuffer[:crc32.Size]
	for _, value := range [...]uint64{slot.Identity, slot.VoteTerm, slot.LastTerm, slot.LastIndex} {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	data = data[:witnessSlotBytes]
	binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[crc32.Size:]))
	switch _, err := h.config.Witness.WriteAt(data, slotIndex*witnessSlotBytes); {
	case err == nil:
		*previous = slot
	case *previous != witnessSlot{}: // A full file system refuses only a first write.
		if !h.isHalted.Swap(true) {
			h.config.OnFatal(fmt.Errorf("write the witness: %w", err))
		}
		return false
	}
	return true
}

func (g *group) storeWitnessSlot(slot witnessSlot) bool {
	return g.host.writeWitnessSlot(int64(g.id)*slotIndexStep, &g.witnessed, slot)
}

// updateWitness must precede each vote and acknowledgement. It erases the slot while the replica obeys a limit that only this process knows.
func (g *group) updateWitness() bool {
	if g.host.config.Network == nil {
		return true
	}
	state, last := &g.recovery, g.storage.GetLast()
	isOverridePending := state.isOverridden && getEpoch(g.getCommitPosition().Term) < getEpoch(state.maxTerm)
	if g.node == nil || state.hasLostEntries || last.IsBefore(state.minLog) || isOverridePending {
		return g.storeWitnessSlot(witnessSlot{})
	}
	return g.storeWitnessSlot(witnessSlot{g.storage.Writer ^ g.host.witnessID, g.storage.Vote.Term, last.Term, last.Index})
}

// checkWitness runs at start, after damaged entries have been cut from the log.
func (g *group) checkWitness() {
	slot, stored := g.witnessed, g.storage
	hasLast := hasEntry(stored, raftlog.Position{Term: slot.LastTerm, Index: slot.LastIndex})
	if g.host.config.Network != nil && slot.LastIndex > 0 && slot.Identity == stored.Writer^g.host.witnessID && slot.VoteTerm <= stored.Vote.Term && hasLast {
		// The last process may have forgotten its vote in this term, and so have cast none.
		g.recovery.isWitnessed, g.recovery.maxTerm = true, stored.Vote.Term
	}
}

// hasEntry reports whether the log has position, or has been trimmed beyond its index.
func hasEntry(s *raftlog.Storage, position raftlog.Position) bool {
	return position.Index < s.Base.Index || s.GetPosition(position.Index) == position
}

// findLastChange returns Answer.LastChange.
func findLastChange(s *raftlog.Storage) raftlog.Position {
	for _, entry := range slices.Backward(s.Log) {
		if entry.Type == raftpb.EntryConfChange {
			return entry.Position
		}
	}
	return s.Base
}

// mayRelyOnWitness first lets every running gateway answer, so that the witness matters only if one is silent.
func (g *group) mayRelyOnWitness(voters []uint64) bool {
	return g.host.tickCount >= creationDelayTicks && g.isWitnessLatest(voters)
}
