package tunnel

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/connlimit"
)

// A UDP stream is a Host's TCP connection with each packet in one UDP datagram. It replaces a kernel connection
// under TLS, because a kernel's default sender takes random loss as congestion, and only root can change that.
// It has no encryption of its own. docs/internals/http-api.md gives the format, and journal/api-over-udp.md the alternatives.
//
// The client's inner address is a cookie, which the server derives from the client's UDP address.
// So the server keeps no state for a forged source, and sends it no more bytes than it received.

const (
	// udpStreamMTU fits any path with an MTU of 1,280 bytes.
	udpStreamMTU = 1232
	// A cookie message is its kind, an IPv4 address and a port. A rejection echoes the cookie, which an off-path sender does not know.
	kindCookie, kindCookieRejection = 1, 2
	cookieMessageBytes              = 7
	// A cookie opens a stream during the cookiePeriod in which it was issued, and the next.
	cookiePeriod = time.Minute
	// Beyond these counts, in all and for one IPv4 address or IPv6 subnet, clients get no cookie, and use kernel TCP.
	// Only streams that have authenticated can fill the first: a new stream evicts one of the others.
	maxUDPStreamCount        = 2048
	maxUDPStreamCountPerHost = 256
	// udpStreamIdleTimeout exceeds the interval of HTTP/2 pings.
	udpStreamIdleTimeout = 2 * time.Minute
)

var udpStreamService = netip.MustParseAddrPort("192.0.2.1:443")

// udpStreamServer is the Device of all UDP streams on one socket.
type udpStreamServer struct {
	*port
	socket *ipv4.PacketConn
	secret []byte

	mutex sync.Mutex
	// clients are indexed by cookie.
	clients map[netip.AddrPort]udpStreamClient
	// hostCounts counts clients by getHostPrefix.
	hostCounts map[netip.Prefix]int
	// evictable has the cookies of the clients that have not authenticated.
	evictable connlimit.Pool[netip.AddrPort]
	sweptAt   time.Time
}

func newUDPStreamServer(udp *net.UDPConn) *udpStreamServer {
	return &udpStreamServer{
		port: newPort(), socket: ipv4.NewPacketConn(udp), secret: []byte(rand.Text()),
		clients: map[netip.AddrPort]udpStreamClient{}, hostCounts: map[netip.Prefix]int{},
	}
}

func getHostPrefix(client netip.AddrPort) netip.Prefix {
	return connlimit.GetHost(client.Addr())
}

type udpStreamClient struct {
	path       udpPath
	receivedAt time.Time
	// stream is nil until it is accepted.
	stream *TCPConn
}

// ListenUDPStreams accepts UDP streams. DialStream finds them at the address and port number of a TCP listener.
func ListenUDPStreams(address netip.AddrPort) (net.Listener, error) {
	udp, err := listenUDP(address)
	if err != nil {
		return nil, err
	}
	server := newUDPStreamServer(udp)
	host, err := NewHost(server, udpStreamService.Addr())
	if err = errors.Join(err, enableControlMessages(udp)); err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	listener, err := host.ListenTCP(udpStreamService.Port())
	go server.readDatagrams(server.socket, maxCoalescedBytes, server.appendPackets, nil)
	return udpStreamListener{listener, server, host, udp.LocalAddr()}, err
}

func (s *udpStreamServer) GetMTU() int { return udpStreamMTU }

func (s *udpStreamServer) Close() error {
	s.closePort()
	return s.socket.Close()
}

// Send gets the packets of one connection.
func (s *udpStreamServer) Send(packets [][]byte) {
	ip := header.IPv4(packets[0])
	s.mutex.Lock()
	client, isKnown := s.clients[netip.AddrPortFrom(netip.AddrFrom4(ip.DestinationAddress().As4()), header.TCP(ip.Payload()).DestinationPort())]
	s.mutex.Unlock()
	if !isKnown || writeDatagrams(s.socket, packets, client.path) != nil {
		s.dropCount.Add(uint64(len(packets)))
	}
}

func (s *udpStreamServer) computeCookie(client netip.AddrPort, issuedAt time.Time) netip.AddrPort {
	mac := hmac.New(sha256.New, s.secret)
	mac.Write(client.AppendTo(binary.AppendVarint(nil, issuedAt.Truncate(cookiePeriod).Unix())))
	message := mac.Sum([]byte{kindCookie})[:cookieMessageBytes]
	message[cookieMessageBytes-1] |= 1 // The port must not be 0.
	return parseCookieMessage(kindCookie, message)
}

func encodeCookieMessage(kind byte, cookie netip.AddrPort) []byte {
	return binary.BigEndian.AppendUint16(append([]byte{kind}, cookie.Addr().AsSlice()...), cookie.Port())
}

