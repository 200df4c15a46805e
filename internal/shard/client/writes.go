package client

import (
	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// Beyond this many unanswered calls of a stream or a writeBatcher, bytes wait until they fill a call.
const maxPartialCallCount = 2

// writeQueue turns a handle's writes into pipelined appends.
type writeQueue struct {
	// The first queuedBytes of the handle's writeInput end at end.
	queuedBytes int
	end         uint64
	// hash is that of the bytes before those, if the stream IsHashed.
	hash         api.ContentHash
	isFINQueued  bool
	writerDevice fleet.DeviceID
	pendingCount int
	batcher      *writeBatcher
	// isWaiting says that batcher will send the queued bytes.
	isWaiting  bool
	onFlushed  []func()
	stallTimer *quorumTimer
}

func (q *writeQueue) canSend() bool {
	return q.queuedBytes >= protocol.MaxAppendBytes || q.isFINQueued || q.queuedBytes > 0 && q.pendingCount < maxPartialCallCount
}

func (q *writeQueue) getStartOffset() uint64 { return q.end - uint64(q.queuedBytes) }

func (q *writeQueue) isBulk() bool { return protocol.IsBulkPayload(q.getStartOffset(), q.queuedBytes) }

func (h *Handle) takeAppend() (request protocol.AppendRequest, payload []byte) {
	queue := &h.writes
	command := custody.Append{Offset: queue.getStartOffset(), WriterDevice: queue.writerDevice}
	payload = h.takeInput(min(queue.queuedBytes, protocol.MaxAppendBytes))
	if queue.queuedBytes -= len(payload); queue.queuedBytes == 0 {
		command.IsFIN, queue.isFINQueued = queue.isFINQueued, false
	}
	if h.info.IsHashed {
		command.StartHash = uint64(queue.hash)
		_, _ = queue.hash.Write(payload)
		command.EndHash = uint64(queue.hash)
	}
	queue.pendingCount++
	return protocol.AppendRequest{Attachment: h.BuildKey(), Append: command, ByteCount: uint32(len(payload))}, payload
}

func (h *Handle) finishAppend(reply protocol.StreamReply, err error) {
	if h.acceptReply(reply, err); !h.isClosed {
		h.writes.pendingCount--
		h.writes.stallTimer.pause()
		h.flushWrites()
	}
}

// flushWrites follows each change of the write queue.
func (h *Handle) flushWrites() {
	queue := &h.writes
	if queue.canSend() {
		queue.batcher.scheduleHandle(h)
	}
	if queue.pendingCount > 0 || queue.canSend() {
		queue.stallTimer.start()
		return
	}
	callbacks := queue.onFlushed
	queue.onFlushed = nil
	for _, callback := range callbacks {
		callback()
	}
}

// runAfterWrites runs callback once every write so far is committed or discarded.
func (h *Handle) runAfterWrites(callback func()) {
	h.writes.onFlushed = append(h.writes.onFlushed, callback)
	h.readInput()
}

func (h *Handle) discardWrites() {
	h.closeInput()
	h.writes.stallTimer.stop()
	h.writes = writeQueue{onFlushed: h.writes.onFlushed, stallTimer: h.writes.stallTimer}
	h.flushWrites()
}

// reportStall tells the sender that the outcome of its unacknowledged bytes is unknown. The leader's next status clears IsStalled.
func (h *Handle) reportStall() {
	status, event := h.status, protocol.BuildRefusalEvent(&h.info.Spec, h.info.Engineer)
	event.Stream, event.SavedBytes, event.InDoubtBytes = h.info.ID, status.Saved, max(h.writes.end, status.Saved)-status.Saved
	_ = h.host.LocalEvents.reportUnknownOutcome(h.info.ID.Spacecraft, event)
	status.IsStalled = true
	h.publishStatus(status)
}
