package edge

import (
	"errors"
	"log/slog"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file ends a stream's connection, and commits that.

// endConnection resets the connection unless it or its peer has ended, and commits that it has ended with err.
// onDetached, unless nil, follows that commit. Without it the connection may continue, here or on another gateway.
func (s *stream) endConnection(err error, onDetached func()) state {
	s.dialer, s.stop = nil, s.classifyStop(err)
	s.ticket.Close()
	s.stopRead()
	switch {
	case errors.Is(err, errProvisional):
		return s.replaceAttachment()
	case errors.Is(err, shard.ErrFenced):
		s.peer.endPeer(shard.ErrFenced)
		return nil
	case s.conn == nil, errors.Is(err, errDetached), s.conn.GetState().IsComplete, s.conn.GetState().Err != nil:
	case s.peer.isPayload():
		s.conn.Abort()
	default:
		s.resetting = s.conn
		s.conn.AbortUntilConfirmed()
	}
	// A payload's dial keeps its position until the detachment is committed, since a restart would dial again.
	if !s.peer.isPayload() {
		s.leaveQueue() // The reset of a device can take minutes.
	}
	// No successor resets a connection whose detachment is committed, so that waits until a device has confirmed the RST or counts as gone.
	return func() state {
		switch {
		case s.resetting == nil || s.resetting.IsClosed():
			s.isCalling = true
			s.commitDetachment(onDetached)
		case errors.Is(s.status.Err, shard.ErrFenced):
			s.peer.endPeer(shard.ErrFenced)
		}
		return nil
	}
}

// commitDetachment frees the stream afterwards.
func (s *stream) commitDetachment(onDetached func()) {
	s.dropConns()
	detachment := shard.Detachment{Stop: s.stop, StopDetail: custody.StopDetail{IsFINUnacked: true}}
	if s.conn != nil {
		state := s.conn.GetState()
		detachment.Delivered, detachment.Sent = state.Acked, state.Sent
		detachment.StopDetail = custody.StopDetail{IsFINUnacked: !state.IsFINAcked, IsAborted: state.IsAbortedAfterFIN}
	} else if s.info.IsEstablished && !s.info.AwaitsAcceptance {
		detachment.Sent = s.attachment.PeekStatus().ReadLimit
	}
	s.isDetaching = true
	s.attachment.Detach(detachment, func(err error) {
		s.attachment.Close()
		if s.freeStream(); err != nil {
			slog.Debug("cannot detach", "stream", s.id, "error", err)
		} else if onDetached != nil {
			onDetached()
		}
	})
}

// abandonStream follows the end of the peer. It sends nothing, and commits only the end of a revoked device's connection.
func (s *stream) abandonStream() {
	if s.pump != nil {
		s.pump.stopPump()
	}
	switch cause := s.peer.endCause; {
	case s.attachment == nil, s.isDetaching, s.info.IsDetached:
	case errors.Is(cause, shard.ErrRevoked) && (s.conn != nil || s.order != nil || s.info.IsEstablished):
		if s.stop == custody.StopNone {
			s.stop = classifyEnd(cause)
		}
		s.commitDetachment(nil)
	default:
		s.offerToOwner()
	}
	s.freeStream()
}

// classifyStop reports a client that has vanished after its FIN as one that has reset its connection. No RST can
// follow that FIN to the payload, so only the limit on an abandoned reply stops it.
func (s *stream) classifyStop(err error) custody.Stop {
	if errors.Is(err, tcp.ErrTimeout) && s.status.IsFINSaved && !s.peer.isPayload() && !s.id.IsFromSpace() {
		return custody.StopReset
	}
	return classifyEnd(err)
}

func classifyEnd(err error) custody.Stop {
	switch {
	case err == nil:
		return custody.StopComplete
	case errors.Is(err, shard.ErrCut), errors.Is(err, shard.ErrFreed):
		return custody.StopCut
	case errors.Is(err, tcp.ErrRefused):
		return custody.StopRefused
	case errors.Is(err, tcp.ErrReset), errors.Is(err, shard.ErrRevoked):
		return custody.StopReset
	case errors.Is(err, shard.ErrForbidden):
		return custody.StopForbidden
	default:
		return custody.StopUnreachable
	}
}
