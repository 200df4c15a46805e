//go:build !linux

package connect

import (
	"net"
	"syscall"
	"time"
)

// getSocketState reports an empty send queue, whose length is unknown here. It fails once socket is closed.
func getSocketState(socket *net.TCPConn) (isOpen bool, unsentBytes int, err error) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(uintptr) {})
	}
	return err == nil, 0, err
}

// hasUnreadBytes reports an empty receive queue, whose length is unknown here.
func hasUnreadBytes(*net.TCPConn) bool { return false }

// hasReceivedBytes reports no bytes, because their count is unknown here.
func hasReceivedBytes(*net.TCPConn) bool { return false }

// hasQueuedConnection reports an empty accept queue, whose length is unknown here.
func hasQueuedConnection(syscall.Conn) bool { return false }

func isConnected(socket *net.TCPConn) bool {
	_, err := socket.Write(nil)
	return err == nil
}

// waitUntilSent gives the send queue, whose length is unknown here, a moment to drain.
func waitUntilSent(_ *net.TCPConn, timeout time.Duration) {
	time.Sleep(min(timeout, 200*time.Millisecond))
}
