package tcp

import (
	"math"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// Conn is one TCP connection. It runs a machine on its Stack's clock. No method blocks.
type Conn struct {
	stack    *Stack
	machine  machine
	observer Observer
	// nextWithKey belongs to connTable.
	nextWithKey *Conn
	// timer fires at timerDeadline, which is not after the machine's deadline.
	timer         loop.Timer
	timerDeadline time.Duration
}

// Observer follows a Conn. If it is a pointer, Stack.Input prefetches the first cache line of its object.
type Observer interface{ HandleEvents(changes Events) }

// ObserverFunc is a function as an Observer.
type ObserverFunc func(changes Events)

// HandleEvents implements Observer.
func (f ObserverFunc) HandleEvents(changes Events) { f(changes) }

// startStep must be followed by finishStep.
func (c *Conn) startStep() *machine {
	c.machine.now = c.stack.clock.Now()
	return &c.machine
}

// finishStep performs the machine's I/O.
func (c *Conn) finishStep() {
	m := &c.machine
	output, changes, deadline := m.finishStep()
	if output != nil {
		output.flushTo(c.stack.config.Output)
	}
	if changes&eventClosed != 0 {
		c.timer.Stop()
		c.stack.conns.removeConn(c)
	}
	if deadline < c.timerDeadline {
		c.timerDeadline = deadline
		c.timer.Reset(deadline - m.now)
	}
	observer := c.observer
	if m.phase == phaseClosed || m.phase == phaseTimeWait && !m.aborting.isAwaited {
		c.observer, m.sender.isExpired = nil, nil // TIME-WAIT must not retain the observer's memory.
	}
	if observer != nil && changes != 0 {
		observer.HandleEvents(changes)
	}
}

func (c *Conn) runStep(step func(*machine)) {
	step(c.startStep())
	c.finishStep()
}

func (c *Conn) handleTimer() {
	c.timerDeadline = noDeadline
	c.runStep((*machine).handleDeadlines)
}

// SetObserver has observer called after each change, until the connection has ended and no RST awaits its confirmation.
// It runs within the call that made the change, and must not use the Stack.
func (c *Conn) SetObserver(observer Observer) { c.observer = observer }

// GetState returns the latest state.
func (c *Conn) GetState() State { return c.machine.getState() }

// IsSynchronizing reports whether an accepted or rebuilt connection has yet to hear its peer.
func (c *Conn) IsSynchronizing() bool { return c.machine.phase == phaseSynchronizing }

// IsConnecting reports whether Write, SkipAcked and CloseWrite must wait for the peer or for Establish.
func (c *Conn) IsConnecting() bool { return c.machine.phase < phaseOpen }

// AwaitsAcceptance reports whether the peer of a dialled connection has yet to show a socket. Until then, no byte or FIN is sent.
func (c *Conn) AwaitsAcceptance() bool { return c.machine.awaitsAcceptance }

// IsClosed reports whether the connection has ended, and sends nothing more.
func (c *Conn) IsClosed() bool { return c.machine.phase == phaseClosed }

// GetHandshake returns isFinished once a dialled connection has its SYN-ACK, or has failed.
// The caller commits the completed record, then calls Establish.
func (c *Conn) GetHandshake() (record Record, isFinished bool, err error) {
	return c.machine.record, c.machine.phase >= phaseCommitting, c.machine.state.Err
}

// RepeatHandshake repeats the latest step of a dialled connection's handshake, in a way that the peer must answer.
func (c *Conn) RepeatHandshake() { c.runStep((*machine).repeatHandshake) }

// RestartHandshake resets the peer's half-open connection, and sends a new SYN. The caller continues with GetHandshake.
func (c *Conn) RestartHandshake() { c.runStep((*machine).restartHandshake) }

// ResetHalfOpen frees the peer's entry for an answered SYN. RestartHandshake must precede Establish.
func (c *Conn) ResetHalfOpen() { c.runStep((*machine).resetHalfOpen) }

// TakeConflict reports, once for each answer, that the peer has answered a SYN from another connection or handshake of this flow.
func (c *Conn) TakeConflict() (sequence uint32, hasConflict bool) {
	hasConflict, c.machine.hasConflict = c.machine.hasConflict, false
	return c.machine.conflict, hasConflict
}

// ResetConflict ends the connection that TakeConflict has reported, unless the SYN has been answered since.
func (c *Conn) ResetConflict(sequence uint32) {
	c.runStep(func(m *machine) {
		if m.phase == phaseSYNSent {
			m.sendSegment(&segment{source: m.record.Flow.Local, destination: m.record.Flow.Peer, sequence: sequence, flags: flagRST})
		}
	})
}

// Establish acknowledges the SYN-ACK. Until then, nothing but SYNs is sent.
func (c *Conn) Establish() { c.runStep((*machine).completeHandshake) }

// SetKeepaliveInterval overrides Config.KeepaliveInterval.
func (c *Conn) SetKeepaliveInterval(interval time.Duration) {
	c.runStep(func(m *machine) { m.setKeepaliveInterval(interval) })
}

// SetHandshakeTimeout overrides Config.PeerTimeout for an accepted connection whose peer has never answered.
func (c *Conn) SetHandshakeTimeout(timeout time.Duration) { c.machine.handshakeTimeout = timeout }

// Read passes the ownership of received bytes to the caller, or returns neither data nor an error. After
// the last byte it returns the stream's length with io.EOF if a FIN followed,
// and otherwise with State.Err. Back-pressure is applied by credit, not by ceasing to read.
func (c *Conn) Read() (offset uint64, data []byte, err error) { return c.machine.readData() }

// FreeData takes back a result of Read, for reuse. It is optional.
func (c *Conn) FreeData(data []byte) { c.machine.chunks.freeChunk(data) }

// Commit acknowledges the bytes below saved, and the FIN if isFINSaved, and lets the peer send up to credit.
// Bytes below saved that arrive later are acknowledged at once. It ignores values that decrease.
func (c *Conn) Commit(saved uint64, isFINSaved bool, credit uint64) {
	c.runStep(func(m *machine) { m.commitBytes(countFIN(saved, isFINSaved), int64(credit)) })
}

// Write copies parts to the end of the stream, which starts at Progress.Delivered, and skips bytes that the peer already has.
// It returns the number of bytes that the peer's window and the memory budget let it take. EventWritable follows if that is not all.
func (c *Conn) Write(parts ...[]byte) (count int, err error) { return c.writeParts(parts, false) }

// WriteShared is Write that may retain parts instead of copying them. The caller must not modify a byte until State.Acked is beyond it.
func (c *Conn) WriteShared(parts ...[]byte) (count int, err error) { return c.writeParts(parts, true) }

func (c *Conn) writeParts(parts [][]byte, isShared bool) (count int, err error) {
	m := c.startStep()
	defer c.finishStep()
	for _, data := range parts {
		for {
			length, err := m.writeData(data, isShared)
			if count, data = count+length, data[length:]; err != nil || length == 0 && len(data) > 0 {
				return count, err
			}
			if len(data) == 0 {
				break
			}
			m.sendData() // That may make room for more.
		}
	}
	return count, nil
}

// SetSendBufferBytes lets Write take byteCount unacknowledged bytes, even if they cannot be sent yet.
func (c *Conn) SetSendBufferBytes(byteCount int64) {
	c.runStep(func(m *machine) { m.sender.reservedBytes = byteCount })
}

// SkipAcked advances the end of the stream, up to limit, over bytes that the peer
// received from an earlier owner. It returns the offset of the next Write, and must not be called while IsConnecting.
func (c *Conn) SkipAcked(limit uint64) uint64 {
	c.runStep(func(m *machine) { m.sender.skipAcked(int64(limit)) })
	return uint64(c.machine.sender.written)
}

// CloseWrite queues a FIN after the written bytes. Reading continues. It must not be called while IsConnecting.
func (c *Conn) CloseWrite() error {
	defer c.finishStep()
	return c.startStep().writeFIN()
}

// Abort sends a RST at once and discards unacknowledged bytes, unless the connection has ended.
// The RST is repeated until the peer confirms it, or TIME-WAIT ends.
func (c *Conn) Abort() { c.runStep((*machine).startAbort) }

// AbortUntilConfirmed is Abort that repeats the RST for up to Config.PeerTimeout.
// IsClosed becomes true once the peer has confirmed it, or that time has passed.
func (c *Conn) AbortUntilConfirmed() {
	if c.machine.phase < phaseTimeWait {
		c.machine.aborting.isAwaited = true
		c.Abort()
	}
}

// Drop discards the connection without a segment, so that another process can rebuild it.
// It also ends AbortUntilConfirmed, but does nothing if the connection has ended otherwise.
func (c *Conn) Drop() {
	c.runStep(func(m *machine) {
		if m.dropConnection(); m.aborting.isAwaited {
			m.endTimeWait()
		}
	})
}

// getSuccessorISN returns an ISN above every sequence number of this connection.
func (c *Conn) getSuccessorISN() uint32 {
	return toSequence(c.machine.record.LocalISN, c.machine.sender.getSentBound()+math.MaxUint16)
}
