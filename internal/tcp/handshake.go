package tcp

import (
	"math"
	"time"
)

// maxSYNEchoDelay is the initial retransmission timeout (RFC 6298). From a later echo of its
// SYN, a peer would take the wait for a round trip, and triple it for its own timeout.
const maxSYNEchoDelay = time.Second

// backoffUndoCount is the number of doublings of the peer's retransmission timeout that a rebuild reverts.
const backoffUndoCount = 10

func (m *machine) repeatHandshake() {
	switch m.phase {
	case phaseSYNSent, phaseSynchronizing:
		m.prober.delay = 0
		m.probePeer()
	case phaseOpen:
		if m.sender.sent > m.sender.peerAck {
			m.retransmitFirstRange()
		} else {
			m.sendProbe()
		}
	case phaseCommitting, phaseTimeWait, phaseClosed:
	}
}

func (m *machine) restartHandshake() {
	if m.phase == phaseCommitting || m.phase == phaseSYNSent {
		m.resetHandshake()
		m.probePeer()
	}
}

func (m *machine) resetHalfOpen() {
	if m.phase == phaseCommitting {
		m.sendReset(0)
	}
}

// resetHandshake sends a RST, and changes the ISN so that no answer to an earlier SYN is accepted.
// The step depends on the clock, so that two owners that start from one record get different ISNs.
func (m *machine) resetHandshake() {
	m.sendReset(0)
	m.abandonedISN = m.record.LocalISN
	step := math.MaxUint16 + m.now.Microseconds()%math.MaxUint16
	m.record = Record{Flow: m.record.Flow, IsActive: true, LocalISN: toSequence(m.record.LocalISN, step), LocalTimestamp: m.getTimestamp()}
	m.setPhase(phaseSYNSent)
	m.prober.delay, m.mayBeHalfOpen, m.handshakeStartedAt = 0, true, m.now
}

func (m *machine) completeHandshake() {
	if m.phase == phaseCommitting {
		m.setPhase(phaseOpen)
		if m.markPeerAlive(); m.awaitsAcceptance {
			m.sendProbe()
		} else {
			m.sendACK(sackList{})
		}
	}
}

// sendSYN sends the SYN or the SYN-ACK. All copies carry the record's
// timestamp, so that those of a later process are not older.
func (m *machine) sendSYN() {
	syn := m.buildSegment(-1)
	syn.window, syn.timestamp, syn.mss = m.advertiseWindow(0), m.record.LocalTimestamp, uint16(m.config.getMSS())
	if m.record.IsActive {
		syn.flags, syn.ack, syn.timestampEcho = flagSYN, 0, 0
		syn.hasTimestamp, syn.isSACKPermitted = true, true
		syn.hasWindowScale, syn.windowScale = true, localWindowScale
	} else {
		if syn.flags, syn.timestampEcho = flagSYN|flagACK, 0; m.now < m.synEchoDeadline {
			syn.timestampEcho = m.receiver.recentTimestamp
		}
		syn.isSACKPermitted = m.record.HasSACK
		syn.hasWindowScale, syn.windowScale = m.record.HasWindowScale, m.record.LocalWindowScale
	}
	m.sendSegment(&syn)
}

