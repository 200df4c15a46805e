package edge

import (
	"context"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcpsplice"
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

// probeHost sends a SYN from an unused port to the stream's server, and resets the answer, so that no program sees a connection.
func (s *stream) probeHost() {
	info, stack := s.attachment.GetInfo(), s.peer.network.stack
	flow := tcpsplice.Flow{Local: chooseEphemeralPort(info.Spec.DeviceAddress.Addr()), Peer: info.Spec.PayloadAddress}
	probeID := fleet.StreamID{Number: info.ID.Number} // No stream has spacecraft 0.
	if _, isDeferred := s.peer.deferredFlows.Load(flow); isDeferred || !s.peer.reserveFlow(probeID, flow) {
		return
	}
	defer s.peer.freeStream(probeID)
	sentAt := time.Now()
	conn, err := stack.Dial(stack.NewDialRecord(flow), 0)
	if err != nil {
		return
	}
	defer conn.Drop()
	ctx, cancel := context.WithTimeout(s.peer.ctx, maxRedialDelay)
	defer cancel()
	if _, err := conn.WaitForHandshake(ctx); err == nil || errors.Is(err, tcpsplice.ErrRefused) {
		conn.ResetHalfOpen()
		s.order.recordHostAnswer(sentAt)
	}
}
