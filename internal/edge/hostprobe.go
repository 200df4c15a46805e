package edge

import (
	"context"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
)

// This file lets a recovered handshake overtake a silent port, although an earlier process may have used it and it cannot be redialled.

// waitForRebuildTurn returns false after dialorder.ProbeInterval, or once the peer has ended.
func (s *stream) waitForRebuildTurn() (isTurn bool) {
	ctx, cancel := context.WithTimeout(s.peer.ctx, dialorder.ProbeInterval)
	defer cancel()
	s.order.waitUntil(ctx, func() bool {
		isTurn = s.order.startCompletion()
		return isTurn
	})
	return isTurn && s.peer.ctx.Err() == nil
}

// probeHost sends a probe to the stream's server.
func (s *stream) probeHost() {
	spec, sentAt := s.attachment.GetInfo().Spec, time.Now()
	ctx, cancel := context.WithTimeout(s.peer.ctx, probeTimeout)
	defer cancel()
	target := dialorder.Target{Source: spec.DeviceAddress.Addr(), Port: spec.PayloadAddress.Port()}
	if isAnswered, _ := s.peer.startProbe(target).waitForAnswer(ctx); isAnswered {
		s.order.recordHostAnswer(sentAt)
	}
}
