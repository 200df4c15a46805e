package tunnel

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
)

// listenServerSockets returns count sockets on one port. The kernel gives all transport messages of a
// device to that of its worker, so their readers use several cores without reordering.
func listenServerSockets(address netip.AddrPort, count int) (sockets []DatagramSocket, err error) {
	// Only a socket that does not share its port fails if another server has it.
	exclusive, err := listenWireGuard(address)
	if err != nil {
		return nil, err
	}
	address = netip.AddrPortFrom(address.Addr(), exclusive.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	// The first socket stays open, because a closed one could lose its port to another socket, or stay bound in a child process.
	raw, err := exclusive.SyscallConn()
	if err == nil {
		err = enablePortSharing("", "", raw)
	}
	if err != nil {
		return nil, errors.Join(err, exclusive.Close())
	}
	first, err := wrapUDPSocket(exclusive)
	if err != nil {
		return nil, err
	}
	for sockets = []DatagramSocket{first}; err == nil && len(sockets) < count; {
		var socket DatagramSocket
		if socket, err = listenOnSharedPort(address, count); err == nil {
			sockets = append(sockets, socket)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start WireGuard on %s: %w", address, err), closeSockets(sockets))
	}
	return sockets, nil
}

func listenOnSharedPort(address netip.AddrPort, count int) (DatagramSocket, error) {
	config := net.ListenConfig{Control: enablePortSharing}
	socket, err := config.ListenPacket(context.Background(), "udp", net.UDPAddrFromAddrPort(address).String())
	if err != nil {
		return nil, err
	}
	udp := socket.(*net.UDPConn)
	if err := errors.Join(enlargeBuffers(udp), enableControlMessages(udp), steerByIndex(udp, count)); err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	return wrapUDPSocket(udp)
}

func closeSockets(sockets []DatagramSocket) (err error) {
	for _, socket := range sockets {
		err = errors.Join(err, socket.Close())
	}
	return err
}
