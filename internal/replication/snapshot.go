package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/payloadstore"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/wal"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A replica that is too far behind pulls the leader's image, then the payloads
// that it lacks, one part at a time and each written before the next is asked
// for. Only then does Raft see the snapshot. The group commits meanwhile.
//
// Parts share the peer's window with the appends of all groups, so one can wait for any time. Meanwhile
// the two ends repeat the pull and the manifest, and a transfer times out only if one of them is silent.

const (
	partBytes        = 1 << 20
	partPayloadCount = 256
	pullRetryTicks   = 20
	// Each part waits behind a full window of other groups' appends, so a blocked group takes parts of that size.
	blockingPartFactor  = peerWindowBytes / partBytes
	blockingRetryFactor = 3
	// A transfer whose other end is silent for this many ticks is abandoned, and Raft starts another.
	transferTimeoutTicks = 100
	// A returning gateway may need the images of all groups, whose encoding must leave the loops their cores.
	maxEncodingCount = 2
)

type manifest struct {
	ID, Term   uint64
	ImageBytes int
	// IsBlocking says that the group can commit nothing until the receiver has caught up.
	IsBlocking bool `cbor:",omitempty"`
	// IsRelay marks an upload that Raft did not ask for. It is announced once, so that a leader's manifest replaces it.
	IsRelay bool `cbor:",omitempty"`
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
	// IsWriting asks for nothing: the sender is still writing the last part.
	IsWriting bool `cbor:",omitempty"`
}

type upload struct {
	manifest manifest
	// index is the last entry of image.
	index                 uint64
	image                 []byte
	idleTicks             int
	isEncoding, isReading bool
	// part answers the last pull.
	part *message
}

type download struct {
	from     uint64
	manifest manifest
	encoded  []byte
	image    *image
	// missing lists the payloads still to be pulled; staged locates the others in this node's log.
	missing                 []uint64
	staged                  map[uint64]wal.Location
	request                 *pull
	idleTicks               int
	isWriting, isInstalling bool
	// needsSpace says that the next pull waits for the disk.
	needsSpace bool
}

// stagedPayloads are those of a download that timed out. The next one takes them, unless the replica gets beyond appliedIndex from the log.
type stagedPayloads struct {
	locations    map[uint64]wal.Location
	appliedIndex uint64
}

func (g *group) listStagedPayloads() map[uint64]wal.Location {
	if g.download == nil {
		return g.interrupted.locations
	}
	return g.download.staged
}

// startUpload may capture a later state than Raft asked for, which Raft accepts.
func (g *group) startUpload(to, term uint64) *upload {
	started := &upload{manifest: manifest{ID: g.host.config.Random.Uint64(), Term: term, IsBlocking: g.leadingTerm == 0 || g.isFullMemberRequired(to)}}
	g.uploads[to], started.index = started, g.storage.GetAppliedIndex()
	g.discardAppends(to)
	g.captureImage(func(buildImage func() *image) {
		started.isEncoding = true
		g.host.encodings = append(g.host.encodings, func() { g.encodeUpload(to, started, buildImage) })
		g.host.startEncodings()
	})
	return started
}

func (h *Host) startEncodings() {
	for len(h.encodings) > 0 && h.encodingCount < maxEncodingCount {
		start := h.encodings[0]
		h.encodings[0], h.encodings = nil, h.encodings[1:]
		start()
	}
}

func (g *group) encodeUpload(to uint64, started *upload, buildImage func() *image) {
	if g.uploads[to] != started {
		return
	}
	var encoded []byte
	g.host.encodingCount++
	g.host.config.Loop.RunInBackground(func() {
		captured := buildImage()
		// A later leader may replace the entries after Base, so the receiver must not store their payloads.
		captured.Storage.TruncateLog(captured.Storage.Base.Index + 1)
		captured.Storage.Log = nil
		encoded = wire.Encode(captured)
	}, func() {
		g.host.encodingCount--
		g.host.startEncodings()
		started.image, started.manifest.ImageBytes, started.isEncoding = encoded, len(encoded), false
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
		case g.getProgress(to).PendingSnapshot == 0 && !current.manifest.IsRelay:
			delete(g.uploads, to)
		case current.isEncoding:
			current.idleTicks = 0
		// The second holds if the member has the image, but the log was trimmed beyond that.
		case current.idleTicks > transferTimeoutTicks, !current.manifest.IsRelay && g.getProgress(to).Match >= current.index:
			g.abandonUpload(to)
		case current.idleTicks%pullRetryTicks == 0 && current.image != nil && !current.manifest.IsRelay:
			g.sendMessage(to, &message{Manifest: &current.manifest})
		}
	}
	if g.storage.GetAppliedIndex() > g.interrupted.appliedIndex {
		g.interrupted = stagedPayloads{}
	}
	if g.download != nil && g.download.needsSpace {
		g.pullPayloads()
	}
	if current := g.download; current != nil && (current.isWriting || current.isInstalling) && g.host.tickCount%(pullRetryTicks/2) == 0 {
		g.sendMessage(current.from, &message{Pull: &pull{ID: current.manifest.ID, IsWriting: true}})
	}
	if current := g.download; current != nil && current.request != nil {
		_, retryFactor := current.manifest.getPartFactor()
		if current.idleTicks++; current.idleTicks > transferTimeoutTicks {
			g.download, g.interrupted = nil, stagedPayloads{current.staged, g.storage.GetAppliedIndex()}
		} else if current.idleTicks%(retryFactor*pullRetryTicks) == 0 {
			g.sendMessage(current.from, &message{Pull: current.request})
		}
	}
}

func (p *pull) isEqual(other *pull) bool {
	return p.ID == other.ID && p.Offset == other.Offset && slices.Equal(p.Indexes, other.Indexes)
}

