//go:build unix

package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

func shutDownWrite(socket *os.File) error { return unix.Shutdown(int(socket.Fd()), unix.SHUT_WR) }

// hasWriterGone reports whether the other end of pipe is known to be closed.
func hasWriterGone(pipe *os.File) bool {
	descriptors := []unix.PollFd{{Fd: int32(pipe.Fd()), Events: unix.POLLIN}}
	_, err := unix.Poll(descriptors, 0)
	return err == nil && descriptors[0].Revents&unix.POLLHUP != 0
}
