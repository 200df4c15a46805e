package tcp

// This file resets connections. TCP does not acknowledge a RST, and a peer that only waits for a reply would
// not notice its loss. So each RST is followed by a probe, which a peer without the connection answers with its own RST.

type abortState struct {
	// isAwaited says that a caller waits until the RST is confirmed, and isRefusal that the RST answers the SYN.
	isStarted, isAwaited, isRefusal bool
	// mayBeConnecting says that the peer had not acknowledged the SYN-ACK when the connection was aborted.
	mayBeConnecting bool
}

func (m *machine) startAbort() {
	if m.phase >= phaseTimeWait {
		return
	}
	m.aborting.isStarted, m.aborting.mayBeConnecting = true, m.needsSYNACK()
	m.sendAbort()
	if m.endConnection(ErrClosed, !m.config.IsEndHost); m.phase == phaseTimeWait {
		m.prober = prober{}
		m.prober.scheduleProbe(m.now, minProbeDelay, maxProbeDelay)
	}
}

func (m *machine) repeatAbort() {
	timeout := timeWaitDuration
	if m.aborting.isAwaited {
		timeout = m.config.PeerTimeout
	}
	if m.prober.unansweredTime += m.prober.delay; m.prober.unansweredTime >= timeout {
		m.endTimeWait()
		return
	}
	m.sendAbort()
	m.prober.scheduleProbe(m.now, minProbeDelay, maxProbeDelay)
}

func (m *machine) sendAbort() {
	// In SYN-SENT, a peer ignores a RST without an ACK number.
	if m.aborting.mayBeConnecting && m.aborting.isRefusal {
		syn := segment{source: m.record.Flow.Peer, destination: m.record.Flow.Local, sequence: m.record.PeerISN, flags: flagSYN}
		m.sendSegment(new(syn.buildReset()))
	} else if m.aborting.mayBeConnecting {
		m.sendSYN()
	}
	if next := m.sender.getNextOffset(); next != m.sender.peerAck {
		m.sendReset(next)
	}
	m.sendReset(m.sender.peerAck)
	if m.record.IsEstablished && !m.config.IsEndHost {
		// A RST must carry the peer's exact RCV.NXT (RFC 5961), which may be unknown here. The answer
		// to the probe reveals it, and is answered with a RST.
		m.sendOldByte()
	}
}

// isAbortConfirmedBy reports whether reset answers a segment of this aborted connection.
func (m *machine) isAbortConfirmedBy(reset *segment) bool {
	return m.aborting.isStarted && m.record.IsEstablished && m.isExactReset(reset)
}
