package tunnel

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

const (
	// The receive buffer grows by each byte that is read, from initialBufferBytes to maxReceiveBufferBytes.
	initialBufferBytes    = 1 << 20
	maxReceiveBufferBytes = 8 << 20
	// orphanTimeout is how long a closed connection waits for the peer's FIN, as in Linux.
	orphanTimeout = time.Minute
	noACKLimit    = math.MaxInt64
)

// TCPConn is a connection of a Host. It has no idle timeout. A reset is reported
// as syscall.ECONNRESET, never as io.EOF.
type TCPConn struct {
	flow             tcp.Flow
	conn             *tcp.BlockingConn
	isClosed         atomic.Bool
	reading, writing deadline

	readMutex, writeMutex sync.Mutex
	// unread requires readMutex.
	unread []byte
}

// newTCPConn returns a connection that acknowledges the bytes below ackLimit on arrival.
func newTCPConn(flow tcp.Flow, conn *tcp.BlockingConn, ackLimit uint64) *TCPConn {
	conn.SetSendBufferBytes(initialBufferBytes)
	conn.Commit(ackLimit, false, initialBufferBytes)
	return &TCPConn{flow: flow, conn: conn}
}

// LocalAddr implements net.Conn.
func (c *TCPConn) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.flow.Local) }

// RemoteAddr implements net.Conn.
func (c *TCPConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.flow.Peer) }

// SetDeadline implements net.Conn.
func (c *TCPConn) SetDeadline(expiry time.Time) error {
	return errors.Join(c.SetReadDeadline(expiry), c.SetWriteDeadline(expiry))
}

// SetReadDeadline implements net.Conn.
func (c *TCPConn) SetReadDeadline(expiry time.Time) error {
	c.reading.setExpiry(expiry)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *TCPConn) SetWriteDeadline(expiry time.Time) error {
	c.writing.setExpiry(expiry)
	return nil
}

// Read implements net.Conn.
func (c *TCPConn) Read(buffer []byte) (count int, err error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	err = c.runOperation(&c.reading, func(ctx context.Context) error {
		if len(c.unread) > 0 {
			if count = copy(buffer, c.unread); count == len(c.unread) {
				c.unread = nil
			} else {
				c.unread = c.unread[count:]
			}
			return nil
		}
		offset, data, err := c.conn.Read(ctx)
		if err != nil {
			return err
		}
		offset += uint64(len(data))
		if count = copy(buffer, data); count < len(data) {
			c.unread, data = data[count:], nil
		}
		c.conn.FinishRead(data, offset+min(initialBufferBytes+offset, maxReceiveBufferBytes))
		return nil
	})
	return count, err
}

// Write implements net.Conn.
func (c *TCPConn) Write(data []byte) (count int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err = c.runOperation(&c.writing, func(ctx context.Context) error {
		length, err := c.conn.Write(ctx, data[count:])
		count += length
		return err
	})
	return count, err
}

// runOperation repeats operation whenever a change of the deadline has interrupted it, and translates its error.
func (c *TCPConn) runOperation(limit *deadline, operation func(context.Context) error) error {
	for ctx := limit.getContext(); !c.isClosed.Load(); ctx = limit.getContext() {
		err := ctx.Err()
		if err == nil {
			err = operation(ctx)
		}
		switch {
		case err == nil:
			return nil
		case errors.Is(err, context.Canceled), c.isClosed.Load():
		case errors.Is(err, context.DeadlineExceeded):
			return os.ErrDeadlineExceeded
		case c.IsReset():
			return syscall.ECONNRESET
		case errors.Is(err, tcp.ErrClosed):
			return syscall.EPIPE
		default:
			return err
		}
	}
	return net.ErrClosed
}

// IsReset reports whether the connection has failed.
func (c *TCPConn) IsReset() bool {
	state, _ := c.conn.GetState()
	return state.Err != nil
}

// IsFINAcked reports whether the peer has acknowledged the FIN.
func (c *TCPConn) IsFINAcked() bool {
	state, _ := c.conn.GetState()
	return state.IsFINAcked
}

// GetAckedBytes returns how many written bytes the peer has acknowledged, and a
// channel that is closed when that or IsReset may have changed.
func (c *TCPConn) GetAckedBytes() (uint64, <-chan struct{}) {
	state, changed := c.conn.GetState()
	return state.Acked, changed
}

// AcknowledgeBytes acknowledges the bytes below offset, and the FIN at offset if includesFIN. See Host.DialTCPWithManualACK.
func (c *TCPConn) AcknowledgeBytes(offset uint64, includesFIN bool) {
	c.conn.Commit(offset, includesFIN, 0)
}

// EnableKeepAlive probes an idle connection, so that a peer that has lost it answers with a RST.
// Unanswered probes never end the connection.
func (c *TCPConn) EnableKeepAlive(interval time.Duration) { c.conn.SetKeepaliveInterval(interval) }

// SetSendBufferSize sets how many unacknowledged bytes Write takes while the peer's window is closed. The default is 1 MiB.
func (c *TCPConn) SetSendBufferSize(byteCount int64) { c.conn.SetSendBufferBytes(byteCount) }

// CloseWrite sends a FIN after the written bytes.
func (c *TCPConn) CloseWrite() error { return c.runOperation(&deadline{}, c.conn.CloseWrite) }

// markClosed interrupts Read and Write. It returns false if the connection was closed already.
func (c *TCPConn) markClosed() bool {
	wasClosed := c.isClosed.Swap(true)
	_ = c.SetDeadline(time.Time{})
	return !wasClosed
}

// Abort sends a RST and closes the connection, unless it is closed already.
func (c *TCPConn) Abort() {
	if c.markClosed() {
		c.conn.Abort()
	}
}

// Close sends a FIN after the written bytes. A received byte that was not read causes a RST, now or later.
func (c *TCPConn) Close() error {
	if !c.markClosed() {
		return nil
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	err := c.waitForData(0)
	if err == nil || len(c.unread) > 0 {
		c.conn.Abort()
	} else if c.conn.CloseWrite(context.Background()) == nil && !errors.Is(err, io.EOF) {
		go c.serveOrphan()
	}
	return nil
}

func (c *TCPConn) waitForData(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, _, err := c.conn.Read(ctx)
	return err
}

func (c *TCPConn) serveOrphan() {
	err := c.waitForData(orphanTimeout)
	for ; errors.Is(err, context.DeadlineExceeded); err = c.waitForData(orphanTimeout) {
		if state, _ := c.conn.GetState(); state.IsFINAcked {
			c.conn.Drop()
		}
	}
	if err == nil {
		c.conn.Abort()
	}
}

// deadline is a context that ends at an expiry time, and is cancelled and replaced when that changes. The zero value has no expiry.
type deadline struct {
	mutex  sync.Mutex
	expiry time.Time
	ctx    context.Context
	cancel context.CancelFunc
}

func (d *deadline) setExpiry(expiry time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ctx != nil {
		d.cancel()
	}
	d.expiry, d.ctx = expiry, nil
}

func (d *deadline) getContext() context.Context {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ctx == nil && d.expiry.IsZero() {
		d.ctx, d.cancel = context.WithCancel(context.Background())
	} else if d.ctx == nil {
		d.ctx, d.cancel = context.WithDeadline(context.Background(), d.expiry)
	}
	return d.ctx
}
