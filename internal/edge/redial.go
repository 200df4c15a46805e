package edge

import (
	"context"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file dials again after a refused SYN, or a handshake that was not accepted. Neither has delivered anything.

const (
	minRedialDelay, maxRedialDelay = 200 * time.Millisecond, time.Second
	// redialSpacing is added to maxRedialDelay for each dial to the port, which limits their SYNs to 1,000 a second.
	redialSpacing = time.Millisecond
)

// repeatRefusedHandshake is completeHandshake that returns tcp.ErrRefused only if the stream has a live client.
func (s *stream) repeatRefusedHandshake(ctx context.Context, flow tcp.Flow) error {
	startedAt, isReported := time.Now(), false
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay+time.Duration(s.ticket.CountDials())*redialSpacing) {
		err := s.completeHandshake(ctx)
		isRefused := errors.Is(err, tcp.ErrRefused)
		switch {
		case isRefused:
			s.ticket.FreeSlot()
			s.order.recordRefusal()
		case errors.Is(err, errNotAccepted):
			s.ticket.Close()
			s.ticket, s.commitDuration = s.peer.pacer.NewTicket(flow.Peer.Port(), s.order.dial.Wake), 0
		default:
			return err
		}
		switch status, _ := s.attachment.GetStatus(); {
		case isReported, !isRefused:
		case status.IsUnattended, time.Since(startedAt) > custody.MaxLiveDelay:
			if err := s.attachment.SaveConnection(ctx, custody.Attach{IsPortClosed: true}); err != nil {
				return err
			}
			isReported = true
		case s.peer.isPayload(), delay > minRedialDelay: // A payload's FIN, which makes its stream unattended, gets one delay to arrive.
			return err
		}
		if isRefused && isReported && s.suspendDial() {
			return errSuspended
		}
		if err := sleep.For(ctx, delay); err != nil {
			return err
		}
		if err := s.dialRecord(s.peer.network.stack.NewDialRecord(flow)); err != nil && !errors.Is(err, tcp.ErrFlowInUse) {
			return err
		}
	}
}
