package tcp

import (
	"math"
	"time"
)

const (
	// noFIN is the offset of a FIN that is not yet known.
	noFIN = math.MaxInt64
	// noDeadline is the time of a timer that is not running.
	noDeadline time.Duration = math.MaxInt64

	timeWaitDuration       = time.Minute
	maxTimeWaitConnections = 16384
)

type phase uint8

const (
	phaseSYNSent       phase = iota // dialling
	phaseCommitting                 // the SYN-ACK has arrived; waiting for Establish
	phaseSynchronizing              // waiting for the peer's ACK number, window and timestamp echo
	phaseOpen
	phaseTimeWait // complete or aborted; still answering the peer's segments
	phaseClosed
)

// Events is a set of changes of a connection.
type Events uint8

// The events.
const (
	EventStateChanged Events = 1 << iota // State or the phase
	EventReadable                        // Read has more to return
	EventWritable                        // Write takes more
	eventSynchronized                    // phaseSynchronizing became phaseOpen
	eventClosed
)

// State is the progress of a connection's sending half, and its end.
type State struct {
	// Acked bytes, and the FIN if IsFINAcked, were acknowledged by the peer's TCP.
	Acked      uint64
	IsFINAcked bool
	// Sent is the most that the peer can have received. A change of Sent alone is not signalled.
	Sent uint64
	// IsAccepted says that the peer of a dialled connection has shown that it completed the handshake.
	IsAccepted bool
	// IsComplete says that the FIN is acknowledged and the peer's FIN is committed.
	IsComplete bool
	// IsAbortedAfterFIN says that the peer followed its FIN with a RST that answers no probe, so its socket still existed.
	IsAbortedAfterFIN bool
	// Err is ErrRefused, ErrReset, ErrTimeout or ErrClosed once the connection has failed.
	Err error
}

// sharedState is what the machines of one Stack have in common.
type sharedState struct {
	config Config
	budget memoryBudget
	chunks chunkPool

	openCount, timeWaitCount      int64
	rejectedSegments, bufferDrops uint64
}

// machine is the protocol of one connection. Its offsets are stream offsets in which a FIN counts as one byte.
// A step is: set now, call any methods, and call finishStep. The driver calls handleDeadlines in a step at the deadline.
type machine struct {
	*sharedState
	now    time.Duration
	output *packetBatch
	events Events

	record Record
	phase  phase
	state  State
	// isRecovered says that an earlier owner may have sent segments.
	isRecovered bool
	// awaitsAcceptance says that the peer of a dialled connection may still be in LISTEN or SYN-RECEIVED.
	// No byte or FIN is sent until it is false.
	awaitsAcceptance bool
	// mayBeDelivered says that an earlier owner may have sent a byte or the FIN.
	mayBeDelivered bool
	// isProbeAnOldByte says that the latest probe came from sendOldByte, and hasRepeatedSYNACK that a SYN-ACK followed the handshake's ACK.
	isProbeAnOldByte, hasRepeatedSYNACK bool
	// Until listenerResetDeadline, a listener's RST for an old byte may still arrive, after its socket has answered.
	listenerResetDeadline time.Duration
	// mayBeHalfOpen says that the peer may still hold the handshake that restartHandshake abandoned.
	mayBeHalfOpen bool
	abandonedISN  uint32
	// conflict is the result of Conn.TakeConflict, if hasConflict is set.
	hasConflict        bool
	conflict           uint32
	handshakeStartedAt time.Duration
	// Until synEchoDeadline, a SYN-ACK echoes the timestamp of the peer's latest SYN.
	synEchoDeadline time.Duration
	// handshakeTimeout, unless 0, replaces Config.PeerTimeout until the peer has answered the SYN-ACK.
	handshakeTimeout time.Duration
	// chargedBytes is this connection's part of the budget's usedBytes.
	chargedBytes int64
	// timestampOffset converts now, in milliseconds, to this connection's TSval.
	timestampOffset uint32

	receiver receiver
	sender   sender
	prober   prober
	gap      gapDetector
	aborting abortState
	// lostFlight is nil unless the peer has yet to retransmit bytes that arrived.
	lostFlight *lostFlight
}

// newMachine returns a connection that has sent nothing. The caller counts it in openCount.
func newMachine(shared *sharedState, now time.Duration, record Record, progress Progress, isRecovered bool) machine {
	m := machine{
		sharedState: shared, now: now, record: record, isRecovered: isRecovered, handshakeStartedAt: now,
		awaitsAcceptance: record.IsActive && progress.Delivered == 0 && progress.Saved == 0 && !progress.IsFINSaved,
		mayBeDelivered:   progress.Sent > 0 || progress.IsFINSent,
		timestampOffset:  record.LocalTimestamp - uint32(now.Milliseconds()),
		receiver:         newReceiver(record, progress),
		sender:           newSender(progress),
		prober:           prober{deadline: noDeadline},
	}
	if !shared.config.IsEndHost {
		m.prober.keepaliveInterval = shared.config.KeepaliveInterval
	}
	if record.IsEstablished {
		m.phase = phaseSynchronizing
	}
	if isRecovered {
		m.inheritACKOffset(progress)
	}
	return m
}

