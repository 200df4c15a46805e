package connect

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const keepsQueueAfterClose = true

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

// hasReceivedBytes reports whether the kernel has acknowledged the start of a request, even if this process has read it.
func hasReceivedBytes(socket *net.TCPConn) bool {
	hasReceived := hasUnreadBytes(socket)
	if raw, err := socket.SyscallConn(); err == nil && !hasReceived {
		_ = raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			hasReceived = err == nil && info.Bytes_received > 1 // A simultaneous open can count the SYN.
		})
	}
	return hasReceived
}

// hasQueuedConnection reports whether the accept queue of listener may have a connection.
func hasQueuedConnection(listener syscall.Conn) bool {
	var isQueued bool
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			isQueued = err != nil || readyCount > 0
		})
	}
	return isQueued
}

func isConnected(socket *net.TCPConn) bool {
	isOpen, _, _ := getSocketState(socket)
	return isOpen
}

// isResetAfterFIN reports whether a FIN preceded the RST of a socket whose read has returned EOF. Linux reports
// that RST as EPIPE, and only to a write. It reports any other as ECONNRESET, to the first read or write.
func isResetAfterFIN(firstWriteErr error) bool {
	return firstWriteErr == nil || errors.Is(firstWriteErr, syscall.EPIPE)
}
