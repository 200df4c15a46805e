package gateway

import (
	"bytes"
	"context"
	"os"
	"runtime/metrics"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	hugePageBytes = 2 << 20
	// A heap is collapsed whenever it has grown by collapseStepBytes. A smaller one misses the TLB too rarely to repay that.
	collapseStepBytes    = 512 << 20
	heapSizePollInterval = 5 * time.Second
	// After each page, collapsing pauses this many times as long as the page took.
	collapsePauseFactor = 3
)

// collapseHeap moves a large heap into huge pages until ctx ends, because each access to an idle stream otherwise misses the TLB.
// Requesting them for page faults instead would stall the loops while the heap grows. See journal/gateway-cpu.md.
func collapseHeap(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for collapsedBytes := uint64(0); sleep.For(ctx, heapSizePollInterval) == nil; {
		metrics.Read(samples)
		residentBytes := samples[0].Value.Uint64() - samples[1].Value.Uint64()
		if collapsedBytes = min(collapsedBytes, residentBytes); residentBytes >= collapsedBytes+collapseStepBytes {
			collapsedBytes = residentBytes
			collapseAnonymousMemory(ctx)
		}
	}
}

// collapseAnonymousMemory ignores errors: a page that the kernel cannot collapse works as before.
func collapseAnonymousMemory(ctx context.Context) {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if mapping.Inode != 0 || !mapping.Perms.Write {
			continue
		}
		for address := (mapping.StartAddr + hugePageBytes - 1) &^ (hugePageBytes - 1); address+hugePageBytes <= mapping.EndAddr && ctx.Err() == nil; address += hugePageBytes {
			if startedAt := time.Now(); isMostlyResident(address) {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE)
				time.Sleep(collapsePauseFactor * time.Since(startedAt))
			}
		}
	}
}

// isMostlyResident examines the huge page at address. Collapsing any other would take back memory that the runtime has released.
func isMostlyResident(address uintptr) bool {
	const maxAbsentShare = 32
	residency := make([]byte, hugePageBytes/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePageBytes, uintptr(unsafe.Pointer(&residency[0])))
	return errno == 0 && bytes.Count(residency, []byte{0}) <= len(residency)/maxAbsentShare
}
