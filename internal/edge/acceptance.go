package edge

import (
	"context"
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file covers a dialled connection from the last ACK of its handshake to its first byte.
// That byte follows a commit that the peer has a socket. So without that commit, this edge or a successor may dial again.

var errNotAccepted = errors.New("the handshake ended before the peer had shown a socket")

// commitAcceptance waits for the peer's socket, and then commits that bytes may be sent.
func (s *stream) commitAcceptance(ctx context.Context, record tcp.Record) error {
	err := s.conn.WaitForAcceptance(ctx)
	if errors.Is(err, tcp.ErrReset) || errors.Is(err, tcp.ErrTimeout) {
		s.retractHandshake(record)
		return errNotAccepted
	}
	if err != nil {
		return err
	}
	s.order.recordAcceptance()
	return s.attachment.SaveConnection(ctx, custody.Attach{Connection: s.encodeAcceptedConnection(record), IsEstablished: true})
}

// resumeHandshake completes the handshake that an earlier edge committed. After errNotAccepted, the stream may be dialled.
func (s *stream) resumeHandshake(ctx context.Context) error {
	info := s.attachment.GetInfo()
	record, err := tcp.DecodeRecord(info.Connection)
	if err != nil {
		return err
	}
	offered := make(chan struct{}, 1)
	s.peer.awaitedOffers.Store(info.ID, offered)
	defer s.peer.awaitedOffers.Delete(info.ID)
	if err = s.rebuildOrRetract(ctx, record); err == nil {
		err = s.commitAcceptance(ctx, record)
	}
	if !errors.Is(err, errNotAccepted) {
		return err
	}
	// A restarted spacecraft withholds the offer until it knows that the stream's deadline has not passed.
	if s.conn = nil; s.peer.isPayload() && info.Spec.Lifetime < fleet.DefaultStreamLifetime && !waitForSignal(ctx, offered) {
		return ctx.Err()
	}
	if s.order == nil {
		s.order = s.peer.getDialQueue(s.peer.getOrderClass(&info.Spec)).appendDial(info.ID)
	}
	return errNotAccepted
}

// rebuildOrRetract rebuilds the connection in its turn, or returns errNotAccepted if that takes maxCommittedDuration.
func (s *stream) rebuildOrRetract(ctx context.Context, record tcp.Record) error {
	if s.order == nil || !s.order.isRecovered {
		s.order.leaveQueue()
		s.order = nil
		return s.rebuildConnection()
	}
	s.order.allowRetraction()
	committed, cancel := context.WithTimeout(ctx, maxCommittedDuration)
	defer cancel()
	if !s.order.waitUntil(committed, s.order.startCompletion) {
		s.retractHandshake(record)
		return errNotAccepted
	}
	err := s.rebuildConnection()
	s.order.setConn(s.conn)
	return err
}

// signalOffer reports whether resumeHandshake serves the stream, and so takes its offer.
func (p *peer) signalOffer(id fleet.StreamID) bool {
	offered, isAwaited := p.awaitedOffers.Load(id)
	if isAwaited {
		sendSignal(offered.(chan struct{}))
	}
	return isAwaited
}
