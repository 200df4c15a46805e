package edge

import (
	"context"
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file attaches to an existing stream, and rebuilds its connection.

// attachStream serves a reserved stream, and takes over the reservation. It dials only if order is not nil.
func (p *peer) attachStream(id fleet.StreamID, order *queuedDial) {
	if s := p.commitAttachment(id, order); s != nil {
		s.serveAttachment()
	}
}

// commitAttachment returns nil, and frees the stream, if it fails.
func (p *peer) commitAttachment(id fleet.StreamID, order *queuedDial) *stream {
	epoch := p.epoch.Load()
	attachment, err := p.edge.service.Attach(p.ctx, id, epoch)
	// One unavailable shard must not delay a device's streams on others.
	mustRequeue := errors.Is(err, shard.ErrUnavailable) && order != nil && !p.isPayload()
	if mustRequeue {
		order.leaveQueue()
	}
	for errors.Is(err, shard.ErrUnavailable) && sleep.For(p.ctx, retryInterval) == nil {
		epoch = p.epoch.Load()
		attachment, err = p.edge.service.Attach(p.ctx, id, epoch)
	}
	if errors.Is(err, shard.ErrFenced) {
		p.cancel(err)
	}
	if err != nil {
		order.leaveQueue()
		p.freeStream(id)
		return nil
	}
	if connect := p.connect.Load(); connect != nil {
		(*connect)()
	}
	if mustRequeue {
		order = order.appendDial(id)
	}
	return p.newStream(attachment, epoch, order)
}

func (s *stream) serveAttachment() {
	switch info := s.attachment.GetInfo(); {
	case info.IsDetached, !info.IsEstablished && s.order == nil:
		s.order.leaveQueue()
		s.freeAttachment()
	case info.IsEstablished && !info.AwaitsAcceptance:
		s.serveConnection(s.rebuildInTurn())
	default:
		s.serveConnection(s.dialConnection())
	}
}

// rebuildInTurn waits for earlier dials if the rebuild may complete a handshake.
func (s *stream) rebuildInTurn() error {
	if s.order == nil || !s.order.isRecovered {
		s.order.leaveQueue()
		return s.rebuildConnection()
	}
	for !s.waitForRebuildTurn() {
		if s.peer.ctx.Err() != nil {
			return context.Cause(s.peer.ctx)
		}
		if s.peer.isPayload() && s.order.needsHostProbe() {
			s.probeHost()
		}
	}
	err := s.rebuildConnection()
	s.order.setConn(s.conn)
	return err
}

// rebuildConnection sets s.conn, or resets a connection that was refused or is now forbidden.
func (s *stream) rebuildConnection() error {
	record, err := tcp.DecodeRecord(s.attachment.GetInfo().Connection)
	if err != nil {
		return err
	}
	status, _ := s.attachment.GetStatus()
	stack, isRefused := s.peer.network.stack, s.attachment.GetInfo().IsRefused
	progress := tcp.Progress{
		Saved: status.Saved, IsFINSaved: status.IsFINSaved, Credit: status.Credit, Delivered: status.Delivered,
	}
	if !s.attachment.GetInfo().AwaitsAcceptance {
		progress.Sent, progress.IsFINSent = status.ReadLimit, status.ReadEnd == custody.EndFIN
	}
	if isRefused || !s.peer.edge.policy.isAllowed(s.peer.address, record.Flow.Local.Addr()) {
		if s.peer.edge.policy.awaitsResetConfirmation {
			s.order.leaveQueue()
			defer s.watchForFence()()
			_ = stack.Reset(s.peer.ctx, record, progress, isRefused) // If the flow is in use, the peer has replaced this connection.
		}
		if isRefused {
			return tcp.ErrReset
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
