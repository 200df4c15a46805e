package agent

import "syscall"

// getOpenFileLimit returns RLIMIT_NOFILE, or 0 if it is unknown.
func getOpenFileLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return limit.Cur
}
