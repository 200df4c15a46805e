package edge

import (
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file attaches to an existing stream, and rebuilds its connection.

// attachStream serves a reserved stream. It dials only if s.order is not nil. onCommit, unless nil, follows the result of the commit.
func (s *stream) attachStream(onCommit func()) { s.commitAttachment(nil, onCommit) }

// commitAttachment appends the stream to leftQueue, unless that is nil, once it has succeeded.
func (s *stream) commitAttachment(leftQueue *dialQueue, onCommit func()) {
	p, epoch := s.peer, s.peer.epoch
	p.edge.service.Attach(s.id, epoch, func(attachment shard.EdgeAttachment, err error) {
		switch {
		case s.isEnded && err == nil:
			attachment.CloseUnclaimed()
		case s.isEnded:
		case errors.Is(err, shard.ErrUnavailable):
			if s.order != nil && !p.isPayload() { // One unavailable shard must not delay a device's streams on others.
				leftQueue = s.order.queue
				s.leaveQueue()
			}
			p.RunAfter(p.timing.RetryInterval, func() { s.commitAttachment(leftQueue, onCommit) })
			return
		case errors.Is(err, shard.ErrFenced):
			p.endPeer(err)
		case err != nil:
			s.freeStream()
		default:
			if p.startHandshake(); leftQueue != nil {
				leftQueue.appendDial(s)
			}
			s.setAttachment(attachment, epoch, s.serveAttachment)
		}
		if onCommit != nil {
			onCommit()
		}
	})
}

func (s *stream) serveAttachment() state {
	switch {
	case s.info.IsDetached, !s.info.IsEstablished && s.order == nil:
		return s.freeStream()
	case !s.info.IsEstablished || s.info.AwaitsAcceptance:
		return s.startDialer()
	case s.order != nil && s.order.isRecovered:
		return s.rebuildInTurn()
	}
	s.leaveQueue()
	return s.serveConnection(s.rebuildConnection())
}

// rebuildInTurn waits for earlier dials, because the rebuild may complete a handshake. An earlier process may have
// used that, so it cannot be dialled again. A probe of its server then lets it overtake a silent port.
func (s *stream) rebuildInTurn() state {
	probeAt := s.now.Add(dialorder.ProbeInterval)
	return func() state {
		switch {
		case s.order.queue.StartCompletion(&s.order.Dial, s.now):
			return s.serveConnection(s.rebuildConnection())
		case !s.hasReached(probeAt):
			return nil
		case s.peer.isPayload() && s.order.queue.NeedsHostProbe(&s.order.Dial):
			return s.startCall(s.probeHost, s.rebuildInTurn)
		}
		return s.rebuildInTurn
	}
}

func (s *stream) probeHost(done func(error)) {
	sentAt, target := s.now, dialorder.Target{Source: s.info.Spec.DeviceAddress.Addr(), Port: s.info.Spec.PayloadAddress.Port()}
	s.peer.runProbe(target, func(isAnswered, _ bool) {
		if isAnswered {
			s.order.queue.recordHostAnswer(&s.order.Dial, sentAt, s.peer.edge.getTime())
		}
		done(nil)
	})
}

// rebuildConnection sets s.conn, or starts to reset a connection that was refused or is now forbidden.
func (s *stream) rebuildConnection() error {
	record, err := tcp.DecodeRecord(s.info.Connection)
	if err != nil {
		return err
	}
	p, status := s.peer, &s.status
	progress := tcp.Progress{Saved: status.Saved, IsFINSaved: status.IsFINSaved, Credit: status.Credit, Delivered: status.Delivered}
	if !s.info.AwaitsAcceptance {
		progress.Sent, progress.IsFINSent = status.ReadLimit, status.ReadEnd == custody.EndFIN
	}
	if s.info.IsRefused || s.isDenied || !p.edge.side.isAllowed(p.address, record.Flow.Local.Addr()) {
		if !p.isPayload() {
			// If the flow is in use, the peer has replaced this connection.
			if s.resetting, err = p.network.stack.Reset(record, progress, s.info.IsRefused); err == nil {
				s.resetting.SetObserver(s)
			}
		}
		if s.info.IsRefused {
			return tcp.ErrReset
		}
		return shard.ErrForbidden
	}
	s.startOffset = status.Delivered
	if err = s.setConn(p.network.stack.Rebuild(record, progress)); err == nil {
		p.edge.counters[rebuiltConnections]++
	}
	return err
}
