package tcp

import (
	"math/bits"
)

const (
	// minBufferBytes is available to each direction of a connection even when
	// the budget is exhausted, so that stalled connections cannot block others.
	minBufferBytes = 32 << 10
	maxBufferBytes = 8 << 20
	// freeShareDivisor limits one direction of a connection to this fraction of the free budget.
	freeShareDivisor = 8
)

// memoryBudget shares buffer space by dynamic thresholds (Choudhury and Hahne,
// 1998). It counts bytes held, not windows advertised, so idle connections use none.
type memoryBudget struct {
	limitBytes int64
	usedBytes  int64
}

// getBufferLimit returns what one direction of a connection may hold. It is a
// power of two, because senders do not count duplicate ACKs whose windows differ.
func (b *memoryBudget) getBufferLimit() int64 {
	share := (b.limitBytes - b.usedBytes) / freeShareDivisor
	return 1 << (bits.Len64(uint64(min(max(share, minBufferBytes), maxBufferBytes))) - 1)
}

func (b *memoryBudget) isExhausted() bool {
	return b.usedBytes >= b.limitBytes
}
