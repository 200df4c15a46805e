package transport

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/rawio"
)

// TLSConfig describes a node's end of the real network.
type TLSConfig struct {
	Identity *pki.Identity
	Loop     loop.Loop
	// ListenAddress is empty on a node that only dials.
	ListenAddress string
	// IsUDPDisabled keeps every connection on TCP.
	IsUDPDisabled bool
	// SimulatedRoundTrip is a delay that a local cluster adds above the transport. Both ends add it to their Path.
	SimulatedRoundTrip time.Duration
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Counters are totals since the network was created.
type Counters struct {
	// DroppedMessageCount counts messages that were discarded before their write or their handler.
	DroppedMessageCount uint64
	// RejectedConnectionCount counts failed inbound handshakes and protocol violations.
	RejectedConnectionCount uint64
	// RekeyCount counts the TLS sessions that replaced one on the same connection.
	RekeyCount uint64
}

// TLS is the Network of a real node: mutual TLS 1.3 on TCP, which keys a UDP session
// wherever UDP passes. Either end may have dialed. The methods of Network are
// used on the loop; the others are safe for concurrent use.
type TLS struct {
	config      TLSConfig
	incarnation incarnation
	rekeyBytes  int64
	listener    net.Listener
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup

	acceptsUDP        bool
	udpSessions       sync.Map // By datagram.ID.
	socketBufferBytes int
	// The pollers start on first use. The second fills each packetQueue.
	getPoller, getCopyPoller func() (*rawio.Poller, error)

	handlers            [256]Handler
	disconnectCallbacks []func(Peer)

	droppedMessageCount, rejectedConnectionCount, rekeyCount atomic.Uint64

	// mutex guards these fields, and every peerState and channel.
	mutex           sync.Mutex
	peers           map[string]*peerState
	authorize       func(Peer) bool
	checkCredential func(pki.Credential) error
	// refusedAt has the latest refusal of each peer of an incompatible release.
	refusedAt map[Peer]time.Time
}

// NewTLS binds the listen address. Inbound connections wait until StartAccepting.
func NewTLS(config TLSConfig) (*TLS, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	network := &TLS{
		config: config, incarnation: generateIncarnation(), rekeyBytes: defaultRekeyBytes, socketBufferBytes: socketBufferBytes,
		peers: map[string]*peerState{}, refusedAt: map[Peer]time.Time{}, authorize: func(Peer) bool { return true },
		checkCredential: func(pki.Credential) error { return nil },
	}
	if config.ListenAddress != "" {
		listenConfig := net.ListenConfig{KeepAliveConfig: keepAliveConfig}
		if config.Identity.Role != fleet.RoleRadio {
			listenConfig.Control = limitSegmentSize
		}
		listenConfig.SetMultipathTCP(false) // An MPTCP socket has no TCP_USER_TIMEOUT.
		var err error
		if network.listener, err = listenConfig.Listen(context.Background(), "tcp", config.ListenAddress); err != nil {
			return nil, err
		}
	}
	network.SetHandler(protocolPath, network.receivePathReport)
	network.getPoller, network.getCopyPoller = sync.OnceValues(network.startPoller), sync.OnceValues(network.startPoller)
	network.ctx, network.cancel = context.WithCancel(context.Background())
	return network, nil
}

// StartAccepting serves the listen address, if there is one. Call it once, after SetAuthorizer.
// It binds the same port number for UDP only now, so that a WireGuard address with that number keeps it.
func (n *TLS) StartAccepting() {
	if n.listener == nil {
		return
	}
	if !n.config.IsUDPDisabled && n.config.Identity.Role != fleet.RoleRadio {
		err := n.listenUDP()
		if n.acceptsUDP = err == nil; err != nil {
			n.config.Logger.Warn("the UDP port of listen_address is unavailable, so peers use TCP", "error", err)
		}
	}
	n.goroutines.Go(n.acceptConnections)
}

// GetListenAddress returns the bound address of a node that listens.
func (n *TLS) GetListenAddress() string { return n.listener.Addr().String() }

// Close ends every connection and waits for the network's goroutines.
func (n *TLS) Close() {
	n.mutex.Lock()
	n.cancel()
	n.mutex.Unlock()
	if n.listener != nil {
		n.listener.Close()
	}
	n.goroutines.Wait()
}

// SetPeerAddresses sets, by name, the host:port of every peer to keep dialing.
// It closes no established connection.
func (n *TLS) SetPeerAddresses(addresses map[string]string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ctx.Err() != nil {
		return
	}
	for name := range addresses {
		if name != n.config.Identity.Name {
			n.ensurePeer(name)
		}
	}
	for name, peer := range n.peers {
		if address := addresses[name]; address != peer.address {
			n.restartDialing(peer, address)
		}
	}
}

// SetAuthorizer sets the check of authenticated peers, and closes the
// connections that fail it. By default every node of the cluster passes.
// authorize is called from any goroutine, and must not call the network.
func (n *TLS) SetAuthorizer(authorize func(Peer) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.authorize = authorize
	n.closeConnections(func(c *connection) bool { return !authorize(c.peer) })
}

// SetCredentialCheck is SetAuthorizer for the certificates that peers present in the handshake.
func (n *TLS) SetCredentialCheck(check func(pki.Credential) error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.checkCredential = check
	n.closeConnections(func(c *connection) bool { return check(c.credential) != nil })
}

// CloseConnection ends the connections with the named peer, which is then dialed again.
func (n *TLS) CloseConnection(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.closeConnections(func(c *connection) bool { return c.peer.Name == name })
}

// closeConnections runs with n.mutex held.
func (n *TLS) closeConnections(isRefused func(*connection) bool) {
	for _, peer := range n.peers {
		for class := range peer.channels {
			if current := peer.channels[class].connection; current != nil && isRefused(current) {
				current.close()
			}
		}
	}
}

// ListConnectedPeers returns the sorted names of the connected peers.
func (n *TLS) ListConnectedPeers() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var names []string
	for name, peer := range n.peers {
		if peer.isConnected() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// GetCounters returns the network's counters.
func (n *TLS) GetCounters() Counters {
	return Counters{n.droppedMessageCount.Load(), n.rejectedConnectionCount.Load(), n.rekeyCount.Load()}
}

// SetHandler implements Network.
func (n *TLS) SetHandler(protocol Protocol, handler Handler) { n.handlers[protocol] = handler }

// OnDisconnect implements Network. It reports the loss of any class's connection.
func (n *TLS) OnDisconnect(callback func(Peer)) {
	n.disconnectCallbacks = append(n.disconnectCallbacks, callback)
}

// Send implements Network.
func (n *TLS) Send(to string, protocol Protocol, class Class, parts ...[]byte) bool {
	if self := n.config.Identity; to == self.Name {
		message := slices.Concat(parts...)
		n.config.Loop.Post(func() { n.dispatchMessage(Peer{self.Name, self.Role}, protocol, message) })
		return true
	}
	message := outboundMessage{protocol: protocol, parts: parts}
	for _, part := range parts {
		message.byteCount += len(part)
	}
	if limitBytes := getMessageLimitBytes(n.config.Identity.Role); message.byteCount > limitBytes {
		slog.Error("a message exceeds the size limit, and was not sent", "to", to, "protocol", protocol, "bytes", message.byteCount, "limit_bytes", limitBytes)
		n.droppedMessageCount.Add(1)
		return false
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// Messages wait only for a connection that is about to exist, so none is stale.
	peer := n.peers[to]
	isReachable := peer != nil && (peer.isFirstDial || peer.isConnected())
	if !isReachable || !peer.channels[class].enqueueMessage(message) {
		n.droppedMessageCount.Add(1)
		return false
	}
	return true
}

func (n *TLS) dispatchMessage(from Peer, protocol Protocol, message []byte) {
	if handler := n.handlers[protocol]; handler != nil {
		handler(from, message)
	} else {
		n.droppedMessageCount.Add(1)
	}
}

func (n *TLS) ensurePeer(name string) *peerState {
	if n.peers[name] == nil {
		n.peers[name] = &peerState{name: name, stopDialing: func() {}}
	}
	return n.peers[name]
}