// parseCookieMessage returns the zero value for any other datagram.
func parseCookieMessage(kind byte, message []byte) netip.AddrPort {
	if len(message) != cookieMessageBytes || message[0] != kind {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(message[1:])), binary.BigEndian.Uint16(message[5:]))
}

func (s *udpStreamServer) removeIdleClients(now time.Time) {
	clear(s.hostCounts)
	for cookie, client := range s.clients {
		if now.Sub(client.receivedAt) > udpStreamIdleTimeout {
			delete(s.clients, cookie)
			s.evictable.RemoveConnection(cookie)
		} else {
			s.hostCounts[getHostPrefix(client.path.remote)]++
		}
	}
	s.sweptAt = now
}

func (s *udpStreamServer) hasCapacity(client netip.AddrPort) bool {
	return len(s.clients)-s.evictable.CountConnections() < maxUDPStreamCount && s.hostCounts[getHostPrefix(client)] < maxUDPStreamCountPerHost
}

// admitClient counts a new client if its cookie is valid and there is capacity.
func (s *udpStreamServer) admitClient(now time.Time, client, cookie netip.AddrPort) bool {
	if !s.hasCapacity(client) || cookie != s.computeCookie(client, now) && cookie != s.computeCookie(client, now.Add(-cookiePeriod)) {
		return false
	}
	if s.evictable.RemoveConnection(cookie); len(s.clients) >= maxUDPStreamCount && s.evictable.CountConnections() > 0 {
		s.evictClient()
	}
	s.hostCounts[getHostPrefix(client)]++
	s.evictable.AddConnection(cookie, client.Addr())
	return true
}

func (s *udpStreamServer) evictClient() {
	cookie := s.evictable.EvictConnection()
	client := s.clients[cookie]
	delete(s.clients, cookie)
	if s.hostCounts[getHostPrefix(client.path.remote)]--; client.stream != nil {
		go client.stream.Abort() // It calls Send, which takes s.mutex.
	}
}

// appendPackets appends the TCP packets whose source is the right cookie, rejects the others, and answers cookie requests.
func (s *udpStreamServer) appendPackets(packets [][]byte, now time.Time, datagram []byte, segmentSize int, source udpPath) [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.sweptAt) > udpStreamIdleTimeout/2 {
		s.removeIdleClients(now)
	}
	sendMessage := func(kind byte, cookie netip.AddrPort) {
		_ = writeDatagrams(s.socket, [][]byte{encodeCookieMessage(kind, cookie)}, source) // An error is a lost packet.
	}
	for packet := range slices.Chunk(datagram, segmentSize) {
		segment := getSegment(packet)
		if segment == nil {
			// An answer has a port, so it gets no answer.
			if request := parseCookieMessage(kindCookie, packet); request.IsValid() && request.Port() == 0 && s.hasCapacity(source.remote) {
				sendMessage(kindCookie, s.computeCookie(source.remote, now))
			}
			continue
		}
		cookie := netip.AddrPortFrom(netip.AddrFrom4(header.IPv4(packet).SourceAddress().As4()), segment.SourcePort())
		if s.clients[cookie].path.remote == source.remote || s.admitClient(now, source.remote, cookie) {
			s.clients[cookie], packets = udpStreamClient{source, now, s.clients[cookie].stream}, append(packets, packet)
		} else {
			sendMessage(kindCookieRejection, cookie)
		}
	}
	return packets
}

type udpStreamListener struct {
	net.Listener
	server  *udpStreamServer
	host    *Host
	address net.Addr
}

func (l udpStreamListener) Addr() net.Addr { return l.address }

func (l udpStreamListener) Close() error { return l.host.Close() }

func (l udpStreamListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	stream := accepted.(*TCPConn)
	l.server.mutex.Lock()
	defer l.server.mutex.Unlock()
	if client, isKnown := l.server.clients[stream.flow.Peer]; isKnown {
		client.stream = stream
		l.server.clients[stream.flow.Peer] = client
	}
	return AcceptedUDPStream{stream, l.server}, nil
}

// AcceptedUDPStream is a connection of ListenUDPStreams.
type AcceptedUDPStream struct {
	*TCPConn
	server *udpStreamServer
}

// PreventEviction follows the client's authentication. Until then, a full server aborts the stream for a new one.
func (s AcceptedUDPStream) PreventEviction() {
	s.server.mutex.Lock()
	defer s.server.mutex.Unlock()
	s.server.evictable.RemoveConnection(s.flow.Peer)
}

// Close limits the retransmissions to a client that is gone.
func (s AcceptedUDPStream) Close() error {
	time.AfterFunc(orphanTimeout, s.conn.Abort)
	return s.TCPConn.Close()
}
