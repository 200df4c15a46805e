//go:build unix

package agent

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// tryLock holds the lock until file is closed. It succeeds on a file system without locks.
func tryLock(file *os.File) (isLocked bool) {
	return !errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// releaseLock precedes the closing of file, because a forked child shares the lock until its exec.
func releaseLock(file *os.File) { _ = unix.Flock(int(file.Fd()), unix.LOCK_UN) }
