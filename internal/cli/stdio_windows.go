package cli

import (
	"os"
	"syscall"
)

func shutDownWrite(socket *os.File) error {
	return syscall.Shutdown(syscall.Handle(socket.Fd()), syscall.SHUT_WR)
}

// hasWriterGone is false, because Windows reports the closed end of a pipe only after its last byte is read.
func hasWriterGone(*os.File) bool { return false }

// hasReaderGone is false, because Windows reports the closed end of a pipe only to a write.
func hasReaderGone(*os.File) bool { return false }
