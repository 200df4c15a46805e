package replication

import (
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/wal"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A node whose disk is full or hung still answers heartbeats. So each envelope reports on its sender's
// disk, and this file derives from that what a replica can do. All decisions and reports use these definitions.

const (
	unlimitedBytes = math.MaxUint64
	// A node whose disk takes longer than this for one batch queues no further entries in memory.
	maxQueueingStall = 5 * time.Second
	// Near the reserve, each 1/reportStepDivisor of a segment that is written is reported without waiting for a heartbeat.
	reportStepDivisor = 32
)

// getDisk returns the last report of member. A member that has sent none is assumed to have space.
func (h *Host) getDisk(member uint64) peerprotocol.DiskReport {
	if member == h.id {
		freeBytes := h.sampleFreeBytes()
		return peerprotocol.DiskReport{FreeBytes: freeBytes - min(freeBytes, uint64(h.log.CountPendingBytes())), IsStalled: freeBytes == 0 || h.isDiskStalled()}
	}
	if remote := h.peers[member]; remote != nil && remote.incarnation != 0 {
		return remote.disk
	}
	return peerprotocol.DiskReport{FreeBytes: unlimitedBytes}
}

func (h *Host) isDiskStalled() bool {
	return max(h.log.GetStallTime(), h.reads.GetStallTime()) >= maxDiskStall
}

// ProbeDisk writes an empty record unless another write is pending, because only a pending write shows that a disk hangs.
// The record causes a checkpoint only if it starts a segment.
func (h *Host) ProbeDisk() {
	if h.log.CountPendingBytes() > 0 || h.sampleFreeBytes() == 0 {
		return
	}
	segmentCount := len(h.log.GetSegmentSizes())
	h.log.Append(copyStream, wire.Encode(&record{}), nil, func(wal.Location) {
		if len(h.log.GetSegmentSizes()) > segmentCount {
			h.countWrittenBytes(0, 0)
		}
	})
}

// isReportUrgent reports whether leaders that know only previous would admit bodies that no longer fit.
func (h *Host) isReportUrgent(previous, current peerprotocol.DiskReport) bool {
	return current.FreeBytes < h.countSegmentBytes(2*reservedSegmentCount) && previous.FreeBytes > h.countSegmentBytes(reservedSegmentCount) &&
		previous.FreeBytes >= current.FreeBytes+h.countSegmentBytes(1)/reportStepDivisor
}

// isWritable reports whether the disk of member takes bodies.
func (h *Host) isWritable(member uint64) bool {
	return !h.getDisk(member).IsStalled && h.hasFreeSegments(member, fullSegmentCount)
}

// isResponsive reports whether member answers, and can store a vote.
func (g *group) isResponsive(member uint64) bool {
	return g.isReachable(member) && !g.host.getDisk(member).IsStalled
}

// isBlocked reports, on a leader, whether member is behind and cannot catch up because of its disk.
func (g *group) isBlocked(member uint64) bool {
	return !g.host.isWritable(member) && !g.isCaughtUp(member)
}

// isComplete reports whether this replica has everything that it has acknowledged, except for bodies that no replica has.
func (g *group) isComplete() bool {
	for _, damaged := range g.damaged {
		if !damaged.isLost {
			return false
		}
	}
	return !g.recovery.hasLostEntries && g.download == nil && !g.storage.Bodies.HasMissing()
}

// hasAllCommits reports, on a leader, whether member has every body that was committed before the latest change of the members, and nearly all later ones.
func (g *group) hasAllCommits(member uint64) bool {
	if member == g.host.id {
		return g.isComplete()
	}
	return g.isCaughtUp(member) && g.getProgress(member).Match >= g.maintenance.changeIndex && g.host.peers[member].completeGroups[g.id]
}

// isAvailable reports, on a leader, whether the group can rely on member if another one stops.
// It is false for a voter from the start of its shutdown or its crash, not only once it has been silent.
func (g *group) isAvailable(member uint64) bool {
	host := g.host
	if !host.isWritable(member) || !g.isCaughtUp(member) || g.isLeaving(member) {
		return false
	}
	if member == host.id {
		return g.isComplete()
	}
	remote := host.peers[member]
	hasJustCrashed := remote.crashedAtTick > 0 && host.tickCount-remote.crashedAtTick <= 2*unreachableTicks
	wouldStopAdmission := !host.hasFreeSegments(member, reservedSegmentCount) && host.hasFreeSegments(host.id, lowSegmentCount)
	return remote.completeGroups[g.id] && !hasJustCrashed && !remote.isRelayed && !wouldStopAdmission
}

// isStale reports whether this replica may have stopped applying what its group commits, or lacks bodies.
func (g *group) isStale() bool {
	return g.node == nil || !g.isComplete() || g.host.getDisk(g.host.id).IsStalled ||
		g.leadingTerm == 0 && (g.maintenance.isBlocked || g.election.silentTicks >= leaderLeaseTicks || g.election.attemptCount > 0)
}

// progressSummary is what other goroutines know of this node's replicas. It is immutable.
type progressSummary struct {
	groups         map[fleet.GroupID]groupSummary
	isStalledAlone bool
}

type groupSummary struct {
	quorumFreeBytes uint64
	isStale         bool
}

func (h *Host) publishProgress() {
	summary, isStalled := &progressSummary{groups: make(map[fleet.GroupID]groupSummary, len(h.groups))}, h.sampleFreeBytes() == 0 || h.log.GetStallTime() >= maxDiskStall
	for id, g := range h.groups {
		next := groupSummary{unlimitedBytes, g.isStale()}
		if g.election.leadingTicks > 0 || g.leadingTerm != 0 {
			next.quorumFreeBytes = g.computeQuorumFreeBytes()
		}
		summary.groups[id] = next
		for _, voter := range g.storage.Members.Voters {
			summary.isStalledAlone = summary.isStalledAlone || isStalled && g.isResponsive(voter)
		}
	}
	h.progress.Store(summary)
}

// GetGroupFreeBytes is GetFreeBytes, limited on the leader of group id to what a quorum can store. It may be called from any goroutine.
func (h *Host) GetGroupFreeBytes(id fleet.GroupID) uint64 {
	if summary, exists := h.progress.Load().groups[id]; exists {
		return min(h.GetFreeBytes(), summary.quorumFreeBytes)
	}
	return h.GetFreeBytes()
}

// IsReplicaStale reports whether this node's replica of group id has lost its leader, cannot follow it, or lacks bodies. It may be called from any goroutine.
func (h *Host) IsReplicaStale(id fleet.GroupID) bool { return h.progress.Load().groups[id].isStale }

// IsStalledAlone reports whether this node's disk completes no write, while that of a peer does. It may be called from any goroutine.
// Stalled reads do not count: the node still follows the registry, and its clients' reads go to the leaders.
func (h *Host) IsStalledAlone() bool { return h.progress.Load().isStalledAlone }

// DiskState says what a node's disk takes. Higher values are worse.
type DiskState uint8

// The disk states.
const (
	DiskHealthy DiskState = iota
	DiskLow               // it is close to its reserve, so the node leads only if no other replica has space
	DiskFull              // it takes no bodies
	DiskStalled           // it does not complete a write or a read
)

// GetDiskState describes this node's disk.
func (h *Host) GetDiskState() DiskState {
	switch {
	case !h.hasFreeSegments(h.id, fullSegmentCount):
		return DiskFull
	case h.getDisk(h.id).IsStalled:
		return DiskStalled
	case !h.hasFreeSegments(h.id, lowSegmentCount):
		return DiskLow
	default:
		return DiskHealthy
	}
}
