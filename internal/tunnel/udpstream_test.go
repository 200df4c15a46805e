package tunnel

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func startUDPStreamEcho(t *testing.T) (listener net.Listener, dial func() (net.Conn, error)) {
	listener = requireValue(ListenUDPStreams(loopback))
	t.Cleanup(func() { _ = listener.Close() })
	go serveEcho(listener)
	return listener, func() (net.Conn, error) {
		return dialUDPStream(newContext(t), listener.Addr().(*net.UDPAddr).AddrPort(), testTimeout)
	}
}

func TestUDPStreamsAreIndependent(t *testing.T) {
	_, dial := startUDPStreamEcho(t)
	first, second := requireValue(dial()), requireValue(dial())
	defer second.Close()
	checkEcho(t, first, 3<<20)
	_ = first.Close()
	checkEcho(t, second, 1000)
}

func TestUDPStreamIsSelectedOnlyIfThePathIsLongAndCarriesUDP(t *testing.T) {
	listener, _ := startUDPStreamEcho(t)
	silent := requireValue(listenUDP(loopback))
	defer silent.Close()
	for _, path := range []struct {
		server     net.Addr
		roundTrip  time.Duration
		expectsUDP bool
	}{{listener.Addr(), testTimeout, true}, {listener.Addr(), time.Millisecond, false}, {silent.LocalAddr(), 10 * time.Millisecond, false}} {
		kernelConn := requireValue(net.Dial("udp", path.server.String())) // Only its remote address is used.
		selected := selectStream(newContext(t), kernelConn, path.roundTrip)
		if _ = selected.Close(); (selected != kernelConn) != path.expectsUDP {
			t.Errorf("selected a %T for path %+v", selected, path)
		}
	}
}

func TestUDPStreamIsResetWhenItsServerStopsOrRestarts(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		listener, dial := startUDPStreamEcho(t)
		stream := requireValue(dial())
		defer stream.Close()
		if _ = listener.Close(); restarts {
			defer requireValue(ListenUDPStreams(listener.Addr().(*net.UDPAddr).AddrPort())).Close()
		} else if _, err := dial(); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("dialling a closed port gave %v", err)
		}
		_ = stream.SetDeadline(time.Now().Add(testTimeout))
		_, _ = stream.Write([]byte("request"))
		if _, err := io.ReadAll(stream); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("with restarts %t, the stream ended with %v, expected a reset", restarts, err)
		}
	}
}

func TestUDPStreamIgnoresMessagesWithAnotherCookie(t *testing.T) {
	udp := requireValue(listenUDP(loopback))
	defer udp.Close()
	device := udpStreamDevice{port: newPort(), socket: requireValue(net.DialUDP("udp", nil, udp.LocalAddr().(*net.UDPAddr))), stall: newStallDetector(nil, time.Hour)}
	defer device.Close()
	cookie, other := netip.MustParseAddrPort("192.0.2.7:1"), netip.MustParseAddrPort("192.0.2.7:3")
	defer requireValue(NewHost(device, cookie.Addr())).Close()
	for _, message := range [][]byte{encodeCookieMessage(kindCookie, other), encodeCookieMessage(kindCookieRejection, other), encodeCookieMessage(kindCookieRejection, cookie), {0}} {
		requireValue(udp.WriteTo(message, device.socket.LocalAddr()))
	}
	_ = device.socket.SetReadDeadline(time.Now().Add(testTimeout))
	device.readPackets(cookie)
	if byteCount, err := device.socket.Read(make([]byte, cookieMessageBytes)); byteCount != 1 {
		t.Errorf("the first unread datagram has %d bytes with error %v, expected the last one", byteCount, err)
	}
}

// offerPacket reports whether server accepts a packet of client, with a cookie from issuedAt.
func offerPacket(server *udpStreamServer, now time.Time, client netip.AddrPort, issuedAt time.Time) bool {
	cookie, packet := server.computeCookie(client, issuedAt), header.IPv4{0: 0x45, 3: 40, 9: 6, 32: 0x50, 39: 0}
	copy(packet.SourceAddressSlice(), cookie.Addr().AsSlice())
	header.TCP(packet.Payload()).SetSourcePort(cookie.Port())
	return len(server.appendPackets(nil, now, packet, udpStreamMTU, udpPath{remote: client})) == 1
}

