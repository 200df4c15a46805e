package tcp

import (
	"cmp"
	"context"
	"time"
)

// BlockingConn is a Conn of a BlockingStack, for which goroutines can wait.
type BlockingConn struct {
	stack                            *BlockingStack
	conn                             *Conn
	stateChanged, readable, writable signal
}

// signal wakes the goroutines that wait for a change under BlockingStack.mutex.
type signal struct {
	channel chan struct{}
}

func (s *signal) getChannel() <-chan struct{} {
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) notifyWaitersIf(hasChanged bool) {
	if hasChanged && s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

func (c *BlockingConn) handleEvents(changes Events) {
	c.stateChanged.notifyWaitersIf(changes&EventStateChanged != 0)
	c.readable.notifyWaitersIf(changes&EventReadable != 0)
	c.writable.notifyWaitersIf(changes&EventWritable != 0)
	if s, flow := c.stack, c.conn.machine.record.Flow; changes&eventSynchronized != 0 && s.onOpen != nil {
		s.deferred = append(s.deferred, func() { s.onOpen(flow, c) })
	}
}

// waitUntil calls isDone with the mutex held, at once and after each change, until it returns true or ctx ends.
func (c *BlockingConn) waitUntil(ctx context.Context, change *signal, isDone func() bool) error {
	for {
		c.stack.mutex.Lock()
		var changed <-chan struct{}
		if !isDone() {
			changed = change.getChannel()
		}
		if c.stack.unlock(); changed == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetState returns the latest state, and a channel that is closed when it changes.
func (c *BlockingConn) GetState() (state State, changed <-chan struct{}) {
	c.stack.runLocked(func() { state, changed = c.conn.GetState(), c.stateChanged.getChannel() })
	return state, changed
}

// WaitForHandshake waits for the result of Conn.GetHandshake.
func (c *BlockingConn) WaitForHandshake(ctx context.Context) (record Record, err error) {
	waitErr := c.waitUntil(ctx, &c.stateChanged, func() (isFinished bool) {
		record, isFinished, err = c.conn.GetHandshake()
		return isFinished
	})
	return record, cmp.Or(err, waitErr)
}

// Read waits for a result of Conn.Read.
func (c *BlockingConn) Read(ctx context.Context) (offset uint64, data []byte, err error) {
	waitErr := c.waitUntil(ctx, &c.readable, func() bool {
		offset, data, err = c.conn.Read()
		return data != nil || err != nil
	})
	return offset, data, cmp.Or(err, waitErr)
}

// FinishRead passes a result of Read to Conn.FreeData, and lets the peer send up to credit.
func (c *BlockingConn) FinishRead(data []byte, credit uint64) {
	c.stack.mutex.Lock()
	defer c.stack.unlock()
	c.conn.FreeData(data)
	c.conn.Commit(0, false, credit)
}

// Write waits until Conn.Write has taken all of data, and returns the number of bytes taken.
func (c *BlockingConn) Write(ctx context.Context, data []byte) (count int, err error) {
	waitErr := c.waitUntil(ctx, &c.writable, func() bool {
		if err = ctx.Err(); err == nil {
			var length int
			length, err = c.conn.Write(data[count:])
			count += length
		}
		return err != nil || count == len(data)
	})
	return count, cmp.Or(err, waitErr)
}

// CloseWrite waits for the end of the handshake, and calls Conn.CloseWrite.
func (c *BlockingConn) CloseWrite(ctx context.Context) (err error) {
	waitErr := c.waitUntil(ctx, &c.stateChanged, func() bool {
		if c.conn.IsConnecting() {
			return false
		}
		err = c.conn.CloseWrite()
		return true
	})
	return cmp.Or(err, waitErr)
}

// Commit is Conn.Commit.
func (c *BlockingConn) Commit(saved uint64, isFINSaved bool, credit uint64) {
	c.stack.runLocked(func() { c.conn.Commit(saved, isFINSaved, credit) })
}

// SetKeepaliveInterval is Conn.SetKeepaliveInterval.
func (c *BlockingConn) SetKeepaliveInterval(interval time.Duration) {
	c.stack.runLocked(func() { c.conn.SetKeepaliveInterval(interval) })
}

// SetSendBufferBytes is Conn.SetSendBufferBytes.
func (c *BlockingConn) SetSendBufferBytes(byteCount int64) {
	c.stack.runLocked(func() { c.conn.SetSendBufferBytes(byteCount) })
}

// Abort is Conn.Abort.
func (c *BlockingConn) Abort() { c.stack.runLocked(c.conn.Abort) }

// Drop is Conn.Drop.
func (c *BlockingConn) Drop() { c.stack.runLocked(c.conn.Drop) }
