package tunnel

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const listenBacklog = 4096

// TCPConn is a connection of a Host. It has no idle timeout. A reset is reported
// as syscall.ECONNRESET, never as io.EOF.
type TCPConn struct {
	*gonet.TCPConn
	host      *Host
	endpoint  tcpip.Endpoint
	localPort uint16
	remote    netip.AddrPort
	isClosed  atomic.Bool
	written   atomic.Uint64

	mutex       sync.Mutex
	hasSYN      bool
	lastACK     uint32
	acked       uint64
	ackAdvanced chan struct{}
	// oldestUnacked is the packet of the SYN, or the latest one that starts at lastACK. It may be empty.
	oldestUnacked []byte
	// synTimestamp is the timestamp option, in milliseconds, of the SYN that netstack sent at synSentAt.
	synTimestamp uint32
	synSentAt    time.Time
	// sentEnd is the sequence number after the highest byte sent.
	sentEnd           uint32
	peerWindowScale   int
	isRepeatScheduled bool
}

// DialTCP connects to remote. A refusal is reported as syscall.ECONNREFUSED.
func (h *Host) DialTCP(ctx context.Context, remote netip.AddrPort) (*TCPConn, error) {
	return h.DialTCPFrom(ctx, 0, remote)
}

// DialTCPFrom is DialTCP from localPort, or from a free port if that is 0.
func (h *Host) DialTCPFrom(ctx context.Context, localPort uint16, remote netip.AddrPort) (*TCPConn, error) {
	var queue waiter.Queue
	endpoint, port, err := h.bindTCP(&queue, localPort)
	if err != nil {
		return nil, err
	}
	connection := &TCPConn{TCPConn: gonet.NewTCPConn(&queue, endpoint), host: h, endpoint: endpoint, localPort: port, remote: remote}
	h.mutex.Lock()
	h.dialed[port] = connection
	h.mutex.Unlock()

	entry, writable := waiter.NewChannelEntry(waiter.WritableEvents)
	queue.EventRegister(&entry)
	defer queue.EventUnregister(&entry)
	stackErr := endpoint.Connect(h.toFullAddress(remote))
	if _, isStarted := stackErr.(*tcpip.ErrConnectStarted); isStarted && connection.waitForHandshake(ctx, writable) {
		stackErr = endpoint.LastError()
	}
	switch stackErr.(type) {
	case nil, *tcpip.ErrConnectionReset: // A reset after the handshake is for Read to report, after any data.
		return connection, nil
	case *tcpip.ErrConnectStarted:
		err = ctx.Err()
	case *tcpip.ErrConnectionRefused:
		err = syscall.ECONNREFUSED
	default:
		err = errors.New(stackErr.String())
	}
	connection.Abort()
	return nil, fmt.Errorf("connect to %s: %w", remote, err)
}

// waitForHandshake returns false if ctx ends before finished is signalled.
func (c *TCPConn) waitForHandshake(ctx context.Context, finished <-chan struct{}) bool {
	for repeatCount := 0; ; repeatCount++ {
		interval := synRepeatInterval
		if repeatCount >= synRepeatCount {
			interval = slowSYNRepeatInterval
		}
		select {
		case <-finished:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(interval):
			c.repeatSYN()
		}
	}
}

func (h *Host) bindTCP(queue *waiter.Queue, port uint16) (tcpip.Endpoint, uint16, error) {
	endpoint, err := h.stack.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, queue)
	if err != nil {
		return nil, 0, fmt.Errorf("create TCP socket: %s", err)
	}
	endpoint.SocketOptions().SetReuseAddress(port != 0)
	if err := endpoint.Bind(h.toFullAddress(netip.AddrPortFrom(h.address, port))); err != nil {
		endpoint.Close()
		return nil, 0, fmt.Errorf("bind TCP port %d: %s", port, err)
	}
	local, _ := endpoint.GetLocalAddress()
	return endpoint, local.Port, nil
}

