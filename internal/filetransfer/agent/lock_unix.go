//go:build unix

package agent

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// lockPartialDirectory takes a shared lock of partialDirectory, and first calls cleanUp unless another agent holds one.
// On a file system without locks, it always calls cleanUp.
func lockPartialDirectory(root *os.Root, cleanUp func()) (unlock func()) {
	directory, err := root.Open(partialDirectory)
	if err != nil {
		return func() {}
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
		cleanUp()
	}
	for { // The shared lock waits only for the cleanUp of another agent.
		if err := unix.Flock(int(directory.Fd()), unix.LOCK_SH); !errors.Is(err, unix.EINTR) {
			return func() { _ = directory.Close() }
		}
	}
}
