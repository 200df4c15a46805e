package tcp

import (
	"encoding/binary"
	"net/netip"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/kovarra-orbital/passvpn/internal/idmap"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
)

// prefetchCount is the number of packets whose connections are prefetched together.
const prefetchCount = 32

// connTable finds a connection by its flow, with one cache miss that can be prefetched.
type connTable struct {
	// byKey has the first connection with each result of computeKey. Conn.nextWithKey links the others.
	byKey idmap.Map[uint64, Conn]
	// multiplier is random, so that no peer can choose flows that share a key.
	multiplier uint64
}

// computeKey takes the peer's port in the high half of ports.
func (t *connTable) computeKey(local, peer, ports uint32) uint64 {
	return uint64(peer)<<32 + uint64(ports) + uint64(local)*t.multiplier
}

func (t *connTable) computeFlowKey(flow *Flow) uint64 {
	toInteger := func(address netip.Addr) uint32 {
		bytes := address.As16()
		return binary.BigEndian.Uint32(bytes[12:])
	}
	return t.computeKey(toInteger(flow.Local.Addr()), toInteger(flow.Peer.Addr()), uint32(flow.Peer.Port())<<16|uint32(flow.Local.Port()))
}

// findConn returns nil if flow has no connection.
func (t *connTable) findConn(flow Flow) *Conn {
	conn := t.byKey.Get(t.computeFlowKey(&flow))
	for conn != nil && conn.machine.record.Flow != flow {
		conn = conn.nextWithKey
	}
	return conn
}

// addConn requires that the flow of added has no connection.
func (t *connTable) addConn(added *Conn) {
	key := t.computeFlowKey(&added.machine.record.Flow)
	added.nextWithKey = t.byKey.Get(key)
	t.byKey.Set(key, added)
}

// removeConn requires that the table has removed.
func (t *connTable) removeConn(removed *Conn) {
	key := t.computeFlowKey(&removed.machine.record.Flow)
	first := t.byKey.Get(key)
	link := &first
	for *link != removed {
		link = &(*link).nextWithKey
	}
	if *link, removed.nextWithKey = removed.nextWithKey, nil; first == nil {
		t.byKey.Delete(key)
	} else {
		t.byKey.Set(key, first)
	}
}

// listConns returns all connections, in no order.
func (t *connTable) listConns() (conns []*Conn) {
	for _, conn := range t.byKey.Iterate {
		for ; conn != nil; conn = conn.nextWithKey {
			conns = append(conns, conn)
		}
	}
	return conns
}

// prefetchConns prefetches the connections of up to prefetchCount inbound packets, which may be malformed.
func (t *connTable) prefetchConns(packets [][]byte) {
	const sourceOffset, destinationOffset = 12, 16
	keys, conns := make([]uint64, 0, prefetchCount), make([]*Conn, 0, prefetchCount)
	for _, packet := range packets {
		if len(packet) < minHeaderBytes {
			continue
		}
		readWord := func(offset int) uint32 { return binary.BigEndian.Uint32(packet[offset:]) }
		if key := t.computeKey(readWord(destinationOffset), readWord(sourceOffset), readWord(header.IPv4MinimumSize)); len(keys) == 0 || key != keys[len(keys)-1] {
			t.byKey.Prefetch(key)
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		if conn := t.byKey.Get(key); conn != nil {
			prefetch.LoadObject(conn)
			conns = append(conns, conn)
		}
	}
	for _, conn := range conns {
		prefetch.LoadObject(conn.machine.sender.flight)
		prefetch.LoadPointee(conn.observer, 1)
	}
}
