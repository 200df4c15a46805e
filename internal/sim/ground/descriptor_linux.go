package ground

import (
	"errors"
	"io"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptor is a non-blocking device or socket outside the runtime's network poller, so its input wakes no thread.
// Its calls do not notify the scheduler, for the reasons in package rawio. Where they would wait, they return 0 and no error.
type descriptor uintptr

func (d descriptor) transferBytes(trap uintptr, data []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall(trap, uintptr(d), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

func (d descriptor) Read(buffer []byte) (int, error) {
	count, errno := d.transferBytes(unix.SYS_READ, buffer)
	if count == 0 && errno == 0 {
		return 0, io.EOF
	}
	return count, convertErrno(errno)
}

func (d descriptor) Write(data []byte) (int, error) {
	count, errno := d.transferBytes(unix.SYS_WRITE, data)
	return count, convertErrno(errno)
}

func convertErrno(errno unix.Errno) error {
	if errno == 0 || errno == unix.EAGAIN || errno == unix.EINTR {
		return nil
	}
	return errno
}

func (d descriptor) Close() error { return unix.Close(int(d)) }

// configureTrunk keeps the backlog beyond maxUnsentBytes out of the socket's buffer, where it could not be dropped.
// It selects Reno, which needs no privilege. BBR sizes its window by the shortest round trip and nearly closes it every 10 s, which suits no connection between busy machines.
func (d descriptor) configureTrunk(maxUnsentBytes int) error {
	unix.CloseOnExec(int(d))
	return errors.Join(
		unix.SetNonblock(int(d), true),
		unix.SetsockoptInt(int(d), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
		unix.SetsockoptString(int(d), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"),
	)
}

// pollSet finds the readable ones of many descriptors in one system call.
type pollSet struct{ entries []unix.PollFd }

func (s *pollSet) addDescriptor(added descriptor) {
	s.entries = append(s.entries, unix.PollFd{Fd: int32(added), Events: unix.POLLIN})
}

// iterateReadable does not wait, and yields indexes in the order of addDescriptor.
func (s *pollSet) iterateReadable(yield func(index int) bool) {
	var timeout unix.Timespec
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(s.entries))), uintptr(len(s.entries)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	for index, entry := range s.entries {
		if errno == 0 && entry.Revents != 0 && !yield(index) {
			return
		}
	}
}
