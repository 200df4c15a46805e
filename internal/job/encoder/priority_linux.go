package encoder

import (
	"fmt"
	"os"
	"syscall"
)

const lowestPriority = 19

// A priority belongs to a thread, and only that of a process group reaches them all.
func buildProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// lowerPriority also makes the worker the first process that the kernel ends when memory runs out.
func lowerPriority(pid int) error {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0) // A container may have a read-only /proc.
	return syscall.Setpriority(syscall.PRIO_PGRP, pid, lowestPriority)
}
