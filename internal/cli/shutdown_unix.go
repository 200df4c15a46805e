//go:build unix

package cli

import (
	"os"
	"syscall"
)

func shutDownWrite(socket *os.File) error { return syscall.Shutdown(int(socket.Fd()), syscall.SHUT_WR) }
