package client

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"sync"

	"github.com/kovarra-orbital/passvpn/api"
)

const (
	// The buffer for reads of the source grows once a read fills it.
	minSourceReadBytes, sourceReadBytes = 1 << 10, 64 << 10
	// maxUnsavedBytes exceeds a gateway's largest credit, so the buffer does not limit throughput.
	maxUnsavedBytes = 8 << 20
)

// sendBuffer holds the bytes that were read from a source and are not yet
// saved, so that an upload from a pipe can resume too.
type sendBuffer struct {
	condition *sync.Cond
	// unsaved starts at the stream offset savedBytes.
	unsaved    bytes.Buffer
	savedBytes uint64
	// savedHash is that of the bytes below savedBytes, or nil if it is unknown.
	savedHash *api.ContentHash
	sourceErr error
	isClosed  bool
}

// newSendBuffer starts a goroutine that reads source, whose first byte is at offset.
func newSendBuffer(source io.Reader, offset uint64, prefixHash *api.ContentHash) *sendBuffer {
	buffer := &sendBuffer{condition: sync.NewCond(&sync.Mutex{}), savedBytes: offset, savedHash: prefixHash}
	go func() {
		for chunk := make([]byte, minSourceReadBytes); buffer.waitForSpace(); {
			byteCount, err := source.Read(chunk)
			buffer.updateState(func() {
				if buffer.sourceErr == nil {
					buffer.unsaved.Write(chunk[:byteCount])
					buffer.sourceErr = err
				}
			})
			if byteCount == len(chunk) && byteCount < sourceReadBytes {
				chunk = make([]byte, sourceReadBytes)
			}
		}
	}()
	return buffer
}

func (b *sendBuffer) updateState(update func()) {
	b.condition.L.Lock()
	defer b.condition.L.Unlock()
	update()
	b.condition.Broadcast()
}

func (b *sendBuffer) waitForSpace() bool {
	b.condition.L.Lock()
	defer b.condition.L.Unlock()
	for b.unsaved.Len() >= maxUnsavedBytes && !b.isClosed {
		b.condition.Wait()
	}
	return b.sourceErr == nil && !b.isClosed
}

// isIdle reports whether all bytes are saved, and the source has not ended.
func (b *sendBuffer) isIdle() bool {
	b.condition.L.Lock()
	defer b.condition.L.Unlock()
	return b.unsaved.Len() == 0 && b.sourceErr == nil
}

func (b *sendBuffer) stopReading() { b.updateState(func() { b.isClosed = true }) }

// failSource ends the source with err, unless it has ended.
func (b *sendBuffer) failSource(err error) {
	b.updateState(func() { b.sourceErr = cmp.Or(b.sourceErr, err) })
}

// getSourceFailure returns nil until the bytes that precede the failure are saved.
func (b *sendBuffer) getSourceFailure() error {
	b.condition.L.Lock()
	defer b.condition.L.Unlock()
	if errors.Is(b.sourceErr, io.EOF) || b.unsaved.Len() > 0 {
		return nil
	}
	return b.sourceErr
}

// requestBody reads a sendBuffer for one attempt.
type requestBody struct {
	buffer               *sendBuffer
	offset               uint64
	hasSentFIN, isClosed bool
}

// markSaved frees the bytes below offset that this attempt has read. An earlier
// attempt can have saved more than that.
func (r *requestBody) markSaved(offset uint64) {
	b := r.buffer
	b.updateState(func() {
		offset = max(b.savedBytes, min(offset, r.offset))
		if saved := b.unsaved.Next(int(offset - b.savedBytes)); b.savedHash != nil {
			_, _ = b.savedHash.Write(saved)
		}
		b.savedBytes = offset
	})
}

func (r *requestBody) Read(destination []byte) (int, error) {
	b := r.buffer
	b.condition.L.Lock()
	defer b.condition.L.Unlock()
	for ; !r.isClosed; b.condition.Wait() {
		if unread := b.unsaved.Bytes()[r.offset-b.savedBytes:]; len(unread) > 0 {
			byteCount := copy(destination, unread)
			r.offset += uint64(byteCount)
			if r.hasSentFIN = byteCount == len(unread) && errors.Is(b.sourceErr, io.EOF); r.hasSentFIN {
				return byteCount, b.sourceErr // The last bytes and the end of the body share a frame.
			}
			return byteCount, nil
		}
		// A failure resets the request, which would discard its unsaved bytes.
		if r.hasSentFIN = errors.Is(b.sourceErr, io.EOF); r.hasSentFIN || b.sourceErr != nil && b.unsaved.Len() == 0 {
			return 0, b.sourceErr
		}
	}
	return 0, io.ErrClosedPipe
}

func (r *requestBody) Close() error {
	r.buffer.updateState(func() { r.isClosed = true })
	return nil
}

// finishAttempt closes the body, and returns the end of what it has sent. The FIN counts as one byte.
func (r *requestBody) finishAttempt() uint64 {
	if _ = r.Close(); r.hasSentFIN {
		return r.offset + 1
	}
	return r.offset
}
