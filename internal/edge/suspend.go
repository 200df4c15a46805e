package edge

import (
	"context"
	"errors"
	"time"
)

// This file frees the goroutines of an idle stream. Most streams wait for a pass, and
// three goroutine stacks are several times the rest of their state: see journal/open-streams.md.

// A stream is suspended after a whole idleCheckInterval without a change.
const idleCheckInterval = 150 * time.Millisecond

var errSuspended = errors.New("the stream is suspended")

// suspendDelivery ends deliverBytes and returns true, if that is waiting for more bytes.
func (s *stream) suspendDelivery() bool {
	select {
	case s.suspendRequests <- struct{}{}:
		return true
	default:
		return false
	}
}

// resumeAfterChange waits for the cancelled pumps. It has serveConnection called again
// once either channel is closed, the peer sends bytes, or the peer ends.
func (s *stream) resumeAfterChange(statusChanged, stateChanged <-chan struct{}) {
	s.pumps.Wait()
	stopFunctions := make(chan func() bool, 1)
	resume := s.peer.workers.reserveTask(func() {
		(<-stopFunctions)()
		s.serveConnection(context.Cause(s.peer.ctx))
	})
	s.attachment.AfterChange(statusChanged, resume)
	s.conn.AfterChange(stateChanged, resume)
	// This is last, so that no registration above can replace one of a later suspension.
	stopFunctions <- context.AfterFunc(s.peer.ctx, resume)
}
