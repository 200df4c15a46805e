package tunnel

import (
	"encoding/binary"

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
