package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

// testNAT forwards one dialer's TCP connections and UDP packets to a listener. It drops packets above an MTU of 1,280.
type testNAT struct {
	address, target string
	inner           *net.UDPConn
	outer           atomic.Pointer[net.UDPConn]
	dialerAddress   atomic.Pointer[netip.AddrPort]
	isUDPBlocked    atomic.Bool
	sockets         chan *net.TCPConn
	// duplicator, unless nil, sends each of the dialer's packets before outer does. Replies to it are not forwarded.
	duplicator atomic.Pointer[net.UDPConn]
}

func startNAT(t *testing.T, listener *testNode) *testNAT {
	return startNATTo(t, listener.GetListenAddress())
}

func startNATTo(t *testing.T, target string) *testNAT {
	acceptor, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { acceptor.Close() })
	nat := &testNAT{address: acceptor.Addr().String(), target: target, sockets: make(chan *net.TCPConn, 100)}
	if nat.inner, err = net.ListenUDP("udp", (*net.UDPAddr)(acceptor.Addr().(*net.TCPAddr))); err != nil {
		return startNATTo(t, target) // Another process has that port number for UDP.
	}
	t.Cleanup(func() { nat.inner.Close() })
	nat.rebindUDP(t)
	go nat.forwardPackets(nat.inner, func(packet []byte, source netip.AddrPort) {
		nat.dialerAddress.Store(&source)
		if duplicator := nat.duplicator.Load(); duplicator != nil {
			_, _ = duplicator.Write(packet)
		}
		_, _ = nat.outer.Load().Write(packet)
	})
	go func() {
		for inner, err := acceptor.Accept(); err == nil; inner, err = acceptor.Accept() {
			if outer, err := net.Dial("tcp", nat.target); err == nil {
				go nat.forwardBytes(inner, outer)
				go nat.forwardBytes(outer, inner)
			}
		}
	}()
	return nat
}

func (n *testNAT) forwardBytes(source, destination net.Conn) {
	n.sockets <- source.(*net.TCPConn)
	_, _ = io.Copy(destination, source)
	destination.Close()
}

func (n *testNAT) forwardPackets(socket *net.UDPConn, forward func([]byte, netip.AddrPort)) {
	for buffer := make([]byte, 1<<16); ; {
		count, source, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && count <= 1280-28 && !n.isUDPBlocked.Load() {
			forward(buffer[:count], source)
		}
	}
}

func (n *testNAT) rebindUDP(t *testing.T) {
	outer, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(n.target)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { outer.Close() })
	go n.forwardPackets(outer, func(packet []byte, _ netip.AddrPort) {
		_, _ = n.inner.WriteToUDPAddrPort(packet, *n.dialerAddress.Load())
	})
	if previous := n.outer.Swap(outer); previous != nil {
		previous.Close()
	}
}

func requireTransport(t *testing.T, a, b *testNode, kind PathKind) {
	t.Helper()
	waitUntil(t, func() bool {
		forward, reverse := a.GetPath("b"), b.GetPath("a")
		return forward.IsConnected && reverse.IsConnected && forward.Kind == kind && reverse.Kind == kind
	})
	for class := range ClassCount {
		requireDelivery(t, a, b, class, 100_000)
		requireDelivery(t, b, a, class, 100_000)
	}
	waitUntil(t, func() bool {
		path := a.GetPath("b")
		return path.MinRoundTrip > 0 && path.RoundTrip > 0 && path.RateBytesPerSecond > 0 && path.QueuedBytes == [ClassCount]int{}
	})
}

func TestConnectionSurvivesANATThatForgetsItsMappings(t *testing.T) {
	a, b := startPair(t, PathUDP)
	nat := startNAT(t, b)
	a.SetPeerAddresses(map[string]string{"b": nat.address})
	requireTransport(t, a, b, PathUDP)
	disconnectCount := len(a.disconnects) + len(b.disconnects)
	nat.rebindUDP(t)
	var sockets []*net.TCPConn
	for len(nat.sockets) > 0 {
		sockets = append(sockets, <-nat.sockets)
		_ = sockets[len(sockets)-1].SetLinger(0)
	}
	for _, socket := range sockets {
		socket.Close()
	}
	requireTransport(t, a, b, PathUDP)
	if count := len(a.disconnects) + len(b.disconnects) - disconnectCount; count > 0 {
		t.Errorf("%d connections were closed, expected 0", count)
	}
}

func TestTCPCarriesMessagesUntilUDPIsUnblocked(t *testing.T) {
	a, b := startPair(t, PathUDP)
	nat := startNAT(t, b)
	nat.isUDPBlocked.Store(true)
	a.SetPeerAddresses(map[string]string{"b": nat.address})
	requireTransport(t, a, b, PathTCP)
	nat.isUDPBlocked.Store(false)
	requireTransport(t, a, b, PathUDP)
}

func TestUDPRepliesComeFromTheDialedAddress(t *testing.T) {
	a, b := startNode(t, testAuthority, "a"), startNodeWithIdentity(t, issueIdentity(t, testAuthority, "b"), PathUDP, ":0")
	_, port, _ := net.SplitHostPort(b.GetListenAddress())
	a.SetPeerAddresses(map[string]string{"b": "127.0.0.9:" + port})
	requireTransport(t, a, b, PathUDP)
}

func TestRadioAdapterGetsTwoConnectionsOfVersion1(t *testing.T) {
	pair, _ := testAuthority.IssueCertificate("radio", fleet.RoleRadio)
	identity, _ := pki.ParseIdentity(testAuthority.Certificate, pair)
	adapter, err := tls.Listen("tcp", "127.0.0.1:0", identity.BuildNodeTLSConfig(func(pki.Credential) error { return nil }))
	if err != nil {
		t.Fatal(err)
	}
	defer adapter.Close()
	node := startNode(t, testAuthority, "a")
	node.SetPeerAddresses(map[string]string{"radio": adapter.Addr().String()})
	node.Send("radio", ProtocolModem, ClassBulk, []byte{42})
	for class, expectedMessage := range [][]byte{{}, {6, 0, 0, 0, 1, 42}} {
		stream, err := adapter.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		greeting, message := make([]byte, 10), make([]byte, len(expectedMessage))
		_, _ = io.ReadFull(stream, greeting)
		_, _ = stream.Write(greeting)
		_, _ = io.ReadFull(stream, message)
		if !slices.Equal(greeting[:2], []byte{1, byte(class)}) || !slices.Equal(message, expectedMessage) {
			t.Errorf("connection %d carried %v and %v", class, greeting, message)
		}
	}
}
