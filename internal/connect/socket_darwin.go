package connect

import "golang.org/x/sys/unix"

// readSendQueue tests the connection after it has read the queue, so the count is that of an open socket.
func readSendQueue(descriptor uintptr) (isOpen bool, unackedBytes int) {
	unackedBytes, queueErr := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_NWRITE)
	_, peerErr := unix.Getpeername(int(descriptor))
	return queueErr == nil && peerErr == nil, unackedBytes
}
