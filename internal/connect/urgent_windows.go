package connect

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/windows"
)

// optionOOBInline is SO_OOBINLINE of winsock2.h.
const optionOOBInline = 0x100

// enableInlineUrgentData keeps an urgent byte in the stream, from which a read would otherwise omit it.
func enableInlineUrgentData(socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = windows.SetsockoptInt(windows.Handle(descriptor), windows.SOL_SOCKET, optionOOBInline, 1)
	})
	return cmp.Or(err, optionErr)
}
