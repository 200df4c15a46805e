package tcp

import (
	"context"
	"math"
	"sync"
	"time"
)

// Conn is one TCP connection. It runs a machine in real time, and lets goroutines wait for it.
type Conn struct {
	stack *Stack

	mutex   sync.Mutex
	machine machine
	// stateChanged also signals changes of phase.
	stateChanged, readable, writable signal
	observer                         func()
	// timer fires at timerDeadline, which is not after the machine's deadline.
	timer         *time.Timer
	timerDeadline time.Duration
}

// signal wakes goroutines that wait for a change under Conn.mutex.
type signal struct {
	channel chan struct{}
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
}

// startStep locks the machine until finishStep.
func (c *Conn) startStep() *machine {
	c.mutex.Lock()
	c.machine.now = c.stack.getTime()
	return &c.machine
}

// finishStep performs the machine's I/O, and unlocks it.
func (c *Conn) finishStep() {
	output, changes, deadline := c.machine.finishStep()
	if output != nil {
		output.flushTo(c.stack.config.Output)
	}
	if changes&eventStateChanged != 0 {
		c.stateChanged.notifyWaiters()
	}
	if changes&eventReadable != 0 {
		c.readable.notifyWaiters()
	}
	if changes&eventWritable != 0 {
		c.writable.notifyWaiters()
	}
	if changes&eventClosed != 0 {
		c.timer.Stop()
		c.stack.removeConn(c.machine.record.Flow)
	}
	if deadline < c.timerDeadline {
		c.timerDeadline = deadline
		c.timer.Reset(deadline - c.stack.getTime())
	}
	flow, observer := c.machine.record.Flow, c.observer
	if c.machine.phase >= phaseTimeWait {
		c.observer, c.machine.sender.isExpired = nil, nil // TIME-WAIT must not retain the observer's memory.
	}
	c.mutex.Unlock()
	if observer != nil && changes&(eventStateChanged|eventReadable) != 0 {
		observer()
	}
	if changes&eventSynchronized != 0 && c.stack.config.OnOpen != nil {
		c.stack.config.OnOpen(flow, c)
	}
}

func (c *Conn) runStep(step func(*machine)) {
	defer c.finishStep()
	step(c.startStep())
}

func (c *Conn) handleTimer() {
	c.runStep(func(m *machine) {
		c.timerDeadline = noDeadline
		m.handleDeadlines()
	})
}

// waitForSignal finishes the step, and starts another once the signal fires or ctx ends.
func (c *Conn) waitForSignal(ctx context.Context, change *signal) error {
	channel := change.getChannel()
	c.finishStep()
	defer c.startStep()
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForPhase waits, within a step, until the machine has reached or passed a phase.
func (c *Conn) waitForPhase(ctx context.Context, expected phase) (err error) {
	for c.machine.phase < expected && err == nil {
		err = c.waitForSignal(ctx, &c.stateChanged)
	}
	return err
}

// GetState returns the latest state, and a channel that is closed when it changes.
func (c *Conn) GetState() (State, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machine.getState(), c.stateChanged.getChannel()
}

// PeekState is GetState for a caller that does not wait.
func (c *Conn) PeekState() State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machine.getState()
}

// IsSynchronizing reports whether a rebuilt connection has yet to hear its peer. GetState's channel signals a change.
func (c *Conn) IsSynchronizing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machine.phase == phaseSynchronizing
}

// SetObserver has observer called after each change of State or of IsSynchronizing, and when TryRead has more to return.
// It runs without locks on the goroutine that made the change, and must not block.
func (c *Conn) SetObserver(observer func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observer = observer
}

// WaitForHandshake waits for the SYN-ACK of a dialled connection, and returns
// the completed record. The caller commits it, then calls Establish.
func (c *Conn) WaitForHandshake(ctx context.Context) (Record, error) {
	m := c.startStep()
	defer c.finishStep()
	if err := c.waitForPhase(ctx, phaseCommitting); err != nil {
		return Record{}, err
	}
	return m.record, m.state.Err
}

// RepeatHandshake repeats the latest step of a dialled connection's handshake, in a way that the peer must answer.
func (c *Conn) RepeatHandshake() { c.runStep((*machine).repeatHandshake) }

// RestartHandshake resets the peer's half-open connection, and sends a new SYN. The caller continues with WaitForHandshake.
func (c *Conn) RestartHandshake() { c.runStep((*machine).restartHandshake) }

// ResetHalfOpen frees the peer's entry for an answered SYN. RestartHandshake must precede Establish.
func (c *Conn) ResetHalfOpen() { c.runStep((*machine).resetHalfOpen) }

// Establish acknowledges the SYN-ACK. Until then, nothing but SYNs is sent.
func (c *Conn) Establish() { c.runStep((*machine).completeHandshake) }

