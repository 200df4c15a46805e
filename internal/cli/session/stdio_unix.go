//go:build unix

package session

import (
	"os"

	"golang.org/x/sys/unix"
)

func ShutDownWrite(socket *os.File) error { return unix.Shutdown(int(socket.Fd()), unix.SHUT_WR) }

// hasWriterGone reports whether the other end of pipe is known to be closed.
func hasWriterGone(pipe *os.File) bool { return pollFile(pipe, unix.POLLIN)&unix.POLLHUP != 0 }

// HasReaderGone is hasWriterGone for the write end of a pipe.
func HasReaderGone(pipe *os.File) bool {
	return pollFile(pipe, unix.POLLOUT)&(unix.POLLHUP|unix.POLLERR) != 0
}

// pollFile returns no event for a closed file.
func pollFile(file *os.File, events int16) int16 {
	descriptors := []unix.PollFd{{Events: events}}
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			descriptors[0].Fd = int32(descriptor)
			_, _ = unix.Poll(descriptors, 0)
		})
	}
	return descriptors[0].Revents
}
