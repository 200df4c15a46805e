package edge

import (
	"errors"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file covers a dialled connection from the last ACK of its handshake to its first byte.
// That byte follows a commit that the peer has a socket. So without that commit, this edge or a successor may dial again.

// awaitAcceptance waits for the peer's socket, and then commits that bytes may be sent.
func (d *dialer) awaitAcceptance() state {
	switch err := d.conn.GetState().Err; {
	case !d.conn.AwaitsAcceptance():
	case err == nil:
		return nil
	case !errors.Is(err, tcp.ErrReset) && !errors.Is(err, tcp.ErrTimeout):
		return d.endConnection(err, nil)
	case d.isResuming:
		return d.retractHandshake(d.redialResumed)
	default:
		return d.retractHandshake(d.redialUnaccepted)
	}
	d.recordAcceptance()
	return d.saveConnection(custody.Attach{Connection: d.encodeAcceptedConnection(d.record), IsEstablished: true}, func() state { return d.serveConnection(nil) })
}

// resumeHandshake completes the handshake that an earlier edge committed, in its turn, or retracts it after Timing.MaxCommittedDuration.
// It rebuilds before the stream's cut can end the dial, so that the peer gets a RST.
func (d *dialer) resumeHandshake() state {
	var err error
	if d.record, err = tcp.DecodeRecord(d.info.Connection); err != nil {
		return d.endConnection(err, nil)
	}
	if d.isResuming = true; d.order == nil || !d.order.isRecovered {
		d.leaveQueue()
		return d.rebuildHandshake()
	}
	d.order.AllowRetraction()
	d.retractAt = d.now.Add(d.peer.timing.MaxCommittedDuration)
	if next := d.awaitResumption(); next != nil {
		return next
	}
	return d.awaitResumption
}

func (d *dialer) awaitResumption() state {
	switch {
	case d.order.queue.StartCompletion(&d.order.Dial, d.now):
		return d.rebuildHandshake()
	case d.hasReached(d.retractAt):
		return d.retractHandshake(d.redialResumed)
	}
	return nil
}

func (d *dialer) rebuildHandshake() state {
	if err := d.rebuildConnection(); err != nil {
		return d.endConnection(err, nil)
	}
	return d.awaitAcceptance
}

// redialResumed follows the retraction of an earlier edge's handshake.
func (d *dialer) redialResumed() state {
	// A restarted spacecraft withholds the offer until it knows that the stream's deadline has not passed.
	if d.conn = nil; d.peer.isPayload() && d.info.Spec.Lifetime < fleet.DefaultStreamLifetime && !d.wasOffered {
		return nil
	}
	if d.isResuming = false; d.order == nil {
		d.peer.getDialQueue(d.peer.getOrderClass(&d.info.Spec)).appendDial(d.stream)
	}
	return d.chooseFlow
}

// signalOffer reports whether the stream resumes an earlier edge's handshake, and so takes its offer.
func (p *peer) signalOffer(id fleet.StreamID) bool {
	s := p.streams[id]
	if s == nil || s.dialer == nil || !s.dialer.isResuming {
		return false
	}
	s.dialer.wasOffered = true
	s.queueStep()
	return true
}

// retractHandshake precedes the reset of a committed handshake. The next commit reports a failure.
// A payload's later handshakes are retracted with it, since they would overtake it after a restart.
func (d *dialer) retractHandshake(next state) state {
	request := custody.Attach{Connection: d.record.Encode(), IsRetracted: true}
	return d.startCall(func(done func(error)) {
		if !d.peer.isPayload() || d.order == nil {
			d.attachment.SaveConnection(request, done)
			return
		}
		order := d.order
		order.queue.commits.AcquireSlots(&d.peer.Scope, retractionSlotCount, func(free func()) {
			finish := func(err error) {
				free()
				done(err)
			}
			numbers := order.queue.RetractCommits(&order.Dial)
			if d.commitDuration = 0; numbers == nil {
				finish(nil)
				return
			}
			request.AlsoRetracted = numbers[1:]
			d.attachment.SaveConnection(request, finish)
		})
	}, next)
}
