package replication

import "cmp"

// A witness is stale if its gateway has since run without it: on another machine or data directory, or as release 0.4. Such a process needed
// the answers of enough peers to meet every majority. So each witness has an ID, and a peer remembers the one that each gateway last began.

// loadWitnessID precedes the loading of the groups.
func (h *Host) loadWitnessID() {
	if h.witnessID = h.readWitnessSlot(ownIDSlotIndex).Identity; h.witnessID == 0 {
		h.renewWitness()
	}
}

// renewWitness discards what earlier processes have witnessed. The new ID is this process's incarnation.
func (h *Host) renewWitness() {
	h.writeWitnessSlot(ownIDSlotIndex, &witnessSlot{Identity: h.witnessID}, witnessSlot{Identity: h.incarnation})
	h.witnessID = h.incarnation
	for _, g := range h.groups {
		g.recovery.isWitnessed = false
	}
}

// getInheritedWitnessID returns 0 if this process has begun its witness, or has none.
func (h *Host) getInheritedWitnessID() uint64 {
	if h.witnessID == h.incarnation {
		return 0
	}
	return h.witnessID
}

// recordPeerWitness updates remote.witnessID from that peer's getInheritedWitnessID. An inherited ID never replaces a known one.
func (h *Host) recordPeerWitness(remote *peer, inheritedID uint64) {
	if remote.witnessID == remote.incarnation || remote.witnessID != 0 && inheritedID != 0 {
		return
	}
	// A peer's slot has its Raft ID as Identity, and the ID of its witness as LastIndex.
	slotIndex := int64(ownIDSlotIndex + slotIndexStep)
	stored := h.readWitnessSlot(slotIndex)
	for stored.Identity != 0 && stored.Identity != remote.id {
		slotIndex += slotIndexStep
		stored = h.readWitnessSlot(slotIndex)
	}
	if remote.witnessID = remote.incarnation; inheritedID != 0 {
		remote.witnessID = cmp.Or(stored.LastIndex, inheritedID)
	}
	h.writeWitnessSlot(slotIndex, &stored, witnessSlot{Identity: remote.id, LastIndex: remote.witnessID})
}

// admitWitnessID reports false for the answer of a peer that knows another witness of this gateway. The next query tells it of the renewed one.
func (h *Host) admitWitnessID(knownID uint64) bool {
	if knownID == 0 || knownID == h.witnessID {
		return true
	}
	if h.witnessID != h.incarnation {
		h.config.Logger.Warn("ignoring the witness, because this gateway has run without it")
		h.renewWitness()
	}
	return false
}
