// Package bytepool reuses large byte slices, which the runtime would otherwise clear, collect and fault in again.
//
// A slice returns to the pool only when all users have released it. One that is never released is left to the
// garbage collector, so a user that cannot prove that it has no reference left does nothing.
package bytepool

import (
	"strings"
	"sync"
	"testing"
	"unsafe"
)

const (
	// The capacity of a pooled slice is a multiple of pageBytes, from minBytes to maxBytes.
	pageBytes          = 8 << 10
	minBytes, maxBytes = 32 << 10, 320 << 10
	poisonByte         = 0xDB
)

// IsPoisoning has each released slice filled with poisonByte. Only a benchmark changes it.
var IsPoisoning = testing.Testing()

// pools is indexed by the capacity in pages.
var pools [maxBytes/pageBytes + 1]sync.Pool

// AllocateBytes returns a slice of byteCount bytes with arbitrary content, which may be another customer's. The caller must overwrite all of it.
func AllocateBytes(byteCount int) []byte {
	if byteCount < minBytes || byteCount > maxBytes {
		return AllocateUncleared(byteCount)
	}
	pageCount := (byteCount + pageBytes - 1) / pageBytes
	if reused, exists := pools[pageCount].Get().(*Shared); exists {
		return reused.data[:byteCount]
	}
	return AllocateUncleared(pageCount * pageBytes)[:byteCount]
}

// AllocateUncleared is AllocateBytes for a slice that nobody will release. Unlike make, it does not write the memory.
func AllocateUncleared(byteCount int) []byte {
	if byteCount == 0 {
		return []byte{}
	}
	// No other function of the standard library returns such memory.
	var builder strings.Builder
	builder.Grow(byteCount)
	builder.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(builder.String()), byteCount)
}

// Shared counts the users of a slice. It is not safe for concurrent use. The methods of a nil Shared do nothing.
type Shared struct {
	data      []byte
	userCount int
}

// NewShared takes ownership of data up to its capacity. The caller is the first user.
func NewShared(data []byte) *Shared { return &Shared{data, 1} }

// CountBytes returns the memory that the slice takes.
func (s *Shared) CountBytes() int {
	if s == nil {
		return 0
	}
	return cap(s.data)
}

// AddUser returns s, on which the new user may call Release once.
func (s *Shared) AddUser() *Shared {
	if s != nil {
		s.changeUserCount(1)
	}
	return s
}

// Release says that one user will not access the slice again.
func (s *Shared) Release() {
	if s == nil || s.changeUserCount(-1) > 0 {
		return
	}
	if IsPoisoning && len(s.data) > 0 {
		s.data[0] = poisonByte
		for count := 1; count < len(s.data); count *= 2 {
			copy(s.data[count:], s.data[:count])
		}
	}
	if capacity := cap(s.data); capacity >= minBytes && capacity <= maxBytes {
		pools[capacity/pageBytes].Put(s)
	}
}

func (s *Shared) changeUserCount(difference int) int {
	if s.userCount == 0 {
		panic("bytepool: the slice was used after its last Release")
	}
	s.userCount += difference
	return s.userCount
}
