package replication

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/wal"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	// A checkpoint follows this many segments of log, or this many times its own size if that is more.
	checkpointSegmentCount = 8
	checkpointSizeFactor   = 16
	// Metadata is decoded and applied at start, so it counts this many times.
	metadataWeight = 16
	// After any write, a checkpoint within this time returns the space that was freed.
	checkpointDelay = 30 * time.Second
	reclaimInterval = time.Second
	// checkpointBytesPerSecond is about a tenth of what one core can encode.
	checkpointBytesPerSecond = 16 << 20
	// Bodies are copied out of a segment once it has been at most sparseShare full for minSparseDuration.
	// lowSpaceSparseShare applies once the free space is under 1/lowSpaceDivisor of the log's size.
	sparseShare         = 0.5
	lowSpaceSparseShare = 0.8
	lowSpaceDivisor     = 4
	minSparseDuration   = 25 * time.Second
	copyBatchBytes      = 1 << 20
	copyBatchCount      = 256
)

type checkpointState struct {
	timer                   loop.Timer
	isRunning, isCopying    bool
	writtenBytes, sizeBytes int64
	// unsampledBytes were written since the sample of the free space was last discarded.
	unsampledBytes int
	nextReclaimAt  time.Duration
	sparseSince    map[uint32]time.Duration
}

func (h *Host) countWrittenBytes(metadataBytes, bodyBytes int) {
	state := &h.checkpoints
	state.writtenBytes += int64(metadataWeight*metadataBytes + bodyBytes)
	if state.writtenBytes > h.computeCheckpointInterval() && !state.isRunning && !h.mayPostponeCheckpoint() {
		state.timer.Reset(0)
	} else if !state.timer.IsArmed() {
		state.timer.Reset(checkpointDelay)
	}
	if state.unsampledBytes += bodyBytes; state.unsampledBytes >= int(h.config.SegmentBytes/reportStepDivisor) {
		state.unsampledBytes = 0
		h.freeBytes.Store(nil)
	}
	if now := h.config.Loop.Now(); now >= state.nextReclaimAt && !state.isRunning && h.isSpaceLow() {
		if state.writtenBytes > int64(h.config.SegmentBytes) || h.hasReclaimableSegment() {
			h.reclaimSpace()
		}
		state.nextReclaimAt = now + reclaimInterval
	}
}

// computeCheckpointInterval returns the writtenBytes that make a checkpoint due.
func (h *Host) computeCheckpointInterval() int64 {
	return max(checkpointSegmentCount*int64(h.config.SegmentBytes), checkpointSizeFactor*h.checkpoints.sizeBytes)
}

// mayPostponeCheckpoint lets a burst of load pass first, since it is such bursts that make a checkpoint due.
func (h *Host) mayPostponeCheckpoint() bool {
	return h.config.IsSaturated != nil && h.config.IsSaturated() && h.checkpoints.writtenBytes <= 2*h.computeCheckpointInterval() && !h.isSpaceLow()
}

// isSpaceLow reports whether traffic is about to wait for disk space, so that freed space must return without a delay.
func (h *Host) isSpaceLow() bool { return h.sampleFreeBytes() < h.countSegmentBytes(lowSegmentCount) }

// hasReclaimableSegment reports whether a checkpoint would delete a segment or, on a disk that is low, copy from one.
func (h *Host) hasReclaimableSegment() bool {
	usedBytes := h.sumUsedBytes()
	for segment, size := range h.log.GetSegmentSizes() {
		if float64(usedBytes[segment]) <= lowSpaceSparseShare*float64(size) {
			return true
		}
	}
	return false
}

// sumUsedBytes returns the size of the retained bodies in each segment. Those of an image that is being written count too.
func (h *Host) sumUsedBytes() map[uint32]int64 {
	usedBytes := map[uint32]int64{}
	for _, g := range h.groups {
		for segment, byteCount := range g.storage.Bodies.SegmentBytes {
			usedBytes[segment] += byteCount
		}
		if g.download != nil && g.download.isInstalling {
			for segment, byteCount := range g.download.image.Storage.Bodies.SegmentBytes {
				usedBytes[segment] = max(usedBytes[segment], byteCount)
			}
		}
	}
	return usedBytes
}

// reclaimSpace starts a checkpoint early, because the disk is nearly or completely full.
func (h *Host) reclaimSpace() {
	if state, now := &h.checkpoints, h.config.Loop.Now(); !state.isRunning && now >= state.nextReclaimAt {
		state.nextReclaimAt = now + reclaimInterval
		state.timer.Reset(0)
	}
}

func (h *Host) startCheckpoint() {
	state := &h.checkpoints
	if state.isRunning || h.isHalted.Load() || h.mayPostponeCheckpoint() {
		state.timer.Reset(checkpointDelay)
		return
	}
	if state.writtenBytes < int64(h.config.SegmentBytes) {
		h.cache.EvictAll()
	}
	if len(h.log.GetSegmentSizes()) == 0 && state.writtenBytes < int64(h.config.SegmentBytes) {
		return
	}
	usedBytes := h.sumUsedBytes()
	state.isRunning, state.writtenBytes = true, 0
	writeCheckpoint := h.log.StartCheckpoint(func(segment uint32) bool { return usedBytes[segment] > 0 })
	h.captureGroups(func(encoders []func() []byte, getSizeBytes func() int64) {
		writeCheckpoint(encoders, func(err error) {
			if state.isRunning, state.sizeBytes = false, getSizeBytes(); err != nil {
				h.config.Logger.Warn("checkpoint failed", "error", err)
				h.countWrittenBytes(0, 0)
			} else if !state.isCopying {
				h.copyBodies(h.listSparseBodies(usedBytes))
			}
		})
	})
}

