//go:build !linux

package connect

import (
	"math"
	"net"
	"syscall"
)

// keepsQueueAfterClose is false, because a RST may empty the send queue, or make it unreadable.
const keepsQueueAfterClose = false

// unknownByteCount exceeds any send queue, so it acknowledges no byte.
const unknownByteCount = math.MaxInt

// getSocketState returns an upper bound on the bytes that the peer has not acknowledged.
func getSocketState(socket *net.TCPConn) (isOpen bool, unackedBytes int, err error) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { isOpen, unackedBytes = readSendQueue(descriptor) })
	}
	if !isOpen {
		unackedBytes = unknownByteCount
	}
	return isOpen, unackedBytes, err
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

// isResetAfterFIN reports no FIN, because the order of a FIN and a RST is unknown here.
func isResetAfterFIN(error) bool { return false }
