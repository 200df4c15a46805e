//go:build !linux

package connect

import (
	"io"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// tryLock returns nil if a process has the lock.
func tryLock(name string) (io.Closer, error) {
	lock := flock.New(filepath.Join(os.TempDir(), name))
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, err
	}
	return lock, nil
}
