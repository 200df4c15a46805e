//go:build !linux

package connect

import (
	"net"
	"time"
)

func isConnected(socket *net.TCPConn) bool {
	_, err := socket.Write(nil)
	return err == nil
}

// waitUntilSent gives the send queue, whose length is unknown here, a moment to drain.
func waitUntilSent(_ *net.TCPConn, timeout time.Duration) {
	time.Sleep(min(timeout, 200*time.Millisecond))
}
