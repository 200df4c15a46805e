package cli

import (
	"os"
	"syscall"
)

func shutDownWrite(socket *os.File) error {
	return syscall.Shutdown(syscall.Handle(socket.Fd()), syscall.SHUT_WR)
}
