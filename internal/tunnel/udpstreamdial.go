package tunnel

import (
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	// On a path shorter than minUDPStreamRoundTrip, kernel TCP recovers from loss quickly, and costs less CPU time.
	minUDPStreamRoundTrip = 5 * time.Millisecond
	// cookieRequestCount copies make it unlikely that loss is taken for a firewall.
	cookieRequestCount = 3
	// A UDP stream is closed if its data gets no answer for udpStallTimeout and two round trips.
	udpStallTimeout = 2500 * time.Millisecond
	// udpSuspension is how long new streams then use TCP.
	udpSuspension = 5 * time.Minute
)

// StreamDialer dials streams, and stops using UDP for a while after a UDP stream has stalled. The zero value is ready for use.
type StreamDialer struct{ suspendedAt atomic.Pointer[time.Time] }

// SuspendUDP makes the next streams use TCP.
func (d *StreamDialer) SuspendUDP() { d.suspendedAt.Store(new(time.Now())) }

// DialStream connects to the TCP listener at address. It returns a UDP stream instead if the path
// is long and the server answers on UDP, which takes two more round trips.
func (d *StreamDialer) DialStream(ctx context.Context, network, address string) (net.Conn, error) {
	startedAt := time.Now()
	kernelConn, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if suspendedAt := d.suspendedAt.Load(); suspendedAt != nil && time.Since(*suspendedAt) < udpSuspension {
		return kernelConn, nil
	}
	stream := selectStream(ctx, kernelConn, time.Since(startedAt))
	if udp, isUDP := stream.(dialledUDPStream); isUDP {
		udp.stall.onStall.Store(new(d.SuspendUDP))
	}
	return stream, nil
}

func selectStream(ctx context.Context, kernelConn net.Conn, roundTrip time.Duration) net.Conn {
	if roundTrip < minUDPStreamRoundTrip {
		return kernelConn
	}
	stream, err := dialUDPStream(ctx, netip.MustParseAddrPort(kernelConn.RemoteAddr().String()), 2*roundTrip)
	if err != nil {
		return kernelConn
	}
	_ = kernelConn.Close()
	return stream
}

// minProbeTimeout is added to two round trips.
const minProbeTimeout = 50 * time.Millisecond

// udpStreamDevice is a socket that is connected to a udpStreamServer.
type udpStreamDevice struct {
	*port
	socket *net.UDPConn
	stall  *stallDetector
	// probeTimeout is how long the server has to disprove an ICMP error.
	probeTimeout time.Duration
}

// stallDetector closes a socket whose data gets no answer.
type stallDetector struct {
	timer   *time.Timer
	timeout time.Duration
	isArmed atomic.Bool
	onStall atomic.Pointer[func()]
	// isProbing is set from probeServer until the next datagram.
	isProbing atomic.Bool
}

func newStallDetector(socket *net.UDPConn, timeout time.Duration) *stallDetector {
	d := &stallDetector{timeout: timeout}
	d.timer = time.AfterFunc(time.Duration(math.MaxInt64), func() {
		// A socket that is already closed has not stalled.
		if !d.isArmed.Load() || socket.SetWriteDeadline(time.Now()) != nil {
			return
		}
		if onStall := d.onStall.Load(); onStall != nil {
			(*onStall)()
		}
		_ = socket.Close()
	})
	d.timer.Stop()
	return d
}

func (d *stallDetector) recordSent(packet header.IPv4) {
	if packet.TransportProtocol() == header.TCPProtocolNumber && len(header.TCP(packet.Payload()).Payload()) > 0 && d.isArmed.CompareAndSwap(false, true) {
		d.timer.Reset(d.timeout)
	}
}

func (d udpStreamDevice) GetMTU() int  { return udpStreamMTU }
func (d udpStreamDevice) Close() error { return d.socket.Close() }

func (d udpStreamDevice) Send(packets [][]byte) {
	for _, packet := range packets {
		d.stall.recordSent(packet)
		if _, err := d.socket.Write(packet); errors.Is(err, syscall.ECONNREFUSED) {
			d.probeServer()
		}
	}
}

// probeServer follows an ICMP error, which any host can cause. It ends readPackets unless a datagram arrives within probeTimeout.
func (d udpStreamDevice) probeServer() {
	if d.stall.isProbing.CompareAndSwap(false, true) {
		_ = d.socket.SetReadDeadline(time.Now().Add(d.probeTimeout)) // It fails only if Read does.
		_ = sendCookieRequests(d.socket)                             // An error is a lost packet.
	}
}

type dialledUDPStream struct {
	*TCPConn
	socket *net.UDPConn
	stall  *stallDetector
}

// Close discards unacknowledged bytes, which an HTTP client no longer needs.
func (s dialledUDPStream) Close() error {
	s.Abort()
	return s.socket.Close()
}

func dialUDPStream(ctx context.Context, server netip.AddrPort, cookieTimeout time.Duration) (net.Conn, error) {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(server))
	if err != nil {
		return nil, err
	}
	// Without these options, the stream is only slower.
	_, _ = socket.SetReadBuffer(udpBufferBytes), enableControlMessages(socket)
	start := time.Now()
	cookie, err := requestCookie(socket, cookieTimeout)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	device := udpStreamDevice{newPort(), socket, newStallDetector(socket, udpStallTimeout+cookieTimeout), 2*time.Since(start) + minProbeTimeout}
	host, err := NewHost(device, cookie.Addr())
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	go func() {
		device.readPackets(cookie)
		_ = host.Close()
	}()
	ctx, cancel := context.WithTimeout(ctx, cookieTimeout+time.Second)
	defer cancel()
	conn, err := host.DialTCPFrom(ctx, cookie.Port(), udpStreamService)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return dialledUDPStream{conn, socket, device.stall}, nil
}

func sendCookieRequests(socket *net.UDPConn) error {
	message := [cookieMessageBytes]byte{kindCookie}
	for range cookieRequestCount {
		if _, err := socket.Write(message[:]); err != nil {
			return err
		}
	}
	return nil
}

func requestCookie(socket *net.UDPConn, timeout time.Duration) (netip.AddrPort, error) {
	if err := sendCookieRequests(socket); err != nil {
		return netip.AddrPort{}, err
	}
	var message [cookieMessageBytes]byte
	_ = socket.SetReadDeadline(time.Now().Add(timeout)) // It fails only if Read does.
	count, err := socket.Read(message[:])
	return parseCookieMessage(kindCookie, message[:count]), errors.Join(err, socket.SetReadDeadline(time.Time{}))
}

// readPackets returns once the socket is closed, the server's port is closed, or the server rejects the cookie,
// as after its restart or a new NAT mapping.
func (d udpStreamDevice) readPackets(cookie netip.AddrPort) {
	buffer, control := make([]byte, maxCoalescedBytes), make([]byte, controlBytes)
	for {
		count, controlCount, _, _, err := d.socket.ReadMsgUDPAddrPort(buffer, control)
		if _, isICMPError := errors.AsType[syscall.Errno](err); isICMPError {
			d.probeServer()
			continue
		} else if err != nil {
			return
		}
		if d.stall.isProbing.Load() {
			_ = d.socket.SetReadDeadline(time.Time{}) // It fails only if Read does.
			d.stall.isProbing.Store(false)
		}
		segmentSize, _ := decodeControl(control[:controlCount], len(buffer))
		if parseCookieMessage(kindCookieRejection, buffer[:min(count, segmentSize)]) == cookie {
			return
		}
		d.stall.isArmed.Store(false)
		d.deliverPackets(slices.Collect(slices.Chunk(buffer[:count], segmentSize)))
	}
}
