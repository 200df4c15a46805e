package client

import (
	"bytes"
	"cmp"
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

// hasEnded requires the lock. An error that only wraps io.EOF is a failure of the source.
func (b *sendBuffer) hasEnded() bool { return b.sourceErr == io.EOF } //nolint:errorlint // io.Reader ends with io.EOF itself.

// mayBlockSource reports whether the source has bytes that are not saved, and may have more.
func (b *sendBuffer) mayBlockSource() bool {
	b.condition.L.Lock()
	defer b.condition.L.Unlock()
	return b.unsaved.Len() > 0 && b.sourceErr == nil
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
	if b.hasEnded() || b.unsaved.Len() > 0 {
		return nil
	}
	return b.sourceErr
}

// requestBody reads a sendBuffer for one attempt.
type requestBody struct {
	buffer *sendBuffer
	offset uint64
	// savedEnd is the highest offset that the gateway has reported. An earlier attempt can have taken it beyond offset.
	savedEnd             uint64
	hasSentFIN, isClosed bool
}

// markSaved frees the bytes below offset, now or once this attempt has read them.
func (r *requestBody) markSaved(offset uint64) {
	r.buffer.updateState(func() {
		r.savedEnd = offset
		r.freeSavedBytes()
	})
}

// freeSavedBytes requires the lock.
func (r *requestBody) freeSavedBytes() {
	b := r.buffer
	if end := min(r.savedEnd, r.offset); end > b.savedBytes {
		if saved := b.unsaved.Next(int(end - b.savedBytes)); b.savedHash != nil {
			_, _ = b.savedHash.Write(saved)
		}
		b.savedBytes = end
		b.condition.Broadcast()
	}
}

func (r *requestBody) Read(destination []byte) (int, error) {
	b := r.buffer
	b.condition.L.Lock()
	defer b.condition.L.Unlock()
	for ; !r.isClosed; b.condition.Wait() {
		if unread := b.unsaved.Bytes()[r.offset-b.savedBytes:]; len(unread) > 0 {
			byteCount := copy(destination, unread)
			r.offset += uint64(byteCount)
			r.freeSavedBytes()
			if r.hasSentFIN = byteCount == len(unread) && b.hasEnded(); r.hasSentFIN {
				return byteCount, io.EOF // The last bytes and the end of the body share a frame.
			}
			return byteCount, nil
		}
		if r.hasSentFIN = b.hasEnded(); r.hasSentFIN {
			return 0, io.EOF
		}
		if b.sourceErr != nil && b.unsaved.Len() == 0 { // A failure resets the request, which would discard its unsaved bytes.
			break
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
