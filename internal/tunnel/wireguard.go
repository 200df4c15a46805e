package tunnel

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.zx2c4.com/wireguard/device"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
)

const (
	maxMessageBytes = MTU + device.MessageTransportSize + device.PaddingMultiple
	// With receive offload, the kernel joins a sender's datagrams up to this size.
	maxCoalescedBytes = 64 << 10
	// On a busy gateway, a reader waits for several milliseconds for its loop and a processor after each read. See journal/edge-cost.md.
	maxReadCount = 256
	controlBytes = 64
)

var errUnknownSession = errors.New("unknown WireGuard session")

// wireGuardPolicy is what differs between a Server and a LightClient.
type wireGuardPolicy interface {
	// loadPeer returns the peer that may initiate with key, or nil.
	loadPeer(key fleet.Key) *peer
	// scheduleHandshake has handleHandshake called, now or later. It must not retain message.
	scheduleHandshake(message []byte, source udpPath)
	// readHandshakeTime returns the timestamp for an initiation, or zero if none may be sent.
	readHandshakeTime() time.Time
	// acceptTimestamp returns false for an initiation that another server has answered. It is called with the mutex of from held.
	acceptTimestamp(from *peer, timestamp []byte) bool
	mayTransmit(to *peer, isUnsolicited bool) bool
	// takePendingPackets returns true if it takes over the packets that have waited for a session.
	takePendingPackets(packets [][]byte) (isTaken bool)
	observeKeepalive(from *peer)
	// observeSession is called with the mutex of with held.
	observeSession(with *peer, created *session)
	// observeUnknownSession must not retain message.
	observeUnknownSession(message []byte, source udpPath)
}

// wireGuard speaks WireGuard on one UDP socket. It takes the handshake from
// flynn/noise, and cookies, the replay filter and all constants from wireguard-go,
// whose device is too costly here: see journal/tunnel.md.
type wireGuard struct {
	*port
	policy     wireGuardPolicy
	identities []*identity
	socket     DatagramSocket
	workers    sync.WaitGroup
	// workerCount is the number of sockets that receive.
	workerCount int
	// workerSockets is nil, or has those sockets. Each sends to its own peers, so that no two loops contend for one.
	workerSockets []DatagramSocket
	// previousKeyCount counts the sessions made with an identity other than the first.
	previousKeyCount atomic.Uint64
	// pathChangeCounts is indexed by the low byte of a peer's address, so that most changes concern no other peer.
	pathChangeCounts [256]atomic.Uint64
	ticks            tickQueue
	// floatingAddress is as in ServerConfig.
	floatingAddress netip.Addr
	// sharedSocketAddress is valid if the socket belongs to a SharedSocket. It is then the source of every message.
	sharedSocketAddress netip.Addr

	mutex        sync.RWMutex
	peersByIndex idmap.Map[uint32, peer]
}

// newWireGuard listens on address if socket is nil.
func newWireGuard(privateKey fleet.Key, socket DatagramSocket, address netip.AddrPort, policy wireGuardPolicy) (*wireGuard, error) {
	s := &wireGuard{port: newPort(), policy: policy, socket: socket, workerCount: 1}
	if s.addIdentity(privateKey); socket != nil {
		return s, nil
	}
	udp, err := listenWireGuard(address)
	if err != nil {
		return nil, err
	}
	s.socket = ipv4.NewPacketConn(udp)
	return s, nil
}

func listenWireGuard(address netip.AddrPort) (*net.UDPConn, error) {
	udp, err := listenUDP(address)
	if err != nil {
		return nil, fmt.Errorf("start WireGuard on %s: %w", address, err)
	}
	if err := enableControlMessages(udp); err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	return udp, nil
}

// GetMTU implements Device.
func (s *wireGuard) GetMTU() int { return MTU }

// GetPort returns the local UDP port.
func (s *wireGuard) GetPort() uint16 { return s.socket.LocalAddr().(*net.UDPAddr).AddrPort().Port() }

// Close implements Device.
func (s *wireGuard) Close() (err error) {
	if s.isClosed() {
		return nil
	}
	if s.closePort(); !s.sharedSocketAddress.IsValid() {
		err = s.socket.Close()
	}
	s.workers.Wait()
	return err
}

func (s *wireGuard) findPeer(index uint32) *peer {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.peersByIndex.Get(index)
}

func (s *wireGuard) getPathChangeCount(address netip.Addr) *atomic.Uint64 {
	return &s.pathChangeCounts[byte(ToAddressKey(address))]
}

