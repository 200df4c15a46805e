package tunnel

import (
	"encoding/binary"
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

const hasSegmentOffload = true

// encodeSegmentSize returns the control message that has the kernel split a write into datagrams of size bytes.
func encodeSegmentSize(size int) []byte {
	header := unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	message := make([]byte, unix.CmsgSpace(2))
	_, _ = binary.Encode(message, binary.NativeEndian, header)
	binary.NativeEndian.PutUint16(message[unix.CmsgLen(0):], uint16(size))
	return message
}

func enableReceiveOffload(socket *net.UDPConn) (optionErr error) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1)
		})
	}
	return errors.Join(err, optionErr)
}

// decodeSegmentSize returns the size of the datagrams that the kernel joined in one read, or defaultSize if it joined none.
func decodeSegmentSize(control []byte, defaultSize int) int {
	if len(control) < unix.CmsgLen(4) {
		return defaultSize
	}
	// UDP_GRO is the only control message that is enabled.
	return max(int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])), 1)
}
