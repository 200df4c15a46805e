package tunnel

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/ratelimiter"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
)

const (
	revocationInterval = 500 * time.Millisecond
	// A device that was silent for this long may have made sessions with other gateways, and forgotten ours.
	sessionIdleTimeout = 30 * time.Second
	// Handshakes leave most cores to established sessions.
	coresPerHandshakeWorker = 4
)

// ServerConfig configures a Server.
type ServerConfig struct {
	// PrivateKey is the identity that all gateways share.
	PrivateKey fleet.Key
	// PreviousPrivateKey, unless zero, also serves the clients that do not have PrivateKey's public key yet.
	PreviousPrivateKey fleet.Key
	ListenAddress      netip.AddrPort
	// WorkerCount is the number of sockets on ListenAddress, as far as the platform supports it. The default is 1.
	WorkerCount int
	// Socket, if set, is used instead of ListenAddress. It is for simulations.
	Socket DatagramSocket
	// FloatingAddress, if valid, is an IPv4 address that this machine holds at times. Initiations are also sent from it.
	FloatingAddress netip.Addr
	// Registry returns the current registry, or nil if there is none yet.
	Registry func() *fleet.Registry
	// GetStaleRegistry, if set, replaces a Registry of nil unless it returns nil too. See Server.HasUnverifiedPeers.
	GetStaleRegistry func() *fleet.Registry
	// Clock stamps handshake initiations. It is common to all gateways, and never decreases. If it is nil, the wall clock does.
	Clock fleet.Clock
}

// SessionHandler connects a Server to device ownership. Its methods must not block, and MayTransmit must not call the Server.
type SessionHandler interface {
	// HandleKeepalive reports an authenticated message of a device that carried no packet.
	HandleKeepalive(address netip.Addr)
	// HandleMisdirectedMessage reports an authentic transport message for a session that this server does not serve.
	HandleMisdirectedMessage(message MisdirectedMessage)
	// MayTransmit is asked before each transmission except a handshake response, because any message
	// makes a client roam to this gateway. isUnsolicited marks keepalives and handshake initiations.
	MayTransmit(address netip.Addr, isUnsolicited bool) bool
	// ResendPackets takes ownership of the packets that have waited for a handshake, and passes those that have not expired to Send, later.
	ResendPackets(packets [][]byte)
}

// MisdirectedMessage is a message that SessionTable.VerifyMessage has accepted.
type MisdirectedMessage struct {
	Device fleet.DeviceID
	// Gateway is that of the SharedSession. Only it can tell whether Data is a replay of a message that it has received.
	Gateway string
	Source  netip.AddrPort
	Data    []byte
	// IsFloating says that the message was sent to the floating address.
	IsFloating bool
}

// Server is the gateway's WireGuard Device. A received packet's source address is
// that of the device that sent it. Devices are named by their VPN address. A
// peer is loaded from the registry at its first handshake, and removed when revoked.
type Server struct {
	*wireGuard
	*SessionTable
	config     ServerConfig
	handler    atomic.Pointer[SessionHandler]
	handshakes handshakeQueue
	limiter    ratelimiter.Ratelimiter

	// connectMutex keeps a takeover's thousands of initiations on one core. Otherwise they starve the loop and their own responses.
	connectMutex sync.Mutex
	// peerMutex is taken before any peer's mutex.
	peerMutex          sync.RWMutex
	peers              idmap.Map[uint32, peer] // by ToAddressKey
	hasUnverifiedPeers atomic.Bool
}

// NewServer starts a WireGuard server.
func NewServer(config ServerConfig) (*Server, error) {
	s := &Server{SessionTable: newSessionTable(), config: config, handshakes: handshakeQueue{isReady: make(chan struct{}, 1)}}
	var err error
	sockets := []DatagramSocket{config.Socket}
	if config.Socket == nil {
		if sockets, err = listenServerSockets(config.ListenAddress, min(max(config.WorkerCount, 1), maxServerSocketCount)); err != nil {
			return nil, err
		}
	}
	if s.wireGuard, err = newWireGuard(config.PrivateKey, sockets[0], config.ListenAddress, s); err != nil {
		return nil, err
	}
	s.floatingAddress, s.workerCount, s.workerSockets = config.FloatingAddress, len(sockets), sockets
	if config.PreviousPrivateKey != (fleet.Key{}) {
		s.addIdentity(config.PreviousPrivateKey)
	}
	s.limiter.Init()
	s.workers.Go(func() { s.readSockets(sockets) })
	s.workers.Go(s.followRegistry)
	for range max(runtime.GOMAXPROCS(0)/coresPerHandshakeWorker, 1) {
		s.workers.Go(s.runHandshakes)
	}
	return s, nil
}

// readSockets returns once the server is closed. Close closes the first socket.
func (s *Server) readSockets(sockets []DatagramSocket) {
	var readers sync.WaitGroup
	for _, socket := range sockets {
		readers.Go(func() { s.readDatagrams(socket, maxCoalescedBytes, s.appendPackets, s.prefetchSenders) })
	}
	<-s.closed
	_ = closeSockets(sockets[1:]) // Closing a UDP socket loses nothing.
	readers.Wait()
	s.limiter.Close()
}

