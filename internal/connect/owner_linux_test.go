package connect

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

const otherUserID = 65534

// dialAsOtherUser skips the test unless it may give a socket to another user.
func dialAsOtherUser(t *testing.T, network, address string) (net.Conn, error) {
	var chownErr error
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			chownErr = errors.Join(syscall.Fchown(int(descriptor), otherUserID, -1), syscall.BindToDevice(int(descriptor), "lo"))
		})
	}}
	socket, err := dialer.Dial(network, address)
	if err == nil {
		t.Cleanup(func() { _ = socket.Close() })
	}
	if chownErr != nil || os.Geteuid() == otherUserID {
		skiptest.SkipOutsideCI(t, "cannot create a socket of another user: %v", chownErr)
	}
	return socket, err
}

func TestListenersRefuseOtherUsers(t *testing.T) {
	f := startFixture(t)
	listeners := f.session.GetListeners()
	for _, address := range []string{listeners.SOCKSAddress, listeners.HTTPAddress, listeners.Forwards[0].ListenAddress} {
		socket, err := dialAsOtherUser(t, "tcp", address)
		if err == nil {
			_ = socket.SetDeadline(time.Now().Add(testTimeout))
			_, err = socket.Read(make([]byte, 1))
		}
		if !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("another user's connection to %s got %v, expected a RST", address, err)
		}
		f.waitForNotice(address + " from user ID 65534")
	}
	receiver := requireValue(net.ListenPacket("udp", "127.0.0.1:0"))
	defer receiver.Close()
	sender := requireValue(dialAsOtherUser(t, "udp", receiver.LocalAddr().String()))
	if f.session.isTrustedDatagram(getAddressPort(sender.LocalAddr()), getAddressPort(receiver.LocalAddr())) {
		t.Error("another user's socket may take a UDP association")
	}
}

func TestProxyListenerRefusesAClientThatHasClosed(t *testing.T) {
	listener := requireValue((&Session{}).restrictListener(requireValue(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)))
	defer listener.Close()
	closed, open := requireValue(net.Dial("tcp", listener.Addr().String())), requireValue(net.Dial("tcp", listener.Addr().String()))
	defer open.Close()
	_, _ = requireValue(io.WriteString(closed, "closed")), closed.Close()
	_, _ = requireValue(io.WriteString(open, "open")), open.(*net.TCPConn).CloseWrite()
	accepted := requireValue(listener.Accept())
	defer accepted.Close()
	if actual := string(requireValue(io.ReadAll(accepted))); actual != "open" {
		t.Errorf("the %s client was accepted first, expected the open one", actual)
	}
}

func TestProcfsFindsTheOwnerOfOpenSocketsOnly(t *testing.T) {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	receiver := requireValue(net.ListenPacket("udp", "127.0.0.1:0"))
	defer receiver.Close()
	for protocol, address := range map[uint8]net.Addr{syscall.IPPROTO_TCP: listener.Addr(), syscall.IPPROTO_UDP: receiver.LocalAddr()} {
		socket := requireValue(dialAsOtherUser(t, address.Network(), address.String()))
		local, remote := getAddressPort(socket.LocalAddr()), getAddressPort(address)
		if userID, err := findOwnerInProcfs(protocol, local, remote); userID != otherUserID {
			t.Errorf("the %s socket has user ID %d and error %v, expected %d", address.Network(), userID, err, otherUserID)
		}
		_ = socket.Close()
		if _, err := findOwnerInProcfs(protocol, local, remote); !errors.Is(err, errNoOwner) {
			t.Errorf("the closed %s socket gave %v, expected errNoOwner", address.Network(), err)
		}
	}
}
