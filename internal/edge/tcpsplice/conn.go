package tcpsplice

import (
	"context"
	"math"
	"sync"
	"time"
)

// noFIN is the offset of a FIN that is not yet known.
const noFIN = math.MaxInt64

type phase uint8

const (
	phaseSYNSent       phase = iota // dialling
	phaseCommitting                 // the SYN-ACK has arrived; waiting for Establish
	phaseSynchronizing              // waiting for the peer's ACK number, window and timestamp echo
	phaseOpen
	phaseTimeWait // complete or aborted; still answering the peer's segments
	phaseClosed   // removed from the stack
)

// State is the progress of a connection's sending half, and its end.
type State struct {
	// Acked bytes, and the FIN if IsFINAcked, were acknowledged by the peer's TCP.
	Acked      uint64
	IsFINAcked bool
	// Sent is the most that the peer can have received. A change of Sent alone is not signalled.
	Sent uint64
	// IsComplete says that the FIN is acknowledged and the peer's FIN is committed.
	IsComplete bool
	// Err is ErrRefused, ErrReset, ErrTimeout or ErrClosed once the connection has failed.
	Err error
}

// Conn is one TCP connection. Its offsets are stream offsets in which a FIN counts as one byte.
type Conn struct {
	stack *Stack
	// isRecovered says that an earlier owner may have sent segments.
	isRecovered bool

	mutex  sync.Mutex
	record Record
	phase  phase
	state  State
	// isAbortAwaited says that a caller waits until the RST is confirmed, and isRefused that the RST answers the SYN.
	isAborted, isAbortAwaited, isRefused bool
	// mayBeConnecting says that the peer had not acknowledged the SYN-ACK when the connection was aborted.
	mayBeConnecting bool
	// mayBeHalfOpen says that the peer may still hold the handshake that RestartHandshake abandoned.
	mayBeHalfOpen bool
	// stateChanged also signals changes of phase.
	stateChanged, readable, writable signal

	receiver receiver
	sender   sender
	// chargedBytes is this connection's part of the budget's usedBytes.
	chargedBytes int64
	// timestampOffset converts the netstack's clock to this connection's TSval.
	timestampOffset uint32

	timer       *time.Timer
	lastHeardAt time.Time
	// gapSeenAt is when a rebuilt connection first got a segment beyond RCV.NXT. isContiguous says that it has got another kind.
	gapSeenAt    time.Time
	gapTimestamp uint32
	isContiguous bool
	// probeDelay is the wait after the latest unanswered probe, and unansweredTime the sum of those waits.
	probeDelay, unansweredTime time.Duration
}

// signal wakes goroutines that wait for a change under Conn.mutex.
type signal struct {
	channel  chan struct{}
	callback func()
}

func (s *signal) getChannel() <-chan struct{} {
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) notifyWaiters() {
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
	if s.callback != nil {
		s.callback()
		s.callback = nil
	}
}

func newConn(stack *Stack, record Record, progress Progress, isRecovered bool) *Conn {
	conn := &Conn{
		stack:           stack,
		isRecovered:     isRecovered,
		record:          record,
		receiver:        newReceiver(record, progress),
		sender:          newSender(progress),
		timestampOffset: record.LocalTimestamp - stack.netstack.getMilliseconds(),
	}
	if record.IsEstablished {
		conn.phase = phaseSynchronizing
	}
	return conn
}

// GetState returns the latest state, and a channel that is closed when it changes.
func (c *Conn) GetState() (State, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.state
	state.Sent = uint64(c.sender.getSentBound())
	return state, c.stateChanged.getChannel()
}

// AfterChange calls callback once changed, which is from GetState, is closed, and once there is a byte
// or a FIN that Read has not returned. It replaces the callback of an earlier call. callback must not block or call this package.
func (c *Conn) AfterChange(changed <-chan struct{}, callback func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r := &c.receiver; changed == c.stateChanged.channel && len(r.unread) == 0 && (r.next <= r.finOffset || r.isFINRead) {
		c.stateChanged.callback, c.readable.callback = callback, callback
	} else {
		callback()
	}
}

// Drop discards the connection without a segment, so that another process can
// rebuild it. It does nothing if the connection has ended.
func (c *Conn) Drop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.phase < phaseTimeWait {
		c.endConnection(ErrClosed, false)
	}
}

