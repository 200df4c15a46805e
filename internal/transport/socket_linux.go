package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// configureSocket sets TCP_USER_TIMEOUT, which accepted sockets inherit.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unresponsiveTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
