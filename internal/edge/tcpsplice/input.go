package tcpsplice

import "time"

// maxSequenceDistance bounds how far a valid sequence or ACK number can be from
// the expected one. It exceeds any window that this or an earlier owner offered.
const maxSequenceDistance = 4 * maxBufferBytes

const (
	gapProbeInterval = 500 * time.Millisecond
	// minGapTimeout exceeds a first retransmission timeout, which is at most 3 s (RFC 6298).
	minGapTimeout = 4 * time.Second
)

// handleRun processes consecutive segments of this flow. A SYN or a RST is
// always alone in its run. It returns false if the flow has no connection any more.
func (c *Conn) handleRun(run []segment) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	first := &run[0]
	switch {
	case c.phase == phaseClosed:
		return false
	case c.phase == phaseTimeWait:
		return c.handleInTimeWait(&run[len(run)-1])
	case c.phase == phaseSYNSent:
		c.handleInSYNSent(first)
	case first.hasFlag(flagRST):
		c.handleReset(first)
	case c.phase == phaseCommitting:
	case first.hasFlag(flagSYN):
		c.handleRepeatedSYN(first)
	default:
		c.handleSegments(run)
	}
	return true
}

func (c *Conn) handleSegments(run []segment) {
	remainingBytes := 0
	for index := range run {
		remainingBytes += len(run[index].payload)
	}
	for index := range run {
		inbound := &run[index]
		offset := toOffset(c.record.PeerISN, inbound.sequence, c.receiver.next)
		ack := toOffset(c.record.LocalISN, inbound.ack, c.sender.peerAck)
		// An old disk can lack any number of bytes, so a segment too far ahead to be accepted also shows a gap.
		isFarAhead := c.phase == phaseSynchronizing && inbound.hasFlag(flagACK) && !c.isAcceptable(offset, c.sender.peerAck)
		isAcceptable := inbound.hasFlag(flagACK) && c.isAcceptable(offset, ack)
		if (isAcceptable || isFarAhead) && c.hasPermanentGap(inbound, isAcceptable && offset <= c.receiver.next) {
			c.sendReset(ack)
			c.endConnection(ErrReset, true)
			return
		}
		if !isAcceptable {
			c.stack.rejectedSegments.Add(1)
			continue
		}
		c.followTimestampEcho(inbound)
		c.handleACK(inbound, ack, index+1 < len(run) && c.isSuperseded(inbound, &run[index+1]))
		if c.phase == phaseSynchronizing {
			c.finishSynchronizing(inbound)
		}
		c.receiveSegment(inbound, offset, remainingBytes)
		remainingBytes -= len(inbound.payload)
		if index == len(run)-1 {
			c.markPeerAlive()
		}
	}
	if c.receiver.isACKDue {
		c.holdACK(sackList{})
	}
	c.publishState()
}

// isSuperseded reports whether next is acceptable and acknowledges more than inbound, which has no SACK block.
func (c *Conn) isSuperseded(inbound, next *segment) bool {
	offset, ack := toOffset(c.record.PeerISN, next.sequence, c.receiver.next), toOffset(c.record.LocalISN, next.ack, c.sender.peerAck)
	return inbound.sack.count == 0 && int32(next.ack-inbound.ack) > 0 && next.hasFlag(flagACK) && c.isAcceptable(offset, ack)
}

// isAcceptable reports whether a segment belongs to this connection. The current
// window does not decide that, because an earlier owner may have offered a larger one.
func (c *Conn) isAcceptable(offset, ack int64) bool {
	lowestACK, highestACK := max(c.sender.peerAck-maxSequenceDistance, 0), c.sender.sent
	if c.phase == phaseSynchronizing {
		lowestACK = c.sender.peerAck
	}
	if c.isRecovered {
		// A fenced owner may have continued to send after Progress was read.
		highestACK = max(highestACK, c.sender.sentByEarlierOwners+maxSequenceDistance)
	}
	distance := offset - c.receiver.next
	return max(distance, -distance) <= maxSequenceDistance && lowestACK <= ack && ack <= highestACK
}

// hasPermanentGap records a segment, and reports whether the peer's retransmission is overdue.
// By RFC 6298, its timeout is at most 3 times the connection's age, which the peer's timestamps show.
func (c *Conn) hasPermanentGap(inbound *segment, isContiguous bool) bool {
	c.isContiguous = c.isContiguous || !c.isRecovered || isContiguous
	if c.isContiguous || c.stack.config.GapTimeout == 0 {
		return false
	}
	if c.gapSeenAt.IsZero() {
		c.gapSeenAt, c.gapTimestamp = time.Now(), inbound.timestamp
		c.timer.Reset(gapProbeInterval)
	}
	timeout, age := c.stack.config.GapTimeout, c.gapTimestamp-c.record.PeerTimestamp
	if elapsed := int32(inbound.timestamp - c.gapTimestamp); inbound.hasTimestamp && int64(elapsed) > 3*int64(age) {
		timeout = min(timeout, minGapTimeout)
	}
	return time.Since(c.gapSeenAt) > timeout
}

// followTimestampEcho advances the timestamp clock to where an earlier owner
// left it. The peer discards segments with older timestamps (RFC 7323, PAWS).
func (c *Conn) followTimestampEcho(inbound *segment) {
	if !c.isRecovered || !inbound.hasTimestamp || inbound.timestampEcho == 0 {
		return
	}
	// An echo that seems far behind at the rebuild is ahead by more than half of the 32-bit range.
	lead := inbound.timestampEcho - c.getTimestamp()
	if int32(lead) > 0 || c.phase == phaseSynchronizing && int32(lead) < -maxEchoAgeMilliseconds {
		c.timestampOffset += lead
	}
}

// isExactReset follows RFC 5961, except that both the peer's SND.NXT and our
// latest ACK number, which lags it by the uncommitted bytes, are exact matches.
func (c *Conn) isExactReset(reset *segment) bool {
	offset := toOffset(c.record.PeerISN, reset.sequence, c.receiver.next)
	return c.receiver.acked <= offset && offset <= c.receiver.next
}

func (c *Conn) handleReset(inbound *segment) {
	if c.isExactReset(inbound) {
		c.endConnection(ErrReset, false)
		return
	}
	c.stack.rejectedSegments.Add(1)
	offset := toOffset(c.record.PeerISN, inbound.sequence, c.receiver.next)
	if c.phase != phaseCommitting && c.isAcceptable(offset, c.sender.peerAck) {
		c.sendACK(sackList{})
	}
}

// handleInTimeWait returns false if inbound is the SYN of a new connection.
func (c *Conn) handleInTimeWait(inbound *segment) bool {
	switch {
	case inbound.hasFlag(flagRST) && c.isAbortConfirmedBy(inbound):
		c.leaveStack()
	case inbound.hasFlag(flagRST): // ignored, as RFC 1337 recommends
	case inbound.hasFlag(flagSYN) && !inbound.hasFlag(flagACK) && inbound.sequence != c.record.PeerISN:
		c.leaveStack()
		return false
	case inbound.hasFlag(flagSYN) && c.mayBeConnecting:
		c.sendAbort()
	case c.state.Err != nil:
		reset := inbound.buildReset()
		c.stack.sendSegment(&reset)
	case inbound.hasFlag(flagFIN) || len(inbound.payload) > 0:
		c.followTimestampEcho(inbound)
		c.sendACK(sackList{})
	}
	return true
}
