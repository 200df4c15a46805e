package tcp

import (
	"bytes"
	"sort"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/prefetch"
)

const (
	pageBytes = 8 << 10
	// Shared data is referenced from minSharedBytes on, and copied otherwise.
	minSharedBytes = pageBytes / 2
	// A reference may retain a much larger array than the memory budget counts, so its bytes are copied after maxSharingDuration.
	maxSharingDuration = 2 * time.Second
)

var pagePool = sync.Pool{New: func() any { return new([pageBytes]byte) }}

// sendBuffer holds a range of a stream, in contiguous chunks. The zero value is empty.
type sendBuffer struct {
	chunks ring[sendChunk]
	// readIndex is that of the chunk in which the latest appendRange ended.
	readIndex int64
	// No chunk with an index below firstSharedIndex is shared.
	firstSharedIndex int64
}

type sendChunk struct {
	start int64
	data  []byte
	// isPage says that data starts an array of pagePool. isShared says that data is the writer's memory, since sharedAt.
	isPage, isShared bool
	sharedAt         time.Duration
}

func (c *sendChunk) getEnd() int64 { return c.start + int64(len(c.data)) }

// copyData stores data at offset, which is the end of the buffer unless that is empty.
func (b *sendBuffer) copyData(offset int64, data []byte) {
	for len(data) > 0 {
		if b.chunks.getCount() == 0 || !b.getLastChunk().isPage || len(b.getLastChunk().data) == pageBytes {
			b.chunks.pushItem(sendChunk{start: offset, data: pagePool.Get().(*[pageBytes]byte)[:0], isPage: true})
		}
		last := b.getLastChunk()
		count := min(len(data), pageBytes-len(last.data))
		last.data, offset, data = append(last.data, data[:count]...), offset+int64(count), data[count:]
	}
}

func (b *sendBuffer) getLastChunk() *sendChunk { return b.chunks.getItem(b.chunks.end - 1) }

// shareData is copyData that may retain data.
func (b *sendBuffer) shareData(offset int64, data []byte, now time.Duration) {
	if len(data) < minSharedBytes {
		b.copyData(offset, data)
	} else {
		b.chunks.pushItem(sendChunk{start: offset, data: data, isShared: true, sharedAt: now})
	}
}

// copyOldChunks replaces the chunks that have been shared for maxSharingDuration. It reads no byte below ackedOffset.
func (b *sendBuffer) copyOldChunks(ackedOffset int64, now time.Duration) {
	for b.firstSharedIndex = max(b.firstSharedIndex, b.chunks.first); b.firstSharedIndex < b.chunks.end; b.firstSharedIndex++ {
		chunk := b.chunks.getItem(b.firstSharedIndex)
		if !chunk.isShared {
			continue
		}
		if now-chunk.sharedAt < maxSharingDuration {
			return
		}
		start := max(chunk.start, ackedOffset)
		*chunk = sendChunk{start: start, data: bytes.Clone(chunk.data[start-chunk.start:])}
	}
}

// findChunk returns the index of the chunk that has the byte at offset.
func (b *sendBuffer) findChunk(offset int64) int64 {
	first := b.chunks.first
	if b.readIndex >= first && b.readIndex < b.chunks.end && b.chunks.getItem(b.readIndex).start <= offset {
		if first = b.readIndex; offset < b.chunks.getItem(first).getEnd() {
			return first
		}
	}
	return first + int64(sort.Search(int(b.chunks.end-first), func(distance int) bool { return b.chunks.getItem(first+int64(distance)).getEnd() > offset }))
}

// appendRange appends the bytes from start to end to destination.
func (b *sendBuffer) appendRange(destination []byte, start, end int64) []byte {
	for start < end {
		b.readIndex = b.findChunk(start)
		chunk := b.chunks.getItem(b.readIndex)
		data := chunk.data[start-chunk.start:]
		count := min(len(data), int(end-start))
		destination, start = append(destination, data[:count]...), start+int64(count)
		prefetch.LoadSlice(data[count:min(2*count, len(data))]) // The next segment's bytes arrive during this one's checksum.
	}
	return destination
}

// discardBelow frees the chunks that have no byte at or above offset.
func (b *sendBuffer) discardBelow(offset int64) {
	for b.chunks.getCount() > 0 && b.chunks.getItem(b.chunks.first).getEnd() <= offset {
		if freed := b.chunks.popItem(); freed.isPage {
			pagePool.Put((*[pageBytes]byte)(freed.data[:pageBytes]))
		}
	}
}
