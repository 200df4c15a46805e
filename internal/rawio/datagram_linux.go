package rawio

import (
	"encoding/binary"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// segmentControl is a UDP_SEGMENT control message.
type segmentControl struct {
	header unix.Cmsghdr
	value  [4]byte
}

// Datagram is a UDP socket that moves many datagrams in each system call, and never fragments them.
// No call waits: a Poller reports input. One goroutine may read while another writes.
type Datagram struct {
	*descriptor
	// ReceiveBufferBytes excludes the half of the buffer that the kernel allows for its own overhead.
	ReceiveBufferBytes int

	hasSegmentation bool
	// wallOffset is that of readClocks when the socket was last empty.
	wallOffset time.Duration
}

// NewDatagram takes a socket out of the runtime's network poller. It closes the argument.
func NewDatagram(socket *net.UDPConn) (*Datagram, error) {
	detached, err := detachSocket(socket)
	if err != nil {
		return nil, err
	}
	wrapped := &Datagram{descriptor: detached, ReceiveBufferBytes: detached.readReceiveBufferBytes()}
	_, wrapped.wallOffset = readClocks()
	return wrapped, wrapped.runCall(func(number uintptr) { wrapped.setOptions(int(number)) })
}

func (d *Datagram) setOptions(number int) {
	// The options of the other address family fail, and an old kernel works without offload.
	_ = unix.SetsockoptInt(number, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(number, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(number, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	_ = unix.SetsockoptInt(number, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	d.hasSegmentation = unix.SetsockoptInt(number, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 0) == nil
}

// Close closes the socket.
func (d *Datagram) Close() error { return d.close() }

// Connect changes the socket's peer.
func (d *Datagram) Connect(peer Address) error {
	peer = encodeAddress(peer.toAddrPort()) // An IPv4 socket refuses the mapped address that a dual-stack one reports.
	var outcome callResult
	if err := d.runCall(func(descriptor uintptr) {
		outcome = callSocket(unix.SYS_CONNECT, descriptor, unsafe.Pointer(&peer), len(peer), 0)
	}); err != nil {
		return err
	}
	return outcome.getError("connect")
}

// IsSame also takes an IPv4 address for its mapped form, which a dual-stack socket gives.
func (a *Address) IsSame(other Address) bool { return a.toAddrPort() == other.toAddrPort() }

// WritePacketTo sends one datagram to destination, and leaves the socket's peer unchanged. After any error, the datagram is lost.
func (d *Datagram) WritePacketTo(packet []byte, destination Address) {
	destination = encodeAddress(destination.toAddrPort())
	vector := unix.Iovec{Base: &packet[0]}
	vector.SetLen(len(packet))
	header := unix.Msghdr{Name: &destination[0], Namelen: uint32(len(destination)), Iov: &vector, Iovlen: 1}
	_ = d.runCall(func(descriptor uintptr) {
		for range 2 { // A call that reports an earlier ICMP message sends nothing.
			if callSocket(unix.SYS_SENDMSG, descriptor, unsafe.Pointer(&header), unix.MSG_DONTWAIT, 0).errno == 0 {
				return
			}
		}
	})
}

// WriteSegments sends data, of at most MaxSegmentedBytes, to the peer in datagrams of segmentBytes. It returns
// the part for which the socket's buffer has no room. After any other error, a datagram is lost.
func (d *Datagram) WriteSegments(data []byte, segmentBytes int) (remainder []byte) {
	_ = d.runCall(func(descriptor uintptr) {
		for remainder = data; len(remainder) > 0; {
			count := len(remainder)
			if !d.hasSegmentation {
				count = min(count, segmentBytes)
			}
			errno := sendSegments(descriptor, remainder[:count], segmentBytes)
			if errno != 0 && errno != unix.EAGAIN { // A call that reports an earlier ICMP message sends nothing.
				errno = sendSegments(descriptor, remainder[:count], segmentBytes)
			}
			switch {
			case errno == unix.EAGAIN:
				return
			case errno == unix.EIO && count > segmentBytes: // The route has IPsec, or its device computes no checksums.
				d.hasSegmentation = false
			default:
				remainder = remainder[count:]
			}
		}
	})
	return remainder
}

func sendSegments(descriptor uintptr, data []byte, segmentBytes int) syscall.Errno {
	vector, control := unix.Iovec{Base: &data[0]}, segmentControl{header: unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}}
	vector.SetLen(len(data))
	header := unix.Msghdr{Iov: &vector, Iovlen: 1}
	if len(data) > segmentBytes {
		control.header.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(control.value[:], uint16(segmentBytes))
		header.Control = (*byte)(unsafe.Pointer(&control))
		header.SetControllen(int(unsafe.Sizeof(control)))
	}
	return callSocket(unix.SYS_SENDMSG, descriptor, unsafe.Pointer(&header), unix.MSG_DONTWAIT, 0).errno
}
