package connect

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestForwardDialsABacklogInAcceptOrder(t *testing.T) {
	const connectionCount = 100
	f := startFixture(t)
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for index := range byte(connectionCount) {
		requireValue(f.dialListener(listener.Addr().String()).Write([]byte{index}))
	}
	f.session.startAcceptLoop(listener.(kernelListener), serialListener{listener}, func(sockets []net.Conn) { f.session.serveForward(sockets, "sat-001:80") })
	for index := range byte(connectionCount) {
		var actual [1]byte
		if requireValue(io.ReadFull(requireValue(f.listener.Accept()), actual[:])); actual[0] != index {
			t.Fatalf("the payload's connection %d is the client's connection %d", index, actual[0])
		}
	}
}

func TestCloseReportsAConnectionThatNoGatewayHasAnswered(t *testing.T) {
	f := startFixture(t)
	for _, server := range f.servers {
		_ = server.Close()
	}
	requireValue(io.WriteString(f.dialListener(f.session.GetListeners().Forwards[0].ListenAddress), "command"))
	f.waitForUnsavedBytes()
	f.session.drainTimeout = remoteDrainTimeout
	if err := f.session.Close(); !errors.Is(err, ErrUnsavedBytes) {
		t.Errorf("Close returned %v, expected ErrUnsavedBytes", err)
	}
}
