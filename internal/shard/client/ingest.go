package client

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file is a prototype, which measures what one ingest log for each gateway would cost. A tick's writes to all shards
// are one entry of one group that this gateway leads, and are acknowledged at its commit. A stream's shard gets them
// once there are indexBytes. Nothing replays that log, so a crash loses acknowledged bytes. It needs one data loop.

// UsesIngestLog enables the prototype. It is off because it breaks P1. See journal/write-ticks.md.
var UsesIngestLog = false

const indexBytes = 800

type ingestBatch struct {
	handles []*Handle
	ends    []uint64
	payload []byte
}

// ingestInput reports whether the handle's new bytes joined the ingest batch instead of going to their shard.
func (h *Handle) ingestInput() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	input, batch := &h.input, &h.host.ingest
	start := max(h.writes.ingestedEnd, input.end-uint64(input.unsentBytes))
	if !UsesIngestLog || input.isClosed || input.isPrompt || input.unsentBytes >= indexBytes || start == input.end {
		return false
	}
	if len(batch.handles) == 0 {
		h.host.config.Loop.Post(h.host.sendIngestBatch)
	}
	batch.payload = wire.AppendVarints(batch.payload, uint64(h.info.ID.Spacecraft), h.info.ID.Number, h.ownerEpoch, start)
	batch.payload = wire.AppendBytes(batch.payload, input.tail[len(input.tail)-int(input.end-start):])
	batch.handles, batch.ends, h.writes.ingestedEnd, input.isHeld = append(batch.handles, h), append(batch.ends, input.end), input.end, false
	return true
}

func (n *Node) sendIngestBatch() {
	batch, group := n.ingest, fleet.GroupID(1)
	for n.ingest = (ingestBatch{}); int(group) < n.GetRegistry().CountShards() && n.GetHost(group).router.GetLeader(group) != n.config.Name; {
		group++
	}
	protocol.MethodIngest.Call(n.GetHost(group).router, group, struct{}{}, rpc.Options{Payload: batch.payload}, func(struct{}, []byte, error) {
		for index, handle := range batch.handles {
			status := handle.status
			status.Saved = max(status.Saved, batch.ends[index])
			handle.publishStatus(status)
		}
	})
}
