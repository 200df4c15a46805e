//go:build !linux

package tunnel

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/ipv4"
)

const (
	hasSegmentOffload    = false
	maxServerSocketCount = 1
)

func enablePortSharing(string, string, syscall.RawConn) error { return nil }

func steerByIndex(*net.UDPConn, int) error { return nil }

func wrapUDPSocket(socket *net.UDPConn) (DatagramSocket, error) {
	return ipv4.NewPacketConn(socket), nil
}

func appendSourceControl(control []byte, local netip.Addr) []byte {
	return append(control, (&ipv4.ControlMessage{Src: local.AsSlice()}).Marshal()...)
}

func appendSegmentControl(control []byte, _ int) []byte { return control }

func enableControlMessages(*net.UDPConn) error { return nil }

func decodeControl(_ []byte, defaultSize int) (int, netip.Addr) { return defaultSize, netip.Addr{} }
