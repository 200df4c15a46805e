package edge

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialpace"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// stream joins a custody stream to a TCP connection.
type stream struct {
	peer       *peer
	attachment shard.Attachment
	conn       *tcp.Conn
	// tasks has the goroutines that the pump has started.
	tasks sync.WaitGroup
	// order is nil unless the peer has yet to accept the connection.
	order *queuedDial
	// ticket is nil unless this edge dialled, or has rebuilt what may be an SSH login. commitDuration is that of the latest commit of its handshake, or 0 before the first.
	ticket         *dialpace.Ticket
	commitDuration time.Duration
	// login is nil unless the connection may be an SSH session with a payload.
	login *savedLogin
	// isHalfOpenReset says that the latest answer to a SYN was reset, and must not be committed.
	isHalfOpenReset bool
	// firstBytes, if not empty, is the start of the stream, which has yet to be written to conn.
	firstBytes []byte
	// startOffset is the offset of the first byte that the pump writes to conn.
	startOffset uint64
	// isProvisional says that the attachment preceded the claim, so it fences no other gateway.
	isProvisional bool
}

func (p *peer) newStream(attachment shard.Attachment, epoch uint64, order *queuedDial) *stream {
	return &stream{peer: p, attachment: attachment, order: order, isProvisional: epoch == 0 && !p.isPayload()}
}

func (s *stream) freeAttachment() {
	s.attachment.Close()
	s.peer.freeStream(s.attachment.GetInfo().ID)
}

// serveConnection starts moving bytes. If err is not nil, it is the reason why the connection could not be made.
func (s *stream) serveConnection(err error) {
	if err == nil {
		s.startPump()
	} else if !errors.Is(err, errSuspended) {
		s.endConnection(err)
	}
}

// endConnection commits that the connection has ended with err. It returns false if the connection may continue, here or on another gateway.
func (s *stream) endConnection(err error) (isDetached bool) {
	s.ticket.Close()
	if errors.Is(err, errProvisional) {
		s.replaceAttachment()
		return false
	}
	defer s.freeAttachment()
	if errors.Is(err, shard.ErrFenced) {
		s.peer.cancel(err)
	}
	defer s.order.leaveQueue() // Until the detachment is committed, a restart would dial again.
	if !s.peer.isPayload() {
		s.order.leaveQueue() // The reset of a device can take minutes.
	}
	if s.conn != nil && !errors.Is(err, errDetached) {
		s.resetConnection()
	}
	cause := context.Cause(s.peer.ctx)
	detachment := shard.Detachment{Stop: classifyEnd(err), StopDetail: custody.StopDetail{IsFINUnacked: true}}
	if s.conn != nil {
		s.conn.Drop()
		s.tasks.Wait()
		state := s.conn.PeekState()
		detachment.Delivered, detachment.Sent = state.Acked, state.Sent
		detachment.StopDetail = custody.StopDetail{IsFINUnacked: !state.IsFINAcked, IsAborted: state.IsAbortedAfterFIN}
	} else if status, _ := s.attachment.GetStatus(); s.attachment.GetInfo().IsEstablished && !s.attachment.GetInfo().AwaitsAcceptance {
		detachment.Sent = status.ReadLimit
	}
	ctx := s.peer.ctx
	if errors.Is(cause, shard.ErrRevoked) {
		ctx = s.peer.edge.ctx
	} else if cause != nil {
		s.offerToOwner()
		return false
	}
	if err = s.attachment.Detach(ctx, detachment); err != nil {
		slog.Debug("cannot detach", "stream", s.attachment.GetInfo().ID, "error", err)
	}
	return err == nil
}

// resetConnection sends a RST unless the connection or its peer has ended. On a gateway it returns only once the
// client has confirmed the RST or counts as gone, because no successor resets a connection whose detachment is committed.
func (s *stream) resetConnection() {
	switch state := s.conn.PeekState(); {
	case s.peer.ctx.Err() != nil, state.IsComplete, state.Err != nil:
	case s.peer.edge.policy.awaitsResetConfirmation:
		defer s.watchForFence()()
		s.conn.AbortAndWait(s.peer.ctx)
	default:
		s.conn.Abort()
	}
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
