package gateway

import (
	"time"

	"golang.org/x/sys/unix"
)

// readCPUTime returns the user and system time of all threads of the process.
func readCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) // It fails only for an unknown clock.
	return time.Duration(value.Nano())
}
