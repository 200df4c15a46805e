package gateway

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestReleasedMemoryIsNotCollapsed(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	address := uintptr(unsafe.Pointer(&memory[0]))
	if !isMostlyResident(address) {
		t.Error("written memory counts as released")
	}
	if err := unix.Madvise(memory[:hugePageBytes/4], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	if isMostlyResident(address) {
		t.Error("memory of which a quarter is released counts as resident")
	}
}
