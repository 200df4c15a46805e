package tunnel

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hasSegmentOffload    = true
	maxServerSocketCount = 4
)

func enablePortSharing(_, _ string, raw syscall.RawConn) (optionErr error) {
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
	return errors.Join(err, optionErr)
}

// steerByIndex has the kernel pass each datagram for the socket's port to one of its count sockets, in the order of their binding. See mayUseIndex.
func steerByIndex(socket *net.UDPConn, count int) error {
	const receiverIndexOffset = 4
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: receiverIndexOffset},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(count)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) {
		// A sandbox that refuses the program selects by the source address, which costs only speed.
		_ = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

func appendControl(control []byte, level, kind int32, value []byte) []byte {
	header := unix.Cmsghdr{Level: level, Type: kind}
	header.SetLen(unix.CmsgLen(len(value)))
	control = append(append(control, (*[unix.SizeofCmsghdr]byte)(unsafe.Pointer(&header))[:]...), value...)
	return append(control, make([]byte, unix.CmsgSpace(len(value))-unix.CmsgLen(len(value)))...)
}

// appendSourceControl appends the control message that selects an IPv4 source address, if local is one.
func appendSourceControl(control []byte, local netip.Addr) []byte {
	if !local.Unmap().Is4() {
		return control
	}
	var value [unix.SizeofInet4Pktinfo]byte
	*(*[4]byte)(value[4:]) = local.As4() // ipi_spec_dst
	return appendControl(control, unix.SOL_IP, unix.IP_PKTINFO, value[:])
}

// appendSegmentControl appends the control message that has the kernel split a write into datagrams of size bytes.
func appendSegmentControl(control []byte, size int) []byte {
	return appendControl(control, unix.SOL_UDP, unix.UDP_SEGMENT, binary.NativeEndian.AppendUint16(make([]byte, 0, 2), uint16(size)))
}

// enableControlMessages turns on receive offload, and reports of each datagram's local address.
func enableControlMessages(socket *net.UDPConn) (optionErr error) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			optionErr = errors.Join(unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1),
				unix.SetsockoptInt(int(descriptor), unix.SOL_IP, unix.IP_PKTINFO, 1))
		})
	}
	return errors.Join(err, optionErr)
}

// decodeControl returns the size of the datagrams that the kernel joined in one
// read, or defaultSize if it joined none, and the local IPv4 address that received them.
func decodeControl(control []byte, defaultSize int) (segmentSize int, local netip.Addr) {
	for segmentSize = defaultSize; len(control) >= unix.SizeofCmsghdr; {
		header, data, remainder, _ := unix.ParseOneSocketControlMessage(control) // An error leaves no remainder.
		switch control = remainder; {
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			segmentSize = max(int(binary.NativeEndian.Uint32(data)), 1)
		case header.Level == unix.SOL_IP && header.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
			local = netip.AddrFrom4([4]byte(data[4:])) // ipi_spec_dst
		}
	}
	return segmentSize, local
}
