package connect

import (
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// largeReplyBytes exceeds the smallest receive buffer, and fits the default send buffer.
const largeReplyBytes = 12 << 10

// startUnreadReply returns once the relay has read a whole reply, most of which the tool's socket cannot take.
func (f *fixture) startUnreadReply() (*net.TCPConn, *tunnel.TCPConn) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)
		})
	}}
	local := requireValue(dialer.Dial("tcp", f.session.GetListeners().Forwards[0].ListenAddress)).(*net.TCPConn)
	f.t.Cleanup(func() { _ = local.Close() })
	_ = local.SetDeadline(time.Now().Add(testTimeout))
	remote := requireValue(f.listener.Accept()).(*tunnel.TCPConn)
	_ = local.CloseWrite()
	go func() {
		_, _ = remote.Write(make([]byte, largeReplyBytes))
		_ = remote.CloseWrite()
	}()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		for key := range f.session.relays.Range {
			if relay := key.(*remoteConnection); relay.readBytes.Load() == largeReplyBytes && relay.isWriteClosed.Load() && relay.isSaved() {
				return local, remote
			}
		}
	}
	f.t.Fatal("timeout waiting for the relay to read the reply")
	return nil, nil
}

func TestLinuxCloseWaitsForASlowReader(t *testing.T) {
	f := startFixture(t)
	local, _ := f.startUnreadReply()
	closed := make(chan error)
	go func() { closed <- f.session.Close() }()
	time.Sleep(3 * minQuietPollCount * drainPollInterval)
	byteCount, err := io.Copy(io.Discard, local)
	if err := errors.Join(err, <-closed); err != nil || byteCount != largeReplyBytes {
		t.Fatalf("the tool got %d bytes with error %v, expected %d", byteCount, err, largeReplyBytes)
	}
}

func TestLinuxUnreadReplyIsReportedAndNotAcknowledged(t *testing.T) {
	f := startFixture(t)
	local, remote := f.startUnreadReply()
	f.session.drainTimeout = 0
	if err := f.session.Close(); !errors.Is(err, ErrUndeliveredReply) || !strings.Contains(err.Error(), remote.LocalAddr().String()) {
		t.Errorf("Close = %v, expected ErrUndeliveredReply for %s", err, remote.LocalAddr())
	}
	byteCount, _ := io.Copy(io.Discard, local) // The read ends with the RST.
	if ackedBytes, _ := remote.GetAckedBytes(); ackedBytes > uint64(byteCount) {
		t.Errorf("%d bytes are acknowledged, but the tool got %d", ackedBytes, byteCount)
	}
}

func TestCloseOutlastsAnOutageWithUnsavedBytes(t *testing.T) {
	f := startFixture(t)
	local, remote := f.openConnection()
	transferText(t, local, remote, "prefix")
	f.isUplinkDown.Store(true)
	requireValue(io.WriteString(local, "command"))
	f.waitForUnsavedBytes()
	time.AfterFunc(2*remoteDrainTimeout+time.Second, func() { f.isUplinkDown.Store(false) })
	if err := f.session.Close(); err != nil {
		t.Fatalf("Close = %v, expected it to wait for the end of the outage", err)
	}
	expectText(t, remote, "command")
}

// stalledReader is a relay that gets no core until resume is closed.
type stalledReader struct {
	io.Reader
	resume chan struct{}
}

func (r stalledReader) Read(buffer []byte) (int, error) {
	<-r.resume
	return r.Reader.Read(buffer)
}

func TestLinuxCloseWaitsForBytesThatTheRelayHasNotRead(t *testing.T) {
	f := startFixture(t)
	listener := requireValue(net.ListenTCP("tcp", &net.TCPAddr{IP: loopback.AsSlice()}))
	defer listener.Close()
	requireValue(io.WriteString(f.dialListener(listener.Addr().String()), "command"))
	socket, resume := requireValue(listener.AcceptTCP()), make(chan struct{})
	relay := requireValue(f.session.host.DialTCP(t.Context(), f.listener.Addr().(*net.TCPAddr).AddrPort()))
	remote := requireValue(f.listener.Accept())
	_ = remote.SetDeadline(time.Now().Add(testTimeout))
	go f.session.relayConnections(&localConnection{TCPConn: socket, reader: stalledReader{socket, resume}}, newRemoteConnection(relay))
	f.waitForUnsavedBytes()
	time.AfterFunc(3*minQuietPollCount*drainPollInterval, func() { close(resume) })
	if err := f.session.Close(); err != nil {
		t.Fatalf("Close = %v, expected it to wait for the relay", err)
	}
	expectText(t, remote, "command")
}

func TestLinuxCloseSavesARequestThatWasJustWritten(t *testing.T) {
	requireSockDiag(t)
	for index := range 10 {
		f := startFixture(t)
		f.dropsResets.Store(true)
		listeners := f.session.GetListeners()
		address := []string{listeners.HTTPAddress, listeners.Forwards[0].ListenAddress}[index%2]
		sendAndClose(f.dialListener(address), "GET http://sat-001/trigger HTTP/1.1\r\n\r\n")
		if err := f.session.Close(); err != nil {
			t.Fatalf("Close = %v in round %d, expected nil", err, index)
		}
		if actual := f.readNextStream(); !strings.Contains(actual, "/trigger ") {
			t.Fatalf("the payload got %q in round %d, expected the request", actual, index)
		}
	}
}
