//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadLines prefetches each cache line that has one of byteCount bytes at address.
//
//go:noescape
func loadLines(address unsafe.Pointer, byteCount uintptr)
