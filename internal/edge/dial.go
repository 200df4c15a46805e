package edge

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"

	"passvpn/internal/edge/tcpsplice"
	"passvpn/internal/fleet"
	"passvpn/internal/shard"
	"passvpn/internal/sleep"
)

const (
	firstEphemeralPort = 32768
	// maxHalfOpenDuration is below the 63 s for which Linux keeps a half-open connection.
	maxHalfOpenDuration = 20 * time.Second
	holdPollInterval    = time.Second
)

// handleOffer connects a stream that the far side opened. It does not block.
func (p *peer) handleOffer(id fleet.StreamID) {
	if !p.reserveStream(id) {
		return
	}
	order := p.dials.appendDial()
	p.workers.startTask(func() {
		defer order.finishDial(p.ctx)
		if waitForSignal(p.ctx, p.listed) {
			p.attachStream(id, order)
		}
	})
}

// dialConnection sets s.conn. It repeats the SYN until the peer answers or the stream is cut.
func (s *stream) dialConnection(order *dialOrder) error {
	ctx, cancel := context.WithCancelCause(s.peer.ctx)
	defer cancel(nil)
	go func() { cancel(s.waitForCut(ctx)) }()
	wasDialled := len(s.attachment.GetInfo().Connection) > 0
	err := s.sendFirstSYN(ctx, order)
	if err == nil {
		if wasDialled { // A TCP with a half-open connection may ignore a repeat of its SYN.
			s.conn.RestartHandshake()
		}
		s.peer.dials.recordSYN(order, s.conn)
		err = s.completeHandshake(ctx, order)
	}
	if errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}

func (s *stream) waitForCut(ctx context.Context) error {
	for {
		switch status, changed := s.attachment.GetStatus(); {
		case status.Err != nil:
			return status.Err
		case status.IsReadCut:
			return shard.ErrCut
		case !waitForSignal(ctx, changed):
			return ctx.Err()
		}
	}
}

// sendFirstSYN dials from the far side's own port if that is known and free, and otherwise from a random one.
func (s *stream) sendFirstSYN(ctx context.Context, order *dialOrder) error {
	info, stack := s.attachment.GetInfo(), s.peer.network.stack
	record, err := tcpsplice.DecodeRecord(info.Connection)
	if err != nil { // No earlier edge has dialled.
		var flow tcpsplice.Flow
		flow.Peer, flow.Local = s.peer.orderAddresses(info.Spec.DeviceAddress, info.Spec.PayloadAddress)
		record = stack.NewDialRecord(flow)
	}
	for attempt := 0; ; attempt++ {
		flow := record.Flow
		if _, isDeferred := s.peer.deferredFlows.Load(flow); !isDeferred && flow.Local.Port() != 0 && s.peer.reserveFlow(info.ID, flow) {
			if err := s.attachment.SaveConnection(ctx, record.Encode(), false); err != nil {
				return err
			}
			if !waitForSignal(ctx, order.syn.previous) {
				return ctx.Err()
			}
			status, _ := s.attachment.GetStatus()
			if s.conn, err = stack.Dial(record, status.Credit); !errors.Is(err, tcpsplice.ErrFlowInUse) {
				return err
			}
		}
		if sleep.For(ctx, min(time.Duration(attempt)*time.Millisecond, retryInterval)) != nil {
			return ctx.Err()
		}
		flow.Local = netip.AddrPortFrom(flow.Local.Addr(), firstEphemeralPort+rand.N[uint16](1<<16-firstEphemeralPort))
		record = stack.NewDialRecord(flow)
	}
}

// completeHandshake starts again after a long wait, in which the peer may have dropped its half-open connection.
func (s *stream) completeHandshake(ctx context.Context, order *dialOrder) error {
	for ; ; s.conn.RestartHandshake() {
		record, err := s.conn.WaitForHandshake(ctx)
		s.peer.dials.recordResult(s.peer.ctx, order, err == nil)
		if err != nil {
			return err
		}
		staleAt := time.Now().Add(maxHalfOpenDuration)
		if err := s.saveHandshake(ctx, record, order.commit, staleAt); err != nil {
			return err
		}
		if !waitForSignal(ctx, order.ack.previous) {
			return ctx.Err()
		}
		if time.Now().Before(staleAt) {
			s.conn.Establish()
			return nil
		}
	}
}

// saveHandshake commits record once neither the stream nor an earlier dial has a hold. It returns nil without a commit if that is after staleAt.
func (s *stream) saveHandshake(ctx context.Context, record tcpsplice.Record, step orderedStep, staleAt time.Time) error {
	wasHeld := false
	for previous := step.previous; time.Now().Before(staleAt); {
		status, changed := s.attachment.GetStatus()
		mayCommit := previous == nil && !status.IsHeld
		if mayCommit {
			step.releaseNext()
		}
		// During a hold the attempt fails, and asks the ground for a lift.
		if mayCommit || status.IsHeld && !wasHeld {
			if err := s.attachment.SaveConnection(ctx, record.Encode(), true); !errors.Is(err, shard.ErrHeld) {
				return err
			}
		}
		wasHeld = status.IsHeld
		select {
		case <-previous:
			previous = nil
		case <-changed:
		case <-time.After(holdPollInterval): // The status does not change if a hold ends before it is shown.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
