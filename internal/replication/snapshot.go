package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/wal"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A replica that is too far behind pulls the leader's image, then the payloads
// that it lacks, one part at a time and each written before the next is asked
// for. Only then does Raft see the snapshot. The group commits meanwhile.

const (
	partBytes        = 1 << 20
	partPayloadCount = 256
	pullRetryTicks   = 20
	// Each part waits behind a full window of other groups' appends, so a blocked group takes parts of that size.
	blockingPartFactor  = peerWindowBytes / partBytes
	blockingRetryFactor = 3
	// A transfer that makes no progress for this many ticks is abandoned, and Raft starts another.
	transferTimeoutTicks = 100
)

type manifest struct {
	ID, Term   uint64
	ImageBytes int
	// IsBlocking says that the group can commit nothing until the receiver has caught up.
	IsBlocking bool `cbor:",omitempty"`
}

// getPartFactor multiplies the size limits of a part, and its retry interval.
func (o *manifest) getPartFactor() (size, retry int) {
	if o.IsBlocking {
		return blockingPartFactor, blockingRetryFactor
	}
	return 1, 1
}

// pull asks for the payloads Indexes or, without any, for the image from Offset on.
type pull struct {
	ID      uint64
	Offset  int
	Indexes []uint64
}

type upload struct {
	manifest manifest
	image    []byte
	// isRelay marks an upload that Raft did not ask for. It is announced once, so that a leader's manifest replaces it.
	isRelay   bool
	idleTicks int
}

type download struct {
	from     uint64
	manifest manifest
	encoded  []byte
	image    *image
	// missing lists the payloads still to be pulled; staged locates the others in this node's log.
	missing      []uint64
	staged       map[uint64]wal.Location
	request      *pull
	idleTicks    int
	isInstalling bool
	// needsSpace says that the next pull waits for the disk.
	needsSpace bool
}

func (g *group) listStagedPayloads() map[uint64]wal.Location {
	if g.download == nil {
		return nil
	}
	return g.download.staged
}

// startUpload may capture a later state than Raft asked for, which Raft accepts.
func (g *group) startUpload(to, term uint64) *upload {
	started := &upload{manifest: manifest{ID: g.host.config.Random.Uint64(), Term: term, IsBlocking: g.leadingTerm == 0 || g.isFullMemberRequired(to)}}
	g.uploads[to] = started
	g.captureImage(func(buildImage func() *image) { g.encodeUpload(to, started, buildImage) })
	return started
}

func (g *group) encodeUpload(to uint64, started *upload, buildImage func() *image) {
	var encoded []byte
	g.host.config.Loop.RunInBackground(func() {
		captured := buildImage()
		// A later leader may replace the entries after Base, so the receiver must not store their payloads.
		captured.Storage.truncateLog(captured.Storage.Base.Index + 1)
		captured.Storage.Log = nil
		encoded = wire.Encode(captured)
	}, func() {
		started.image, started.manifest.ImageBytes = encoded, len(encoded)
		g.sendMessage(to, &message{Manifest: &started.manifest})
	})
}

func (g *group) abandonUpload(to uint64) {
	delete(g.uploads, to)
	g.node.ReportSnapshot(to, raft.SnapshotFailure)
}

func (g *group) tickTransfers() {
	for _, to := range slices.Sorted(maps.Keys(g.uploads)) {
		current := g.uploads[to]
		switch current.idleTicks++; {
		case g.getProgress(to).PendingSnapshot == 0 && !current.isRelay:
			delete(g.uploads, to)
		case current.idleTicks > transferTimeoutTicks:
			g.abandonUpload(to)
		case current.idleTicks%pullRetryTicks == 0 && current.image != nil && !current.isRelay:
			g.sendMessage(to, &message{Manifest: &current.manifest})
		}
	}
	if g.download != nil && g.download.needsSpace {
		g.pullPayloads()
	}
	if current := g.download; current != nil && current.request != nil {
		_, retryFactor := current.manifest.getPartFactor()
		if current.idleTicks++; current.idleTicks > transferTimeoutTicks {
			g.download = nil
		} else if current.idleTicks%(retryFactor*pullRetryTicks) == 0 {
			g.sendMessage(current.from, &message{Pull: current.request})
		}
	}
}

func (g *group) handlePull(from uint64, request *pull) {
	current := g.uploads[from]
	if current == nil || current.manifest.ID != request.ID || request.Offset < 0 || request.Offset >= len(current.image) {
		return
	}
	sendPart := func(payloads [][]byte) {
		if payloads != nil {
			current.idleTicks = 0
			g.sendMessage(from, &message{Part: request, payloads: payloads})
		}
	}
	if len(request.Indexes) == 0 {
		sendPart([][]byte{current.image[request.Offset:min(request.Offset+partBytes, len(current.image))]})
	} else {
		g.readPayloads(request.Indexes, sendPart)
	}
}

