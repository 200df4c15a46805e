package client

import (
	"context"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file passes writes from any goroutine to the loop.

const maxKeptInputBytes = 256

// writeInput has what a handle was given to write. The handle's mutex guards it.
type writeInput struct {
	// The unsent bytes are blocks, and then tail, which ends at end. A single growing array would be copied three times.
	blocks      [][]byte
	tail        []byte
	unsentBytes int
	end         uint64
	// lastTakenBytes predicts the size of the next append.
	lastTakenBytes int
	writerDevice   fleet.DeviceID
	getCredential  func() rpc.Credential
	// readableAtWrite is Status.Readable at the latest write.
	readableAtWrite uint64
	// wasPrompt says that the latest write could not be held.
	wasPrompt bool
	// These three are reset when the loop reads the input. The last two say which of the lists of inputList have the handle.
	hasNewFIN, isPrompt, isHeld bool
	isClosed                    bool
}

func (i *writeInput) appendBytes(data []byte) {
	for i.unsentBytes += len(data); len(data) > 0; {
		if len(i.tail) == protocol.MaxAppendBytes {
			i.blocks, i.tail = append(i.blocks, i.tail), make([]byte, 0, protocol.MaxAppendBytes)
		}
		added := data[:min(len(data), protocol.MaxAppendBytes-len(i.tail))]
		if len(added) > cap(i.tail)-len(i.tail) {
			i.tail = append(make([]byte, 0, min(max(2*len(i.tail)+len(added), i.lastTakenBytes), protocol.MaxAppendBytes)), i.tail...)
		}
		i.tail, data = append(i.tail, added...), data[len(added):]
	}
}

// takeBytes removes and returns at most maxBytes of the first array.
func (i *writeInput) takeBytes(maxBytes int) []byte {
	first := &i.tail
	if len(i.blocks) > 0 {
		first = &i.blocks[0]
	}
	taken := slices.Clip((*first)[:min(maxBytes, len(*first))])
	if *first = (*first)[len(taken):]; len(*first) == 0 {
		*first, i.blocks = nil, i.blocks[min(len(i.blocks), 1):]
	}
	i.unsentBytes, i.lastTakenBytes = i.unsentBytes-len(taken), len(taken)
	return taken
}

// Write implements shard.Attachment.
func (h *Handle) Write(offset uint64, data []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	input, end := &h.input, offset+uint64(len(data))
	if input.isClosed || end <= input.end {
		return
	}
	input.appendBytes(data[max(input.end, offset)-offset:])
	input.end = end
	h.announceInput(h.mayHoldWrite())
	input.readableAtWrite = h.status.Readable
}

// CloseWrite implements shard.Attachment.
func (h *Handle) CloseWrite(length uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.input.isClosed {
		h.input.end, h.input.hasNewFIN = max(h.input.end, length), true
		h.announceInput(false)
	}
}

// SetWriter implements shard.Attachment.
func (h *Handle) SetWriter(ctx context.Context, device fleet.DeviceID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.input.getCredential = func() rpc.Credential { return rpc.GetCredential(ctx) }
	if device != h.info.Device {
		h.input.writerDevice = device
	}
}

// mayHoldWrite reports whether the unsent bytes may wait for the tick. A stream's first bytes do not, since they are
// usually a command, nor does an answer to bytes from the far side. It requires the handle's mutex.
func (h *Handle) mayHoldWrite() bool {
	input := &h.input
	return h.host.writeLoad.isBusy.Load() && input.unsentBytes < protocol.MinBulkPieceBytes && input.end > uint64(input.unsentBytes) &&
		input.readableAtWrite == h.status.Readable && h.info.Spec.Priority != fleet.PriorityExpedited
}

// holdForNextTick reports whether the bytes that have waited for a reply now wait for the tick.
func (h *Handle) holdForNextTick() bool {
	if queue := &h.writes; queue.queuedBytes == 0 || queue.pendingCount > 0 || queue.isFINQueued || len(queue.onFlushed) > 0 {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	mayHold := !h.input.wasPrompt && h.mayHoldWrite()
	if mayHold {
		h.announceInput(true)
	}
	return mayHold
}

// announceInput requires the handle's mutex.
func (h *Handle) announceInput(mayHold bool) {
	h.input.wasPrompt = !mayHold
	if input := &h.input; !input.isPrompt && (!mayHold || !input.isHeld) {
		input.isPrompt, input.isHeld = !mayHold, mayHold
		h.host.writes.inputs.addHandle(h, mayHold)
	}
}

// prefetchInput starts to load the bytes of a small write.
func (h *Handle) prefetchInput() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	prefetch.LoadSlice(h.input.tail[:min(len(h.input.tail), maxKeptInputBytes)])
}

// readInput brings the write queue up to date.
func (h *Handle) readInput() {
	h.mutex.Lock()
	if queue, input := &h.writes, &h.input; !input.isClosed {
		queue.end, queue.queuedBytes, queue.writerDevice, queue.getCredential = input.end, input.unsentBytes, input.writerDevice, input.getCredential
		queue.isFINQueued, input.hasNewFIN, input.isPrompt, input.isHeld = queue.isFINQueued || input.hasNewFIN, false, false, false
	}
	h.mutex.Unlock()
	h.flushWrites()
}

// takeInput removes and returns the first unsent bytes, at least one and at most maxBytes.
func (h *Handle) takeInput(maxBytes int) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.input.takeBytes(maxBytes)
}

// copyInput moves the first byteCount unsent bytes to the end of buffer, and keeps a small array for the next write.
func (h *Handle) copyInput(buffer []byte, byteCount int) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	input, tail := &h.input, h.input.tail
	for end := len(buffer) + byteCount; len(buffer) < end; {
		buffer = append(buffer, input.takeBytes(end-len(buffer))...)
	}
	if input.tail == nil && cap(tail) <= maxKeptInputBytes {
		input.tail = tail[:0]
	}
	return buffer
}

func (h *Handle) closeInput() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.input = writeInput{isClosed: true}
}
