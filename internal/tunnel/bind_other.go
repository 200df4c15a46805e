//go:build !linux

package tunnel

import (
	"net"
	"net/netip"
)

const hasSegmentOffload = false

func encodeSegmentSize(int) []byte { return nil }

func enableControlMessages(*net.UDPConn) error { return nil }

func decodeControl(_ []byte, defaultSize int) (int, netip.Addr) { return defaultSize, netip.Addr{} }
