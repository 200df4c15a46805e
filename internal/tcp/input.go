package tcp

import "time"

// maxSequenceDistance bounds how far a valid sequence or ACK number can be from
// the expected one. It exceeds any window that this or an earlier owner advertised.
const maxSequenceDistance = 4 * maxBufferBytes

const (
	gapProbeInterval = 500 * time.Millisecond
	// minGapTimeout exceeds a first retransmission timeout, which is at most 3 s (RFC 6298).
	minGapTimeout = 4 * time.Second
)

// gapDetector holds the evidence for Config.GapTimeout.
type gapDetector struct {
	// isSeen says that a rebuilt connection has got a segment beyond RCV.NXT, first at seenAt and with
	// that timestamp. isContiguous says that it has got another kind.
	isSeen, isContiguous bool
	timestamp            uint32
	seenAt               time.Duration
}

func (g *gapDetector) isPending() bool { return g.isSeen && !g.isContiguous }

// handleRun processes consecutive segments of this flow. A SYN or a RST is
// always alone in its run. It returns false if the flow has no connection any more.
func (m *machine) handleRun(run []segment) bool {
	first := &run[0]
	switch {
	case m.phase == phaseClosed:
		return false
	case m.phase == phaseTimeWait:
		return m.handleInTimeWait(&run[len(run)-1])
	case m.phase == phaseSYNSent:
		m.handleInSYNSent(first)
	case first.hasFlag(flagRST):
		m.handleReset(first)
	case first.hasFlag(flagSYN):
		m.handleRepeatedSYN(first)
	case m.phase == phaseCommitting:
	default:
		m.handleSegments(run)
	}
	return true
}

func (m *machine) handleSegments(run []segment) {
	remainingBytes, isPeerAlive := 0, false
	for index := range run {
		remainingBytes += len(run[index].data)
	}
	for index := range run {
		inbound := &run[index]
		offset := toOffset(m.record.PeerISN, inbound.sequence, m.receiver.next)
		ack := toOffset(m.record.LocalISN, inbound.ack, m.sender.peerAck)
		// An old disk can lack any number of bytes, so a segment too far ahead to be accepted also shows a gap.
		isFarAhead := m.phase == phaseSynchronizing && inbound.hasFlag(flagACK) && !m.isAcceptable(offset, m.sender.peerAck)
		isAcceptable := inbound.hasFlag(flagACK) && m.isAcceptable(offset, ack)
		if (isAcceptable || isFarAhead) && m.hasPermanentGap(inbound, isAcceptable && offset <= m.receiver.next) {
			m.sendReset(ack)
			m.endConnection(ErrReset, true)
			return
		}
		if !isAcceptable {
			m.rejectedSegments++
			continue
		}
		m.followTimestampEcho(inbound)
		m.handleACK(inbound, ack)
		// A peer in SYN-RECEIVED sends no segment but a SYN-ACK, and an empty one without a D-SACK block in answer to an old byte.
		mayBeSYNReceived := m.isProbeAnOldByte && (m.hasRepeatedSYNACK || m.phase == phaseSynchronizing)
		if !mayBeSYNReceived || inbound.sack.count > 0 || ack > 0 || offset > 0 || len(inbound.data) > 0 || inbound.hasFlag(flagFIN) {
			m.awaitsAcceptance = false
		}
		if m.phase == phaseSynchronizing {
			m.finishSynchronizing(inbound)
		}
		m.lostFlight.extendTo(offset + int64(len(inbound.data)))
		m.receiveSegment(inbound, offset, remainingBytes, index+1 < len(run) && inbound.isContinuedBy(&run[index+1]))
		remainingBytes, isPeerAlive = remainingBytes-len(inbound.data), true
	}
	if isPeerAlive {
		m.markPeerAlive()
		m.sendWithheldFIN()
	}
	if m.receiver.isACKDue {
		m.holdACK(sackList{})
	}
	if m.sender.flight != nil {
		m.detectLosses()
	}
}

// isAcceptable reports whether a segment belongs to this connection. The current
// window does not decide that, because an earlier owner may have advertised a larger one.
func (m *machine) isAcceptable(offset, ack int64) bool {
	lowestACK, highestACK := max(m.sender.peerAck-maxSequenceDistance, 0), m.sender.sent
	if m.phase == phaseSynchronizing {
		lowestACK = m.sender.peerAck
	}
	if m.isRecovered {
		// A fenced owner may have continued to send after Progress was read.
		highestACK = max(highestACK, m.sender.sentByEarlierOwners+maxSequenceDistance)
	}
	distance := offset - m.receiver.next
	return max(distance, -distance) <= maxSequenceDistance && lowestACK <= ack && ack <= highestACK
}

