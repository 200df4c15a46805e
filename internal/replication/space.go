package replication

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// Freeing space needs space: for the commands, for copies out of sparse segments, and for a checkpoint. So bodies
// stop at two levels. A leader admits them while a quorum has more than its reserve. The other replicas
// receive them anyway, also from several leaders, so each refuses them at a lower level, and copies them later.

const (
	// This many segments of disk are kept for checkpoints, copying, deletions and events.
	reservedSegmentCount = 8
	// A disk with fewer free segments is full: it takes a body only if the group cannot commit without that.
	fullSegmentCount = 4
	// Even then it leaves this many segments to small messages.
	minFreeSegmentCount = 1
	// A leader with under lowSegmentCount free segments hands over to a voter with ampleSegmentCount.
	lowSegmentCount    = reservedSegmentCount + 2
	ampleSegmentCount  = lowSegmentCount + 1
	freeBytesCacheTime = 100 * time.Millisecond
)

type freeSpaceSample struct {
	byteCount uint64
	expiry    time.Duration
}

func (h *Host) countSegmentBytes(segmentCount uint64) uint64 {
	return segmentCount * uint64(h.config.SegmentBytes)
}

// sampleFreeBytes includes the reserve. It may be called from any goroutine.
func (h *Host) sampleFreeBytes() uint64 {
	sample := h.freeBytes.Load()
	if now := h.config.Loop.Now(); sample == nil || now >= sample.expiry {
		freeBytes, err := h.config.FS.GetFreeBytes()
		if err != nil {
			h.config.Logger.Warn("cannot read free disk space", "error", err)
		}
		sample = &freeSpaceSample{h.applyInodeLimit(freeBytes), now + freeBytesCacheTime}
		h.freeBytes.Store(sample)
	}
	return sample.byteCount
}

// applyInodeLimit limits freeBytes to one segment for each file that can still be created.
func (h *Host) applyInodeLimit(freeBytes uint64) uint64 {
	if counter, isCounter := h.config.FS.(vfs.InodeCounter); isCounter {
		if freeCount, isLimited := counter.CountFreeInodes(); isLimited && freeCount <= freeBytes/h.countSegmentBytes(1) {
			return h.countSegmentBytes(freeCount)
		}
	}
	return freeBytes
}

func (h *Host) subtractReserve(freeBytes uint64) uint64 {
	return freeBytes - min(freeBytes, h.countSegmentBytes(reservedSegmentCount))
}

// GetFreeBytes returns the space on this node's disk that new bodies may use. It may be called from any goroutine.
func (h *Host) GetFreeBytes() uint64 { return h.subtractReserve(h.sampleFreeBytes()) }

// GetTotalFreeBytes is GetFreeBytes with the reserve.
func (h *Host) GetTotalFreeBytes() uint64 { return h.sampleFreeBytes() }

func (h *Host) hasFreeSegments(member, segmentCount uint64) bool {
	return h.getDisk(member).FreeBytes >= h.countSegmentBytes(segmentCount)
}

// mayStoreBodies reports whether this node takes bodies from a peer. isRequired says that their group cannot commit otherwise.
func (h *Host) mayStoreBodies(isRequired bool) bool {
	return h.hasFreeSegments(h.id, fullSegmentCount) || isRequired && h.hasFreeSegments(h.id, minFreeSegmentCount)
}

// mayStoreEntries reports whether this node's disk takes the entries of an append. Raft repeats the others.
func (h *Host) mayStoreEntries(received *peerprotocol.RaftMessage) bool {
	bodyBytes := received.CountBodyBytes()
	return h.log.GetStallTime() < maxQueueingStall &&
		(bodyBytes == 0 || received.IsRequired && bodyBytes <= maxUrgentBytes || h.mayStoreBodies(received.IsRequired))
}

// isFullMemberRequired reports whether member is a voter with a full disk, without which this leader has no quorum.
func (g *group) isFullMemberRequired(member uint64) bool {
	voters, writableCount := g.storage.Members.Voters, 0
	if g.host.hasFreeSegments(member, fullSegmentCount) || !slices.Contains(voters, member) {
		return false
	}
	for _, voter := range voters {
		if voter == g.host.id || g.isReachable(voter) && g.host.isWritable(voter) {
			writableCount++
		}
	}
	return 2*writableCount <= len(voters)
}

// isAppendWithheld reports whether member would refuse the bodies of sent. It then gets the entries once they are committed.
func (g *group) isAppendWithheld(member uint64, sent *peerprotocol.RaftMessage) bool {
	sent.IsRequired = g.isFullMemberRequired(member)
	return !sent.IsRequired && !g.host.hasFreeSegments(member, fullSegmentCount) && sent.CountBodyBytes() > 0
}

// computeQuorumFreeBytes returns, on a leader, the space for new bodies that enough followers have for a commit.
// If too few followers write, it is the least among those, because the lack of a quorum is not a full disk.
func (g *group) computeQuorumFreeBytes() uint64 {
	voters, sizes := g.storage.Members.Voters, []uint64{unlimitedBytes}
	for _, voter := range voters {
		if voter != g.host.id && g.isResponsive(voter) {
			sizes = append(sizes, g.host.subtractReserve(g.host.getDisk(voter).FreeBytes))
		}
	}
	slices.Sort(sizes)
	return sizes[max(len(sizes)-1-len(voters)/2, 0)]
}

// isRetentionTooLarge reports whether the freed bodies that this node keeps for lagging members exceed its free space.
func (h *Host) isRetentionTooLarge() bool {
	var retainedBytes uint64
	for _, g := range h.groups {
		for _, index := range g.storage.ListFreed() {
			if index <= g.maintenance.trimIndex {
				retainedBytes += uint64(g.storage.Bodies.GetLocation(index).Length)
			}
		}
	}
	return retainedBytes > max(h.GetFreeBytes(), h.countSegmentBytes(1))
}

// discardFreedBodies frees the bodies that a later committed state no longer has, without waiting for its installation.
// A replica that lacks the entries that freed them cannot be elected, and its readers fall back to the leader.
func (g *group) discardFreedBodies(later *raftlog.Storage) {
	stored := g.storage
	if later.Base.Index < stored.GetAppliedIndex() {
		return
	}
	for index := range stored.Bodies.IterateLocations() {
		if index <= stored.GetAppliedIndex() && later.Bodies.GetLocation(index).Length == 0 {
			stored.AddFreed(index)
		}
	}
	stored.TrimLog(stored.GetAppliedIndex())
}