// finishStep returns the step's packets, which may be nil, its events, and when handleDeadlines is due.
func (m *machine) finishStep() (output *packetBatch, changes Events, deadline time.Duration) {
	if m.phase == phaseOpen {
		m.sendData()
	}
	m.publishState()
	output, changes = m.output, m.events
	m.output, m.events = nil, 0
	return output, changes, min(m.prober.deadline, m.sender.getDeadline(), m.receiver.getPartialACKDeadline(), m.lostFlight.getDeadline())
}

func (m *machine) handleDeadlines() {
	if m.now >= m.prober.deadline {
		switch {
		case m.phase < phaseTimeWait:
			m.probePeer()
		case m.aborting.isStarted:
			m.repeatAbort()
		default:
			m.endTimeWait()
		}
	}
	if m.now >= m.receiver.getPartialACKDeadline() {
		m.sendWithheldACKs()
	}
	if m.now >= m.lostFlight.getDeadline() {
		m.requestRetransmission()
	}
	if m.sender.flight != nil {
		m.handleSenderDeadlines()
	}
}

// publishState updates the budget and State, and ends a complete connection.
func (m *machine) publishState() {
	if m.phase >= phaseTimeWait {
		return
	}
	m.chargeBudget(m.receiver.getBufferedBytes() + m.sender.getBufferedBytes())
	state := State{
		Acked:      uint64(min(m.sender.peerAck, m.sender.getSentBound())),
		IsFINAcked: m.sender.peerAck > m.sender.finOffset,
		IsAccepted: m.record.IsActive && !m.awaitsAcceptance,
	}
	state.IsComplete = state.IsFINAcked && m.receiver.committed > m.receiver.finOffset
	if state != m.state {
		m.state = state
		m.events |= EventStateChanged
	}
	if state.IsComplete {
		m.endConnection(nil, true)
	}
}

func (m *machine) getState() State {
	state := m.state
	state.Sent = uint64(m.sender.getSentBound())
	return state
}

func (m *machine) chargeBudget(byteCount int64) {
	if byteCount != m.chargedBytes {
		m.budget.usedBytes += byteCount - m.chargedBytes
		m.chargedBytes = byteCount
	}
}

func (m *machine) setPhase(next phase) {
	m.phase, m.prober.deadline = next, noDeadline
	m.events |= EventStateChanged | EventReadable | EventWritable
}

// endConnection frees everything but the bytes that Read has yet to return.
func (m *machine) endConnection(cause error, needsTimeWait bool) {
	m.state.Err = cause
	m.setPhase(phaseTimeWait)
	m.prober.deadline = m.now + timeWaitDuration
	m.sender.flight, m.receiver.outOfOrder, m.receiver.heldACKs = nil, reassemblyQueue{}, nil
	m.chargeBudget(0)
	m.openCount--
	if m.timeWaitCount++; m.timeWaitCount > maxTimeWaitConnections && !m.aborting.isAwaited || !needsTimeWait {
		m.endTimeWait()
	}
}

// endTimeWait frees the flow of a connection that has ended.
func (m *machine) endTimeWait() {
	if m.phase == phaseTimeWait {
		m.setPhase(phaseClosed)
		m.timeWaitCount--
		m.events |= eventClosed
	}
}

func (m *machine) dropConnection() {
	if m.phase < phaseTimeWait {
		m.endConnection(ErrClosed, false)
	}
}

func (m *machine) getTimestamp() uint32 {
	return uint32(m.now.Milliseconds()) + m.timestampOffset
}

// buildSegment returns a segment at a send offset. Every segment of a connection
// starts here, so none acknowledges more than the latest released ACK.
func (m *machine) buildSegment(offset int64) segment {
	return segment{
		source:        m.record.Flow.Local,
		destination:   m.record.Flow.Peer,
		sequence:      toSequence(m.record.LocalISN, offset),
		ack:           toSequence(m.record.PeerISN, m.receiver.acked),
		flags:         flagACK,
		window:        m.advertiseWindow(m.record.LocalWindowScale),
		hasTimestamp:  m.record.HasTimestamps,
		timestamp:     m.getTimestamp(),
		timestampEcho: m.getTimestampEcho(),
	}
}

// getTimestampEcho returns 0 while the peer of a rebuilt connection may be in SYN-RECEIVED. In that
// state Linux drops a segment that echoes its answer to a probe, until it has repeated its SYN-ACK.
func (m *machine) getTimestampEcho() uint32 {
	if m.isRecovered && m.record.IsActive && m.sender.peerAck == 0 && m.receiver.next == 0 {
		return 0
	}
	return m.receiver.timestampEcho
}

func (m *machine) getOutput() *packetBatch {
	if m.output == nil {
		m.output = batchPool.Get().(*packetBatch)
	}
	return m.output
}

func (m *machine) sendSegment(outbound *segment) {
	output := m.getOutput()
	output.buffer = outbound.appendPacket(output.buffer)
}

func (m *machine) sendReset(offset int64) {
	reset := m.buildSegment(offset)
	reset.flags, reset.ack, reset.window, reset.hasTimestamp = flagRST, 0, 0, false
	m.sendSegment(&reset)
}
