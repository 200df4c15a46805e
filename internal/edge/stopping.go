package edge

import (
	"context"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const completionPollInterval = 5 * time.Millisecond

// StopDialling lets no further handshake complete, so that Close interrupts none.
// It returns once those past their last ACK have left their queues, or ctx has ended.
func (e *Edge) StopDialling(ctx context.Context) {
	e.isStopping.Store(true)
	for e.completingCount.Load() > 0 {
		if sleep.For(ctx, completionPollInterval) != nil {
			return
		}
	}
}

// startCompletion reports whether the last ACK may be sent, and counts the dial until it leaves its queue. The caller holds the queue's mutex.
func (s *stream) startCompletion() bool {
	edge, order := s.peer.edge, s.order
	edge.completingCount.Add(1)
	isStarted := !edge.isStopping.Load() && s.ticket.StartCompletion()
	if isStarted && order.completingCount == nil {
		order.completingCount = &edge.completingCount
	} else {
		edge.completingCount.Add(-1)
	}
	return isStarted
}
