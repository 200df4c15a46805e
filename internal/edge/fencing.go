package edge

import (
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file handles a stream that another gateway may be serving too.

var (
	errProvisional = errors.New("the stream must be attached again at the device's epoch")
	errDetached    = errors.New("another gateway has ended the connection")
)

// replaceAttachment rebuilds a provisional connection after the claim, because another gateway may have advanced it.
func (s *stream) replaceAttachment() state {
	s.freeStream()
	successor := s.peer.reserveStream(s.id)
	if s.flow.Local.IsValid() {
		successor.reserveFlow(s.flow)
	}
	s.peer.runAfterClaim(func() { successor.attachStream(nil) })
	return nil
}

// verifyAttachment passes done an error if a successor has the stream, which would explain a failed read or a conflict.
// The status may show the fence only later, and a RST would end the successor's connection.
func (s *stream) verifyAttachment(done func(error)) {
	p := s.peer
	switch {
	case p.isPayload(), s.isEnded, s.pump == nil && s.dialer == nil:
		done(nil)
	case s.isProvisional:
		done(errProvisional)
	default:
		p.edge.service.Attach(s.id, p.epoch, func(current shard.EdgeAttachment, err error) {
			if err == nil {
				if current.Close(); current.GetInfo().IsDetached {
					err = errDetached
				}
			} else if !errors.Is(err, shard.ErrFenced) {
				p.RunAfter(p.timing.RetryInterval, func() { s.verifyAttachment(done) })
				return
			}
			done(err)
		})
	}
}

// resolveConflict resets a connection that blocks the dial, once custody has confirmed that it is not a successor's.
func (d *dialer) resolveConflict() {
	if d.isVerifying {
		return
	}
	conn := d.conn
	sequence, hasConflict := conn.TakeConflict()
	if d.isVerifying = hasConflict; hasConflict {
		d.verifyAttachment(func(err error) {
			if d.isVerifying = false; err == nil {
				conn.ResetConflict(sequence)
			} else if errors.Is(err, shard.ErrFenced) {
				d.peer.endPeer(shard.ErrFenced)
			}
		})
	}
}

// offerToOwner announces a fenced stream without bytes, which may have been committed after the new owner's lookup.
func (s *stream) offerToOwner() {
	if status := s.attachment.PeekStatus(); s.peer.isFenced() && s.info.IsEstablished && status.Saved == 0 && status.Delivered == 0 {
		s.peer.edge.service.NotifyOwner(shard.Notice{Kind: shard.NoticeStream, Stream: s.id, Device: s.peer.device})
	}
}
