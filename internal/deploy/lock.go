package deploy

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const (
	lockFile       = ".lock"
	lockRetryDelay = 100 * time.Millisecond
)

// Lock excludes other commands until Unlock or the end of the process, and reads the directory again, since they may have changed it.
// A command must hold it from before its first change until after its last write. onWait runs if another process holds it.
func (d *Directory) Lock(ctx context.Context, onWait func()) error {
	lock := flock.New(filepath.Join(d.path, lockFile))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		onWait()
		_, err = lock.TryLockContext(ctx, lockRetryDelay)
	}
	if err != nil {
		return fmt.Errorf("lock the deployment directory: %w", err)
	}
	current, err := OpenDirectory(d.path)
	if err != nil {
		return errors.Join(err, lock.Unlock())
	}
	current.ClockOffset, current.lock = d.ClockOffset, lock
	*d = *current
	return nil
}

// Unlock must follow Lock, and may be repeated.
func (d *Directory) Unlock() error { return d.lock.Unlock() }
