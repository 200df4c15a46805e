package test

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"
)

const accessLossPercent = 2

// accessNetwork relays WireGuard messages between clients and gateways. It loses some, and delays the others by 20 to 60 ms, which reorders them.
type accessNetwork struct {
	t *testing.T
	// A client reaches gateways[index] at endpoints[index], which is the address of sockets[index].
	gateways, endpoints []netip.AddrPort
	sockets             []*net.UDPConn
	// clientSockets has, by client address, the socket that the gateways see.
	clientSockets sync.Map
	// filteredClients has the addresses of clients that hear every gateway, but reach only the first.
	filteredClients sync.Map
}

func startAccessNetwork(t *testing.T, gateways []netip.AddrPort) *accessNetwork {
	n := &accessNetwork{t: t, gateways: gateways}
	for _, gateway := range gateways {
		socket := n.startRelay(gateway.Addr(), func(source netip.AddrPort) (*net.UDPConn, netip.AddrPort) {
			if _, isFiltered := n.filteredClients.Load(source.Addr()); isFiltered && gateway != gateways[0] {
				return nil, gateway
			}
			value, _ := n.clientSockets.Load(source.Addr())
			output, _ := value.(*net.UDPConn)
			return output, gateway
		})
		n.sockets, n.endpoints = append(n.sockets, socket), append(n.endpoints, socket.LocalAddr().(*net.UDPAddr).AddrPort())
	}
	return n
}

func (n *accessNetwork) addClient(client netip.AddrPort) {
	n.clientSockets.Store(client.Addr(), n.startRelay(client.Addr(), func(source netip.AddrPort) (*net.UDPConn, netip.AddrPort) {
		if index := slices.Index(n.gateways, source); index >= 0 {
			return n.sockets[index], client
		}
		return nil, client
	}))
}

func (n *accessNetwork) startRelay(address netip.Addr, findRoute func(source netip.AddrPort) (*net.UDPConn, netip.AddrPort)) *net.UDPConn {
	input, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	requireSuccess(n.t, err)
	requireSuccess(n.t, input.SetReadBuffer(4<<20))
	n.t.Cleanup(func() { input.Close() })
	go func() {
		for buffer := make([]byte, 2048); ; {
			length, source, err := input.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			if output, destination := findRoute(source); output != nil && rand.N(100) >= accessLossPercent {
				message := bytes.Clone(buffer[:length])
				time.AfterFunc(20*time.Millisecond+rand.N(40*time.Millisecond), func() { _, _ = output.WriteToUDPAddrPort(message, destination) })
			}
		}
	}()
	return input
}
