package tcpsplice

import (
	"context"
	"time"
)

// This file resets connections. TCP does not acknowledge a RST, and a peer that only waits for a reply would
// not notice its loss. So each RST is followed by a probe, which a peer without the connection answers with its own RST.

// Abort sends a RST at once and discards unacknowledged bytes, unless the connection has ended.
// The RST is repeated until the peer confirms it, or TIME-WAIT ends.
func (c *Conn) Abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.phase < phaseTimeWait {
		c.startAbort()
	}
}

// AbortAndWait is Abort that repeats the RST for up to Config.PeerTimeout. It returns once the peer
// has confirmed it, that time has passed, or ctx has ended. The connection is silent from then on.
func (c *Conn) AbortAndWait(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.phase < phaseTimeWait {
		c.runAbort(ctx)
	}
}

// Reset is AbortAndWait for an established record that has no Conn. If isRefusal is set,
// a peer that still waits for the SYN-ACK sees its connection refused.
func (s *Stack) Reset(ctx context.Context, record Record, progress Progress, isRefusal bool) error {
	conn, err := s.addLockedConn(record, progress, true)
	if err != nil {
		return err
	}
	defer conn.mutex.Unlock()
	conn.isRefused = isRefusal
	conn.runAbort(ctx)
	return nil
}

func (c *Conn) runAbort(ctx context.Context) {
	c.isAbortAwaited = true
	c.startAbort()
	for c.phase == phaseTimeWait {
		if c.waitForSignal(ctx, &c.stateChanged) != nil && c.phase == phaseTimeWait {
			c.leaveStack()
		}
	}
}

func (c *Conn) startAbort() {
	c.isAborted, c.mayBeConnecting = true, c.needsSYNACK()
	c.sendAbort()
	if c.endConnection(ErrClosed, true); c.phase == phaseTimeWait {
		c.probeDelay, c.unansweredTime = minProbeDelay, 0
		c.timer.Reset(c.probeDelay)
	}
}

func (c *Conn) getAbortTimeout() time.Duration {
	if c.isAbortAwaited {
		return c.stack.config.PeerTimeout
	}
	return timeWaitDuration
}

func (c *Conn) repeatAbort() {
	if c.unansweredTime += c.probeDelay; c.unansweredTime >= c.getAbortTimeout() {
		c.leaveStack()
		return
	}
	c.sendAbort()
	c.probeDelay = min(2*c.probeDelay, maxProbeDelay)
	c.timer.Reset(c.probeDelay)
}

func (c *Conn) sendAbort() {
	// In SYN-SENT, a peer ignores a RST without an ACK number.
	if c.mayBeConnecting && c.isRefused {
		syn := segment{source: c.record.Flow.Peer, destination: c.record.Flow.Local, sequence: c.record.PeerISN, flags: flagSYN}
		c.stack.sendSegment(new(syn.buildReset()))
	} else if c.mayBeConnecting {
		c.sendSYN()
	}
	if next := c.sender.getNextOffset(); next != c.sender.peerAck {
		c.sendReset(next)
	}
	c.sendReset(c.sender.peerAck)
	if c.record.IsEstablished {
		// A RST must carry the peer's exact RCV.NXT (RFC 5961), which may be unknown here. The answer
		// to the probe reveals it, and is answered with a RST.
		c.sendProbe()
	}
}

// isAbortConfirmedBy reports whether reset answers a segment of this aborted connection.
func (c *Conn) isAbortConfirmedBy(reset *segment) bool {
	return c.isAborted && c.record.IsEstablished && c.isExactReset(reset)
}
