package client

import (
	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// Beyond this many unanswered calls of a stream, bytes wait until they fill a call.
const maxPartialCallCount = 2

// writeQueue turns a handle's writes into pipelined appends.
type writeQueue struct {
	// The first queuedBytes of the handle's writeInput end at end.
	queuedBytes int
	end         uint64
	// hash is that of the bytes before those, if isHashed, which is that of the stream.
	hash                  api.ContentHash
	isHashed, isFINQueued bool
	writerDevice          fleet.DeviceID
	// getCredential is nil unless the writer is an API request.
	getCredential func() rpc.Credential
	pendingCount  int
	customer      *customerWrites
	// lastTick is the latest tick in which the handle was counted as a writer.
	lastTick int64
	// isWaiting says that the writeScheduler will send the queued bytes.
	isWaiting bool
	onFlushed []func()
	// stallTimer runs from the latest progress of the unanswered appends. isStalled lasts from its expiry until the next progress.
	stallTimer quorumTimer
	isStalled  bool
}

func (q *writeQueue) canSend() bool {
	return q.queuedBytes >= protocol.MaxAppendBytes || q.isFINQueued || q.queuedBytes > 0 && q.pendingCount < maxPartialCallCount
}

func (q *writeQueue) getStartOffset() uint64 { return q.end - uint64(q.queuedBytes) }

func (q *writeQueue) isBulk() bool { return protocol.IsBulkBody(q.getStartOffset(), q.queuedBytes) }

// buildAppend takes the first bytes of the queue, which the caller has removed from the input.
func (h *Handle) buildAppend(body []byte) protocol.AppendRequest {
	queue := &h.writes
	command := custody.Append{Offset: queue.getStartOffset(), WriterDevice: queue.writerDevice}
	if queue.queuedBytes -= len(body); queue.queuedBytes == 0 {
		command.IsFIN, queue.isFINQueued = queue.isFINQueued, false
	}
	if queue.isHashed {
		command.StartHash = uint64(queue.hash)
		_, _ = queue.hash.Write(body)
		command.EndHash = uint64(queue.hash)
	}
	queue.pendingCount++
	return protocol.AppendRequest{Attachment: h.BuildKey(), Append: command, ByteCount: uint32(len(body))}
}

func (h *Handle) finishAppend(appended *protocol.AppendReply, err error) {
	reply := protocol.StreamReply{Failure: appended.Failure, Status: &appended.Status, Version: appended.Version}
	isLast := h.writes.pendingCount == 1 && h.writes.queuedBytes == 0
	if isLast { // Otherwise only progress restarts the timer, since the writer hears nothing else.
		h.writes.endStall()
	}
	if h.acceptReply(reply, reply.GetError(err)); !h.isClosed {
		if h.writes.pendingCount--; isLast {
			h.writes.stallTimer.stop()
		}
		if !h.holdForNextTick() {
			h.flushWrites()
		}
	}
}

// flushWrites follows each change of the write queue.
func (h *Handle) flushWrites() {
	queue := &h.writes
	if queue.canSend() {
		queue.customer.scheduleHandle(h)
	}
	if queue.pendingCount > 0 || queue.canSend() {
		if !queue.isStalled {
			queue.stallTimer.start()
		}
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
	h.writes = writeQueue{onFlushed: h.writes.onFlushed}
	h.flushWrites()
}

// reportStall tells the sender that the outcome of its unacknowledged bytes is unknown. If the shard is only slow, the zero window of a connection is also reported as a pause.
func (h *Handle) reportStall() {
	status, spacecraft, reason := h.status, h.info.ID.Spacecraft, shard.ReasonNoQuorum
	if h.host.hasLeader(spacecraft) || h.host.hasLiveMajority(spacecraft) {
		reason = shard.ReasonSlowCommit
	}
	event := protocol.BuildRefusalEvent(&h.info.Spec, h.info.Engineer)
	event.Stream, event.SavedBytes = h.info.ID, status.Saved
	if isConnection := h.ownerEpoch != 0; isConnection && reason == shard.ReasonSlowCommit {
		_ = h.host.LocalEvents.RefuseLocally(spacecraft, event, reason)
	}
	event.InDoubtBytes = max(h.writes.end, status.Saved) - status.Saved
	_ = h.host.LocalEvents.reportUnknownOutcome(spacecraft, event, reason)
	h.writes.isStalled = true
	h.publishStatus(status)
}

func (q *writeQueue) endStall() {
	q.isStalled = false
	q.stallTimer.stop()
}