// WaitForAcceptance waits until the peer of a dialled connection has shown a socket. Until then, no byte or FIN is sent.
func (c *Conn) WaitForAcceptance(ctx context.Context) (err error) {
	m := c.startStep()
	defer c.finishStep()
	for m.awaitsAcceptance && err == nil {
		if err = m.state.Err; err == nil {
			err = c.waitForSignal(ctx, &c.stateChanged)
		}
	}
	return err
}

// SetKeepaliveInterval overrides Config.KeepaliveInterval.
func (c *Conn) SetKeepaliveInterval(interval time.Duration) {
	c.runStep(func(m *machine) { m.setKeepaliveInterval(interval) })
}

// SetHandshakeTimeout overrides Config.PeerTimeout for an accepted connection whose peer has never answered.
func (c *Conn) SetHandshakeTimeout(timeout time.Duration) {
	c.runStep(func(m *machine) { m.handshakeTimeout = timeout })
}

// Read waits for received bytes and passes their ownership to the caller. After
// the last byte it returns the stream's length with io.EOF if a FIN followed,
// and otherwise with State.Err. Back-pressure is applied by credit, not by ceasing to read.
func (c *Conn) Read(ctx context.Context) (offset uint64, data []byte, err error) {
	m := c.startStep()
	defer c.finishStep()
	for data == nil && err == nil {
		if offset, data, err = m.readData(); data == nil && err == nil {
			err = c.waitForSignal(ctx, &c.readable)
		}
	}
	return offset, data, err
}

// TryRead is Read, but returns neither data nor an error if that would wait.
func (c *Conn) TryRead() (offset uint64, data []byte, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machine.readData()
}

// Commit acknowledges the bytes below saved, and the FIN if isFINSaved, and lets the peer send up to credit.
// Bytes below saved that arrive later are acknowledged at once. It does not block, and ignores values that decrease.
func (c *Conn) Commit(saved uint64, isFINSaved bool, credit uint64) {
	c.runStep(func(m *machine) { m.commitBytes(countFIN(saved, isFINSaved), int64(credit)) })
}

// Write copies parts to the end of the stream, which starts at Progress.Delivered.
// It skips bytes that the peer already has, and waits for the peer's window and
// the memory budget. It returns the number of bytes taken.
func (c *Conn) Write(ctx context.Context, parts ...[]byte) (count int, err error) {
	m := c.startStep()
	defer c.finishStep()
	for _, data := range parts {
		for err = ctx.Err(); err == nil; err = c.waitForSignal(ctx, &c.writable) {
			var length int
			length, err = m.writeData(data)
			if count, data = count+length, data[length:]; err != nil || len(data) == 0 {
				break
			}
		}
		if err != nil {
			break
		}
	}
	return count, err
}

// SetSendBufferBytes lets Write take byteCount unacknowledged bytes, even if they cannot be sent yet.
func (c *Conn) SetSendBufferBytes(byteCount int64) {
	c.runStep(func(m *machine) { m.sender.reservedBytes = byteCount })
}

// SkipAcked advances the end of the stream, up to limit, over bytes that the peer
// received from an earlier owner. It returns the offset of the next Write.
func (c *Conn) SkipAcked(ctx context.Context, limit uint64) (uint64, error) {
	m := c.startStep()
	defer c.finishStep()
	if err := c.waitForPhase(ctx, phaseOpen); err != nil {
		return 0, err
	}
	m.sender.skipAcked(int64(limit))
	return uint64(m.sender.written), nil
}

// CloseWrite queues a FIN after the written bytes. Reading continues.
func (c *Conn) CloseWrite(ctx context.Context) error {
	m := c.startStep()
	defer c.finishStep()
	if err := c.waitForPhase(ctx, phaseOpen); err != nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return m.writeFIN()
}

// Abort sends a RST at once and discards unacknowledged bytes, unless the connection has ended.
// The RST is repeated until the peer confirms it, or TIME-WAIT ends.
func (c *Conn) Abort() { c.runStep((*machine).startAbort) }

// AbortAndWait is Abort that repeats the RST for up to Config.PeerTimeout. It returns once the peer
// has confirmed it, that time has passed, or ctx has ended. The connection is silent from then on.
func (c *Conn) AbortAndWait(ctx context.Context) {
	c.runStep(func(*machine) { c.runAbort(ctx) })
}

func (c *Conn) runAbort(ctx context.Context) {
	if m := &c.machine; m.phase < phaseTimeWait {
		m.aborting.isAwaited = true
		if m.startAbort(); c.waitForPhase(ctx, phaseClosed) != nil {
			m.endTimeWait()
		}
	}
}

// Drop discards the connection without a segment, so that another process can
// rebuild it. It does nothing if the connection has ended.
func (c *Conn) Drop() { c.runStep((*machine).dropConnection) }

// getSuccessorISN returns an ISN above every sequence number of this connection.
func (c *Conn) getSuccessorISN() uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return toSequence(c.machine.record.LocalISN, c.machine.sender.getSentBound()+math.MaxUint16)
}
