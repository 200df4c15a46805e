package client

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// This file passes writes from any goroutine to the loop.

const maxKeptInputBytes = 256

// writeInput has what a handle was given to write. The handle's mutex guards it.
type writeInput struct {
	// unsent ends at end.
	unsent []byte
	end    uint64
	// lastTakenBytes predicts the size of the next append.
	lastTakenBytes int
	writerDevice   fleet.DeviceID
	// readableAtWrite is Status.Readable at the latest write.
	readableAtWrite uint64
	// These three are reset when the loop reads the input. The last two say which of the lists of inputList have the handle.
	hasNewFIN, isPrompt, isHeld bool
	isClosed                    bool
}

// Write implements shard.Attachment.
func (h *Handle) Write(offset uint64, data []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	input, end := &h.input, offset+uint64(len(data))
	if input.isClosed || end <= input.end {
		return
	}
	if input.unsent == nil {
		input.unsent = make([]byte, 0, max(len(data), input.lastTakenBytes))
	}
	input.unsent, input.end = append(input.unsent, data[max(input.end, offset)-offset:]...), end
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

// SetWriterDevice implements shard.Attachment.
func (h *Handle) SetWriterDevice(device fleet.DeviceID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if device != h.info.Device {
		h.input.writerDevice = device
	}
}

// mayHoldWrite reports whether the unsent bytes may wait for the tick. A stream's first bytes do not, since they are
// usually a command, nor does an answer to bytes from the far side. It requires the handle's mutex.
func (h *Handle) mayHoldWrite() bool {
	input := &h.input
	return h.host.writeLoad.isBusy.Load() && len(input.unsent) < protocol.MinBulkPieceBytes && input.end > uint64(len(input.unsent)) &&
		input.readableAtWrite == h.status.Readable && h.info.Spec.Priority != fleet.PriorityExpedited
}

// announceInput requires the handle's mutex.
func (h *Handle) announceInput(mayHold bool) {
	if input := &h.input; !input.isPrompt && (!mayHold || !input.isHeld) {
		input.isPrompt, input.isHeld = !mayHold, mayHold
		h.host.writes.inputs.addHandle(h, mayHold)
	}
}

// readInput brings the write queue up to date.
func (h *Handle) readInput() {
	h.mutex.Lock()
	if queue, input := &h.writes, &h.input; !input.isClosed {
		queue.end, queue.queuedBytes, queue.writerDevice = input.end, len(input.unsent), input.writerDevice
		queue.isFINQueued, input.hasNewFIN, input.isPrompt, input.isHeld = queue.isFINQueued || input.hasNewFIN, false, false, false
	}
	h.mutex.Unlock()
	h.flushWrites()
}

// takeInput removes and returns the first byteCount unsent bytes.
func (h *Handle) takeInput(byteCount int) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	input := &h.input
	taken := slices.Clip(input.unsent[:byteCount])
	if input.unsent, input.lastTakenBytes = input.unsent[byteCount:], byteCount; len(input.unsent) == 0 {
		input.unsent = nil
	}
	return taken
}

// copyInput is takeInput that appends the bytes to buffer, and keeps a small array for the next write.
func (h *Handle) copyInput(buffer []byte, byteCount int) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	input := &h.input
	buffer, input.lastTakenBytes = append(buffer, input.unsent[:byteCount]...), byteCount
	if input.unsent = slices.Delete(input.unsent, 0, byteCount); len(input.unsent) == 0 && cap(input.unsent) > maxKeptInputBytes {
		input.unsent = nil
	}
	return buffer
}

func (h *Handle) closeInput() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.input = writeInput{isClosed: true}
}
