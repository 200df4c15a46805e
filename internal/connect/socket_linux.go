package connect

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func getSocketState(socket *net.TCPConn) (isOpen bool, unsentBytes int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_, err := unix.Getpeername(int(descriptor))
			isOpen = err == nil
			unsentBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		})
	}
	return isOpen, unsentBytes
}

func isConnected(socket *net.TCPConn) bool {
	isOpen, _ := getSocketState(socket)
	return isOpen
}

// waitUntilSent waits until the peer has acknowledged the send queue, which a RST would discard.
func waitUntilSent(socket *net.TCPConn, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if isOpen, unsentBytes := getSocketState(socket); !isOpen || unsentBytes == 0 {
			return
		}
	}
}
