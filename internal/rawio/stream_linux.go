package rawio

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Stream is a TCP or Unix stream socket. It is safe for concurrent use.
type Stream struct {
	net.Conn
	raw syscall.RawConn
}

// NewStream wraps a socket of package net.
func NewStream(socket net.Conn) *Stream {
	raw, _ := socket.(syscall.Conn).SyscallConn() // It fails only for a nil socket.
	return &Stream{Conn: socket, raw: raw}
}

// Read implements io.Reader.
func (s *Stream) Read(buffer []byte) (int, error) {
	var outcome callResult
	err := s.raw.Read(func(descriptor uintptr) bool {
		outcome = callSocket(unix.SYS_RECVFROM, descriptor, unsafe.Pointer(unsafe.SliceData(buffer)), len(buffer), 0)
		return outcome.errno != unix.EAGAIN
	})
	if err = cmp.Or(err, outcome.getError("read")); err == nil && outcome.count == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return outcome.count, err
}

// Write implements io.Writer.
func (s *Stream) Write(data []byte) (int, error) { return s.writeBytes(data, true) }

// WriteAvailable writes the prefix of data that fits in the socket's buffer, and returns its length.
// It waits only for a concurrent Write.
func (s *Stream) WriteAvailable(data []byte) (int, error) { return s.writeBytes(data, false) }

func (s *Stream) writeBytes(data []byte, mayWait bool) (int, error) {
	var total callResult
	err := s.raw.Write(func(descriptor uintptr) bool {
		for total.count < len(data) && total.errno == 0 {
			outcome := callSocket(unix.SYS_SENDTO, descriptor, unsafe.Pointer(&data[total.count]), len(data)-total.count, unix.MSG_NOSIGNAL)
			if outcome.errno == unix.EAGAIN {
				return !mayWait
			}
			total = callResult{total.count + outcome.count, outcome.errno}
		}
		return true
	})
	return total.count, cmp.Or(err, total.getError("write"))
}

// callResult is the result of a system call. A failed call has count 0.
type callResult struct {
	count int
	errno syscall.Errno
}

func (r callResult) getError(operation string) error {
	if r.errno == 0 {
		return nil
	}
	return os.NewSyscallError(operation, r.errno)
}

func callSocket(trap, descriptor uintptr, data unsafe.Pointer, length, flags int) callResult {
	for {
		count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(data), uintptr(length), uintptr(flags), 0, 0)
		if errno == 0 {
			return callResult{count: int(count)}
		}
		if errno != unix.EINTR {
			return callResult{errno: errno}
		}
	}
}
