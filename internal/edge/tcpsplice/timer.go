package tcpsplice

import "time"

const (
	// SYNs and the probes of a rebuilt connection back off between these delays.
	minProbeDelay = 100 * time.Millisecond
	maxProbeDelay = 5 * time.Second

	timeWaitDuration       = time.Minute
	maxTimeWaitConnections = 16384
)

func (c *Conn) markPeerAlive() {
	c.lastHeardAt, c.probeDelay, c.unansweredTime = time.Now(), 0, 0
}

func (c *Conn) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	idleTime := time.Since(c.lastHeardAt)
	switch c.phase {
	case phaseCommitting, phaseClosed:
	case phaseSYNSent, phaseSynchronizing:
		c.probePeer()
	case phaseOpen:
		if !c.isContiguous && !c.gapSeenAt.IsZero() && idleTime < c.stack.config.KeepaliveInterval {
			c.sendProbe()
			c.timer.Reset(gapProbeInterval)
			return
		}
		if idleTime < c.stack.config.KeepaliveInterval {
			c.timer.Reset(c.stack.config.KeepaliveInterval - idleTime)
			return
		}
		if !c.sender.isWriting && c.sender.getBufferedBytes() == 0 {
			c.releaseEndpoint()
		}
		c.probePeer()
	case phaseTimeWait:
		if c.isAborted {
			c.repeatAbort()
		} else if idleTime >= timeWaitDuration {
			c.leaveStack()
		}
	}
}

// probePeer sends a segment that the peer must answer, or times the connection
// out. It sums scheduled delays, so a pause of this process does not count against the peer.
func (c *Conn) probePeer() {
	c.unansweredTime += c.probeDelay
	if c.phase != phaseSYNSent && c.unansweredTime >= c.stack.config.PeerTimeout {
		c.sendReset(c.sender.peerAck)
		c.endConnection(ErrTimeout, true)
		return
	}
	if c.phase == phaseSYNSent || c.needsSYNACK() {
		c.sendSYN()
	}
	if c.phase == phaseOpen || c.isRecovered {
		c.sendProbe()
	}
	c.probeDelay = min(max(2*c.probeDelay, minProbeDelay), maxProbeDelay)
	if c.phase == phaseOpen {
		c.probeDelay = c.stack.config.KeepaliveInterval / 4
	}
	c.timer.Reset(c.probeDelay)
}

// sendProbe sends one byte at an offset that the peer has acknowledged, so the
// peer discards it. Linux does not reliably answer an empty segment with an old timestamp.
func (c *Conn) sendProbe() {
	probe := c.buildSegment(c.sender.peerAck - 1)
	probe.payload = []byte{0}
	c.stack.sendSegment(&probe)
}