// waitForSignal releases c.mutex until the signal fires or ctx ends.
func (c *Conn) waitForSignal(ctx context.Context, change *signal) error {
	channel := change.getChannel()
	c.mutex.Unlock()
	defer c.mutex.Lock()
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// publishState updates the budget and State after a change, and ends a complete connection.
func (c *Conn) publishState() {
	if c.phase >= phaseTimeWait {
		return
	}
	c.chargeBudget(c.receiver.getBufferedBytes() + c.sender.getBufferedBytes())
	state := State{
		Acked:      uint64(min(c.sender.peerAck, c.sender.getSentBound())),
		IsFINAcked: c.sender.peerAck > c.sender.finOffset,
	}
	state.IsComplete = state.IsFINAcked && c.receiver.committed > c.receiver.finOffset
	if state != c.state {
		c.state = state
		c.stateChanged.notifyWaiters()
	}
	if state.IsComplete {
		c.endConnection(nil, true)
	}
}

func (c *Conn) chargeBudget(byteCount int64) {
	if byteCount != c.chargedBytes {
		c.stack.budget.usedBytes.Add(byteCount - c.chargedBytes)
		c.chargedBytes = byteCount
	}
}

func (c *Conn) setPhase(next phase) {
	c.phase = next
	c.stateChanged.notifyWaiters()
	c.readable.notifyWaiters()
	c.writable.notifyWaiters()
}

// endConnection frees everything but the bytes that Read has yet to return.
func (c *Conn) endConnection(cause error, needsTimeWait bool) {
	c.state.Err = cause
	c.setPhase(phaseTimeWait)
	c.releaseEndpoint()
	c.receiver.outOfOrder, c.receiver.heldACKs = reassemblyQueue{}, nil
	c.chargeBudget(0)
	c.stack.openCount.Add(-1)
	if c.stack.timeWaitCount.Add(1) > maxTimeWaitConnections && !c.isAbortAwaited || !needsTimeWait {
		c.leaveStack()
		return
	}
	c.lastHeardAt = time.Now()
	c.timer.Reset(timeWaitDuration)
}

// endTimeWait frees the flow of a connection that has ended.
func (c *Conn) endTimeWait() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.phase == phaseTimeWait {
		c.leaveStack()
	}
}

// leaveStack moves from phaseTimeWait to phaseClosed.
func (c *Conn) leaveStack() {
	c.setPhase(phaseClosed)
	c.timer.Stop()
	c.stack.timeWaitCount.Add(-1)
	c.stack.removeConn(c)
}

// getSuccessorISN returns an ISN above every sequence number of this connection.
func (c *Conn) getSuccessorISN() uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return toSequence(c.record.LocalISN, c.sender.getSentBound()+math.MaxUint16)
}

func (c *Conn) getTimestamp() uint32 {
	return c.stack.netstack.getMilliseconds() + c.timestampOffset
}

// buildSegment returns a segment at a send offset. Every segment of a connection
// starts here, so none acknowledges more than the latest released ACK.
func (c *Conn) buildSegment(offset int64) segment {
	return segment{
		source:        c.record.Flow.Local,
		destination:   c.record.Flow.Peer,
		sequence:      toSequence(c.record.LocalISN, offset),
		ack:           toSequence(c.record.PeerISN, c.receiver.acked),
		flags:         flagACK,
		window:        c.advertiseWindow(c.record.LocalWindowScale),
		hasTimestamp:  c.record.HasTimestamps,
		timestamp:     c.getTimestamp(),
		timestampEcho: c.getTimestampEcho(),
	}
}

// getTimestampEcho returns 0 while the peer of a rebuilt connection may be in SYN-RECEIVED. In that
// state Linux drops a segment that echoes its answer to a probe, until it has repeated its SYN-ACK.
func (c *Conn) getTimestampEcho() uint32 {
	if c.isRecovered && c.record.IsActive && c.sender.peerAck == 0 && c.receiver.next == 0 {
		return 0
	}
	return c.receiver.timestampEcho
}

func (c *Conn) sendReset(offset int64) {
	reset := c.buildSegment(offset)
	reset.flags, reset.ack, reset.window, reset.hasTimestamp = flagRST, 0, 0, false
	c.stack.sendSegment(&reset)
}
