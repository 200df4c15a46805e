package tcp

import "math/bits"

const (
	minChunkShift, maxChunkShift = 7, 17
	// maxChunkBytes is the size at which a buffer of received bytes stops growing. It exceeds any segment.
	maxChunkBytes = 1 << maxChunkShift
	// maxFreeChunkBytes bounds the unused buffers of one size.
	maxFreeChunkBytes = 2 * maxChunkBytes
)

// chunkPool reuses the buffers of received bytes, whose capacities are powers of two. The zero value is empty.
type chunkPool struct {
	free [maxChunkShift + 1][][]byte
}

// takeChunk returns an empty buffer with room for byteCount bytes, up to maxChunkBytes.
func (p *chunkPool) takeChunk(byteCount int) (chunk []byte) {
	shift := min(max(bits.Len(uint(byteCount-1)), minChunkShift), maxChunkShift)
	free := p.free[shift]
	if len(free) == 0 {
		return make([]byte, 0, 1<<shift)
	}
	last := len(free) - 1
	chunk, free[last], p.free[shift] = free[last], nil, free[:last]
	return chunk
}

// freeChunk ignores a buffer of any capacity that takeChunk does not return.
func (p *chunkPool) freeChunk(chunk []byte) {
	shift := bits.TrailingZeros(uint(cap(chunk)))
	if minChunkShift <= shift && shift <= maxChunkShift && cap(chunk) == 1<<shift && len(p.free[shift])<<shift < maxFreeChunkBytes {
		p.free[shift] = append(p.free[shift], chunk[:0])
	}
}

// appendData is append for a chunk, which may be nil. A new buffer has room for expectedBytes more, which include data.
func (p *chunkPool) appendData(chunk, data []byte, expectedBytes int) []byte {
	if cap(chunk)-len(chunk) < len(data) {
		larger := append(p.takeChunk(len(chunk)+expectedBytes), chunk...)
		p.freeChunk(chunk)
		chunk = larger
	}
	return append(chunk, data...)
}
