package client

import (
	"slices"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// This file passes writes from any goroutine to the loop.

// writeInput has what a handle was given to write. The handle's mutex guards it.
type writeInput struct {
	// unsent ends at end.
	unsent []byte
	end    uint64
	// lastTakenBytes predicts the size of the next append.
	lastTakenBytes int
	writerDevice   fleet.DeviceID
	// hasNewFIN and isListed are reset when the loop reads the input.
	hasNewFIN, isListed, isClosed bool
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
	h.announceInput()
}

// CloseWrite implements shard.Attachment.
func (h *Handle) CloseWrite(length uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.input.isClosed {
		h.input.end, h.input.hasNewFIN = max(h.input.end, length), true
		h.announceInput()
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

// announceInput requires the handle's mutex.
func (h *Handle) announceInput() {
	if !h.input.isListed {
		h.input.isListed = true
		h.host.writes.inputs.addHandle(h)
	}
}

// readInput brings the write queue up to date.
func (h *Handle) readInput() {
	h.mutex.Lock()
	if queue, input := &h.writes, &h.input; !input.isClosed {
		queue.end, queue.queuedBytes, queue.writerDevice = input.end, len(input.unsent), input.writerDevice
		queue.isFINQueued, input.hasNewFIN, input.isListed = queue.isFINQueued || input.hasNewFIN, false, false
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

func (h *Handle) closeInput() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.input = writeInput{isClosed: true}
}

// inputList has the handles whose input the loop has yet to read. One callback reads them all.
type inputList struct {
	loop    loop.Loop
	readAll func()
	// spare belongs to the loop.
	spare []*Handle

	mutex   sync.Mutex
	handles []*Handle
}

func newInputList(target loop.Loop) *inputList {
	l := &inputList{loop: target}
	l.readAll = l.readInputs
	return l
}

func (l *inputList) addHandle(handle *Handle) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.handles = append(l.handles, handle); len(l.handles) == 1 {
		l.loop.Post(l.readAll)
	}
}

func (l *inputList) readInputs() {
	l.mutex.Lock()
	handles := l.handles
	l.handles = l.spare
	l.mutex.Unlock()
	for _, handle := range handles {
		handle.readInput()
	}
	clear(handles)
	l.spare = handles[:0]
}
