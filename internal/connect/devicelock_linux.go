package connect

import (
	"errors"
	"io"
	"net"
	"syscall"
)

// tryLock returns nil if a process has the lock. An abstract socket is common to all users, so it also excludes one under sudo.
func tryLock(name string) (io.Closer, error) {
	socket, err := net.ListenPacket("unixgram", "@"+name)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, nil
	}
	return socket, err
}
