package tcp

import (
	"math/rand/v2"
	"net/netip"
	"testing"
)

func TestConnTableSeparatesFlowsThatShareAKey(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 1)), map[Flow]*Conn{}
	var table connTable // With a multiplier of 0, the local address does not change the key.
	for range 10_000 {
		flow := Flow{
			Local: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(random.IntN(6))}), 80),
			Peer:  netip.AddrPortFrom(testFlow.Peer.Addr(), uint16(random.IntN(6))),
		}
		conn := table.findConn(flow)
		if conn != expected[flow] || len(table.listConns()) != len(expected) {
			t.Fatalf("flow %v has connection %p among %d, expected %p among %d", flow, conn, len(table.listConns()), expected[flow], len(expected))
		}
		if conn == nil {
			expected[flow] = &Conn{machine: machine{record: Record{Flow: flow}}}
			table.addConn(expected[flow])
		} else {
			table.removeConn(conn)
			delete(expected, flow)
		}
	}
}