// hasPermanentGap records a segment, and reports whether the peer's retransmission is overdue.
// By RFC 6298, its timeout is at most 3 times the connection's age, which the peer's timestamps show.
func (m *machine) hasPermanentGap(inbound *segment, isContiguous bool) bool {
	m.gap.isContiguous = m.gap.isContiguous || !m.isRecovered || isContiguous
	if m.gap.isContiguous || m.config.GapTimeout == 0 {
		return false
	}
	if !m.gap.isSeen {
		m.gap = gapDetector{isSeen: true, seenAt: m.now, timestamp: inbound.timestamp}
		m.prober.deadline = m.now + gapProbeInterval
	}
	timeout, age := m.config.GapTimeout, m.gap.timestamp-m.record.PeerTimestamp
	if elapsed := int32(inbound.timestamp - m.gap.timestamp); inbound.hasTimestamp && int64(elapsed) > 3*int64(age) {
		timeout = min(timeout, minGapTimeout)
	}
	return m.now-m.gap.seenAt > timeout
}

// followTimestampEcho advances the timestamp clock to where an earlier owner
// left it. The peer discards segments with older timestamps (RFC 7323, PAWS).
func (m *machine) followTimestampEcho(inbound *segment) {
	if !m.isRecovered || !inbound.hasTimestamp || inbound.timestampEcho == 0 {
		return
	}
	// An echo that seems far behind at the rebuild is ahead by more than half of the 32-bit range.
	lead := inbound.timestampEcho - m.getTimestamp()
	if int32(lead) > 0 || m.phase == phaseSynchronizing && int32(lead) < -maxEchoAgeMilliseconds {
		m.timestampOffset += lead
	}
}

// isExactReset follows RFC 5961, except that it accepts the range from the latest
// ACK number to RCV.NXT, which differ by the uncommitted bytes.
func (m *machine) isExactReset(reset *segment) bool {
	offset := toOffset(m.record.PeerISN, reset.sequence, m.receiver.next)
	return m.receiver.acked <= offset && offset <= m.receiver.next
}

func (m *machine) handleReset(inbound *segment) {
	if m.mayCompleteHandshake() && m.isProbeAnOldByte {
		return // A listener resets an old byte although its cookie is valid. The next probe decides.
	}
	isOfListener := !inbound.hasFlag(flagACK) && inbound.sequence == toSequence(m.record.PeerISN, 0)
	if isOfListener && !m.awaitsAcceptance && m.now < m.listenerResetDeadline {
		m.prober.deadline = min(m.prober.deadline, m.listenerResetDeadline) // That probe decides, unless the socket answers first.
		return
	}
	if m.isExactReset(inbound) {
		// Linux delays the ACK of a FIN, so the RST of a program that aborts after EOF may be its only ACK.
		if s := &m.sender; inbound.hasFlag(flagACK) && s.peerAck == s.finOffset && toOffset(m.record.LocalISN, inbound.ack, s.peerAck) == s.finOffset+1 {
			m.state.IsFINAcked = true
		}
		// A RST for an unknown connection has no ACK (RFC 9293, section 3.10.7.1), but lwIP sets one.
		isUnsolicited := inbound.hasFlag(flagACK) && m.prober.delay == 0
		m.state.IsAbortedAfterFIN = isUnsolicited && m.receiver.finOffset != noFIN
		m.endConnection(ErrReset, false)
		return
	}
	m.rejectedSegments++
	offset := toOffset(m.record.PeerISN, inbound.sequence, m.receiver.next)
	if m.phase != phaseCommitting && m.isAcceptable(offset, m.sender.peerAck) {
		m.sendACK(sackList{})
	}
}

// handleInTimeWait returns false if inbound is the SYN of a new connection.
func (m *machine) handleInTimeWait(inbound *segment) bool {
	switch {
	case inbound.hasFlag(flagRST) && m.isAbortConfirmedBy(inbound):
		m.endTimeWait()
	case inbound.hasFlag(flagRST): // ignored, as RFC 1337 recommends
	case inbound.hasFlag(flagSYN) && m.config.IsEndHost && m.state.Err == nil && m.record.PeerISN-inbound.sequence < maxSequenceDistance:
		m.sendACK(sackList{}) // It is from an earlier handshake (RFC 9293, section 3.6.1).
	case inbound.hasFlag(flagSYN) && !inbound.hasFlag(flagACK) && inbound.sequence != m.record.PeerISN:
		m.endTimeWait()
		return false
	case inbound.hasFlag(flagSYN) && m.aborting.mayBeConnecting:
		m.sendAbort()
	case m.state.Err != nil:
		reset := inbound.buildReset()
		m.sendSegment(&reset)
	case inbound.hasFlag(flagFIN) || len(inbound.data) > 0:
		m.followTimestampEcho(inbound)
		m.sendACK(sackList{})
	}
	return true
}
