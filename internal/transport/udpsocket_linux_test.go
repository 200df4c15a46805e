package transport

import (
	"net"
	"testing"
)

func TestNodeLeavesASharedUDPPortToItsOwner(t *testing.T) {
	owner, err := (&net.ListenConfig{Control: sharePort}).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer owner.Close()
	network := &TLS{ctx: t.Context(), listener: addressListener{address: owner.LocalAddr()}}
	if err := network.listenUDP(); err == nil {
		t.Error("listenUDP bound a port that another server shares")
	}
}

type addressListener struct {
	net.Listener
	address net.Addr
}

func (l addressListener) Addr() net.Addr { return l.address }
