package connect

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// openSocketPair returns a tool's socket, and the accepted one that has no relay yet.
func (f *fixture) openSocketPair() (tool *net.TCPConn, local *localConnection) {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	tool = f.dialListener(listener.Addr().String())
	socket := requireValue(listener.Accept()).(*net.TCPConn)
	f.t.Cleanup(func() { _ = socket.Close() })
	return tool, &localConnection{TCPConn: socket, reader: socket}
}

// openRemotePair returns both ends of a connection through the tunnel.
func (f *fixture) openRemotePair() (*remoteConnection, *tunnel.TCPConn) {
	remote := requireValue(f.session.dialDestination(f.t.Context(), "sat-001:80"))
	server := requireValue(f.listener.Accept()).(*tunnel.TCPConn)
	_ = server.SetDeadline(time.Now().Add(testTimeout))
	return remote, server
}

func TestOnlyAResetBeforeTheFINCutsAnUpload(t *testing.T) {
	f := &fixture{t: t}
	for _, test := range []struct{ hasFIN, hasWrite bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		tool, local := f.openSocketPair()
		requireValue(io.WriteString(tool, "command"))
		expectedErr := error(syscall.ECONNRESET)
		if test.hasFIN {
			expectedErr = tool.CloseWrite()
		}
		_, _ = tool.SetLinger(0), tool.Close()
		for isConnected(local.TCPConn) {
			time.Sleep(time.Millisecond)
		}
		if test.hasWrite {
			_, _ = io.WriteString(local, "banner")
			_, _ = io.WriteString(local, "prompt")
		}
		if data, err := io.ReadAll(struct{ io.Reader }{local}); string(data) != "command" || !errors.Is(err, expectedErr) {
			t.Errorf("%+v: ReadAll = %q, %v; expected the command and %v", test, data, err, expectedErr)
		}
	}
}

func TestUrgentByteIsRelayed(t *testing.T) {
	tool, server := startFixture(t).openConnection()
	_ = requireValue(tool.SyscallConn()).Control(func(descriptor uintptr) {
		if err := unix.Send(int(descriptor), []byte("ab"), unix.MSG_OOB); err != nil {
			t.Error(err)
		}
	})
	requireValue(io.WriteString(tool, "cd"))
	expectText(t, server, "abc")
}

func TestToolThatOnlyWritesIsResetAfterACut(t *testing.T) {
	f := startFixture(t)
	tool, local := f.openSocketPair()
	remote, server := f.openRemotePair()
	local.drainTimeout, remote.reader = 100*time.Millisecond, zeroReader{}
	go f.session.relayConnections(local, remote)
	server.Abort()
	if _, err := io.Copy(tool, zeroReader{}); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
		t.Errorf("the tool's write returned %v, expected a reset", err)
	}
}

// zeroReader stands for a reply that exceeds the socket's buffers.
type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestClosedSocketIsNotResetBeforeItsACKsArePassedOn(t *testing.T) {
	f := startFixture(t)
	for _, hasFIN := range []bool{true, false} {
		tool, local := f.openSocketPair()
		remote, server := f.openRemotePair()
		writer := newReplyWriter(local, remote)
		_, _ = tool.CloseWrite(), remote.CloseWrite()
		requireValue(io.WriteString(server, "reply"))
		requireValue(io.CopyN(struct{ io.Writer }{writer}, struct{ io.Reader }{remote}, 5))
		if expectText(t, tool, "reply"); hasFIN {
			_ = writer.CloseWrite()
		}
		_ = tool.Close()
		abortOnceClosed(t.Context(), writer)
		if isAborted, deliveredBytes := remote.isAborted.Load(), remote.deliveredBytes.Load(); isAborted == hasFIN || isAborted && deliveredBytes != 5 {
			t.Errorf("hasFIN %t: isAborted is %t with %d of 5 bytes delivered", hasFIN, isAborted, deliveredBytes)
		}
	}
}
