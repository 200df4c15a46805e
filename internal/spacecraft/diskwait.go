package spacecraft

import (
	"context"
	"fmt"
	"log/slog"
	"time"
)

// A start repeats failed reads of both copies of a record for diskWaitTimeout. It then rolls the log back, because no operator can repair the disk.
const diskWaitTimeout, diskRetryInterval = 10 * time.Minute, 2 * time.Second

// buildDiskWait returns a CoreConfig.WaitForDisk that fails when ctx ends.
func buildDiskWait(ctx context.Context, logger *slog.Logger) func(cause error) (bool, error) {
	var deadline time.Time
	return func(cause error) (bool, error) {
		if deadline.IsZero() {
			deadline = time.Now().Add(diskWaitTimeout)
			logger.Error("waiting for the disk, which fails reads of the log or access to counter_file", "timeout", diskWaitTimeout, "error", cause)
		} else if time.Now().After(deadline) {
			return false, nil
		}
		select {
		case <-ctx.Done():
			return false, fmt.Errorf("wait for the disk: %w", ctx.Err()) // An error that wraps cause would have the log erased.
		case <-time.After(diskRetryInterval):
			return true, nil
		}
	}
}