// SetSessionHandler sets the handler. Without one, the server always transmits.
func (s *Server) SetSessionHandler(handler SessionHandler) { s.handler.Store(&handler) }

// GetEndpoint returns the UDP address of a device, or the zero value if it has no session.
func (s *Server) GetEndpoint(address netip.Addr) netip.AddrPort {
	if known := s.getPeer(address); known != nil {
		return known.getEndpoint()
	}
	return netip.AddrPort{}
}

// CountPathChanges increases whenever GetEndpoint or UsesFloatingAddress gets a new result for the device at address, if that has a session.
// It may also increase otherwise.
func (s *Server) CountPathChanges(address netip.Addr) uint64 {
	return s.getPathChangeCount(address).Load()
}

// HasActiveSession reports whether a device has a usable session, and was heard within maxSilence.
func (s *Server) HasActiveSession(address netip.Addr, maxSilence time.Duration) bool {
	known := s.getPeer(address)
	return known != nil && known.hasActiveSession(maxSilence)
}

// AwaitsConfirmation reports whether a device has just initiated a session, and may be about to use it.
func (s *Server) AwaitsConfirmation(address netip.Addr) bool {
	known := s.getPeer(address)
	if known == nil {
		return false
	}
	known.mutex.Lock()
	defer known.mutex.Unlock()
	return known.awaitsConfirmation(confirmationTimeout)
}

// Connect makes a device roam to this gateway. It sends a keepalive if the
// device has an active session, and otherwise one handshake initiation to endpoint, unless AwaitsConfirmation.
func (s *Server) Connect(address netip.Addr, endpoint netip.AddrPort) {
	s.connectOverPath(address, udpPath{remote: endpoint})
}

func (s *Server) connectOverPath(address netip.Addr, endpoint udpPath) {
	if !s.HasActiveSession(address, sessionIdleTimeout) {
		s.connectMutex.Lock()
		defer s.connectMutex.Unlock()
	}
	known := s.getPeer(address)
	if known == nil && endpoint.remote.IsValid() {
		known = s.loadDevice(func(registry *fleet.Registry) *fleet.Device { return registry.GetDeviceByAddress(address) })
	}
	if known != nil {
		known.refreshSession(endpoint, sessionIdleTimeout, 0)
	}
}

// RenewSession starts a handshake with a device, and keeps its current session until that completes.
// If alternative is valid, a copy of the initiation goes there.
func (s *Server) RenewSession(address netip.Addr, alternative netip.AddrPort) {
	if known := s.getPeer(address); known != nil {
		known.renewSession(alternative)
	}
}

// Disconnect removes a device's session and timers. The device may start a new handshake.
func (s *Server) Disconnect(address netip.Addr) {
	s.peerMutex.Lock()
	defer s.peerMutex.Unlock()
	s.removePeer(address)
}

// HasUnverifiedPeers reports whether a session may belong to a revoked device, so that all packets must be refused.
// It holds from a handshake under the stale registry until each peer has been checked against the current one.
func (s *Server) HasUnverifiedPeers() bool { return s.hasUnverifiedPeers.Load() }

// CountSessions returns the number of loaded peers.
func (s *Server) CountSessions() int {
	s.peerMutex.RLock()
	defer s.peerMutex.RUnlock()
	return s.peers.Len()
}

// CountPreviousKeySessions returns the number of sessions that were made with PreviousPrivateKey.
func (s *Server) CountPreviousKeySessions() uint64 { return s.previousKeyCount.Load() }

func (s *Server) getPeer(address netip.Addr) *peer {
	s.peerMutex.RLock()
	defer s.peerMutex.RUnlock()
	return s.peers.Get(ToAddressKey(address))
}

func (s *Server) removePeer(address netip.Addr) {
	if known := s.peers.Get(ToAddressKey(address)); known != nil {
		s.peers.Delete(ToAddressKey(address))
		known.remove()
	}
}

// loadDevice returns the peer of a device, or nil if that is unknown or revoked.
// It reads the registry under peerMutex, so that followRegistry misses no new peer.
func (s *Server) loadDevice(findDevice func(*fleet.Registry) *fleet.Device) *peer {
	s.peerMutex.Lock()
	defer s.peerMutex.Unlock()
	registry := s.config.Registry()
	if registry == nil && s.config.GetStaleRegistry != nil {
		if registry = s.config.GetStaleRegistry(); registry != nil {
			s.hasUnverifiedPeers.Store(true)
		}
	}
	if registry == nil {
		return nil
	}
	record := findDevice(registry)
	if record == nil || record.IsRevoked {
		return nil
	}
	addressKey := ToAddressKey(record.Address)
	if known := s.peers.Get(addressKey); known == nil || known.key != record.PublicKey {
		s.removePeer(record.Address)
		loaded := s.newPeer(record.PublicKey, record.Address)
		loaded.id = record.ID
		loaded.answers.timeout, loaded.answers.onTimeout = serverAnswerTimeout, func() { loaded.renewSession(netip.AddrPort{}) }
		loaded.answers.onLateAnswer = loaded.isInitiating
		s.peers.Set(addressKey, loaded)
	}
	return s.peers.Get(addressKey)
}

