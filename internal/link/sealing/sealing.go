// Package sealing encrypts a batch of data segments on another core, while the caller's loop cuts the previous batch into frames.
// The caller waits for the result, so the order of events is the same as without it. See journal/gigabit-passes.md.
package sealing

import (
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
)

// StartTask runs task, possibly on another thread, and returns the function that waits for its end.
type StartTask func(task func()) (wait func())

// Batch is a sequence of segments, each with a value of the caller. The zero value is empty. It is not safe for concurrent use.
type Batch[T any] struct {
	segments  []item[T]
	byteCount int
	// wait is nil until Start.
	wait func()
}

type item[T any] struct {
	plaintext chunk.UnsealedSegment
	value     T
	sealed    []byte
}

// AddSegment must not be called between Start and Finish.
func (b *Batch[T]) AddSegment(plaintext chunk.UnsealedSegment, value T) {
	b.segments, b.byteCount = append(b.segments, item[T]{plaintext: plaintext, value: value}), b.byteCount+plaintext.SealedBytes
}

// CountBytes returns the sealed size of the segments.
func (b *Batch[T]) CountBytes() int { return b.byteCount }

// IsStarted reports whether Start has found a segment since the last call of Finish.
func (b *Batch[T]) IsStarted() bool { return b.wait != nil }

// Start takes cipher until Finish. It does nothing if the batch is empty or started. With a nil startTask it seals the segments itself.
func (b *Batch[T]) Start(cipher *session.DataCipher, startTask StartTask) {
	if len(b.segments) == 0 || b.IsStarted() {
		return
	}
	sealSegments := func() {
		for index := range b.segments {
			b.segments[index].sealed = b.segments[index].plaintext.Seal(cipher)
		}
	}
	if startTask != nil {
		b.wait = startTask(sealSegments)
	} else {
		sealSegments()
		b.wait = func() {}
	}
}

// Finish waits for the started segments, passes them to send in order, and empties the batch.
func (b *Batch[T]) Finish(send func(sealed []byte, value T)) {
	if b.wait == nil {
		return
	}
	b.wait()
	for _, next := range b.segments {
		send(next.sealed, next.value)
	}
	clear(b.segments)
	b.segments, b.byteCount, b.wait = b.segments[:0], 0, nil
}