func TestFullUDPStreamServerEvictsOnlyAnUnauthenticatedStream(t *testing.T) {
	server, now := newUDPStreamServer(requireValue(listenUDP(loopback))), time.Now()
	_ = server.Close() // It transmits no answer.
	getClient := func(index int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + index/maxUDPStreamCountPerHost)}), uint16(1+index))
	}
	for index := range 3 * maxUDPStreamCount {
		if !offerPacket(server, now, getClient(index), now) || len(server.clients) > maxUDPStreamCount {
			t.Fatalf("stream %d was rejected or exceeds the limit, with %d clients", index, len(server.clients))
		}
		if index == 0 {
			stream := &TCPConn{}
			stream.flow.Peer = server.computeCookie(getClient(0), now)
			AcceptedUDPStream{stream, server}.PreventEviction()
		}
	}
	if _, isKnown := server.clients[server.computeCookie(getClient(0), now)]; !isKnown {
		t.Error("the authenticated stream was evicted")
	}
}

func TestUDPStreamServerExpiresCookiesAndLimitsEachHost(t *testing.T) {
	server, now := newUDPStreamServer(requireValue(listenUDP(loopback))), time.Now()
	_ = server.Close() // It transmits no answer.
	isAccepted := func(address string, port uint16, issuedAt time.Time) bool {
		return offerPacket(server, now, netip.AddrPortFrom(netip.MustParseAddr(address), port), issuedAt)
	}
	if isAccepted("127.0.0.1", 1, now.Add(-2*cookiePeriod)) {
		t.Error("an expired cookie opened a stream")
	}
	issuedAt := now.Add(-cookiePeriod)
	for index := range uint16(maxUDPStreamCountPerHost + 1) {
		if expected := index < maxUDPStreamCountPerHost; isAccepted("127.0.0.1", index+1, issuedAt) != expected {
			t.Fatalf("acceptance of the host's stream %d is %t, expected %t", index, !expected, expected)
		}
	}
	if now = now.Add(udpStreamIdleTimeout); !isAccepted("127.0.0.2", 1, now) || !isAccepted("127.0.0.1", 1, issuedAt) {
		t.Error("another host or an open stream was rejected")
	}
	if now = now.Add(udpStreamIdleTimeout); !isAccepted("127.0.0.1", 1000, now) {
		t.Error("idle streams still count towards the host's limit")
	}
}

func FuzzUDPStreamServerRequiresACookie(f *testing.F) {
	udp := requireValue(listenUDP(loopback))
	server := newUDPStreamServer(udp)
	defer server.Close()
	source := udpPath{remote: udp.LocalAddr().(*net.UDPAddr).AddrPort()}
	f.Add([]byte{kindCookie, 0, 0, 0, 0, 0, 0})
	f.Add([]byte{0: 0x45, 3: 40, 9: 6, 39: 0})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if packets := server.appendPackets(nil, time.Now(), datagram, udpStreamMTU, source); len(packets) > 0 {
			t.Fatalf("the server accepted %x", packets)
		}
	})
}

func TestUDPStreamIsClosedOnlyIfItsDataIsUnanswered(t *testing.T) {
	t.Parallel()
	listener, _ := startUDPStreamEcho(t)
	firewall := requireValue(listenUDP(loopback))
	defer firewall.Close()
	var isDropping atomic.Bool
	go func() {
		var client netip.AddrPort
		server, buffer := listener.Addr().(*net.UDPAddr).AddrPort(), make([]byte, 2000)
		for count, source, err := firewall.ReadFromUDPAddrPort(buffer); err == nil; count, source, err = firewall.ReadFromUDPAddrPort(buffer) {
			destination := client
			if source != server {
				client, destination = source, server
			}
			if !isDropping.Load() {
				_, _ = firewall.WriteToUDPAddrPort(buffer[:count], destination)
			}
		}
	}()
	stream := requireValue(dialUDPStream(newContext(t), firewall.LocalAddr().(*net.UDPAddr).AddrPort(), time.Second)).(dialledUDPStream)
	defer stream.Close()
	var dialer StreamDialer
	stream.stall.onStall.Store(new(dialer.SuspendUDP))
	_ = stream.SetDeadline(time.Now().Add(30 * time.Second))
	for _, idleTime := range []time.Duration{0, stream.stall.timeout + time.Second} {
		time.Sleep(idleTime)
		requireValue(stream.Write([]byte("x")))
		requireValue(stream.Read(make([]byte, 1)))
	}
	isDropping.Store(true)
	requireValue(stream.Write([]byte("x")))
	if _, err := io.ReadAll(stream); !errors.Is(err, syscall.ECONNRESET) || dialer.suspendedAt.Load() == nil {
		t.Errorf("the stream ended with %v, expected a reset and a suspension of UDP", err)
	}
}
