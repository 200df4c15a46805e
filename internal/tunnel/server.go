package tunnel

import (
	"crypto/ecdh"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/blake2s"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/time/rate"
	"golang.zx2c4.com/wireguard/device"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"passvpn/internal/fleet"
)

const (
	revocationInterval = 500 * time.Millisecond
	// initiationsPerSecond bounds the time that the receive loop spends identifying initiators.
	initiationsPerSecond = 4000
	// A peer that was silent for sessionIdleTimeout must answer a handshake before it gets packets.
	// Until then, maxPendingPackets wait here, because the library would hold 64 KiB for each.
	sessionIdleTimeout = 30 * time.Second
	maxPendingPackets  = 256
)

// ServerConfig configures a Server.
type ServerConfig struct {
	// PrivateKey is the identity that all gateways share.
	PrivateKey    fleet.Key
	ListenAddress netip.AddrPort
	// Registry returns the current registry, or nil if there is none yet.
	Registry func() *fleet.Registry
	// Clock is the cluster time, which stamps handshake initiations. If it is nil, the wall clock does.
	Clock fleet.Clock
}

// SessionHandler connects a Server to device ownership. Its methods must neither block nor call the Server.
type SessionHandler interface {
	// HandleKeepalive reports an authenticated message of a device that carried no packet.
	HandleKeepalive(address netip.Addr)
	// HandleUnknownSession reports an unauthenticated transport message for a session that this server lacks.
	HandleUnknownSession(source netip.AddrPort)
	// MayTransmit is asked before each transmission except a handshake response, because any message
	// makes a client roam to this gateway. isUnsolicited marks keepalives and handshake initiations.
	MayTransmit(isUnsolicited bool) bool
}

// Server is the gateway's WireGuard Device. A received packet's source address is
// that of the device that sent it. Devices are named by their VPN address. A
// peer is loaded from the registry at its first handshake, and removed when revoked.
type Server struct {
	*engine
	registry    func() *fleet.Registry
	privateKey  *ecdh.PrivateKey
	macChecker  device.CookieChecker
	initiations *rate.Limiter
	handler     atomic.Pointer[SessionHandler]

	// changeMutex serializes adding and removing peers. Removal waits for the
	// peer's goroutines, which take mutex, so mutex is not held then.
	changeMutex sync.Mutex
	isClosed    bool
	mutex       sync.Mutex
	sessions    map[netip.Addr]*session
	byPeer      map[*device.Peer]*session
}

type session struct {
	address     netip.Addr
	key         fleet.Key
	peer        *device.Peer
	lastReceive time.Time
	pending     [][]byte
}

// NewServer starts a WireGuard server.
func NewServer(config ServerConfig) (*Server, error) {
	privateKey, err := ecdh.X25519().NewPrivateKey(config.PrivateKey[:])
	if err != nil {
		return nil, fmt.Errorf("invalid WireGuard private key: %w", err)
	}
	s := &Server{
		registry: config.Registry, privateKey: privateKey,
		initiations: rate.NewLimiter(initiationsPerSecond, initiationsPerSecond),
		sessions:    map[netip.Addr]*session{}, byPeer: map[*device.Peer]*session{},
	}
	s.macChecker.Init(device.NoisePublicKey(privateKey.PublicKey().Bytes()))
	s.engine = newEngine(engineHooks{
		onInitiation: s.loadInitiator, onControlMessage: s.recordControlMessage, onPackets: s.recordPackets,
		filterPackets: s.filterPackets, mayTransmit: s.mayTransmit, onUnknownSession: s.reportUnknownSession, clock: config.Clock,
	})
	if err := s.start(config.PrivateKey, config.ListenAddress); err != nil {
		return nil, err
	}
	go s.followRegistry()
	return s, nil
}

// SetSessionHandler sets the handler. Without one, the server always transmits.
func (s *Server) SetSessionHandler(handler SessionHandler) { s.handler.Store(&handler) }

// GetEndpoint returns the UDP address of a device, or the zero value if it has no session.
func (s *Server) GetEndpoint(address netip.Addr) netip.AddrPort {
	if session, _ := s.getSession(address); session != nil {
		return getEndpoint(session.peer)
	}
	return netip.AddrPort{}
}

// Connect makes a device roam to this gateway. It sends a keepalive if the
// device has an active session, and otherwise a handshake initiation to endpoint.
func (s *Server) Connect(address netip.Addr, endpoint netip.AddrPort) {
	if session, isActive := s.getSession(address); isActive {
		session.peer.SendKeepalive()
	} else if registry := s.registry(); registry != nil && endpoint.IsValid() {
		if session := s.loadSession(registry.GetDeviceByAddress(address)); session != nil {
			initiateHandshake(session.peer, endpoint)
		}
	}
}

// Disconnect removes a device's session and timers. The device may start a new
// handshake. The receiver must not call Disconnect.
func (s *Server) Disconnect(address netip.Addr) {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	s.removeSession(address)
}

// CountSessions returns the number of loaded peers.
func (s *Server) CountSessions() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sessions)
}

func (s *Server) getSession(address netip.Addr) (found *session, isActive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found = s.sessions[address]
	return found, found != nil && time.Since(found.lastReceive) < sessionIdleTimeout
}

func (s *Server) removeSession(address netip.Addr) {
	session, _ := s.getSession(address)
	if session == nil {
		return
	}
	s.mutex.Lock()
	delete(s.sessions, address)
	delete(s.byPeer, session.peer)
	s.dropCount.Add(uint64(len(session.pending)))
	s.mutex.Unlock()
	s.device.RemovePeer(device.NoisePublicKey(session.key))
}