// captureGroups passes done the encoders of a checkpoint of the replicas as they are now. getSizeBytes is valid once those have run.
func (h *Host) captureGroups(done func(encoders []func() []byte, getSizeBytes func() int64)) {
	groups, sizeBytes, maySleep := h.listGroups(), int64(0), h.config.Sleep != nil && !h.isSpaceLow()
	encoders, pendingCount := make([]func() []byte, len(groups)+1), len(groups)+1
	var part bytes.Buffer
	addPart := func(index int, buildPart func() *checkpoint) {
		encoders[index] = func() []byte {
			wire.EncodeInto(&part, buildPart())
			if sizeBytes += int64(part.Len()); maySleep {
				h.config.Sleep(time.Duration(part.Len()) * time.Second / checkpointBytesPerSecond)
			}
			return part.Bytes()
		}
		if pendingCount--; pendingCount == 0 {
			done(encoders, func() int64 { return sizeBytes })
		}
	}
	peerNames := h.listNames(slices.Collect(maps.Keys(h.peers)))
	addPart(0, func() *checkpoint { return &checkpoint{PeerNames: peerNames} })
	for index, g := range groups {
		g.captureImage(func(buildImage func() *image) {
			if len(g.storage.ListFreed()) > 0 {
				h.checkpoints.timer.Reset(checkpointDelay) // Their space returns after the Raft log is trimmed, even if no write follows.
			}
			addPart(index+1, func() *checkpoint { return &checkpoint{Groups: map[fleet.GroupID]*image{g.id: buildImage()}} })
		})
	}
}

type bodyKey struct {
	group   *group
	index   uint64
	segment uint32
}

// listSparseBodies returns, by segment, the bodies that keep a partly freed segment from being deleted.
func (h *Host) listSparseBodies(usedBytes map[uint32]int64) (keys []bodyKey) {
	now, sparseSince, sizes := h.config.Loop.Now(), map[uint32]time.Duration{}, h.log.GetSegmentSizes()
	maxShare := sparseShare
	minDuration := minSparseDuration
	if h.isSpaceLow() {
		maxShare, minDuration = lowSpaceSparseShare, 0
	} else if h.GetFreeBytes() < uint64(len(sizes))*uint64(h.config.SegmentBytes)/lowSpaceDivisor {
		maxShare = lowSpaceSparseShare
	}
	for segment, size := range sizes {
		size = max(size, int64(h.config.SegmentBytes)) // A truncated segment would look full.
		if usedBytes[segment] > 0 && float64(usedBytes[segment]) <= maxShare*float64(size) {
			sparseSince[segment] = cmp.Or(h.checkpoints.sparseSince[segment], now)
			h.countWrittenBytes(0, 0)
		}
	}
	if h.checkpoints.sparseSince = sparseSince; len(sparseSince) == 0 {
		return nil
	}
	for _, g := range h.listGroups() {
		for index, location := range g.storage.Bodies.IterateLocations() {
			if since, isSparse := sparseSince[location.Segment]; isSparse && now-since >= minDuration {
				keys = append(keys, bodyKey{g, index, location.Segment})
			}
		}
	}
	slices.SortStableFunc(keys, func(a, b bodyKey) int { return cmp.Compare(a.segment, b.segment) })
	return keys
}

// copyBodies moves bodies to the end of the log, one batch at a time. The next checkpoint records the new
// locations and deletes the emptied segments. Within the reserved space, one follows each segment.
func (h *Host) copyBodies(keys []bodyKey) {
	if h.checkpoints.isCopying = len(keys) > 0; len(keys) == 0 {
		return
	}
	segment := keys[0].segment
	pendingCount := 0
	finishCopy := func() {
		if pendingCount--; pendingCount > 0 {
			return
		}
		if len(keys) == 0 || keys[0].segment != segment {
			if h.freeBytes.Store(nil); h.GetFreeBytes() == 0 {
				keys = nil
				h.checkpoints.timer.Reset(0)
			}
		}
		h.copyBodies(keys)
	}
	for batchBytes := uint32(0); len(keys) > 0 && keys[0].segment == segment && batchBytes < copyBatchBytes && pendingCount < copyBatchCount; keys = keys[1:] {
		batchBytes, pendingCount = batchBytes+keys[0].group.copyBody(keys[0].index, finishCopy), pendingCount+1
	}
}

// copyBody moves a retained body to the end of the log, and calls done later. It returns the body's length.
func (g *group) copyBody(index uint64, done func()) uint32 {
	host, source := g.host, g.storage.Bodies.GetLocation(index)
	g.ReadBody(index, func(body []byte, err error) {
		if err != nil {
			done()
			return
		}
		host.log.Append(copyStream, wire.Encode(&record{Group: g.id}), body, func(target wal.Location) {
			if g.storage.Bodies.GetLocation(index) == source {
				g.storage.Bodies.SetLocation(index, target)
			}
			host.countWrittenBytes(0, len(body))
			done()
		})
	})
	return source.Length
}
