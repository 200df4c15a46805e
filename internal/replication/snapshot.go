package replication

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/replication/peerprotocol"
	"github.com/kovarra-orbital/passvpn/internal/replication/raftlog"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A replica that is behind the leader's log pulls the leader's image, one part at a time. Only then does Raft
// see the snapshot. The group commits meanwhile, and the bodies that the replica lacks follow later (backfill.go).
//
// Parts share the peer's window with the appends of all groups, so one can wait for any time. Meanwhile
// the two ends repeat the pull and the manifest, and a transfer times out only if one of them is silent.

const (
	partBytes      = 1 << 20
	pullRetryTicks = 20
	// A transfer whose other end is silent for this many ticks is abandoned, and Raft starts another.
	transferTimeoutTicks = 100
	// A returning gateway may need the images of all groups, whose encoding must leave the loops their cores.
	maxEncodingCount = 2
)

type upload struct {
	manifest peerprotocol.Manifest
	// index is the last entry of image.
	index      uint64
	image      []byte
	idleTicks  int
	isEncoding bool
	// part answers the last pull.
	part *peerprotocol.Message
}

type download struct {
	from         uint64
	manifest     peerprotocol.Manifest
	encoded      []byte
	image        *image
	request      *peerprotocol.Pull
	idleTicks    int
	isInstalling bool
}

// startUpload may capture a later state than Raft asked for, which Raft accepts.
func (g *group) startUpload(to, term uint64) *upload {
	started := &upload{manifest: peerprotocol.Manifest{ID: g.host.config.Random.Uint64(), Term: term}}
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
		// A later leader may replace the entries after Base, so the receiver must not store their bodies.
		captured.Storage.TruncateLog(captured.Storage.Base.Index + 1)
		captured.Storage.Log = nil
		encoded = wire.Encode(captured)
	}, func() {
		g.host.encodingCount--
		g.host.startEncodings()
		started.image, started.manifest.ImageBytes, started.isEncoding = encoded, len(encoded), false
		g.sendMessage(to, &peerprotocol.Message{Manifest: &started.manifest})
	})
}

func (g *group) abandonUpload(to uint64) {
	delete(g.uploads, to)
	g.node.ReportSnapshot(to, raft.SnapshotFailure)
}

func (g *group) tickTransfers() {
	for _, to := range listSortedIDs(g.uploads) {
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
			g.sendMessage(to, &peerprotocol.Message{Manifest: &current.manifest})
		}
	}
	switch current := g.download; {
	case current == nil:
	case current.isInstalling:
		if g.host.tickCount%(pullRetryTicks/2) == 0 {
			g.sendMessage(current.from, &peerprotocol.Message{Pull: &peerprotocol.Pull{ID: current.manifest.ID, IsWriting: true}})
		}
	case current.idleTicks >= transferTimeoutTicks:
		g.download = nil
	default:
		if current.idleTicks++; current.idleTicks%pullRetryTicks == 0 {
			g.sendMessage(current.from, &peerprotocol.Message{Pull: current.request})
		}
	}
}

func (g *group) handlePull(from uint64, request *peerprotocol.Pull) {
	current := g.uploads[from]
	if current == nil || current.manifest.ID != request.ID || request.Offset < 0 || request.Offset >= len(current.image) {
		return
	}
	switch current.idleTicks = 0; {
	case request.IsWriting:
	case current.part != nil && *current.part.Part == *request && g.host.peers[from].isInTransit(current.part):
		g.sendMessage(from, &peerprotocol.Message{Manifest: &current.manifest})
	default:
		current.part = &peerprotocol.Message{Part: request, Bodies: [][]byte{current.image[request.Offset:min(request.Offset+partBytes, len(current.image))]}}
		g.sendMessage(from, current.part)
	}
}

func (g *group) handleManifest(from uint64, received *peerprotocol.Manifest) {
	previous := g.download
	if received.Term < g.writtenVote.Term || !received.IsRelay && !g.mayFollow(from, received.Term) || previous != nil && previous.isInstalling {
		return
	}
	if previous != nil && previous.manifest.ID == received.ID {
		// The sender has the transfer. This must not postpone the next pull, which replaces one that was lost.
		previous.idleTicks %= pullRetryTicks
		return
	}
	g.download = &download{from: from, manifest: *received}
	g.requestPart(&peerprotocol.Pull{})
}

func (g *group) requestPart(request *peerprotocol.Pull) {
	current := g.download
	request.ID, current.request, current.idleTicks = current.manifest.ID, request, 0
	g.sendMessage(current.from, &peerprotocol.Message{Pull: request})
}

func (g *group) handlePart(part *peerprotocol.Pull, bodies [][]byte) {
	current := g.download
	if current == nil || current.isInstalling || *part != *current.request || len(bodies) != 1 {
		return
	}
	if current.encoded = append(current.encoded, bodies[0]...); len(current.encoded) < current.manifest.ImageBytes {
		g.requestPart(&peerprotocol.Pull{Offset: len(current.encoded)})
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
	received := current.image.Storage
	if !g.host.mayStoreBodies(false) {
		g.discardFreedBodies(received)
	}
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
	current, bodies := g.download, bodystore.NewIndex()
	for index, expected := range current.image.Storage.Bodies.IterateLocations() {
		// After an override or a change of leader, the index may be that of another body.
		own := g.storage.Bodies.GetLocation(index)
		if own.Length != expected.Length || own.Checksum != expected.Checksum {
			own = bodystore.BuildMissingLocation(expected.Length, expected.Checksum)
		}
		bodies.SetLocation(index, own)
	}
	current.image.Storage.Bodies = bodies
	current.isInstalling, g.writtenLast = true, current.image.Storage.Base
	g.host.config.Logger.Info("installing a snapshot", "group", g.id, "index", g.writtenLast.Index)
	g.writeImage(current.image)
}
