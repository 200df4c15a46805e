package replication

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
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

// witnessSlot is a group's part of the Witness. The zero value proves nothing.
type witnessSlot struct {
	// Identity is the log's storage.Writer, or on a node with a Counter its lineage.
	Identity, VoteTerm, LastTerm, LastIndex uint64
}

// loadWitnessSlot returns the zero value for a slot that is missing or damaged.
func (h *Host) loadWitnessSlot(id fleet.GroupID) (slot witnessSlot) {
	if h.config.Witness == nil {
		return slot
	}
	var data [witnessSlotBytes]byte
	if _, err := h.config.Witness.ReadAt(data[:], int64(id)*witnessSlotBytes); err == nil && binary.LittleEndian.Uint32(data[:]) == crc32.ChecksumIEEE(data[crc32.Size:]) {
		_, _ = binary.Decode(data[crc32.Size:], binary.LittleEndian, &slot) // The data is long enough.
	}
	return slot
}

// storeWitnessSlot reports false, and halts the node, if an outdated slot remains.
func (g *group) storeWitnessSlot(slot witnessSlot) bool {
	if g.host.config.Witness == nil || slot == g.witnessed {
		return true
	}
	data := make([]byte, crc32.Size, witnessSlotBytes)
	for _, value := range [...]uint64{slot.Identity, slot.VoteTerm, slot.LastTerm, slot.LastIndex} {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	data = data[:witnessSlotBytes]
	binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[crc32.Size:]))
	switch _, err := g.host.config.Witness.WriteAt(data, int64(g.id)*witnessSlotBytes); {
	case err == nil:
		g.witnessed = slot
	case g.witnessed != witnessSlot{}: // A full file system refuses only a first write.
		g.Halt(fmt.Errorf("write the witness: %w", err))
		return false
	}
	return true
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
	return g.storeWitnessSlot(witnessSlot{g.storage.Writer, g.storage.Vote.Term, last.Term, last.Index})
}

// checkWitness runs at start, after damaged entries have been cut from the log.
func (g *group) checkWitness() {
	slot, stored := g.witnessed, g.storage
	hasLast := slot.LastIndex < stored.Base.Index || stored.GetPosition(slot.LastIndex) == raftlog.Position{Term: slot.LastTerm, Index: slot.LastIndex}
	if g.host.config.Network != nil && slot.LastIndex > 0 && slot.Identity == stored.Writer && slot.VoteTerm <= stored.Vote.Term && hasLast {
		// The last process may have forgotten its vote in this term, and so have cast none.
		g.recovery.isWitnessed, g.recovery.maxTerm = true, stored.Vote.Term
	}
}

// mayRelyOnWitness first lets every running gateway answer, so that the witness matters only if one is silent. A peer without a log could not vote.
func (g *group) mayRelyOnWitness(voters []uint64) bool {
	for _, id := range voters {
		if other := g.recovery.answers[id]; other != nil && other.Last.Index == 0 {
			return false
		}
	}
	return g.recovery.isWitnessed && g.host.tickCount >= creationDelayTicks
}