func (s *Server) loadPeer(key fleet.Key) *peer {
	return s.loadDevice(func(registry *fleet.Registry) *fleet.Device { return registry.GetDeviceByKey(key) })
}

// Send implements Device without a queue: it encrypts and writes on the caller's
// goroutine, waits while the socket's buffer is full, and retains no packet.
func (s *Server) Send(packets [][]byte) {
	index, prefetchedCount := 0, 0
	for address, run := range splitByDestination(packets) {
		if index >= prefetchedCount && len(run) < len(packets) {
			prefetchedCount = min(index+prefetchCount, len(packets))
			s.prefetchReceivers(packets[index:prefetchedCount])
		}
		index += len(run)
		if known := s.getPeer(address); known != nil {
			known.writePackets(run)
		} else {
			s.dropCount.Add(uint64(len(run)))
		}
	}
}

func (s *Server) scheduleHandshake(message []byte, source udpPath) {
	if s.handshakes.countMessages() >= maxQueuedHandshakes/2 && !s.admitUnderLoad(message, source) {
		s.dropCount.Add(1)
		return
	}
	s.dropCount.Add(uint64(s.handshakes.addMessage(handshakeMessage{bytes.Clone(message), source, time.Now()})))
}

// admitUnderLoad applies section 5.3 of the WireGuard paper.
func (s *Server) admitUnderLoad(message []byte, source udpPath) bool {
	if readWord(message, 0) == device.MessageResponseType {
		// It must name one of our random indexes. A cookie would cost each device of a large takeover a second handshake.
		from := s.findPeer(readWord(message, 2))
		return from != nil && from.responses.Allow()
	}
	sourceBytes, macs := source.remote.AppendTo(nil), &s.findIdentity(message).macs
	if macs.CheckMAC2(message, sourceBytes) {
		return s.limiter.Allow(source.remote.Addr())
	}
	if reply, err := macs.CreateReply(message, readWord(message, 1), sourceBytes); err == nil {
		encoded, _ := binary.Append(nil, binary.LittleEndian, reply) // a value of fixed size always encodes
		s.sendMessages(source, encoded)
	}
	return false
}

func (s *Server) runHandshakes() {
	for {
		select {
		case <-s.closed:
			return
		case <-s.handshakes.isReady:
		}
		if message, isTaken := s.handshakes.takeMessage(); isTaken {
			s.handleHandshake(message.data, message.source)
		}
	}
}

// readHandshakeTime uses a common clock, because a client ignores a timestamp below the last one of any gateway.
func (s *Server) readHandshakeTime() time.Time {
	if s.config.Clock == nil {
		return time.Now()
	}
	return s.config.Clock.Now().ToTime()
}

func (s *Server) acceptTimestamp(from *peer, timestamp []byte) bool {
	return s.SessionTable.acceptTimestamp(from.id, timestamp, s.readHandshakeTime())
}

func (s *Server) mayTransmit(to *peer, isUnsolicited bool) bool {
	handler := s.handler.Load()
	return handler == nil || (*handler).MayTransmit(to.address, isUnsolicited)
}

func (s *Server) takePendingPackets(packets [][]byte) (isTaken bool) {
	handler := s.handler.Load()
	if handler != nil {
		(*handler).ResendPackets(packets)
	}
	return handler != nil
}

func (s *Server) observeKeepalive(from *peer) {
	if handler := s.handler.Load(); handler != nil {
		(*handler).HandleKeepalive(from.address)
	}
}

func (s *Server) observeSession(with *peer, created *session) {
	s.addSession(SharedSession{Device: with.id, Index: created.localIndex, ReceiveKey: created.receiveKey}, created.minCounter)
}

func (s *Server) observeUnknownSession(message []byte, source udpPath) {
	sender, gateway, isFresh := s.VerifyMessage(message)
	if handler := s.handler.Load(); handler != nil && isFresh {
		(*handler).HandleMisdirectedMessage(MisdirectedMessage{sender, gateway, source.remote, bytes.Clone(message), s.isFloatingPath(source)})
	}
}

// followRegistry removes the sessions of devices that were revoked, deleted or changed.
func (s *Server) followRegistry() {
	var previous *fleet.Registry
	for ticks := time.Tick(revocationInterval); ; {
		select {
		case <-s.closed:
			return
		case <-ticks:
		}
		registry := s.config.Registry()
		if registry == nil || registry == previous && !s.HasUnverifiedPeers() {
			continue
		}
		previous = registry
		s.peerMutex.Lock()
		var revoked []netip.Addr
		for _, known := range s.peers.Iterate {
			if record := registry.GetDeviceByKey(known.key); record == nil || record.IsRevoked || record.Address != known.address {
				revoked = append(revoked, known.address)
			}
		}
		for _, address := range revoked {
			s.removePeer(address)
		}
		s.hasUnverifiedPeers.Store(false)
		s.peerMutex.Unlock()
	}
}
