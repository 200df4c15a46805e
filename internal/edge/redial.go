package edge

import (
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

// This file starts a handshake again: one that has waited too long, was refused, or was not accepted. None has delivered anything.

// restartHandshake follows a wait in which the peer may have dropped its half-open connection, or tests whether the host is on.
func (d *dialer) restartHandshake() state {
	d.sendNewSYN()
	d.ticket.FreeSlot()
	return d.awaitAnswer
}

func (d *dialer) sendNewSYN() {
	d.restartCount++
	if awaited := d.findAwaitedConn(); awaited != nil { // Without SYN cookies, this half-open connection may fill the listener's queue.
		d.conn.ResetHalfOpen()
		awaited.RepeatHandshake()
	}
	d.recordSYN()
	d.ticket.RecordSYN()
	d.conn.RestartHandshake()
}

// pollAcceptQueue keeps the dial's slot, and repeats a new SYN, because only its answer can show that the accept queue has room.
func (d *dialer) pollAcceptQueue() state {
	timing := d.peer.timing
	var deadline, repeatAt time.Time
	delay := timing.MinRepeatDelay
	poll := func() state {
		_, isFinished, err := d.conn.GetHandshake()
		if !isFinished && d.hasReached(repeatAt) {
			d.conn.RepeatHandshake()
			delay = min(2*delay, timing.MaxRepeatDelay)
			repeatAt = d.now.Add(delay)
			d.hasReached(repeatAt)
		}
		if !isFinished && !d.hasReached(deadline) {
			d.resolveConflict()
			return nil
		}
		if !isFinished || err != nil {
			d.ticket.FreeSlot()
		}
		return d.awaitAnswer
	}
	start := func() state {
		d.sendNewSYN()
		deadline, repeatAt = d.now.Add(timing.MaxPollDuration), d.now.Add(delay)
		return poll
	}
	if d.restartCount > 1 { // No SYN can show room until an earlier handshake is established, which takes a commit.
		return d.sleepFor(timing.MinRepeatDelay, start)
	}
	return start
}

// awaitStalledLogins treats a port that can take no login as closed, so that dials to other targets go ahead.
func (d *dialer) awaitStalledLogins() state {
	if !d.ticket.AreLoginsStalled() {
		return d.restartHandshake
	}
	d.order.queue.RecordRefusal(&d.order.Dial)
	return d.sleepFor(dialorder.ProbeInterval, d.awaitStalledLogins)
}

// redialRefused ends the connection only if the stream has a live client.
func (d *dialer) redialRefused() state {
	d.ticket.FreeSlot()
	d.order.queue.RecordRefusal(&d.order.Dial)
	switch {
	case d.isClosedReported:
		if d.suspendDial() {
			return nil
		}
	case d.status.IsUnattended, d.now.Sub(d.firstSYNAt) > custody.MaxLiveDelay:
		d.isClosedReported = true
		return d.saveConnection(custody.Attach{IsPortClosed: true}, d.redialRefused)
	case d.peer.isPayload(), d.redialDelay > d.peer.timing.MinRedialDelay: // A payload's FIN, which makes its stream unattended, gets one delay to arrive.
		return d.endConnection(tcp.ErrRefused, nil)
	}
	return d.sleepFor(d.redialDelay, d.dialAgain)
}

func (d *dialer) redialUnaccepted() state {
	d.renewTicket()
	return d.sleepFor(d.redialDelay, d.dialAgain)
}

func (d *dialer) dialAgain() state {
	if err := d.dialRecord(d.peer.network.stack.NewDialRecord(d.record.Flow)); err != nil && !errors.Is(err, tcp.ErrFlowInUse) {
		return d.endConnection(err, nil)
	}
	timing := d.peer.timing
	d.restartCount, d.redialDelay = 0, min(2*d.redialDelay, timing.MaxRedialDelay+time.Duration(d.ticket.CountDials())*timing.RedialSpacing)
	return d.awaitAnswer
}
