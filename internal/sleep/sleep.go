// Package sleep suspends a goroutine until a duration has passed or a context
// ends. It has no state. Code on a node's loop uses loop.Timer instead.
package sleep

import (
	"context"
	"time"
)

// For blocks for duration, or until ctx ends. It returns context.Cause(ctx), which is nil while ctx is live.
func For(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return context.Cause(ctx)
}
