package tcp

import "time"

// This file sends the segments that carry no stream bytes but require an answer.

const (
	// SYNs and the probes of a rebuilt connection back off between these delays.
	minProbeDelay = 100 * time.Millisecond
	maxProbeDelay = 5 * time.Second
	// A firewall may drop duplicate SYNs, so once they are unanswered for duplicateSYNTimeout, an old byte follows every second one.
	duplicateSYNTimeout = time.Second
	// An end host repeats its SYN without backoff for the duration of a gateway failover.
	hostSYNInterval  = 200 * time.Millisecond
	failoverDuration = 3 * time.Second
)

// prober is the timer of handshakes, keepalives, repeated RSTs and TIME-WAIT.
type prober struct {
	deadline time.Duration
	// delay is the wait after the latest unanswered probe, and unansweredTime the sum of those waits.
	// A pause of this process therefore does not count against the peer.
	delay, unansweredTime time.Duration
	// keepaliveInterval is 0 if an idle connection is not probed.
	keepaliveInterval time.Duration
}

func (p *prober) scheduleProbe(now, minDelay, maxDelay time.Duration) {
	p.delay = min(max(2*p.delay, minDelay), maxDelay)
	p.deadline = now + p.delay
}

// getIdleTimeout returns the silence after which the peer of an open connection is probed, or 0.
func (m *machine) getIdleTimeout() time.Duration {
	switch {
	case m.awaitsAcceptance:
		return minRetransmissionTimeout
	case m.gap.isPending():
		return gapProbeInterval
	case m.receiver.finOffset != noFIN || m.sender.finOffset != noFIN:
		// Firewalls keep a half-closed connection only briefly: conntrack for 60 s. By default, three probes fit in that.
		return m.prober.keepaliveInterval / 3
	}
	return m.prober.keepaliveInterval
}

// markPeerAlive requires phaseOpen.
func (m *machine) markPeerAlive() {
	m.prober = prober{deadline: noDeadline, keepaliveInterval: m.prober.keepaliveInterval}
	if timeout := m.getIdleTimeout(); timeout > 0 {
		m.prober.deadline = m.now + timeout
	}
}

func (m *machine) setKeepaliveInterval(interval time.Duration) {
	if m.prober.keepaliveInterval = interval; m.phase == phaseOpen {
		m.markPeerAlive()
	}
}

// probePeer sends a segment that the peer must answer, or times the connection out.
func (m *machine) probePeer() {
	p := &m.prober
	p.unansweredTime += p.delay
	mayTimeOut := m.phase == phaseSynchronizing || m.phase == phaseOpen && !m.config.IsEndHost
	if m.handshakeTimeout > 0 && m.needsSYNACK() && p.unansweredTime >= m.handshakeTimeout {
		m.endConnection(ErrTimeout, false) // The peer may have answered a successor, whose connection a RST would end.
		return
	}
	if mayTimeOut && p.unansweredTime >= m.config.PeerTimeout {
		m.sendReset(m.sender.peerAck)
		m.endConnection(ErrTimeout, true)
		return
	}
	if m.phase == phaseSYNSent || m.needsSYNACK() {
		m.sendSYN()
	}
	if m.phase == phaseOpen || m.isRecovered {
		m.sendProbe()
	}
	switch isHostDialling := m.config.IsEndHost && m.phase == phaseSYNSent; {
	case m.phase == phaseOpen && !m.awaitsAcceptance:
		m.sender.freeIdleMemory()
		p.scheduleProbe(m.now, m.getIdleTimeout(), p.keepaliveInterval/4)
	case isHostDialling && p.unansweredTime < failoverDuration:
		p.scheduleProbe(m.now, hostSYNInterval, hostSYNInterval)
	case isHostDialling:
		p.scheduleProbe(m.now, maxRetransmissionTimeout, maxRetransmissionTimeout)
	default:
		p.scheduleProbe(m.now, minProbeDelay, maxProbeDelay)
	}
}

func (m *machine) sendProbe() {
	// A RST must show that the socket is gone, if an earlier owner may have delivered bytes to it.
	if !m.awaitsAcceptance || m.mayBeDelivered && m.phase == phaseSynchronizing {
		m.sendOldByte()
		return
	}
	// A listener with a full accept queue drops the ACK, and only an established peer acknowledges the SYN (RFC 5961, section 4).
	needsOldByte := !m.isProbeAnOldByte && m.prober.unansweredTime >= duplicateSYNTimeout
	m.isProbeAnOldByte = false
	m.sendACK(sackList{})
	if m.sendSYN(); needsOldByte {
		m.sendOldByte()
	}
}

// sendOldByte sends one byte below the peer's window, which the peer discards and answers.
// Linux does not reliably answer an empty segment with an old timestamp.
func (m *machine) sendOldByte() {
	probe := m.buildSegment(m.getPaddedOffset(m.sender.peerAck - 1))
	if probe.data, m.isProbeAnOldByte = []byte{0}, true; m.mayCompleteHandshake() {
		m.listenerResetDeadline = m.now + maxProbeDelay
	}
	m.sendSegment(&probe)
}
