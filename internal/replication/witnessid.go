package replication

import (
	"cmp"
	"slices"
)

// A witness is stale if its gateway has since run without it: on another machine or data directory, or as release 0.4. Such a process needed
// the answers of enough voters to meet every majority. So each witness has an ID, and a peer remembers the latest of each gateway.
// A peer that may have forgotten it confirms none.

// loadWitnessID precedes the loading of the groups.
func (h *Host) loadWitnessID() {
	h.ownSlot = h.readWitnessSlot(ownIDSlotIndex)
	h.witnessID, h.hasWitnessLease = cmp.Or(h.ownSlot.Identity, h.incarnation), h.isLeaseValid(h.ownSlot)
	h.storeOwnSlot()
}

// renewWitness discards what earlier processes have witnessed, including the IDs of the peers. The new ID is this process's incarnation.
func (h *Host) renewWitness() {
	h.witnessID = h.incarnation
	h.storeOwnSlot()
	for _, g := range h.groups {
		g.recovery.isWitnessed = false
	}
	for _, remote := range h.listPeers() {
		if remote.witnessID != 0 {
			h.storePeerWitness(remote)
		}
	}
}

// getInheritedWitnessID returns 0 if this process has begun its witness, or has none.
func (h *Host) getInheritedWitnessID() uint64 {
	if h.witnessID == h.incarnation {
		return 0
	}
	return h.witnessID
}

// isWitnessConfirmed reports whether every replica has finished its recovery, so that witnessID is known to be the latest.
func (h *Host) isWitnessConfirmed() bool {
	return h.isPlacementCurrent && !slices.ContainsFunc(h.listGroups(), func(g *group) bool { return g.node == nil })
}

// recordPeerWitness takes that peer's getInheritedWitnessID and isWitnessConfirmed. It ignores an unconfirmed inheritedID, which may be stale.
func (h *Host) recordPeerWitness(remote *peer, inheritedID uint64, isConfirmed bool) {
	latestID := remote.incarnation
	if inheritedID != 0 {
		latestID = inheritedID
	}
	if (inheritedID == 0 || isConfirmed) && remote.witnessID != latestID && remote.witnessID != remote.incarnation {
		remote.witnessID = latestID
		h.storePeerWitness(remote)
	}
}

// findPeerSlot returns the slot of remote, or an unused one. It has the Raft ID as Identity, the ID of the peer's witness as LastIndex,
// and as LastTerm the Host.witnessID under which it was written.
func (h *Host) findPeerSlot(remote *peer) (slotIndex int64, stored witnessSlot) {
	for slotIndex = ownIDSlotIndex + slotIndexStep; ; slotIndex += slotIndexStep {
		if stored = h.readWitnessSlot(slotIndex); stored.Identity == 0 || stored.Identity == remote.id {
			return slotIndex, stored
		}
	}
}

func (h *Host) storePeerWitness(remote *peer) {
	slotIndex, stored := h.findPeerSlot(remote)
	h.writeWitnessSlot(slotIndex, &stored, witnessSlot{Identity: remote.id, LastTerm: h.witnessID, LastIndex: remote.witnessID})
}

// findPeerWitnessID returns the latest witness of remote, or 0 if that is unknown.
func (h *Host) findPeerWitnessID(remote *peer) uint64 {
	if remote.witnessID != 0 {
		return remote.witnessID
	}
	if _, stored := h.findPeerSlot(remote); stored.LastTerm == h.witnessID {
		return stored.LastIndex
	}
	return 0
}

// admitWitnessID renews an inherited witness unless knownID confirms it, and then reports false. The next query tells the peer of the new one.
func (h *Host) admitWitnessID(knownID uint64) bool {
	if knownID == h.witnessID {
		return true
	}
	if h.witnessID == h.incarnation {
		return knownID == 0 // A peer of release 0.4 records no ID.
	}
	h.config.Logger.Warn("ignoring the witness, because a peer does not know it as this gateway's latest")
	h.renewWitness()
	return false
}
