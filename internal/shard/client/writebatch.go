package client

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// writeBatcher turns the writes of one customer to one shard into calls, each of which carries the appends of many streams.
// The leader's replies are its credit: while they are outstanding, a stream's writes join into one append, and
// the appends into one call. So a customer's cost falls as its load rises, and only its own latency grows.
type writeBatcher struct {
	host *Host
	batcherKey
	// waiting has the handles whose small append waits for a call. Their queues hold about waitingBytes.
	waiting      []*Handle
	waitingBytes int
	// callCount counts the unanswered shared calls, and appendCount their appends.
	callCount, appendCount int
	isScheduled            bool
}

type batcherKey struct {
	customer fleet.CustomerID
	shard    fleet.GroupID
}

// writeScheduler has a node's batchers, and shares the loop between their customers.
type writeScheduler struct {
	sends    *loop.FairQueue[fleet.CustomerID]
	batchers map[batcherKey]*writeBatcher
	inputs   *inputList
}

func newWriteScheduler(target loop.Loop) *writeScheduler {
	return &writeScheduler{loop.NewFairQueue[fleet.CustomerID](target), map[batcherKey]*writeBatcher{}, newInputList(target)}
}

func (s *writeScheduler) getBatcher(handle *Handle) *writeBatcher {
	key := batcherKey{handle.info.Spec.Customer, handle.host.FindShard(handle.info.ID.Spacecraft)}
	if s.batchers[key] == nil {
		s.batchers[key] = &writeBatcher{host: handle.host, batcherKey: key}
	}
	return s.batchers[key]
}

// scheduleHandle follows each change of a handle that has bytes or a FIN to send.
func (b *writeBatcher) scheduleHandle(handle *Handle) {
	queue := &handle.writes
	if queue.isWaiting {
		return
	}
	switch {
	case handle.mayShareCall():
		queue.isWaiting, b.waiting, b.waitingBytes = true, append(b.waiting, handle), b.waitingBytes+queue.queuedBytes
		b.scheduleCall()
	case queue.isBulk() || queue.pendingCount == 0 || b.appendCount <= 1:
		queue.isWaiting = true
		b.host.writes.sends.Add(b.customer, 1, func() { b.sendSeparately(handle) })
	}
}

// mayShareCall reports whether the next append is small, and cannot wait at the leader for earlier bytes.
func (h *Handle) mayShareCall() bool {
	queue := &h.writes
	return !queue.isBulk() && queue.pendingCount == 0 && queue.getStartOffset() <= h.status.Saved
}

func (b *writeBatcher) scheduleCall() {
	isFull := len(b.waiting) >= protocol.MaxBatchLength || b.waitingBytes >= protocol.MaxSmallPayloadBytes
	if !b.isScheduled && (isFull || len(b.waiting) > 0 && b.callCount < maxPartialCallCount) {
		b.isScheduled = true
		b.host.writes.sends.Add(b.customer, min(len(b.waiting), protocol.MaxBatchLength), b.sendSharedCall)
	}
}

// sendSharedCall makes a call that is never cancelled. The replies to closed handles are ignored.
func (b *writeBatcher) sendSharedCall() {
	length := min(len(b.waiting), protocol.MaxBatchLength)
	call := &outgoingAppends{handles: make([]*Handle, 0, length), request: make(protocol.AppendBatch, 0, length)}
	for range length {
		handle := b.waiting[0]
		if handle.mayShareCall() && len(call.payload)+handle.writes.queuedBytes > protocol.MaxSmallPayloadBytes {
			break
		}
		b.waiting[0], b.waiting, b.waitingBytes = nil, b.waiting[1:], max(b.waitingBytes-handle.writes.queuedBytes, 0)
		if handle.writes.canSend() && handle.mayShareCall() {
			handle.writes.isWaiting = false
			call.addAppend(handle)
		} else {
			b.sendSeparately(handle)
		}
	}
	if count := len(call.handles); count > 0 {
		b.callCount, b.appendCount = b.callCount+1, b.appendCount+count
		b.sendCall(call, func() {
			b.callCount, b.appendCount = b.callCount-1, b.appendCount-count
			b.scheduleCall()
		})
	}
	if b.isScheduled = false; len(b.waiting) == 0 {
		b.waitingBytes = 0
	}
	b.scheduleCall()
}

// sendSeparately gives each of a handle's appends its own call, which ends when the handle closes.
func (b *writeBatcher) sendSeparately(handle *Handle) {
	for handle.writes.isWaiting = false; handle.writes.canSend(); {
		handle.lastCallID++
		call, callID := &outgoingAppends{}, handle.lastCallID
		call.addAppend(handle)
		handle.Calls[callID] = b.sendCall(call, func() { delete(handle.Calls, callID) })
	}
}

func (b *writeBatcher) sendCall(call *outgoingAppends, onReply func()) (cancel func()) {
	options := buildOptions(b.customer)
	options.Payload, options.Cost, options.IsUplink = call.payload, uint32(len(call.request)), true
	done := func(replies protocol.AppendReplies, _ []byte, err error) {
		if onReply(); err == nil && len(replies) != len(call.handles) {
			err = shard.ErrNotFound
		}
		for index, handle := range call.handles {
			var reply protocol.StreamReply
			if err == nil {
				reply = protocol.StreamReply{Failure: replies[index].Failure, Status: &replies[index].Status, Version: replies[index].Version}
			}
			handle.finishAppend(reply, reply.GetError(err))
		}
	}
	return protocol.MethodAppend.Call(b.host.router, b.shard, call.request, options, done)
}

// outgoingAppends is one call. request has an element for each of handles.
type outgoingAppends struct {
	handles []*Handle
	request protocol.AppendBatch
	payload []byte
}

func (c *outgoingAppends) addAppend(handle *Handle) {
	request, payload := handle.takeAppend()
	if c.handles, c.request = append(c.handles, handle), append(c.request, request); len(c.payload) == 0 {
		c.payload = payload[:len(payload):len(payload)]
	} else {
		c.payload = append(c.payload, payload...)
	}
}
