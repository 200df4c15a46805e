package edge

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/edge/tcpsplice"
	"passvpn/internal/shard"
)

// stream joins a custody stream to a TCP connection.
type stream struct {
	peer       *peer
	attachment shard.Attachment
	conn       *tcpsplice.Conn
	pumps      sync.WaitGroup
	// order is nil unless the peer has yet to accept the connection.
	order *queuedDial
	// firstBytes, if not empty, is the start of the stream, which has yet to be written to conn.
	firstBytes []byte
	// startOffset is the offset of the first byte that the next deliverBytes writes to conn.
	startOffset uint64
	// suspendRequests is unbuffered, and deliverBytes receives from it only while it has nothing to write.
	suspendRequests chan struct{}
	// isFINQueued keeps a resumed stream from proposing its FIN again, which would add load whenever commits are slow.
	isFINQueued bool
	// isProvisional says that the attachment preceded the claim, so it fences no other gateway.
	isProvisional bool
}

func (p *peer) newStream(attachment shard.Attachment, epoch uint64, order *queuedDial) *stream {
	return &stream{peer: p, attachment: attachment, order: order, isProvisional: epoch == 0 && !p.isPayload()}
}

func (s *stream) releaseAttachment() {
	s.attachment.Close()
	s.peer.releaseStream(s.attachment.GetInfo().ID)
}

// rebuildInTurn waits for earlier dials if the rebuild may complete a handshake.
func (s *stream) rebuildInTurn() error {
	if s.order == nil || !s.order.isRecovered {
		s.order.leaveQueue()
		return s.rebuildConnection()
	}
	if !s.order.waitUntil(s.peer.ctx, s.order.startCompletion) {
		return context.Cause(s.peer.ctx)
	}
	err := s.rebuildConnection()
	s.order.setConn(s.conn)
	return err
}

// rebuildConnection sets s.conn, or resets a connection that was refused or is now forbidden.
func (s *stream) rebuildConnection() error {
	record, err := tcpsplice.DecodeRecord(s.attachment.GetInfo().Connection)
	if err != nil {
		return err
	}
	status, _ := s.attachment.GetStatus()
	stack, isRefused := s.peer.network.stack, s.attachment.GetInfo().IsRefused
	progress := tcpsplice.Progress{
		Saved: status.Saved, IsFINSaved: status.IsFINSaved, Credit: status.Credit, Delivered: status.Delivered, Sent: status.ReadLimit,
	}
	if isRefused || !s.peer.edge.policy.isAllowed(s.peer.address, record.Flow.Local.Addr()) {
		if s.peer.edge.policy.awaitsResetConfirmation {
			s.order.leaveQueue()
			defer s.watchForFence()()
			_ = stack.Reset(s.peer.ctx, record, progress, isRefused) // If the flow is in use, the peer has replaced this connection.
		}
		if isRefused {
			return tcpsplice.ErrReset
		}
		return shard.ErrForbidden
	}
	s.startOffset = status.Delivered
	s.conn, err = stack.Rebuild(record, progress)
	if err == nil {
		s.peer.edge.incrementCounter(rebuiltConnections)
	}
	return err
}

// serveConnection moves bytes until the connection ends, and commits how it ended.
// If err is not nil, it is the reason why the connection could not be made. It returns early
// if the stream is suspended, and then continues on another goroutine.
func (s *stream) serveConnection(err error) {
	if err == nil {
		err = s.runPumps()
	}
	if errors.Is(err, errSuspended) {
		return
	}
	if errors.Is(err, errProvisional) {
		s.replaceAttachment()
		return
	}
	defer s.releaseAttachment()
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
	detachment := shard.Detachment{Stop: classifyEnd(err)}
	if s.conn != nil {
		s.conn.Drop()
		s.pumps.Wait()
		state, _ := s.conn.GetState()
		detachment.Delivered, detachment.Sent = state.Acked, state.Sent
	} else if status, _ := s.attachment.GetStatus(); s.attachment.GetInfo().IsEstablished {
		detachment.Sent = status.ReadLimit
	}
	ctx := s.peer.ctx
	if errors.Is(cause, shard.ErrRevoked) {
		ctx = s.peer.edge.ctx
	} else if cause != nil {
		s.offerToOwner()
		return
	}
	if err := s.attachment.Detach(ctx, detachment); err != nil {
		slog.Debug("cannot detach", "stream", s.attachment.GetInfo().ID, "error", err)
	}
}

