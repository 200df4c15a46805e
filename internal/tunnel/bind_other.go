//go:build !linux

package tunnel

import "net"

const hasSegmentOffload = false

func encodeSegmentSize(int) []byte { return nil }

func enableReceiveOffload(*net.UDPConn) error { return nil }

func decodeSegmentSize(_ []byte, defaultSize int) int { return defaultSize }