// isPartCurrent reports whether the transfer still needs a part that was queued for a peer.
func (g *group) isPartCurrent(to uint64, part *message) bool {
	return g.uploads[to] != nil && g.uploads[to].part == part
}

func (g *group) handlePull(from uint64, request *pull) {
	current := g.uploads[from]
	if current == nil || current.manifest.ID != request.ID || request.Offset < 0 || request.Offset >= len(current.image) {
		return
	}
	if request.IsWriting {
		current.idleTicks = 0
		return
	}
	if current.isReading || current.part != nil && current.part.Part.isEqual(request) && g.host.peers[from].isInTransit(current.part) {
		if !current.isReading { // A payload that stays unreadable must end the transfer.
			current.idleTicks = 0
		}
		g.sendMessage(from, &message{Manifest: &current.manifest})
		return
	}
	current.isReading = true
	sendPart := func(payloads [][]byte) {
		if current.isReading = false; payloads != nil {
			current.idleTicks, current.part = 0, &message{Part: request, payloads: payloads}
			g.sendMessage(from, current.part)
		}
	}
	if len(request.Indexes) == 0 {
		sendPart([][]byte{current.image[request.Offset:min(request.Offset+partBytes, len(current.image))]})
	} else {
		g.readSnapshotPayloads(request.Indexes, sendPart)
	}
}

// readSnapshotPayloads passes done the payloads, or nil if one is unavailable. Zeros replace a lost payload, so that it does not block the snapshot.
func (g *group) readSnapshotPayloads(indexes []uint64, done func([][]byte)) {
	ReadPayloads(g, indexes, func(payloads [][]byte, mayRetry bool) {
		for position, index := range indexes {
			if payloads[position] != nil {
				continue
			}
			length := g.storage.Payloads.GetLocation(index).Length
			if mayRetry || length == 0 {
				done(nil)
				return
			}
			payloads[position] = make([]byte, length)
		}
		done(payloads)
	})
}

func (g *group) handleManifest(from uint64, received *manifest) {
	previous := g.download
	if received.Term < g.writtenVote.Term || !received.IsRelay && !g.mayFollow(from, received.Term) || previous != nil && (previous.isWriting || previous.isInstalling) {
		return
	}
	if previous != nil && previous.manifest.ID == received.ID {
		// The sender has the transfer. This must not postpone the next pull, which replaces one that was lost.
		_, retryFactor := received.getPartFactor()
		previous.idleTicks %= retryFactor * pullRetryTicks
		return
	}
	staged := g.listStagedPayloads()
	if staged == nil {
		staged = map[uint64]wal.Location{}
	}
	g.download, g.interrupted = &download{from: from, manifest: *received, staged: staged}, stagedPayloads{}
	g.requestPart(&pull{})
}

func (g *group) requestPart(request *pull) {
	current := g.download
	request.ID, current.request, current.idleTicks = current.manifest.ID, request, 0
	g.sendMessage(current.from, &message{Pull: request})
}

func (g *group) handlePart(part *pull, payloads [][]byte) {
	current := g.download
	if current == nil || current.request == nil || !part.isEqual(current.request) || len(payloads) != max(len(part.Indexes), 1) {
		return
	}
	if current.request = nil; len(part.Indexes) == 0 {
		g.extendImage(payloads[0])
	} else if !g.host.mayStorePayloads(current.manifest.IsBlocking) { // Other groups have taken the space since the pull.
		current.missing = slices.Concat(part.Indexes, current.missing)
		g.pullPayloads()
		return
	}
	current.isWriting = len(part.Indexes) > 0
	for position, index := range part.Indexes {
		g.writeRecord(record{}, payloads[position], func(location wal.Location) {
			// With the original's checksum, the zeros that replace a lost payload are a damaged copy of it.
			location.Checksum = current.image.Storage.Payloads.GetLocation(index).Checksum
			if current.staged[index] = location; position == len(payloads)-1 && g.download == current {
				current.isWriting = false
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
	// After an override, the index may be that of another payload.
	isOtherPayload := func(index uint64, own wal.Location) bool {
		expected := current.image.Storage.Payloads.GetLocation(index)
		return expected.Length != own.Length || expected.Checksum != own.Checksum
	}
	maps.DeleteFunc(current.staged, isOtherPayload)
	for index := range current.image.Storage.Payloads.IterateLocations() {
		if own := g.storage.Payloads.GetLocation(index); !isOtherPayload(index, own) && index <= g.storage.GetAppliedIndex() {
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
		byteCount += current.image.Storage.Payloads.GetLocation(current.missing[count]).Length
	}
	if count > 0 {
		g.requestPart(&pull{Indexes: current.missing[:count]})
		current.missing = current.missing[count:]
		return
	}
	received := current.image.Storage
	_ = g.node.Step(&raftpb.Message{ // Raft ignores a snapshot that it no longer needs
		Type: raftpb.MsgSnap.Enum(), From: new(current.from), To: new(g.host.id), Term: new(current.manifest.Term),
		Snapshot: raftlog.BuildRaftSnapshot(received.Base, received.Members),
	})
	if g.processReady(); !current.isInstalling {
		g.download = nil
	}
}

// installDownload runs when Raft has accepted the downloaded snapshot.
func (g *group) installDownload() {
	current, payloads := g.download, payloadstore.NewIndex()
	for index := range current.image.Storage.Payloads.IterateLocations() {
		payloads.SetLocation(index, current.staged[index])
	}
	current.image.Storage.Payloads = payloads
	current.isInstalling, g.writtenLast = true, current.image.Storage.Base
	g.host.config.Logger.Info("installing a snapshot", "group", g.id, "index", g.writtenLast.Index)
	g.writeImage(current.image)
}
