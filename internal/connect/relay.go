package connect

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// A RST discards unacknowledged bytes, so it waits up to this long behind them.
const (
	localDrainTimeout  = 30 * time.Second
	remoteDrainTimeout = 2 * time.Second
)

// connection is a TCP connection whose Read returns io.EOF only after a FIN.
type connection interface {
	net.Conn
	CloseWrite() error
	// Abort closes the connection with a RST.
	Abort()
}

// Relay joins a kernel socket to a user-space connection until both or ctx end, and closes them.
func Relay(ctx context.Context, socket *net.TCPConn, remote *tunnel.TCPConn) {
	serveSocket(socket, func(local *localConnection) {
		copyBothDirections(ctx, newReplyWriter(local, newRemoteConnection(remote)))
	})
}

func (s *Session) relayConnections(local *localConnection, remote *remoteConnection) {
	s.relayLock.RLock()
	defer s.relayLock.RUnlock()
	s.relays.Store(remote, local)
	defer s.relays.Delete(remote)
	s.dialingForwards.Delete(local.TCPConn)
	relayCtx, endRelay := context.WithCancel(s.ctx)
	defer endRelay()
	writer := newReplyWriter(local, remote)
	if s.canFindOwner(local) {
		local.onEOF = func() { go abortOnceClosed(relayCtx, writer) }
	}
	copyBothDirections(s.ctx, writer)
	if s.isDraining.Load() {
		s.drainedRelays.Store(remote, s.ctx.Err() != nil)
	}
}

// copyBothDirections passes a FIN on as a FIN and a RST as a RST.
func copyBothDirections(ctx context.Context, local *replyWriter) {
	remote := local.remote
	defer context.AfterFunc(ctx, func() {
		local.forwardACK()
		_ = local.Close()
		remote.Abort()
	})()
	isReplyAcked := make(chan bool, 1)
	go func() { isReplyAcked <- local.forwardACKs(ctx) }()
	var group sync.WaitGroup
	var isRemoteBroken, isLocalBroken bool
	group.Go(func() {
		if isRemoteBroken = copyDirection(remote, local); isRemoteBroken {
			// Nothing reads the tool's bytes any more, and a tool that is blocked in a write reads no reply.
			_ = local.SetWriteDeadline(local.startDrain())
		}
		if remote.isWriteClosed.Load() {
			remote.waitUntilAcked(ctx) // Until then, the end of a Session must wait for the bytes or report them.
		}
	})
	isLocalBroken = copyDirection(local, remote)
	close(remote.replyEnded)
	group.Wait()
	if isLocalBroken || isRemoteBroken || !<-isReplyAcked {
		local.Abort()
		remote.Abort()
	}
	_, _ = remote.Close(), local.Close()
}

// copyDirection reports whether a write failed. It then leaves the connections
// open, because the other direction may still have bytes that precede the RST.
func copyDirection(destination, source connection) bool {
	buffer := make([]byte, 64<<10)
	for {
		byteCount, err := source.Read(buffer)
		if byteCount > 0 {
			if _, err := destination.Write(buffer[:byteCount]); err != nil {
				return true
			}
		}
		if errors.Is(err, io.EOF) {
			return destination.CloseWrite() != nil
		}
		if errors.Is(err, os.ErrDeadlineExceeded) { // forwardACKs has found that an earlier write failed.
			return true
		}
		if err != nil {
			destination.Abort()
			return false
		}
	}
}

// localConnection is a kernel socket to a local tool.
type localConnection struct {
	*net.TCPConn
	// reader has any bytes that were buffered during the proxy handshake, then the socket's.
	reader        io.Reader
	isWriteClosed atomic.Bool
	// onEOF, unless nil, is called when Read returns io.EOF.
	onEOF func()
	// writeMutex is held during a write, and guards firstWriteErr.
	writeMutex    sync.Mutex
	firstWriteErr error
	// drainTimeout, unless 0, replaces localDrainTimeout. drainDeadline is nil until startDrain.
	drainTimeout  time.Duration
	drainDeadline atomic.Pointer[time.Time]
}

func serveSocket(socket net.Conn, serve func(*localConnection)) {
	defer socket.Close()
	local := &localConnection{TCPConn: socket.(*net.TCPConn), reader: socket}
	// Until the FIN, even the death of this process reaches the tool as a RST.
	_ = local.SetLinger(0)
	if getAddressPort(socket.RemoteAddr()).Addr().IsLoopback() {
		_ = local.SetKeepAlive(false) // A tool that has closed its socket would answer a probe with a RST, at which some systems discard the unread bytes.
	}
	if raw, err := local.SyscallConn(); err == nil && enableInlineUrgentData(raw) == nil {
		serve(local)
	}
}

