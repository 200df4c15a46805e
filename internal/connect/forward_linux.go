package connect

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A dropped SYN wakes no unprivileged process. The poll interval doubles between these limits while no client connects.
	minSYNPollInterval = 2 * time.Millisecond
	maxSYNPollInterval = 100 * time.Millisecond
	// simultaneousOpenTimeout bounds a loopback handshake, which completes within connect(2) unless a firewall drops it.
	simultaneousOpenTimeout = 10 * time.Second
)

// deferredListener identifies a client before the client's connect(2) returns, because Linux reports no owner for a closed socket.
// The kernel listener drops each SYN, which leaves the client in SYN-SENT. A TCP simultaneous open then completes the handshake.
type deferredListener struct {
	*ownerListener
	raw syscall.RawConn
	// dropCount is the kernel listener's count of dropped segments at the last scan for clients.
	dropCount    uint32
	pollInterval time.Duration
}

func newBatchListener(listener net.Listener) (batchListener, error) {
	restricted, isRestricted := listener.(*ownerListener)
	if !isRestricted || !hasSockDiag() {
		return serialListener{listener}, nil
	}
	level, minTTLOption := unix.IPPROTO_IP, unix.IP_MINTTL
	if getAddressPort(listener.Addr()).Addr().Is6() {
		level, minTTLOption = unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT
	}
	raw, err := restricted.SyscallConn()
	if err == nil {
		// SO_REUSEPORT is set only after bind(2), so that a second forward on this port still fails.
		err = errors.Join(setSocketOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1), setSocketOption(raw, level, minTTLOption, math.MaxUint8))
	}
	if err != nil {
		return nil, fmt.Errorf("defer the handshakes of %s: %w", listener.Addr(), err)
	}
	return &deferredListener{ownerListener: restricted, raw: raw}, nil
}

func (l *deferredListener) acceptBatch() ([]net.Conn, error) {
	l.pollInterval = min(max(2*l.pollInterval, minSYNPollInterval), maxSYNPollInterval)
	_ = l.SetDeadline(time.Now().Add(l.pollInterval))
	// The kernel itself answers a SYN with a TTL of 255.
	sockets, err := serialListener{l}.acceptBatch()
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return sockets, err
	}
	dropCount, err := getDropCount(l.raw)
	if err != nil || dropCount == l.dropCount {
		return nil, err
	}
	clients, err := listConnectingSockets(getAddressPort(l.Addr()))
	if err != nil {
		return nil, err
	}
	l.dropCount, l.pollInterval = dropCount, 0
	for _, client := range clients {
		if socket, isAccepted := l.acceptClient(client); isAccepted {
			sockets = append(sockets, socket)
		}
	}
	return sockets, nil
}

func (l *deferredListener) acceptClient(client diagReply) (socket net.Conn, isAccepted bool) {
	dialer := net.Dialer{LocalAddr: l.Addr(), Timeout: simultaneousOpenTimeout, Control: func(_, _ string, raw syscall.RawConn) error {
		return errors.Join(setSocketOption(raw, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), setSocketOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1), enableInlineUrgentData(raw))
	}}
	address := client.decodeEndpoint(client.ID.Source, client.ID.SourcePort)
	socket, err := dialer.Dial("tcp", address.String())
	if err != nil {
		return nil, false // The client has gone, or it retransmits its SYN.
	}
	// Another socket may have taken the client's port since the scan. A socket keeps its unique cookie after close(2).
	peer, err := findSocket(unix.IPPROTO_TCP, address, getAddressPort(l.Addr()))
	if err == nil && peer.ID.Cookie != client.ID.Cookie {
		err = errNoOwner
	}
	if err != nil || !isTrustedUser(int(client.UserID)) {
		l.refuseConnection(socket.(*net.TCPConn), client.UserID, err)
		return nil, false
	}
	return socket, true
}

func setSocketOption(raw syscall.RawConn, level, option, value int) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) { err = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(controlErr, err)
}

// getDropCount reads SO_MEMINFO, for which package unix has no function.
func getDropCount(raw syscall.RawConn) (uint32, error) {
	var values [unix.SK_MEMINFO_VARS]uint32
	var errno syscall.Errno
	byteCount := uint32(unsafe.Sizeof(values))
	err := raw.Control(func(descriptor uintptr) {
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&byteCount)), 0)
	})
	if errno != 0 {
		err = fmt.Errorf("get SO_MEMINFO: %w", errno)
	}
	return values[unix.SK_MEMINFO_DROPS], err
}