// loadSession returns the session of record, or nil if record is nil or revoked.
func (s *Server) loadSession(record *fleet.Device) *session {
	if record == nil || record.IsRevoked {
		return nil
	}
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	if s.isClosed {
		return nil
	}
	if existing, _ := s.getSession(record.Address); existing != nil && existing.key == record.PublicKey {
		return existing
	}
	s.removeSession(record.Address)
	peer, err := s.device.NewPeer(device.NoisePublicKey(record.PublicKey))
	if err != nil {
		slog.Warn("cannot add WireGuard peer", "device", record.ID, "error", err)
		return nil
	}
	// Setting the address also starts the peer.
	if err := s.device.IpcSet(fmt.Sprintf("public_key=%x\nallowed_ip=%s/32\n", record.PublicKey[:], record.Address)); err != nil {
		slog.Warn("cannot configure WireGuard peer", "device", record.ID, "error", err)
	}
	created := &session{address: record.Address, key: record.PublicKey, peer: peer}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[record.Address], s.byPeer[peer] = created, created
	return created
}

// loadInitiator loads the peer that an initiation names. The library then authenticates the message.
func (s *Server) loadInitiator(message []byte) {
	registry := s.registry()
	if registry == nil || !s.macChecker.CheckMAC1(message) {
		s.dropCount.Add(1)
		return
	}
	if !s.initiations.Allow() {
		return
	}
	if key, err := decryptInitiatorKey(s.privateKey, message); err != nil || s.loadSession(registry.GetDeviceByKey(key)) == nil {
		s.dropCount.Add(1)
	}
}

// decryptInitiatorKey returns the static key in an initiation (WireGuard paper, section 5.4.2).
func decryptInitiatorKey(privateKey *ecdh.PrivateKey, message []byte) (key fleet.Key, err error) {
	ephemeral, encrypted := message[8:40], message[40:88]
	ephemeralKey, err := ecdh.X25519().NewPublicKey(ephemeral)
	if err != nil {
		return key, err
	}
	secret, err := privateKey.ECDH(ephemeralKey)
	if err != nil {
		return key, err
	}
	hash := blake2s.Sum256(slices.Concat(device.InitialHash[:], privateKey.PublicKey().Bytes()))
	hash = blake2s.Sum256(slices.Concat(hash[:], ephemeral))
	var chainKey, cipherKey [blake2s.Size]byte
	device.KDF1(&chainKey, device.InitialChainKey[:], ephemeral)
	device.KDF2(&chainKey, &cipherKey, chainKey[:], secret)
	cipher, err := chacha20poly1305.New(cipherKey[:])
	if err != nil {
		return key, err
	}
	_, err = cipher.Open(key[:0], device.ZeroNonce[:], encrypted, hash[:])
	return key, err
}

func (s *Server) recordControlMessage(peer *device.Peer) {
	s.mutex.Lock()
	session := s.byPeer[peer]
	s.markActive(session)
	s.mutex.Unlock()
	if handler := s.handler.Load(); handler != nil && session != nil {
		(*handler).HandleKeepalive(session.address)
	}
}

func (s *Server) reportUnknownSession(source netip.AddrPort) {
	if handler := s.handler.Load(); handler != nil {
		(*handler).HandleUnknownSession(source)
	}
}

func (s *Server) recordPackets(packets [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.markActive(s.sessions[netip.AddrFrom4(header.IPv4(packets[0]).SourceAddress().As4())])
}

func (s *Server) markActive(session *session) {
	if session == nil {
		return
	}
	session.lastReceive = time.Now()
	if session.pending != nil {
		s.Send(session.pending)
		session.pending = nil
	}
}

// filterPackets keeps the packets of active sessions, and starts a handshake for the others.
func (s *Server) filterPackets(packets [][]byte) [][]byte {
	var idlePeers []*device.Peer
	now, kept := time.Now(), packets[:0]
	s.mutex.Lock()
	for _, packet := range packets {
		var session *session
		if len(packet) >= header.IPv4MinimumSize {
			session = s.sessions[netip.AddrFrom4(header.IPv4(packet).DestinationAddress().As4())]
		}
		switch {
		case session == nil:
			s.dropCount.Add(1)
		case now.Sub(session.lastReceive) < sessionIdleTimeout:
			kept = append(kept, packet)
		default:
			if len(session.pending) == maxPendingPackets {
				session.pending = slices.Delete(session.pending, 0, 1)
				s.dropCount.Add(1)
			}
			session.pending = append(session.pending, packet)
			idlePeers = append(idlePeers, session.peer)
		}
	}
	s.mutex.Unlock()
	for _, peer := range idlePeers {
		_ = peer.SendHandshakeInitiation(false) // The library limits the rate, logs a failure, and retries.
	}
	return kept
}

func (s *Server) mayTransmit(messages [][]byte) bool {
	handler, last := s.handler.Load(), messages[len(messages)-1]
	return handler == nil || last[0] == device.MessageResponseType ||
		(*handler).MayTransmit(last[0] == device.MessageInitiationType || len(last) == device.MessageKeepaliveSize)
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
		registry := s.registry()
		if registry == nil || registry == previous {
			continue
		}
		previous = registry
		var revoked []netip.Addr
		s.mutex.Lock()
		for address, session := range s.sessions {
			if record := registry.GetDeviceByKey(session.key); record == nil || record.IsRevoked || record.Address != address {
				revoked = append(revoked, address)
			}
		}
		s.mutex.Unlock()
		for _, address := range revoked {
			s.Disconnect(address)
		}
	}
}

// Close implements Device.
func (s *Server) Close() error {
	// The library's Close holds its configuration lock while it waits for the
	// receive loop, so that loop must have stopped loading peers.
	s.changeMutex.Lock()
	s.isClosed = true
	s.changeMutex.Unlock()
	return s.engine.Close()
}
