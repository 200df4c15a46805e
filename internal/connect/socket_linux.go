package connect

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// getSocketState counts the bytes and the FIN that the peer has not acknowledged, also after a RST.
func getSocketState(socket *net.TCPConn) (isOpen bool, unsentBytes int, err error) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			_, err := unix.Getpeername(int(descriptor))
			isOpen = err == nil
			unsentBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		})
	}
	return isOpen, unsentBytes, err
}

// hasUnreadBytes reports whether the kernel has acknowledged bytes that this process has not read.
func hasUnreadBytes(socket *net.TCPConn) bool {
	var byteCount int
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) }) // A closed socket has none.
	}
	return byteCount > 0
}

func isConnected(socket *net.TCPConn) bool {
	isOpen, _, _ := getSocketState(socket)
	return isOpen
}

// waitUntilSent waits until the peer has acknowledged the send queue, which a RST would discard.
func waitUntilSent(socket *net.TCPConn, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if isOpen, unsentBytes, _ := getSocketState(socket); !isOpen || unsentBytes == 0 {
			return
		}
	}
}
