package sleep

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithDurationOrContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, cause := time.Now(), errors.New("timeout")
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Minute, cause)
		defer cancel()
		for _, step := range []struct {
			duration, expectedElapsed time.Duration
			expectedErr               error
		}{{time.Second, time.Second, nil}, {time.Hour, time.Minute, cause}, {0, time.Minute, cause}} {
			if err := For(ctx, step.duration); !errors.Is(err, step.expectedErr) || time.Since(start) != step.expectedElapsed {
				t.Fatalf("For(%s) returned %v at %s, expected %v at %s", step.duration, err, time.Since(start), step.expectedErr, step.expectedElapsed)
			}
		}
	})
}
