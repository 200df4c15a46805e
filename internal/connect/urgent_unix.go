//go:build unix

package connect

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// enableInlineUrgentData keeps an urgent byte in the stream, from which a read would otherwise omit it.
func enableInlineUrgentData(socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_OOBINLINE, 1)
	})
	return cmp.Or(err, optionErr)
}
