package inbox

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// slowSource ends a copy one second after its cancellation.
type slowSource struct {
	Source
	hasEndedCopy atomic.Bool
}

func (s *slowSource) CopyStream(ctx context.Context, _ Stream, _ io.Writer) error {
	<-ctx.Done()
	time.Sleep(time.Second)
	s.hasEndedCopy.Store(true)
	return ctx.Err()
}

func TestFailedMoveWaitsForItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &slowSource{}
		mover := &PartMover{Inbox: source, Store: &memoryPartStore{createErr: io.ErrShortWrite}}
		if err := mover.MovePart(t.Context(), Stream{}); err == nil || !source.hasEndedCopy.Load() {
			t.Errorf("MovePart returned %v with hasEndedCopy %t, expected an error after the copy", err, source.hasEndedCopy.Load())
		}
	})
}
