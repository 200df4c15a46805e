package protocol

import (
	"context"
	"time"
)

// SleepFor returns the error of ctx if it ends before duration has passed.
func SleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
