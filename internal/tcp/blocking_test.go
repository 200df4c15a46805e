package tcp

import (
	"cmp"
	"context"
)

// This file lets a test's goroutines make the calls that only an edge makes.

func (s *BlockingStack) Dial(record Record, credit uint64) (*BlockingConn, error) {
	return s.startConn(func() (*Conn, error) { return s.stack.Dial(record, credit) })
}

func (s *BlockingStack) Rebuild(record Record, progress Progress) (*BlockingConn, error) {
	return s.startConn(func() (*Conn, error) { return s.stack.Rebuild(record, progress) })
}

// Reset returns once the connection is closed, or ctx has ended.
func (s *BlockingStack) Reset(ctx context.Context, record Record, progress Progress, isRefusal bool) error {
	c, err := s.startConn(func() (*Conn, error) { return s.stack.Reset(record, progress, isRefusal) })
	if err == nil && c.waitUntil(ctx, &c.stateChanged, c.conn.IsClosed) != nil {
		c.Drop()
	}
	return err
}

func (s *BlockingStack) NewDialRecord(flow Flow) (record Record) {
	s.runLocked(func() { record = s.stack.NewDialRecord(flow) })
	return record
}

func (s *BlockingStack) GetCounters() (counters Counters) {
	s.runLocked(func() { counters = s.stack.GetCounters() })
	return counters
}

func (s *BlockingStack) IsPacketExpired(packet []byte) (isExpired bool) {
	s.runLocked(func() { isExpired = s.stack.IsPacketExpired(packet) })
	return isExpired
}

func (r BlockingRequest) RefuseOnce() { r.stack.runLocked(r.request.RefuseOnce) }
func (r BlockingRequest) Refuse()     { r.stack.runLocked(r.request.Refuse) }

func (c *BlockingConn) runStep(step func(*machine)) {
	c.stack.runLocked(func() { c.conn.runStep(step) })
}

func (c *BlockingConn) Establish()        { c.stack.runLocked(c.conn.Establish) }
func (c *BlockingConn) RestartHandshake() { c.stack.runLocked(c.conn.RestartHandshake) }

func (c *BlockingConn) SetSendExpiry(isExpired func(offset uint64) bool) {
	c.stack.runLocked(func() { c.conn.SetSendExpiry(isExpired) })
}

func (c *BlockingConn) RepeatHandshake() { c.stack.runLocked(c.conn.RepeatHandshake) }

func (c *BlockingConn) WaitForAcceptance(ctx context.Context) (err error) {
	waitErr := c.waitUntil(ctx, &c.stateChanged, func() bool {
		if c.conn.AwaitsAcceptance() {
			err = c.conn.GetState().Err
		}
		return err != nil || !c.conn.AwaitsAcceptance()
	})
	return cmp.Or(err, waitErr)
}

func (c *BlockingConn) AbortAndWait(ctx context.Context) {
	c.stack.runLocked(c.conn.AbortUntilConfirmed)
	_ = c.waitUntil(ctx, &c.stateChanged, c.conn.IsClosed)
}
