package cluster

import (
	"errors"
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// runOnCPUs calls action with the calling thread limited to cpus, if there are any. A process that action starts inherits
// the limit. The thread must be locked to its goroutine.
func runOnCPUs(cpus []int, action func() error) error {
	if len(cpus) == 0 {
		return action()
	}
	var original, limited unix.CPUSet
	for _, cpu := range cpus {
		limited.Set(cpu)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &original), unix.SchedSetaffinity(0, &limited)); err != nil {
		return fmt.Errorf("use CPUs %v: %w", cpus, err)
	}
	return errors.Join(action(), unix.SchedSetaffinity(0, &original))
}

// LeaveCPUs moves the calling process, and the nodes that it starts later, off cpus. It does nothing if they are all that it has.
func LeaveCPUs(cpus []int) error {
	var remaining unix.CPUSet
	if err := unix.SchedGetaffinity(0, &remaining); err != nil {
		return err
	}
	for _, cpu := range cpus {
		remaining.Clear(cpu)
	}
	// A thread that starts meanwhile may inherit the earlier set, so the list is read until it has no new one.
	isMoved := map[int]bool{}
	for hasNewThread := remaining.Count() > 0; hasNewThread; {
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		hasNewThread = false
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &remaining); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			hasNewThread, isMoved[thread.PID] = hasNewThread || !isMoved[thread.PID], true
		}
	}
	return nil
}
