package tcpsplice

import (
	"context"
	"math"
)

// backoffUndoCount is the number of doublings of the peer's retransmission timeout that a rebuild reverts.
const backoffUndoCount = 10

// WaitForHandshake waits for the SYN-ACK of a dialled connection, and returns
// the completed record. The caller commits it, then calls Establish.
func (c *Conn) WaitForHandshake(ctx context.Context) (Record, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.phase == phaseSYNSent {
		if err := c.waitForSignal(ctx, &c.stateChanged); err != nil {
			return Record{}, err
		}
	}
	return c.record, c.state.Err
}

// RepeatHandshake repeats the latest step of a dialled connection's handshake, in a way that the peer must answer.
func (c *Conn) RepeatHandshake() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.phase {
	case phaseSYNSent, phaseSynchronizing:
		c.probeDelay = 0
		c.probePeer()
	case phaseOpen:
		c.sendACK(sackList{})
		c.sendProbe()
	case phaseCommitting, phaseTimeWait, phaseClosed:
	}
}

// IsSynchronizing reports whether a rebuilt connection has yet to hear its peer. GetState's channel signals a change.
func (c *Conn) IsSynchronizing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.phase == phaseSynchronizing
}

// RestartHandshake resets the peer's half-open connection, and sends a new SYN. The caller continues with WaitForHandshake.
func (c *Conn) RestartHandshake() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.phase == phaseCommitting || c.phase == phaseSYNSent {
		c.resetHandshake()
		c.probePeer()
	}
}

// resetHandshake sends a RST, and changes the ISN so that no answer to an earlier SYN is accepted.
func (c *Conn) resetHandshake() {
	c.sendReset(0)
	c.record = Record{Flow: c.record.Flow, IsActive: true, LocalISN: toSequence(c.record.LocalISN, math.MaxUint16), LocalTimestamp: c.getTimestamp()}
	c.setPhase(phaseSYNSent)
	c.probeDelay, c.mayBeHalfOpen = 0, true
}

// Establish acknowledges the SYN-ACK. Until then, nothing but SYNs is sent.
func (c *Conn) Establish() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.phase == phaseCommitting {
		c.setPhase(phaseOpen)
		c.markPeerAlive()
		c.sendACK(sackList{})
		c.timer.Reset(c.stack.config.KeepaliveInterval)
	}
}

// sendSYN sends the SYN or the SYN-ACK. All copies carry the record's
// timestamp, so that those of a later process are not older.
func (c *Conn) sendSYN() {
	syn := c.buildSegment(-1)
	syn.window, syn.timestamp, syn.mss = c.advertiseWindow(0), c.record.LocalTimestamp, c.stack.getMSS()
	if c.record.IsActive {
		syn.flags, syn.ack = flagSYN, 0
		syn.hasTimestamp, syn.isSACKPermitted = true, true
		syn.hasWindowScale, syn.windowScale = true, localWindowScale
	} else {
		syn.flags, syn.timestampEcho = flagSYN|flagACK, c.receiver.recentTimestamp
		syn.isSACKPermitted = c.record.HasSACK
		syn.hasWindowScale, syn.windowScale = c.record.HasWindowScale, c.record.LocalWindowScale
	}
	c.stack.sendSegment(&syn)
}

func (c *Conn) handleInSYNSent(inbound *segment) {
	switch {
	case !inbound.hasFlag(flagACK): // simultaneous open is not supported
		c.stack.rejectedSegments.Add(1)
	case inbound.ack != toSequence(c.record.LocalISN, 0):
		c.stack.rejectedSegments.Add(1)
		if !inbound.hasFlag(flagRST) {
			// The peer holds an earlier connection of this flow. The RST clears it for the next SYN.
			reset := inbound.buildReset()
			c.stack.sendSegment(&reset)
		}
	case inbound.hasFlag(flagRST) && c.mayBeHalfOpen:
		// A half-open connection that missed our RST answers a new SYN with its own, and ends. The timer repeats the SYN.
		c.mayBeHalfOpen = false
	case inbound.hasFlag(flagRST):
		c.endConnection(ErrRefused, false)
	case inbound.hasFlag(flagSYN):
		c.record = c.record.applySYN(inbound)
		c.receiver.setTimestamp(inbound.timestamp)
		c.sender.peerWindowEnd = int64(inbound.window)
		c.setPhase(phaseCommitting)
	default:
		// The peer is half-open for this SYN, and its next SYN-ACK may be a minute away.
		c.resetHandshake()
		c.timer.Reset(minProbeDelay)
	}
}

// handleRepeatedSYN handles a SYN or SYN-ACK after the record is established.
func (c *Conn) handleRepeatedSYN(inbound *segment) {
	if inbound.sequence == c.record.PeerISN && c.needsSYNACK() {
		c.receiver.setTimestamp(inbound.timestamp)
		c.sendSYN()
		return
	}
	// This completes the peer's handshake, or, if the peer has restarted, makes it
	// send the RST that ends this connection (RFC 5961, section 4).
	c.sendACK(sackList{})
}

// needsSYNACK reports whether the peer may still be waiting for the SYN-ACK.
func (c *Conn) needsSYNACK() bool {
	return c.phase == phaseSynchronizing && !c.record.IsActive && c.receiver.committed == 0 && c.sender.peerAck == 0
}

// finishSynchronizing opens the connection at the first acceptable segment.
func (c *Conn) finishSynchronizing(inbound *segment) {
	c.setPhase(phaseOpen)
	c.markPeerAlive()
	c.receiver.setTimestamp(inbound.timestamp)
	if c.isRecovered || c.needsWindowUpdate() {
		c.sendACK(sackList{})
	}
	hasPeerSent := c.receiver.committed > 0 || toOffset(c.record.PeerISN, inbound.sequence, 0) > 0
	if !hasPeerSent || c.receiver.finOffset != noFIN {
		// Until its application has seen the handshake complete, a peer treats an ICMP error as fatal.
		return
	}
	// Each ICMP error reverts one doubling that the outage caused (RFC 6069).
	packets := make([][]byte, backoffUndoCount)
	for index := range packets {
		packets[index] = buildHostUnreachable(c.record.Flow, toSequence(c.record.PeerISN, c.receiver.acked))
	}
	c.stack.config.Output(packets)
}
