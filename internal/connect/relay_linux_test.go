package connect

import (
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (f *fixture) startHTTPUpload() (*net.TCPConn, net.Conn) {
	local := f.dialListener(f.session.GetListeners().HTTPAddress)
	requireValue(io.WriteString(local, "PUT http://sat-001/a?b HTTP/1.1\r\nHost: sat-001\r\nContent-Length: 1000005\r\n\r\nstart"))
	remote := requireValue(f.listener.Accept())
	_ = remote.SetDeadline(time.Now().Add(testTimeout))
	expectText(f.t, remote, "PUT /a?b HTTP/1.1\r\nHost: sat-001\r\nConnection: close\r\nContent-Length: 1000005\r\n\r\n")
	return local, remote
}

func TestHTTPProxyRelaysBodyAfterResponse(t *testing.T) {
	local, remote := startFixture(t).startHTTPUpload()
	requireValue(io.WriteString(remote, "HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\nok"))
	expectText(t, local, "HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\nok")
	expectText(t, remote, "start")
	transferText(t, local, remote, strings.Repeat("0123456789", 100_000))
}

func TestHTTPProxyResetsIncompleteUpload(t *testing.T) {
	local, remote := startFixture(t).startHTTPUpload()
	_ = local.Close()
	if _, err := io.ReadAll(remote); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("ReadAll = %v, expected ECONNRESET", err)
	}
}

func TestCloseReportsUnsavedFIN(t *testing.T) {
	f := startFixture(t)
	local, remote := f.openConnection()
	transferText(t, remote, local, "prompt")
	for _, server := range f.servers {
		server.SetReceiver(func([][]byte) {})
	}
	_ = local.CloseWrite()
	f.session.drainTimeout = remoteDrainTimeout
	if err := f.session.Close(); !errors.Is(err, ErrUnsavedBytes) {
		t.Fatalf("Close = %v, expected %v", err, ErrUnsavedBytes)
	}
}

func TestLinuxReplyToClosedSocketIsNotAcknowledged(t *testing.T) {
	local, remote := startFixture(t).openConnection()
	_ = local.Close()
	expectEnd(t, remote, io.EOF)
	_, _ = io.WriteString(remote, "reply")
	for deadline := time.Now().Add(testTimeout); !remote.IsReset() && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if ackedBytes, _ := remote.GetAckedBytes(); ackedBytes != 0 || !remote.IsReset() {
		t.Fatalf("ackedBytes = %d and IsReset = %t, expected 0 and true", ackedBytes, remote.IsReset())
	}
}

func TestHTTPProxyKeepsThePathAndHoldsNoByteOfAHeader(t *testing.T) {
	f := startFixture(t)
	local := f.dialListener(f.session.GetListeners().HTTPAddress)
	requireValue(io.WriteString(local, "GET http://sat-001//camera%2Fraw|old?a=/ HTTP/1.1\r\nHost: sat-001\r\n\r\n"))
	remote := requireValue(f.listener.Accept())
	_ = remote.SetDeadline(time.Now().Add(testTimeout))
	expectText(t, remote, "GET //camera%2Fraw|old?a=/ HTTP/1.1\r\n")
	for _, step := range []struct{ sent, expected string }{
		{"HTTP/1.1 2", "HTTP/1.1 2"},
		{"00 OK\r\nConnection: ", "00 OK\r\n" + closeHeader + "Connection: "},
		{"keep-alive\r\nSet-Coo", "close     \r\nSet-Coo"},
		{"kie: " + strings.Repeat("x", 5000) + "\r", "kie: " + strings.Repeat("x", 5000) + "\r"},
		{"\n\r", "\n\r"},
		{"\nConnection: keep-alive\r\n", "\nConnection: keep-alive\r\n"}, // This is the body.
	} {
		requireValue(io.WriteString(remote, step.sent))
		expectText(t, local, step.expected)
	}
}
