package replication

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
)

// If two gateways move at once, neither former witness learns of the other's move, and only time tells that pair from two restarted processes.
// So a witness holds a lease until it has had no process for witnessLeaseTime, and two recovering processes that may both have moved
// count each other's answers only when they have run for longer. See journal/local-witness.md.

const (
	witnessLeaseTime = 10 * time.Second
	// witnessExpiryWait exceeds witnessLeaseTime even if the machines' clocks run at different rates.
	witnessExpiryWait       = 11 * time.Second
	witnessRenewalPrecision = 250 * time.Millisecond
)

// isLeaseValid takes the witness's own slot, whose LastIndex is the Config.ReadBootTime of the last renewal, plus 1. It is 0 without a lease.
func (h *Host) isLeaseValid(slot witnessSlot) bool {
	if h.config.ReadBootTime == nil || slot.LastIndex == 0 {
		return false
	}
	idleTime := h.config.ReadBootTime() - time.Duration(slot.LastIndex-1)
	return idleTime >= 0 && idleTime < witnessLeaseTime
}

// storeOwnSlot stores witnessID, and renews its lease. An expired lease begins again when the peers have confirmed the witness.
func (h *Host) storeOwnSlot() {
	slot := witnessSlot{Identity: h.witnessID}
	if h.config.ReadBootTime != nil {
		if h.hasWitnessLease = h.hasWitnessLease || h.witnessID == h.incarnation || h.isWitnessConfirmed(); h.hasWitnessLease {
			slot.LastIndex = uint64(h.config.ReadBootTime().Truncate(witnessRenewalPrecision)) + 1
		}
	}
	h.writeWitnessSlot(ownIDSlotIndex, &h.ownSlot, slot)
}

func (h *Host) hasOutlastedLeases() bool {
	return h.config.Loop.Now()-h.openedAt >= witnessExpiryWait
}

// describeWitness completes reply for the replica g, which is nil if this node has none.
func (h *Host) describeWitness(reply *peerprotocol.Answer, g *group, asker *peer) {
	reply.AskerWitnessID, reply.InheritedWitnessID, reply.IsWitnessConfirmed = h.findPeerWitnessID(asker), h.getInheritedWitnessID(), h.isWitnessConfirmed()
	if h.config.ReadBootTime == nil {
		return
	}
	reply.IsRecovering = !reply.IsWitnessConfirmed && (g == nil || g.node == nil)
	if reply.HasOutlastedLeases, reply.HasWitnessLease = h.hasOutlastedLeases(), h.hasWitnessLease; g == nil {
		return
	}
	reply.IsWitnessed, reply.WitnessID = g.recovery.isWitnessed, h.witnessID
	for _, id := range reply.LastVoters {
		if remote := h.peers[id]; remote != nil && id != h.id && remote != asker {
			reply.PeerWitnesses = append(reply.PeerWitnesses, peerprotocol.PeerWitness{PeerID: id, WitnessID: h.findPeerWitnessID(remote)})
		}
	}
}

// isWitnessLatest reports whether the answers show that this replica has not run with another witness since it wrote its slot.
// Each answer names that witness as the latest (admitWitnessID). A peer knows of each other witness only if no recovery could finish
// without it: if it has been one of three voters ever since the end of this log. And its own witness must not be as stale.
func (g *group) isWitnessLatest(voters []uint64) bool {
	h, hasReliablePeer, witnessedCount := g.host, false, 1
	for _, id := range voters {
		other := g.recovery.answers[id]
		if other == nil || other.Last.Index == 0 {
			continue
		}
		if !hasEntry(g.storage, other.LastChange) {
			return false
		}
		hasReliablePeer = hasReliablePeer || other.IsWitnessConfirmed
		if other.IsWitnessed && other.WitnessID == h.findPeerWitnessID(h.peers[id]) {
			witnessedCount++
			hasReliablePeer = hasReliablePeer || h.hasWitnessLease || other.HasWitnessLease
		}
	}
	// If all witnesses are stale and match their disks, then no disk has the later commits.
	return g.recovery.isWitnessed && len(voters) == witnessedVoterCount && (hasReliablePeer || witnessedCount == len(voters))
}

// mayHaveValidFormerWitness reports whether a former witness of this gateway could still be confirmed if this replica finished its recovery.
func (g *group) mayHaveValidFormerWitness() bool {
	if newest, _ := g.findNewestLog(); !bootstrapPosition.IsBefore(newest.Last) {
		return false
	}
	return slices.ContainsFunc(g.listVoterSets(), func(voters []uint64) bool {
		return len(voters) == witnessedVoterCount && slices.Contains(voters, g.host.id) && !g.isWitnessLatest(voters) &&
			slices.ContainsFunc(voters, func(id uint64) bool { return g.mayPeerReturnUninformed(id, voters) })
	})
}

// mayPeerReturnUninformed reports whether the recovering voter peerID may return to a witness that knows nothing of this process,
// and have that confirmed: by this gateway's former witness during a lease, or by the third voter.
func (g *group) mayPeerReturnUninformed(peerID uint64, voters []uint64) bool {
	other := g.recovery.answers[peerID]
	if other == nil || !other.IsRecovering {
		return false
	}
	isFormerWitness := func(known peerprotocol.PeerWitness) bool {
		return known.PeerID == peerID && known.WitnessID != 0 && other.WitnessID != 0 && known.WitnessID != other.WitnessID
	}
	return !g.host.hasOutlastedLeases() || !other.HasOutlastedLeases || slices.ContainsFunc(voters, func(id uint64) bool {
		third := g.recovery.answers[id]
		return third != nil && slices.ContainsFunc(third.PeerWitnesses, isFormerWitness)
	})
}