// resetConnection sends a RST unless the connection or its peer has ended. On a gateway it returns only once the
// client has confirmed the RST or counts as gone, because no successor resets a connection whose detachment is committed.
func (s *stream) resetConnection() {
	switch state, _ := s.conn.GetState(); {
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
	case errors.Is(err, shard.ErrCut), errors.Is(err, shard.ErrReleased):
		return custody.StopCut
	case errors.Is(err, tcpsplice.ErrRefused):
		return custody.StopRefused
	case errors.Is(err, tcpsplice.ErrReset), errors.Is(err, shard.ErrRevoked):
		return custody.StopReset
	case errors.Is(err, shard.ErrForbidden):
		return custody.StopForbidden
	default:
		return custody.StopUnreachable
	}
}

// saveBytes passes the peer's bytes to custody until the connection or ctx ends. The TCP window limits them to the credit.
func (s *stream) saveBytes(ctx context.Context) {
	if status, _ := s.attachment.GetStatus(); status.IsFINSaved || s.isFINQueued {
		return
	}
	for {
		offset, data, err := s.conn.Read(ctx)
		if errors.Is(err, io.EOF) {
			s.isFINQueued = true
			s.attachment.CloseWrite(offset)
		}
		if err != nil {
			return
		}
		s.attachment.Write(offset, data)
	}
}

// runPumps starts both directions, and relays acknowledgements between custody
// and TCP. It returns nil once everything that will ever be readable was delivered.
func (s *stream) runPumps() error {
	savingContext, stopSaving := context.WithCancel(s.peer.ctx)
	deliveryContext, stopDelivery := context.WithCancel(s.peer.ctx)
	defer stopDelivery()
	s.suspendRequests = make(chan struct{})
	readFailed := make(chan error, 1)
	s.pumps.Go(func() {
		defer stopSaving()
		s.saveBytes(savingContext)
	})
	s.pumps.Go(func() {
		if err := s.deliverBytes(deliveryContext); errors.Is(err, errCustodyRead) {
			readFailed <- s.verifyAttachment(deliveryContext)
		}
	})
	cut := cutTimer{policy: &s.peer.edge.policy}
	var reported tcpsplice.State
	var claimed <-chan struct{}
	if s.isProvisional {
		claimed = s.peer.claimed
	}
	for idleChecks, changeCount := time.Tick(idleCheckInterval), 0; ; changeCount++ {
		status, statusChanged := s.attachment.GetStatus()
		if errors.Is(status.Err, shard.ErrFenced) {
			return status.Err
		}
		s.conn.Commit(status.Saved, status.IsFINSaved, status.Credit)
		state, stateChanged := s.conn.GetState()
		s.leaveQueueIfAccepted(&status, state)
		if state.Acked != reported.Acked || state.IsFINAcked != reported.IsFINAcked {
			s.attachment.MarkDelivered(state.Acked, state.IsFINAcked)
			reported = state
		}
		if state.IsComplete || state.Err != nil || status.Err != nil {
			return errors.Join(state.Err, status.Err)
		}
		if status.IsReadCut = status.IsReadCut || readFailed == nil; status.IsReadCut {
			stopDelivery()
		}
		var resetDue <-chan time.Time
		deadline, cause := cut.computeDeadline(time.Now(), &status, state)
		if !deadline.IsZero() {
			resetDue = time.After(time.Until(deadline))
		}
		select {
		case <-statusChanged:
		case <-stateChanged:
		case err := <-readFailed:
			if readFailed = nil; err != nil {
				return err
			}
		case <-claimed:
			return errProvisional
		case <-idleChecks:
			if changeCount == 0 && !s.isProvisional && resetDue == nil && state.Acked == status.Readable && s.suspendDelivery() {
				stopSaving()
				s.resumeAfterChange(statusChanged, stateChanged)
				return errSuspended
			}
			changeCount = -1
		case <-resetDue:
			return cause
		case <-s.peer.ctx.Done():
			return context.Cause(s.peer.ctx)
		}
	}
}
