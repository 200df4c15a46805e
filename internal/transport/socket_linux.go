package transport

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxSegmentBytes fits an MTU of 1,280 with IPv6, so that TCP needs no ICMP.
const maxSegmentBytes = 1220

func controlSocket(socket syscall.RawConn, operation func(descriptor int) error) error {
	var operationErr error
	err := socket.Control(func(descriptor uintptr) { operationErr = operation(int(descriptor)) })
	return errors.Join(err, operationErr)
}

func setOption(socket syscall.RawConn, level, option, value int) error {
	return controlSocket(socket, func(descriptor int) error { return unix.SetsockoptInt(descriptor, level, option, value) })
}

func setUserTimeout(socket syscall.RawConn, timeout time.Duration) error {
	return setOption(socket, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// limitSegmentSize applies to both directions of a listener's connections.
func limitSegmentSize(_, _ string, socket syscall.RawConn) error {
	return setOption(socket, unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegmentBytes)
}

func sharePort(_, _ string, socket syscall.RawConn) error {
	return setOption(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

func selectCongestionControl(socket syscall.RawConn, name string) error {
	return controlSocket(socket, func(descriptor int) error {
		return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
}

func readTCPStatistics(socket syscall.RawConn) (statistics tcpStatistics, err error) {
	err = controlSocket(socket, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			statistics = tcpStatistics{
				roundTrip: time.Duration(info.Rtt) * time.Microsecond, minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
				rate: float64(info.Delivery_rate), sentBytes: info.Bytes_sent, retransmittedBytes: info.Bytes_retrans, unsentBytes: int(info.Notsent_bytes),
			}
		}
		return err
	})
	return statistics, err
}