func (m *machine) handleInSYNSent(inbound *segment) {
	switch {
	case !inbound.hasFlag(flagACK): // simultaneous open is not supported
		m.rejectedSegments++
	case inbound.ack != toSequence(m.record.LocalISN, 0):
		m.rejectedSegments++
		isAbandoned := inbound.hasFlag(flagSYN) && inbound.ack == toSequence(m.abandonedISN, 0)
		if m.config.DefersConflicts && !inbound.hasFlag(flagRST) && !isAbandoned {
			m.conflict, m.hasConflict = inbound.ack, true
			m.events |= EventStateChanged
		} else if !inbound.hasFlag(flagRST) {
			// The peer holds an earlier connection of this flow. The RST clears it for the next SYN.
			reset := inbound.buildReset()
			m.sendSegment(&reset)
		}
	case inbound.hasFlag(flagRST) && m.mayBeHalfOpen:
		// A half-open connection that missed our RST answers a new SYN with its own, and ends. The timer repeats the SYN.
		m.mayBeHalfOpen = false
	case inbound.hasFlag(flagRST):
		m.endConnection(ErrRefused, false)
	case inbound.hasFlag(flagSYN):
		m.record = m.record.applySYN(inbound)
		m.receiver.setTimestamp(inbound.timestamp)
		m.sender.peerWindowEnd, m.sender.handshakeDuration = int64(inbound.window), m.now-m.handshakeStartedAt
		if m.setPhase(phaseCommitting); m.config.IsEndHost {
			m.awaitsAcceptance = false // An edge has no accept queue.
			m.completeHandshake()
		}
	case m.config.IsEndHost: // The probe of an edge that has rebuilt this SYN's connection. It answers the next repeat.
	default:
		// The peer is half-open for this SYN, and its next SYN-ACK may be a minute away.
		m.resetHandshake()
		m.prober.deadline = m.now + minProbeDelay
	}
}

// handleRepeatedSYN handles a SYN or SYN-ACK after the record is established.
func (m *machine) handleRepeatedSYN(inbound *segment) {
	if inbound.sequence == m.record.PeerISN && m.needsSYNACK() {
		m.receiver.setTimestamp(inbound.timestamp)
		m.synEchoDeadline = m.now + maxSYNEchoDelay
		m.sendSYN()
		return
	}
	// A listener may answer a SYN with a cookie, and queue its repeat under another ISN. That entry blocks the cookie until
	// it is reset. After the last ACK, only an unanswered probe shows that the RST cannot hit an established socket.
	isLaterHandshake := inbound.sequence != m.record.PeerISN && inbound.ack == toSequence(m.record.LocalISN, 0) &&
		int32(inbound.timestamp-m.record.PeerTimestamp) >= 0
	if m.awaitsAcceptance && isLaterHandshake && (m.phase == phaseCommitting || m.prober.delay > 0) {
		m.sendReset(0)
	}
	if m.phase == phaseCommitting {
		return
	}
	// This completes the peer's handshake, or, if the peer has restarted, makes it
	// send the RST that ends this connection (RFC 5961, section 4).
	m.sendACK(sackList{})
	if m.hasRepeatedSYNACK = true; m.mayCompleteHandshake() && inbound.sequence == m.record.PeerISN {
		// A listener with TCP_DEFER_ACCEPT drops only the empty segments at offset 0.
		m.sendSegment(new(m.buildSocketACK()))
		m.sendOldByte()
	}
}

// needsSYNACK reports whether the peer may still be waiting for the SYN-ACK.
func (m *machine) needsSYNACK() bool {
	return m.phase == phaseSynchronizing && !m.record.IsActive && m.receiver.committed == 0 && m.sender.peerAck == 0
}

// finishSynchronizing opens the connection at the first acceptable segment.
func (m *machine) finishSynchronizing(inbound *segment) {
	m.setPhase(phaseOpen)
	m.events |= eventSynchronized
	if m.sender.handshakeDuration = m.now - m.handshakeStartedAt; m.isRecovered {
		m.sender.inheritedEnd = m.sender.peerWindowEnd
	}
	m.receiver.setTimestamp(inbound.timestamp)
	if m.isRecovered {
		m.recordLostFlight(toOffset(m.record.PeerISN, inbound.sequence, m.receiver.next))
	}
	if m.isRecovered || m.needsWindowUpdate() {
		m.sendACK(sackList{})
	}
	hasPeerSent := m.receiver.committed > 0 || toOffset(m.record.PeerISN, inbound.sequence, 0) > 0
	if !hasPeerSent || m.receiver.finOffset != noFIN || m.config.IsEndHost {
		// Until its application has seen the handshake complete, a peer treats an ICMP error as fatal.
		return
	}
	// Each ICMP error reverts one doubling that the outage caused (RFC 6069).
	output, packet := m.getOutput(), buildHostUnreachable(m.record.Flow, toSequence(m.record.PeerISN, m.receiver.acked))
	for range backoffUndoCount {
		output.buffer = append(output.buffer, packet...)
	}
}
