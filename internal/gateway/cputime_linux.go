package gateway

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCPUTime returns the user and system time of all threads of the process.
func readCPUTime() time.Duration {
	var value unix.Timespec
	// An ordinary system call would wake the runtime's monitor thread. This one fails only for an unknown clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&value)), 0)
	return time.Duration(value.Nano())
}
