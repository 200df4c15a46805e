//go:build !linux

package transport

import (
	"errors"
	"syscall"
)

func configureSocket(_, _ string, _ syscall.RawConn) error {
	return errors.New("nodes run only on Linux")
}
