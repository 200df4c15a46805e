package rawio

import (
	"cmp"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// descriptor is a file descriptor that stays valid while a call uses it. With a syscall.RawConn, each call would allocate its closure.
type descriptor struct {
	mutex sync.RWMutex
	// number is -1 after close.
	number int
}

func (d *descriptor) runCall(call func(number uintptr)) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.number < 0 {
		return net.ErrClosed
	}
	call(uintptr(d.number))
	return nil
}

// readReceiveBufferBytes returns 0 for a closed socket.
func (d *descriptor) readReceiveBufferBytes() (byteCount int) {
	_ = d.runCall(func(number uintptr) { byteCount, _ = unix.GetsockoptInt(int(number), unix.SOL_SOCKET, unix.SO_RCVBUF) })
	return byteCount / 2
}

func (d *descriptor) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	number := d.number
	if d.number = -1; number < 0 {
		return net.ErrClosed
	}
	return os.NewSyscallError("close", unix.Close(number))
}

// detachSocket closes socket, and returns a blocking duplicate. Calls that must not block pass MSG_DONTWAIT.
func detachSocket(socket *net.UDPConn) (*descriptor, error) {
	defer socket.Close()
	raw, _ := socket.SyscallConn() // It fails only for a nil socket.
	var number int
	var callErr error
	err := raw.Control(func(original uintptr) { number, callErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(err, os.NewSyscallError("fcntl", callErr)); err != nil {
		return nil, err
	}
	_ = unix.SetNonblock(number, false) // It fails only for an invalid descriptor.
	return &descriptor{number: number}, nil
}
