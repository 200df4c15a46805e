package connect

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func requireSockDiag(t *testing.T) {
	if !hasSockDiag() {
		skiptest.SkipOutsideCI(t, "the kernel has no sock_diag")
	}
}

func sendAndClose(socket net.Conn, text string) {
	_, _ = io.WriteString(socket, text)
	_ = socket.Close()
}

// readNextStream returns the bytes of the payload's next connection.
func (f *fixture) readNextStream() string {
	defer time.AfterFunc(testTimeout, func() { _ = f.listener.Close() }).Stop()
	remote := requireValue(f.listener.Accept())
	defer remote.Close()
	_ = remote.SetDeadline(time.Now().Add(testTimeout))
	return string(requireValue(io.ReadAll(remote)))
}

func TestLinuxForwardCarriesOnlyItsUsersClosedConnections(t *testing.T) {
	requireSockDiag(t)
	const connectionCount = 20
	f := startFixture(t)
	f.dropsResets.Store(true)
	address := f.session.GetListeners().Forwards[0].ListenAddress
	for index := range connectionCount {
		if socket, err := dialAsOtherUser(t, "tcp", address); err == nil {
			sendAndClose(socket, "other user")
		}
		sendAndClose(requireValue(net.Dial("tcp", address)), strconv.Itoa(index))
		if actual := f.readNextStream(); actual != strconv.Itoa(index) {
			t.Fatalf("connection %d carried %q", index, actual)
		}
	}
}

func TestLinuxForwardAcceptsMappedAddressesAndTheMaximumTTL(t *testing.T) {
	f := startFixture(t)
	address := netip.MustParseAddrPort(f.session.GetListeners().Forwards[0].ListenAddress)
	for _, ttl := range []int{64, 255} {
		descriptor, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM, 0)
		if err != nil {
			skiptest.SkipOutsideCI(t, "cannot create an IPv6 socket: %v", err)
		}
		defer unix.Close(descriptor)
		if err := errors.Join(
			unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_TTL, ttl),
			unix.Connect(descriptor, &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}),
			unix.Send(descriptor, []byte("command"), 0), unix.Shutdown(descriptor, unix.SHUT_WR),
		); err != nil {
			t.Fatalf("with TTL %d: %v", ttl, err)
		}
		if actual := f.readNextStream(); actual != "command" {
			t.Errorf("the connection with TTL %d carried %q", ttl, actual)
		}
	}
}

func TestLinuxForwardAcceptsConcurrentClients(t *testing.T) {
	requireSockDiag(t)
	const clientCount = 100
	f := startFixture(t)
	f.dropsResets.Store(true)
	var clients sync.WaitGroup
	defer clients.Wait()
	for index := range clientCount {
		clients.Go(func() {
			sendAndClose(requireValue(net.Dial("tcp", f.session.GetListeners().Forwards[0].ListenAddress)), strconv.Itoa(index))
		})
	}
	received := map[string]bool{}
	for range clientCount {
		received[f.readNextStream()] = true
	}
	if len(received) != clientCount {
		t.Errorf("%d distinct commands arrived, expected %d", len(received), clientCount)
	}
}

func TestSecondForwardCannotShareAPort(t *testing.T) {
	f := startFixture(t)
	if _, err := f.session.openForward(f.session.GetListeners().Forwards[0]); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("openForward returned %v, expected EADDRINUSE", err)
	}
}

func TestLinuxHTTPProxyCarriesTheRequestsOfClosedConnections(t *testing.T) {
	requireSockDiag(t)
	f := startFixture(t)
	for range 20 {
		sendAndClose(f.dialListener(f.session.GetListeners().HTTPAddress), "GET http://sat-001/trigger HTTP/1.1\r\n\r\n")
		if actual := f.readNextStream(); !strings.HasPrefix(actual, "GET /trigger ") {
			t.Fatalf("the payload got %q, expected the request", actual)
		}
	}
}

func TestHTTPProxySendsNoResponseWithoutARequest(t *testing.T) {
	f := startFixture(t)
	local := f.dialListener(f.session.GetListeners().HTTPAddress)
	_ = local.CloseWrite()
	if response, err := io.ReadAll(local); len(response) > 0 || err != nil {
		t.Errorf("the tool got %q and %v, expected only a FIN", response, err)
	}
}
