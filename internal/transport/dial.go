package transport

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/connlimit"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
	// A dial starts a further attempt after each attemptInterval, because the kernel's SYN backoff would delay recovery from an outage.
	attemptInterval          = 100 * time.Millisecond
	dialTimeout              = 3 * MaxRoundTrip
	maxPendingHandshakeCount = 1024
)

var (
	keepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 3}
	// natKeepAliveConfig only keeps a NAT's mapping of the idle connection beside a UDP session.
	natKeepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: 20 * time.Second, Interval: 5 * time.Second, Count: 9}
)

// getUnresponsiveTimeout returns how long a peer may acknowledge nothing before its connection is closed.
func getUnresponsiveTimeout(roundTrip time.Duration) time.Duration {
	return 5*time.Second + 4*roundTrip
}

// restartDialing runs with n.mutex held. An empty address only stops the dialers.
func (n *TLS) restartDialing(peer *peerState, address string) {
	peer.stopDialing()
	ctx, cancel := context.WithCancel(n.ctx)
	peer.address, peer.stopDialing, peer.isFirstDial = address, cancel, address != "" && !peer.isConnected()
	if address != "" {
		n.goroutines.Go(func() { n.maintainConnection(ctx, peer, ClassUrgent, address) })
	}
}

// dialOtherClasses maintains a connection for each further class while the primary lasts.
func (n *TLS) dialOtherClasses(primary *connection) {
	for class := ClassUrgent + 1; class < ClassCount; class++ {
		if class == ClassBulk || !primary.isModem() {
			n.goroutines.Go(func() { n.maintainConnection(primary.ctx, primary.state, class, primary.socket.RemoteAddr().String()) })
		}
	}
}

// maintainConnection dials whenever the channel has no connection, until ctx ends.
func (n *TLS) maintainConnection(ctx context.Context, peer *peerState, class Class, address string) {
	channel, delay := &peer.channels[class], minRedialDelay
	for {
		n.mutex.Lock()
		current := channel.connection
		n.mutex.Unlock()
		if current != nil {
			select {
			case <-current.ctx.Done():
			case <-ctx.Done():
			}
			delay = minRedialDelay
		} else if err := n.dialPeer(ctx, peer.name, class, address); err != nil && ctx.Err() == nil {
			if delay == minRedialDelay && class == ClassUrgent {
				n.config.Logger.Info("peer is unreachable; retrying", "peer", peer.name, "address", address, "error", err)
			}
			delay = min(2*delay, maxRedialDelay)
			n.mutex.Lock()
			if peer.isFirstDial = false; !peer.isConnected() {
				n.discardUnconnectedQueues(peer)
			}
			n.mutex.Unlock()
		}
		if sleep.For(ctx, delay/2+rand.N(delay)) != nil {
			return
		}
	}
}

func (n *TLS) dialPeer(ctx context.Context, name string, class Class, address string) error {
	socket, err := dialTCP(ctx, address)
	if err != nil {
		return err
	}
	return n.establishConnection(socket.(*net.TCPConn), name, class)
}

// dialTCP returns the result of the first attempt that ends.
func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	type dialResult struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialer, results := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAliveConfig}, make(chan dialResult)
	for {
		go func() {
			socket, err := dialer.DialContext(ctx, "tcp", address)
			select {
			case results <- dialResult{socket, err}:
			case <-ctx.Done():
				if err == nil {
					socket.Close()
				}
			}
		}()
		select {
		case result := <-results:
			return result.socket, result.err
		case <-time.After(attemptInterval):
		}
	}
}

func (n *TLS) acceptConnections() {
	handshakes := connlimit.Limiter{MaxCount: maxPendingHandshakeCount}
	for {
		socket, err := n.listener.Accept()
		if err != nil {
			if n.ctx.Err() != nil {
				return
			}
			n.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(maxRedialDelay)
			continue
		}
		handshakes.AddConnection(socket)
		n.goroutines.Go(func() {
			defer handshakes.RemoveConnection(socket)
			if err := n.establishConnection(socket.(*net.TCPConn), "", 0); err != nil && !errors.Is(err, io.EOF) { // A dialer closes its surplus attempts.
				n.rejectedConnectionCount.Add(1)
				n.config.Logger.Debug("connection rejected", "address", socket.RemoteAddr(), "error", err)
			}
		})
	}
}
