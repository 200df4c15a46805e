package session

import (
	"os"
	"syscall"
)

func ShutDownWrite(socket *os.File) error {
	return syscall.Shutdown(syscall.Handle(socket.Fd()), syscall.SHUT_WR)
}

// hasWriterGone is false, because Windows reports the closed end of a pipe only after its last byte is read.
func hasWriterGone(*os.File) bool { return false }

// HasReaderGone is false, because Windows reports the closed end of a pipe only to a write.
func HasReaderGone(*os.File) bool { return false }
