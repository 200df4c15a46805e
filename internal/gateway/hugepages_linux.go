package gateway

import (
	"math"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	maxHugeHeapBytes = min(4<<30, math.MaxInt/4)
	// The runtime clears an allocation if any part of it has been used before. That then concerns only one piece.
	heapPieceBytes = 16 << 20
)

// requestHugePages has the kernel back the first part of the heap with transparent huge pages, which most distributions
// give only on request. A gateway's accesses are scattered over many streams, and each misses the TLB. See journal/gateway-cpu.md.
// The runtime has no setting for this. So the heap grows once, without a page being touched, and keeps the advice when it is reused.
func requestHugePages(memoryLimitBytes int64) {
	byteCount := int(min(memoryLimitBytes/2, maxHugeHeapBytes))
	// The runtime would end the process if a host without overcommit refused the mapping.
	probe, err := unix.Mmap(-1, 0, 2*byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	pieces := make([][]byte, byteCount/heapPieceBytes)
	for index := range pieces {
		pieces[index] = make([]byte, heapPieceBytes)
		_ = unix.Madvise(pieces[index], unix.MADV_HUGEPAGE) // A kernel without huge pages refuses it.
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