func (g *group) handleManifest(from uint64, received *manifest) {
	previous := g.download
	if received.Term < g.writtenVote.Term || previous != nil && (previous.manifest.ID == received.ID || previous.isInstalling) {
		return
	}
	g.download = &download{from: from, manifest: *received, staged: map[uint64]wal.Location{}}
	if previous != nil {
		g.download.staged = previous.staged
	}
	g.requestPart(&pull{})
}

func (g *group) requestPart(request *pull) {
	current := g.download
	request.ID, current.request, current.idleTicks = current.manifest.ID, request, 0
	g.sendMessage(current.from, &message{Pull: request})
}

func (g *group) handlePart(part *pull, payloads [][]byte) {
	current := g.download
	if current == nil || current.request == nil || part.ID != current.manifest.ID || part.Offset != current.request.Offset ||
		!slices.Equal(part.Indexes, current.request.Indexes) || len(payloads) != max(len(part.Indexes), 1) {
		return
	}
	if current.request = nil; len(part.Indexes) == 0 {
		g.extendImage(payloads[0])
	} else if !g.host.mayStorePayloads(current.manifest.IsBlocking) { // Other groups have taken the space since the pull.
		current.missing = slices.Concat(part.Indexes, current.missing)
		g.pullPayloads()
		return
	}
	for position, index := range part.Indexes {
		g.writeRecord(record{}, payloads[position], func(location wal.Location) {
			if current.staged[index] = location; position == len(payloads)-1 && g.download == current {
				g.pullPayloads()
			}
		})
	}
}

func (g *group) extendImage(part []byte) {
	current := g.download
	if current.encoded = append(current.encoded, part...); len(current.encoded) < current.manifest.ImageBytes {
		g.requestPart(&pull{Offset: len(current.encoded)})
		return
	}
	var err error
	if current.image, err = decodeImage(current.encoded); errors.Is(err, wire.ErrUnknownFormat) {
		g.Halt(fmt.Errorf("the leader's snapshot: %w", err))
		return
	} else if err != nil {
		g.download = nil
		g.host.DroppedMessageCount++
		return
	}
	maps.DeleteFunc(current.staged, func(index uint64, _ wal.Location) bool {
		return current.image.Storage.Payloads.getLocation(index).Length == 0
	})
	for index := range current.image.Storage.Payloads.iterateLocations() {
		if own := g.storage.Payloads.getLocation(index); own.Length > 0 && index <= g.storage.appliedIndex {
			current.staged[index] = own
		} else if _, isStaged := current.staged[index]; !isStaged {
			current.missing = append(current.missing, index)
		}
	}
	g.pullPayloads()
}

func (g *group) pullPayloads() {
	current, count := g.download, 0
	if len(current.missing) > 0 && (!g.host.mayStorePayloads(current.manifest.IsBlocking) || g.host.log.GetStallTime() >= maxQueueingStall) {
		if !current.needsSpace {
			current.needsSpace = true
			g.discardFreedPayloads(current.image.Storage)
		}
		return
	}
	current.needsSpace = false
	sizeFactor, _ := current.manifest.getPartFactor()
	maxBytes := min(uint64(sizeFactor*partBytes), g.host.getDisk(g.host.id).FreeBytes/fullSegmentCount)
	for byteCount := uint32(0); count < min(len(current.missing), sizeFactor*partPayloadCount) && uint64(byteCount) < maxBytes; count++ {
		byteCount += current.image.Storage.Payloads.getLocation(current.missing[count]).Length
	}
	if count > 0 {
		g.requestPart(&pull{Indexes: current.missing[:count]})
		current.missing = current.missing[count:]
		return
	}
	received := current.image.Storage
	_ = g.node.Step(&raftpb.Message{ // Raft ignores a snapshot that it no longer needs
		Type: raftpb.MsgSnap.Enum(), From: new(current.from), To: new(g.host.id), Term: new(current.manifest.Term),
		Snapshot: buildRaftSnapshot(received.Base, received.Members),
	})
	if g.processReady(); !current.isInstalling {
		g.download = nil
	}
}

// installDownload runs when Raft has accepted the downloaded snapshot.
func (g *group) installDownload() {
	current, payloads := g.download, newPayloadIndex()
	for index := range current.image.Storage.Payloads.iterateLocations() {
		payloads.setLocation(index, current.staged[index])
	}
	current.image.Storage.Payloads = payloads
	current.isInstalling, g.writtenLast = true, current.image.Storage.Base
	g.host.config.Logger.Info("installing a snapshot", "group", g.id, "index", g.writtenLast.Index)
	g.writeImage(current.image)
}
