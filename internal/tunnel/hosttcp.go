package tunnel

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

const (
	listenBacklog                          = 4096
	firstEphemeralPort, ephemeralPortCount = 16384, 1<<16 - 16384
	// halfOpenTimeout is that of Linux.
	halfOpenTimeout = 63 * time.Second
)

func (h *Host) startTCP() (err error) {
	getLoopback := sync.OnceValue(h.startLoopback)
	h.tcp, err = tcp.NewBlocking(tcp.Config{
		MTU: h.device.GetMTU(), IsEndHost: true, IsInputAuthenticated: true, PeerTimeout: halfOpenTimeout,
		Output: func(packets [][]byte) {
			if header.IPv4(packets[0]).DestinationAddress().As4() == h.address.As4() {
				getLoopback().Send(ClonePackets(packets))
			} else {
				h.device.Send(ClonePackets(packets))
			}
		},
	}, tcp.BlockingHandlers{OnSYN: h.handleSYN, OnOpen: h.queueAcceptedConn, OnUnknownFlow: tcp.BlockingRequest.Reset})
	return err
}

func (h *Host) startLoopback() *port {
	loopback := newPort()
	context.AfterFunc(h.ctx, loopback.closePort)
	go loopback.drainQueue(batchSize, func(packets [][]byte) error {
		h.tcp.Input(packets)
		return nil
	})
	return loopback
}

// bindPort calls bind with port or, if that is 0, with ephemeral ports until one is free.
func (h *Host) bindPort(port uint16, bind func(port uint16) error) error {
	if port != 0 {
		return bind(port)
	}
	err := tcp.ErrFlowInUse
	for attempt := 0; attempt < ephemeralPortCount && errors.Is(err, tcp.ErrFlowInUse); attempt++ {
		err = bind(uint16(firstEphemeralPort + h.portCounter.Add(1)%ephemeralPortCount))
	}
	return err
}

// DialTCP connects to remote. A refusal is reported as syscall.ECONNREFUSED.
func (h *Host) DialTCP(ctx context.Context, remote netip.AddrPort) (*TCPConn, error) {
	return h.DialTCPFrom(ctx, 0, remote)
}

// DialTCPFrom is DialTCP from localPort, or from a free port if that is 0.
func (h *Host) DialTCPFrom(ctx context.Context, localPort uint16, remote netip.AddrPort) (*TCPConn, error) {
	return h.dialTCP(ctx, localPort, remote, noACKLimit)
}

// DialTCPWithManualACK is DialTCP for a connection that acknowledges only what TCPConn.AcknowledgeBytes covers.
func (h *Host) DialTCPWithManualACK(ctx context.Context, remote netip.AddrPort) (*TCPConn, error) {
	return h.dialTCP(ctx, 0, remote, 0)
}

func (h *Host) dialTCP(ctx context.Context, localPort uint16, remote netip.AddrPort, ackLimit uint64) (*TCPConn, error) {
	var conn *tcp.BlockingConn
	flow := tcp.Flow{Peer: netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port())}
	err := h.bindPort(localPort, func(port uint16) (err error) {
		flow.Local = netip.AddrPortFrom(h.address, port)
		conn, err = h.tcp.Connect(flow, initialBufferBytes)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("connect to %s from port %d: %w", remote, localPort, err)
	}
	connection := newTCPConn(flow, conn, ackLimit)
	switch _, err = conn.WaitForHandshake(ctx); {
	case err == nil, errors.Is(err, tcp.ErrReset): // A reset after the handshake is for Read to report, after any data.
		return connection, nil
	case errors.Is(err, tcp.ErrRefused):
		err = syscall.ECONNREFUSED
	}
	conn.Drop()
	return nil, fmt.Errorf("connect to %s: %w", remote, err)
}

// ListenTCP listens on port, or on a free port if it is 0. Accepted connections are of type *TCPConn.
func (h *Host) ListenTCP(port uint16) (net.Listener, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	listener := &tcpListener{host: h, ready: make(chan struct{}, 1)}
	err := h.bindPort(port, func(port uint16) error {
		if h.listeners[port] != nil {
			return tcp.ErrFlowInUse
		}
		h.listeners[port], listener.port = listener, port
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("listen on TCP port %d: %w", port, syscall.EADDRINUSE)
	}
	listener.ctx, listener.cancel = context.WithCancel(h.ctx)
	return listener, nil
}

func (h *Host) handleSYN(request tcp.BlockingRequest) {
	h.mutex.Lock()
	listener := h.listeners[request.Flow.Local.Port()]
	isFull := listener != nil && len(listener.queue) >= listenBacklog
	h.mutex.Unlock()
	switch {
	case listener == nil:
		request.Reset()
	case isFull:
		request.Ignore()
	default:
		_, _ = request.Accept(initialBufferBytes) // It fails only once the host is closed.
	}
}

// queueAcceptedConn runs at a handshake's last ACK, so Accept returns connections in that order.
func (h *Host) queueAcceptedConn(flow tcp.Flow, conn *tcp.BlockingConn) {
	connection := newTCPConn(flow, conn, noACKLimit)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if listener := h.listeners[flow.Local.Port()]; listener != nil {
		listener.queue = append(listener.queue, connection)
		signalChannel(listener.ready)
	} else {
		connection.Abort()
	}
}

type tcpListener struct {
	host   *Host
	port   uint16
	ctx    context.Context
	cancel context.CancelFunc
	ready  chan struct{}
	// queue requires the host's mutex.
	queue []*TCPConn
}

func (l *tcpListener) Accept() (net.Conn, error) {
	for {
		if connection := l.takeConnection(); connection != nil {
			return connection, nil
		}
		select {
		case <-l.ready:
		case <-l.ctx.Done():
			return nil, fmt.Errorf("accept on TCP port %d: %w", l.port, net.ErrClosed)
		}
	}
}

func (l *tcpListener) takeConnection() (connection *TCPConn) {
	l.host.mutex.Lock()
	defer l.host.mutex.Unlock()
	if len(l.queue) > 0 {
		connection, l.queue = l.queue[0], l.queue[1:]
		signalChannel(l.ready) // for a concurrent Accept
	}
	return connection
}

func (l *tcpListener) Addr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(l.host.address, l.port))
}

func (l *tcpListener) Close() error {
	l.host.mutex.Lock()
	defer l.host.mutex.Unlock()
	if l.cancel(); l.host.listeners[l.port] == l {
		delete(l.host.listeners, l.port)
	}
	for _, connection := range l.queue {
		connection.Abort()
	}
	l.queue = nil
	return nil
}
