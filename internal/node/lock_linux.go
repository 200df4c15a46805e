package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// lockTimeout covers the exit of a predecessor that was just killed.
const lockTimeout = 2 * time.Second

// LockDirectory creates a directory if necessary, and locks it until Close or process exit.
func LockDirectory(path string) (io.Closer, error) {
	if err := vfs.CreateDirectories(path); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(10 * time.Millisecond) {
		switch err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
		case err == nil:
			return directory, nil
		case !errors.Is(err, syscall.EWOULDBLOCK):
			directory.Close()
			return nil, fmt.Errorf("lock %s: %w", path, err)
		case time.Now().After(deadline):
			directory.Close()
			return nil, fmt.Errorf("%s %w", path, ErrDirectoryInUse)
		}
	}
}
