package client

import (
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// These limit the unanswered shared calls to one shard, and the appends in them.
const (
	maxSharedCallCount   = 16
	maxSharedAppendCount = 4 * protocol.MaxBatchLength
)

// Each piece of an upload is an entry. So on a busy gateway, a piece below minBusyPieceBytes waits for the answer to the previous one.
const minBusyPieceBytes = 128 << 10

// outdatedRetryDelay lets a gateway apply the change of grants behind rpc.ErrOutdated, which renews the credential or ends the request.
const outdatedRetryDelay = 50 * time.Millisecond

// writeScheduler turns the writes of a host's handles into calls.
type writeScheduler struct {
	host     *Host
	inputs   *inputList
	batchers map[fleet.GroupID]*writeBatcher
	// due has the batchers that sendTimer will serve.
	due       []*writeBatcher
	sendTimer loop.Timer
	scratch   []byte
	// separateSends shares the loop between the customers whose appends need calls of their own.
	separateSends *loop.FairQueue[fleet.CustomerID]
}

// writeBatcher joins the small appends of all customers to one shard into shared calls. While it may make no call, the
// writes of a stream join into one append, and customers take turns. So an overloading customer delays mostly itself.
type writeBatcher struct {
	*writeScheduler
	shard     fleet.GroupID
	customers map[fleet.CustomerID]*customerWrites
	// turns has, from nextTurn on, the customers with waiting handles.
	turns                                []*customerWrites
	nextTurn                             int
	waitingCount, callCount, appendCount int
	isDue                                bool
	// hasPromptAppend says that a waiting append was not held for the tick.
	hasPromptAppend bool
}

// customerWrites has, from nextHandle on, one customer's handles that wait for a shared call.
type customerWrites struct {
	*writeBatcher
	handles    []*Handle
	nextHandle int
	// firstHandles is the initial array of handles.
	firstHandles [4]*Handle
}

func newWriteScheduler(host *Host) *writeScheduler {
	s := &writeScheduler{host: host, batchers: map[fleet.GroupID]*writeBatcher{}, separateSends: loop.NewFairQueue[fleet.CustomerID](host.config.Loop)}
	s.inputs, s.sendTimer = newInputList(host), host.config.Loop.NewTimer(s.sendSharedCalls)
	return s
}

func (s *writeScheduler) getCustomerWrites(handle *Handle) *customerWrites {
	group, customer := s.host.FindShard(handle.info.ID.Spacecraft), handle.info.Spec.Customer
	if s.batchers[group] == nil {
		s.batchers[group] = &writeBatcher{writeScheduler: s, shard: group, customers: map[fleet.CustomerID]*customerWrites{}}
	}
	batcher := s.batchers[group]
	if batcher.customers[customer] == nil {
		writes := &customerWrites{writeBatcher: batcher}
		writes.handles, batcher.customers[customer] = writes.firstHandles[:0], writes
	}
	return batcher.customers[customer]
}

// scheduleHandle follows each change of a handle that has bytes or a FIN to send.
func (c *customerWrites) scheduleHandle(handle *Handle) {
	switch queue := &handle.writes; {
	case queue.isWaiting:
	case handle.mayShareCall():
		if len(c.handles) == 0 {
			c.turns = append(c.turns, c)
		}
		queue.isWaiting, c.handles, c.waitingCount = true, append(c.handles, handle), c.waitingCount+1
		c.hasPromptAppend = c.hasPromptAppend || !c.inputs.isReadingTick
		c.scheduleCalls()
	case queue.queuedBytes >= minBusyPieceBytes || queue.pendingCount == 0 || !c.host.writeLoad.isBusy.Load():
		queue.isWaiting = true
		c.separateSends.Add(handle.info.Spec.Customer, 1, handle.sendSeparately)
	}
}

// mayShareCall reports whether the next append is small, and follows no unanswered one.
func (h *Handle) mayShareCall() bool {
	queue := &h.writes
	return !queue.isBulk() && queue.pendingCount == 0 && queue.getStartOffset() <= h.status.Saved
}

func (b *writeBatcher) scheduleCalls() {
	if !b.isDue && b.waitingCount > 0 {
		b.isDue, b.due = true, append(b.due, b)
		loop.ArmTimer(b.sendTimer, 0)
	}
}

func (s *writeScheduler) sendSharedCalls() {
	for _, b := range s.due {
		for b.isDue = false; b.waitingCount > 0 && b.callCount < maxSharedCallCount && b.appendCount < maxSharedAppendCount; {
			b.sendSharedCall()
		}
		b.hasPromptAppend = b.hasPromptAppend && b.waitingCount > 0
	}
	s.due = s.due[:0]
}

// takeHandle removes the first waiting handle of the customer whose turn it is.
func (b *writeBatcher) takeHandle() {
	customer := popFirst(&b.turns, &b.nextTurn)
	if popFirst(&customer.handles, &customer.nextHandle); len(customer.handles) > 0 {
		b.turns = append(b.turns, customer)
	}
	b.waitingCount--
}

// popFirst removes the first element of the queue (*items)[*next:]. It reuses the array, and leaves an empty queue with length 0.
func popFirst[Item any](items *[]*Item, next *int) *Item {
	first := (*items)[*next]
	if *next++; 2**next >= len(*items) {
		count := copy(*items, (*items)[*next:])
		clear((*items)[count:])
		*items, *next = (*items)[:count], 0
	}
	return first
}

// sendSharedCall makes a call that is never cancelled. The replies to closed handles are ignored.
func (b *writeBatcher) sendSharedCall() {
	length := min(b.waitingCount, protocol.MaxBatchLength)
	handles, body := make([]*Handle, 0, length), b.scratch[:0]
	batch := protocol.AppendBatch{Appends: make([]protocol.AppendRequest, 0, length), IsShared: true, IsOnTick: !b.hasPromptAppend}
	for range length {
		customer := b.turns[b.nextTurn]
		handle := customer.handles[customer.nextHandle]
		isSmall := handle.mayShareCall()
		if isSmall && len(body)+handle.writes.queuedBytes > protocol.MaxSmallBodyBytes {
			break
		}
		if b.takeHandle(); !isSmall || !handle.writes.canSend() {
			handle.sendSeparately()
			continue
		}
		start := len(body)
		body = handle.copyInput(body, handle.writes.queuedBytes)
		handle.writes.isWaiting, handles, batch.Appends = false, append(handles, handle), append(batch.Appends, handle.buildAppend(body[start:]))
		if getCredential := handle.writes.getCredential; getCredential != nil {
			batch.Appends[len(handles)-1].Credential = getCredential()
		}
	}
	if b.scratch = body; len(handles) == 0 {
		return
	}
	b.callCount, b.appendCount = b.callCount+1, b.appendCount+len(handles)
	options := rpc.Options{Body: append([]byte(nil), body...)}
	protocol.MethodAppend.Call(b.host.router, b.shard, batch, options, func(replies protocol.AppendReplies, _ []byte, err error) {
		b.callCount, b.appendCount = b.callCount-1, b.appendCount-len(handles)
		b.scheduleCalls()
		prefetchHandles(handles)
		var reply protocol.AppendReply
		rest := options.Body
		for index, handle := range handles {
			request := &batch.Appends[index]
			if reply = replies.DecodeReply(index); err == nil && reply.Failure == protocol.FailureMustWait {
				handle.sendAppend(*request, rest[:request.ByteCount])
			} else {
				handle.finishAppend(&reply, err)
			}
			rest = rest[request.ByteCount:]
		}
	})
}

// sendSeparately gives each of the handle's appends its own call.
func (h *Handle) sendSeparately() {
	for h.writes.isWaiting = false; h.writes.canSend(); {
		body := h.takeInput(min(h.writes.queuedBytes, protocol.MaxAppendBytes))
		h.sendAppend(h.buildAppend(body), body)
	}
}

// sendAppend makes a call that may wait at the leader, and ends when the handle closes.
func (h *Handle) sendAppend(request protocol.AppendRequest, body []byte) {
	if h.isClosed {
		return
	}
	request.Credential = rpc.Credential{} // The call has the current one.
	h.lastCallID++
	callID, options, batch := h.lastCallID, buildOptions(h.info.Spec.Customer), protocol.AppendBatch{Appends: []protocol.AppendRequest{request}}
	options.Body, options.Cost, options.IsUplink = body, 1, protocol.IsBulkBody(request.Append.Offset, len(body))
	if h.writes.getCredential != nil {
		options.Credential = h.writes.getCredential()
	}
	h.Calls[callID] = protocol.MethodAppend.Call(h.host.router, h.writes.customer.shard, batch, options, func(replies protocol.AppendReplies, _ []byte, err error) {
		delete(h.Calls, callID)
		if errors.Is(err, rpc.ErrOutdated) {
			h.host.config.Loop.NewTimer(func() { h.sendAppend(request, body) }).Reset(outdatedRetryDelay)
			return
		}
		h.finishAppend(new(replies.DecodeReply(0)), err)
	})
}
