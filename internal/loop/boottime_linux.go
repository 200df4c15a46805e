package loop

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A suspend advances the wall clock and CLOCK_BOOTTIME but not Go's monotonic
// clock. Reading CLOCK_BOOTTIME is a system call, so it is read only when the
// wall clock has moved against the monotonic clock by more than this.
const suspendThreshold = time.Millisecond

var (
	processStart = time.Now()
	calibration  atomic.Pointer[bootCalibration]
)

type bootCalibration struct{ wallOffset, bootOffset time.Duration }

// ReadBootTime returns CLOCK_BOOTTIME: monotonic time that includes suspends.
func ReadBootTime() time.Duration {
	now := time.Now()
	elapsed := now.Sub(processStart)
	wallOffset := time.Duration(now.UnixNano()) - elapsed
	current := calibration.Load()
	if current != nil && (wallOffset-current.wallOffset).Abs() < suspendThreshold {
		return elapsed + current.bootOffset
	}
	var bootTime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &bootTime); err != nil {
		panic("read CLOCK_BOOTTIME: " + err.Error())
	}
	// A delay between the two readings can only lower the offset, so the maximum is the best estimate.
	next := &bootCalibration{wallOffset, time.Duration(bootTime.Nano()) - time.Since(processStart)}
	if current != nil {
		next.bootOffset = max(next.bootOffset, current.bootOffset)
	}
	calibration.CompareAndSwap(current, next)
	return elapsed + calibration.Load().bootOffset
}
