package connect

import (
	"io"
	"math"
	"net"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

// The system of this test reports a send queue as Windows does: only that it is empty, and only while the socket is open.
func TestReplyIsAcknowledgedExactlyWithoutTheQueueOfAClosedSocket(t *testing.T) {
	f := startFixture(t)
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for isToolGone, expected := range map[bool]replyState{false: replyComplete, true: replyRejected} {
		tool, socket := f.dialListener(listener.Addr().String()), requireValue(listener.Accept()).(*net.TCPConn)
		defer socket.Close()
		remote := requireValue(f.session.dialDestination(t.Context(), "sat-001:80"))
		server := requireValue(f.listener.Accept()).(*tunnel.TCPConn)
		writer := newReplyWriter(&localConnection{TCPConn: socket}, remote)
		writer.keepsQueueAfterClose, writer.getState = false, func(socket *net.TCPConn) (bool, int, error) {
			isOpen, unackedBytes, err := getSocketState(socket)
			if !isOpen || unackedBytes > 0 {
				unackedBytes = math.MaxInt
			}
			return isOpen, unackedBytes, err
		}
		if _ = tool.CloseWrite(); isToolGone {
			_ = tool.Close()
		}
		requireValue(io.WriteString(server, "reply"))
		_ = server.CloseWrite()
		copyDirection(writer, remote)
		for isConnected(socket) {
			time.Sleep(time.Millisecond)
		}
		if state, deliveredBytes := writer.forwardACK(), remote.deliveredBytes.Load(); state != expected || isToolGone != (deliveredBytes == 0) {
			t.Errorf("isToolGone %t: state is %d with %d bytes delivered, expected %d", isToolGone, state, deliveredBytes, expected)
		}
	}
}
