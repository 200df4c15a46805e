package rawio

import (
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// maxSegmentCount is UDP_MAX_SEGMENTS of kernels before 6.9.
const maxSegmentCount = 64

const batchSocketID = timerID + 1

// BatchSocket is an unconnected UDP socket with the batch methods of ipv4.PacketConn. One goroutine may read while any number write.
type BatchSocket struct {
	*descriptor
	// ReceiveBufferBytes is as in Datagram.
	ReceiveBufferBytes int

	events  *eventSet
	address net.Addr

	headers []multiMessageHeader
	slots   []receiveSlot
	// The headers from usedCount on are as prepareReceive left them.
	usedCount int
	// isMuted says that an arriving datagram causes no event.
	isMuted bool
}

type receiveSlot struct {
	vector  unix.Iovec
	source  Address
	address net.UDPAddr
	host    [16]byte
}

func (s *receiveSlot) decodeSource() *net.UDPAddr {
	source := s.source.toAddrPort()
	s.host = source.Addr().As16()
	s.address = net.UDPAddr{IP: s.host[len(s.host)-source.Addr().BitLen()/8:], Port: int(source.Port()), Zone: source.Addr().Zone()}
	return &s.address
}

// NewBatchSocket takes a socket out of the runtime's network poller. It closes the argument.
func NewBatchSocket(socket *net.UDPConn) (s *BatchSocket, err error) {
	s = &BatchSocket{address: socket.LocalAddr()}
	if s.descriptor, err = detachSocket(socket); err != nil {
		return nil, err
	}
	s.ReceiveBufferBytes = s.readReceiveBufferBytes()
	if s.events, err = newEventSet(); err != nil {
		_ = s.close()
		return nil, err
	}
	if err = s.events.addSocket(s.descriptor, batchSocketID); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// LocalAddr returns the bound address.
func (s *BatchSocket) LocalAddr() net.Addr { return s.address }

// Close ends a waiting ReadBatch.
func (s *BatchSocket) Close() error {
	s.events.close()
	return s.close()
}

// SleepUntil blocks the reader until ReadTime reaches deadline, or Close. Datagrams that arrive meanwhile wake no thread.
func (s *BatchSocket) SleepUntil(deadline time.Duration) {
	s.setMuted(true)
	for err := error(nil); err == nil && ReadTime() < deadline; _, err = s.events.waitForEvents() {
		s.events.setTimer(deadline)
	}
}

func (s *BatchSocket) setMuted(isMuted bool) {
	if isMuted != s.isMuted {
		s.isMuted = isMuted
		s.events.setSocketEnabled(s.descriptor, batchSocketID, !isMuted)
	}
}

// ReadBatch waits for datagrams, and fills the first buffer of some messages. Each Addr is valid until the next call,
// which must pass the same buffers, and may add more. The flags are ignored.
func (s *BatchSocket) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	if len(s.slots) < len(messages) {
		s.headers, s.slots = make([]multiMessageHeader, len(messages)), make([]receiveSlot, len(messages))
		s.usedCount = len(messages)
	}
	for index := range s.usedCount {
		s.headers[index].prepareReceive(&s.slots[index].vector, &s.slots[index].source, messages[index].Buffers[0], messages[index].OOB)
	}
	outcome, err := s.receiveMessages(s.headers[:len(messages)])
	for err == nil && outcome.errno == unix.EAGAIN {
		s.setMuted(false)
		if _, err = s.events.waitForEvents(); err == nil {
			outcome, err = s.receiveMessages(s.headers[:len(messages)])
		}
	}
	s.usedCount = outcome.count
	for index, received := range s.headers[:outcome.count] {
		message := &messages[index]
		message.N, message.NN, message.Addr = int(received.length), int(received.header.Controllen), s.slots[index].decodeSource()
	}
	return outcome.count, cmp.Or(err, outcome.getError("recvmmsg"))
}

// WriteBatch sends the first message, and waits while the socket's buffer is full. The flags are ignored.
func (s *BatchSocket) WriteBatch(messages []ipv4.Message, _ int) (int, error) {
	message := &messages[0]
	destination := encodeAddress(message.Addr.(*net.UDPAddr).AddrPort())
	var callErr error
	err := s.runCall(func(descriptor uintptr) {
		vectors := make([]unix.Iovec, 0, maxSegmentCount)
		for index, buffer := range message.Buffers {
			vectors = append(vectors, unix.Iovec{Base: unsafe.SliceData(buffer)})
			vectors[index].SetLen(len(buffer))
		}
		header := unix.Msghdr{Name: &destination[0], Namelen: uint32(len(destination)), Iov: &vectors[0], Control: unsafe.SliceData(message.OOB)}
		header.SetIovlen(len(vectors))
		header.SetControllen(len(message.OOB))
		errno := callSocket(unix.SYS_SENDMSG, descriptor, unsafe.Pointer(&header), unix.MSG_DONTWAIT, 0).errno
		for errno == unix.EAGAIN || errno == unix.EINTR {
			_, _, errno = unix.Syscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&header)), 0)
		}
		if errno != 0 {
			callErr = os.NewSyscallError("sendmsg", errno)
		}
	})
	if err = cmp.Or(err, callErr); err != nil {
		return 0, err
	}
	return 1, nil
}

// toAddrPort gives an IPv6 zone as the index of its interface.
func (a *Address) toAddrPort() netip.AddrPort {
	host := netip.AddrFrom4([4]byte(a[4:]))
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET6 {
		host = netip.AddrFrom16([16]byte(a[8:])).Unmap()
		if scope := binary.NativeEndian.Uint32(a[24:]); scope != 0 {
			host = host.WithZone(strconv.Itoa(int(scope)))
		}
	}
	return netip.AddrPortFrom(host, binary.BigEndian.Uint16(a[2:]))
}

// encodeAddress returns a sockaddr_in for an IPv4 address, which a dual-stack UDP socket accepts too.
func encodeAddress(address netip.AddrPort) (encoded Address) {
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	if host := address.Addr().Unmap(); host.Is4() {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
		*(*[4]byte)(encoded[4:]) = host.As4()
		return encoded
	}
	binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
	*(*[16]byte)(encoded[8:]) = address.Addr().As16()
	if zone := address.Addr().Zone(); zone != "" {
		scope, _ := strconv.Atoi(zone) // The kernel refuses a link-local address with scope 0.
		binary.NativeEndian.PutUint32(encoded[24:], uint32(scope))
	}
	return encoded
}