func (c *localConnection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	byteCount, err := c.TCPConn.Write(data)
	c.firstWriteErr = cmp.Or(c.firstWriteErr, err)
	return byteCount, err
}

// hasReceivedFIN follows an EOF. The kernel reports a RST once, so a read also sees EOF if a write got that error.
func (c *localConnection) hasReceivedFIN() bool {
	if isConnected(c.TCPConn) || c.isWriteClosed.Load() {
		return true
	}
	c.writeMutex.Lock() // No write blocks on a socket that is not connected.
	defer c.writeMutex.Unlock()
	return isResetAfterFIN(c.firstWriteErr)
}

func (c *localConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.reader.Read(buffer)
	if errors.Is(err, io.EOF) && !c.hasReceivedFIN() {
		err = syscall.ECONNRESET
	}
	if errors.Is(err, io.EOF) && c.onEOF != nil {
		c.onEOF()
	}
	return byteCount, err
}

func (c *localConnection) CloseWrite() error {
	c.isWriteClosed.Store(true)
	_ = c.SetLinger(-1)
	return c.TCPConn.CloseWrite()
}

// startDrain returns the time of the RST, which the first call sets.
func (c *localConnection) startDrain() time.Time {
	c.drainDeadline.CompareAndSwap(nil, new(time.Now().Add(cmp.Or(c.drainTimeout, localDrainTimeout))))
	return *c.drainDeadline.Load()
}

func (c *localConnection) Abort() {
	waitUntilSent(c.TCPConn, time.Until(c.startDrain()))
	_ = c.SetLinger(0)
	_ = c.Close()
}

// remoteConnection is a connection through the tunnel.
type remoteConnection struct {
	*tunnel.TCPConn
	// reader has the connection's bytes, and insertedBytes more that the HTTP proxy has added.
	reader        io.Reader
	insertedBytes atomic.Int64
	// writtenBytes includes those of a Write that is blocked or has failed.
	writtenBytes atomic.Uint64
	// readBytes have come from reader, and the tool's socket has acknowledged deliveredBytes of them.
	readBytes, deliveredBytes atomic.Int64
	isWriteClosed, isAborted  atomic.Bool
	// isReadDone says that reader has returned a FIN or an error, and hasReadFIN that it was a FIN.
	isReadDone, hasReadFIN atomic.Bool
	// lastReadAt is nil until reader has returned a byte.
	lastReadAt atomic.Pointer[time.Time]
	// replyEnded is closed once the relay reads no more.
	replyEnded chan struct{}
}

func newRemoteConnection(conn *tunnel.TCPConn) *remoteConnection {
	return &remoteConnection{TCPConn: conn, reader: conn, replyEnded: make(chan struct{})}
}

func (c *remoteConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.reader.Read(buffer)
	if byteCount > 0 {
		c.lastReadAt.Store(new(time.Now()))
	}
	c.readBytes.Add(int64(byteCount))
	c.hasReadFIN.Store(errors.Is(err, io.EOF))
	c.isReadDone.Store(err != nil)
	return byteCount, err
}

func (c *remoteConnection) CloseWrite() error {
	c.isWriteClosed.Store(true)
	return c.TCPConn.CloseWrite()
}

// isSaved reports whether the gateway has acknowledged all written bytes, and any FIN.
func (c *remoteConnection) isSaved() bool {
	ackedBytes, _ := c.GetAckedBytes()
	return ackedBytes >= c.writtenBytes.Load() && (!c.isWriteClosed.Load() || c.IsFINAcked())
}

func (c *remoteConnection) Write(data []byte) (int, error) {
	c.writtenBytes.Add(uint64(len(data)))
	return c.TCPConn.Write(data)
}

func (c *remoteConnection) Abort() {
	ctx, cancel := context.WithTimeout(context.Background(), remoteDrainTimeout)
	defer cancel()
	c.waitUntilAcked(ctx)
	c.isAborted.Store(true)
	c.TCPConn.Abort()
}

// waitUntilAcked returns once isSaved holds, the connection is reset, or ctx ends.
func (c *remoteConnection) waitUntilAcked(ctx context.Context) {
	for ctx.Err() == nil && !c.isAborted.Load() && !c.IsReset() {
		_, changed := c.GetAckedBytes()
		if c.isSaved() {
			return
		}
		select {
		case <-changed:
		case <-time.After(remoteDrainTimeout): // A reset is not signalled.
		case <-ctx.Done():
		}
	}
}