func (s *wireGuard) sendMessages(destination udpPath, messages ...[]byte) {
	s.sendOnSocket(s.socket, destination, messages)
}

// selectSocket returns the socket for the transport messages of the peer at address.
func (s *wireGuard) selectSocket(address netip.Addr) DatagramSocket {
	if s.workerSockets == nil {
		return s.socket
	}
	return s.workerSockets[SelectWorker(address, s.workerCount)]
}

func (s *wireGuard) sendOnSocket(socket DatagramSocket, destination udpPath, messages [][]byte) {
	destination.local = cmp.Or(s.sharedSocketAddress, destination.local)
	if writeDatagrams(socket, messages, destination) != nil {
		s.dropCount.Add(uint64(len(messages)))
	}
}

func (s *wireGuard) readMessages(bufferBytes int) {
	s.readDatagrams(s.socket, bufferBytes, s.appendPackets, nil)
}

// appendPackets is appendPacket for each segmentSize bytes of a coalesced datagram. It counts the dropped messages.
func (s *wireGuard) appendPackets(packets [][]byte, now time.Time, datagram []byte, segmentSize int, source udpPath) [][]byte {
	source.remote = netip.AddrPortFrom(source.remote.Addr().Unmap(), source.remote.Port())
	var err error
	var message []byte
	for message = range slices.Chunk(datagram, segmentSize) {
		if packets, err = s.appendPacket(packets, now, message, source); err != nil {
			s.dropCount.Add(1)
		}
	}
	if errors.Is(err, errUnknownSession) {
		s.policy.observeUnknownSession(message, source)
	}
	return packets
}

// appendPacket handles a message, and appends the IP packet in it, if any.
func (s *wireGuard) appendPacket(packets [][]byte, now time.Time, message []byte, source udpPath) ([][]byte, error) {
	if len(message) < device.MinMessageSize {
		return packets, errInvalidMessage
	}
	if readWord(message, 0) != device.MessageTransportType {
		return packets, s.handleControlMessage(message, source)
	}
	from := s.findPeer(readWord(message, 1))
	if from == nil {
		return packets, errUnknownSession
	}
	packet, err := from.openTransport(now, message, source)
	switch ip := header.IPv4(packet); {
	case err != nil:
		return packets, err
	case len(packet) == 0:
		s.policy.observeKeepalive(from)
		return packets, nil
	case !ip.IsValid(len(packet)) || from.address.IsValid() && from.address != netip.AddrFrom4(ip.SourceAddress().As4()):
		return packets, errInvalidMessage
	default:
		return append(packets, ip[:ip.TotalLength()]), nil
	}
}

func (s *wireGuard) handleControlMessage(message []byte, source udpPath) error {
	kind := readWord(message, 0)
	if from := s.findPeer(readWord(message, 1)); kind == device.MessageCookieReplyType && from != nil {
		return from.acceptCookie(message)
	}
	isInitiation := kind == device.MessageInitiationType && len(message) == device.MessageInitiationSize
	isResponse := kind == device.MessageResponseType && len(message) == device.MessageResponseSize && s.findPeer(readWord(message, 2)) != nil
	if !isInitiation && !isResponse || s.findIdentity(message) == nil {
		return errInvalidMessage
	}
	s.policy.scheduleHandshake(message, source)
	return nil
}

func (s *wireGuard) handleHandshake(message []byte, source udpPath) {
	err := errInvalidMessage
	if readWord(message, 0) == device.MessageInitiationType {
		err = s.acceptInitiation(message, source)
	} else if from := s.findPeer(readWord(message, 2)); from != nil {
		if err = from.acceptResponse(message, source); err == nil {
			s.policy.observeKeepalive(from)
		}
	}
	if err != nil {
		s.dropCount.Add(1)
	}
}

// splitByDestination yields each run of packets with one destination. A truncated packet has the zero address.
func splitByDestination(packets [][]byte) iter.Seq2[netip.Addr, [][]byte] {
	readAddress := func(packet []byte) netip.Addr {
		if len(packet) < header.IPv4MinimumSize {
			return netip.Addr{}
		}
		return netip.AddrFrom4(header.IPv4(packet).DestinationAddress().As4())
	}
	return func(yield func(netip.Addr, [][]byte) bool) {
		for len(packets) > 0 {
			address, count := readAddress(packets[0]), 1
			for count < len(packets) && readAddress(packets[count]) == address {
				count++
			}
			if !yield(address, packets[:count]) {
				return
			}
			packets = packets[count:]
		}
	}
}
