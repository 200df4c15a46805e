package test

import (
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// This file connects programs in a namespace to the gateways, which listen on loopback outside it.

// runInside calls task on a thread in the namespace. Sockets that it opens stay there.
func (n namespace) runInside(task func() error) {
	n.t.Helper()
	handle, err := os.Open("/run/netns/" + n.name)
	requireSuccess(n.t, err)
	defer handle.Close()
	result := make(chan error)
	go func() {
		defer close(result)    // task may end the goroutine by failing the test.
		runtime.LockOSThread() // The thread exits with this goroutine.
		if err := unix.Setns(int(handle.Fd()), unix.CLONE_NEWNET); err != nil {
			result <- err
		} else {
			result <- task()
		}
	}()
	requireSuccess(n.t, <-result)
}

func (n namespace) buildCommandPrefix() []string { return []string{n.ipPath, "netns", "exec", n.name} }

// runIP runs ip in the namespace, once for each line.
func (n namespace) runIP(lines ...string) {
	for _, line := range lines {
		runCommand(n.t.Context(), n.t, append([]string{n.ipPath, "-n", n.name}, strings.Fields(line)...)...)
	}
}

func (n namespace) listenUDP(address string) (socket *net.UDPConn) {
	n.runInside(func() (err error) {
		socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
		return err
	})
	n.t.Cleanup(func() { socket.Close() })
	return socket
}

// relayTCP makes a loopback address outside the namespace reachable inside it.
func (n namespace) relayTCP(address string) {
	listener := n.listenTCP(address)
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for inside, err := listener.Accept(); err == nil; inside, err = listener.Accept() {
			if outside, err := net.Dial("tcp", address); err != nil {
				inside.Close()
			} else {
				go copyAndClose(inside, outside)
				go copyAndClose(outside, inside)
			}
		}
	}()
}

func readDatagrams(socket *net.UDPConn, handle func(message []byte, source netip.AddrPort)) {
	for buffer := make([]byte, 2048); ; {
		length, source, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		handle(buffer[:length], source)
	}
}

// udpRelay carries one client's WireGuard messages between a namespace and the gateways.
type udpRelay struct {
	outside       *net.UDPConn
	clientAddress atomic.Pointer[netip.AddrPort]
}

// startUDPRelay sends each gateway's messages to the client from the socket that selectSocket returns.
func (f *fixture) startUDPRelay(selectSocket func(gateway netip.AddrPort) *net.UDPConn) *udpRelay {
	outside, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireSuccess(f.t, err)
	f.t.Cleanup(func() { outside.Close() })
	relay := &udpRelay{outside: outside}
	go readDatagrams(outside, func(message []byte, gateway netip.AddrPort) {
		if socket, address := selectSocket(gateway), relay.clientAddress.Load(); socket != nil && address != nil {
			_, _ = socket.WriteToUDPAddrPort(message, *address)
		}
	})
	return relay
}

// forwardSocket sends what arrives at inside to the gateway that selectGateway returns.
func (r *udpRelay) forwardSocket(inside *net.UDPConn, selectGateway func() netip.AddrPort) {
	go readDatagrams(inside, func(message []byte, source netip.AddrPort) {
		r.clientAddress.Store(&source)
		_, _ = r.outside.WriteToUDPAddrPort(message, selectGateway())
	})
}