// RemoteAddr implements net.Conn. Netstack's own method returns nil after a reset.
func (c *TCPConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

// Read implements net.Conn.
func (c *TCPConn) Read(data []byte) (int, error) {
	count, err := c.TCPConn.Read(data)
	return count, c.translateError(err)
}

// Write implements net.Conn.
func (c *TCPConn) Write(data []byte) (int, error) {
	c.written.Add(uint64(len(data)))
	count, err := c.TCPConn.Write(data)
	c.written.Add(uint64(count - len(data)))
	return count, c.translateError(err)
}

// translateError makes a reset persistent. Netstack reports it to one call only, and io.EOF to later ones.
func (c *TCPConn) translateError(err error) error {
	switch {
	case err == nil:
		return nil
	case c.isClosed.Load():
		return net.ErrClosed
	case c.IsReset():
		return syscall.ECONNRESET
	}
	return err
}

// IsReset reports whether the connection has failed.
func (c *TCPConn) IsReset() bool { return tcp.EndpointState(c.endpoint.State()) == tcp.StateError }

// Close sends a FIN after the written bytes, and stops counting acknowledgements.
func (c *TCPConn) Close() error {
	c.isClosed.Store(true)
	c.host.mutex.Lock()
	if c.host.dialed[c.localPort] == c {
		delete(c.host.dialed, c.localPort)
	}
	c.host.mutex.Unlock()
	return c.TCPConn.Close()
}

// EnableKeepAlive probes an idle connection, so that a peer that has lost it answers with a RST.
// Unanswered probes never end the connection.
func (c *TCPConn) EnableKeepAlive(interval time.Duration) {
	// Netstack accepts any value of these options.
	_ = c.endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(interval)))
	_ = c.endpoint.SetSockOpt(new(tcpip.KeepaliveIntervalOption(interval)))
	_ = c.endpoint.SetSockOptInt(tcpip.KeepaliveCountOption, math.MaxInt32)
	c.endpoint.SocketOptions().SetKeepAlive(true)
}

// SetSendBufferSize limits the unacknowledged bytes. By default the limit grows from 1 to 4 MiB.
func (c *TCPConn) SetSendBufferSize(byteCount int64) {
	c.endpoint.SocketOptions().SetSendBufferSize(byteCount, true)
}

// Abort sends a RST and closes the connection.
func (c *TCPConn) Abort() {
	c.endpoint.SocketOptions().SetLinger(tcpip.LingerOption{Enabled: true})
	_ = c.Close()
}

// GetAckedBytes returns how many written bytes the peer has acknowledged, and a
// channel that is closed when that may have changed. Only connections from DialTCP count them.
func (c *TCPConn) GetAckedBytes() (uint64, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ackAdvanced == nil {
		c.ackAdvanced = make(chan struct{})
	}
	return min(c.acked, c.written.Load()), c.ackAdvanced // The FIN takes a sequence number too.
}

func (c *TCPConn) recordSegment(segment header.TCP) {
	if offset := int(segment.DataOffset()); offset < header.TCPMinimumSize || offset > len(segment) {
		return
	}
	if !segment.Flags().Contains(header.TCPFlagAck) || segment.Flags().Contains(header.TCPFlagRst) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasSYN && !segment.Flags().Contains(header.TCPFlagSyn) {
		c.widenShrunkWindow(segment)
	}
	if !c.hasSYN {
		c.hasSYN, c.lastACK = segment.Flags().Contains(header.TCPFlagSyn), segment.AckNumber()
		if c.oldestUnacked = nil; c.hasSYN {
			options := header.ParseSynOptions(segment.Options(), true)
			c.peerWindowScale = max(options.WS, 0)
			c.limitHandshakeSample(segment, options)
		}
	} else if advance := int32(segment.AckNumber() - c.lastACK); advance > 0 {
		c.lastACK, c.oldestUnacked = segment.AckNumber(), c.oldestUnacked[:0]
		c.acked += uint64(advance)
		if c.ackAdvanced != nil {
			close(c.ackAdvanced)
			c.ackAdvanced = nil
		}
	}
}

// ListenTCP listens on port, or on a free port if it is 0. Accepted connections are of type *TCPConn.
func (h *Host) ListenTCP(port uint16) (net.Listener, error) {
	listener := &tcpListener{host: h}
	var err error
	if listener.endpoint, listener.port, err = h.bindTCP(&listener.queue, port); err != nil {
		return nil, err
	}
	if err := listener.endpoint.Listen(listenBacklog); err != nil {
		listener.endpoint.Close()
		return nil, fmt.Errorf("listen on TCP port %d: %s", port, err)
	}
	return listener, nil
}

type tcpListener struct {
	host     *Host
	port     uint16
	endpoint tcpip.Endpoint
	queue    waiter.Queue
}

func (l *tcpListener) Accept() (net.Conn, error) {
	entry, readable := waiter.NewChannelEntry(waiter.ReadableEvents)
	l.queue.EventRegister(&entry)
	defer l.queue.EventUnregister(&entry)
	for {
		var peer tcpip.FullAddress
		switch endpoint, queue, err := l.endpoint.Accept(&peer); err.(type) {
		case nil:
			remote := netip.AddrPortFrom(netip.AddrFrom4(peer.Addr.As4()), peer.Port)
			return &TCPConn{TCPConn: gonet.NewTCPConn(queue, endpoint), host: l.host, endpoint: endpoint, remote: remote}, nil
		case *tcpip.ErrWouldBlock:
			<-readable
		default:
			return nil, fmt.Errorf("accept on TCP port %d: %s: %w", l.port, err, net.ErrClosed)
		}
	}
}

func (l *tcpListener) Addr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(l.host.address, l.port))
}

func (l *tcpListener) Close() error {
	l.endpoint.Close()
	return nil
}
