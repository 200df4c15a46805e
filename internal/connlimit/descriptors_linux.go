package connlimit

import (
	"math"
	"syscall"
)

func readDescriptorLimit() uint64 {
	limit := syscall.Rlimit{Cur: math.MaxUint64}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // A failure leaves limit unchanged.
	return limit.Cur
}
