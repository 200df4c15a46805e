package tunnel

import (
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/kovarra-orbital/passvpn/internal/rawio"
)

// A wakeup costs as much as the small packet that causes it. So a socket on which many clients
// send little is read only once in readInterval. See journal/edge-loop.md.
const (
	readInterval = 4 * time.Millisecond
	// Reads are paced for a pacingWindow after one in which the sender changed minSenderChangeCount times.
	pacingWindow         = 64 * time.Millisecond
	minSenderChangeCount = int(2 * pacingWindow / readInterval)
	// A small datagram takes several times its size of the socket's buffer, so only this part of that may arrive during a wait.
	bufferDivisor = 8
)

// readPacer decides when a socket is read next. Its times are those of rawio.ReadTime.
type readPacer struct {
	// More than maxPacedBytes between two waits end the pacing for the window.
	maxPacedBytes     int
	windowStart       time.Duration
	senderChangeCount int
	lastSender        netip.AddrPort
	// byteCount was read since the socket was last empty.
	byteCount int
	isPacing  bool
}

// recordRead returns the earliest time of the next read, or 0. isFull says that the socket may have further datagrams.
func (p *readPacer) recordRead(now time.Duration, datagrams []ipv4.Message, isFull bool) (nextReadAt time.Duration) {
	if age := now - p.windowStart; age >= pacingWindow {
		p.isPacing = p.senderChangeCount >= minSenderChangeCount && age < 2*pacingWindow
		p.windowStart, p.senderChangeCount = now, 0
	}
	for index := range datagrams {
		if sender := datagrams[index].Addr.(*net.UDPAddr).AddrPort(); sender != p.lastSender {
			p.lastSender, p.senderChangeCount = sender, p.senderChangeCount+1
		}
		p.byteCount += datagrams[index].N
	}
	if p.isPacing = p.isPacing && p.byteCount <= p.maxPacedBytes; isFull {
		p.byteCount = min(p.byteCount, p.maxPacedBytes+1)
		return 0
	}
	if p.byteCount = 0; p.isPacing {
		return now.Truncate(readInterval) + readInterval // All sockets of the process so share a wakeup.
	}
	return 0
}

// pacedSocket is a server's socket.
type pacedSocket struct {
	*rawio.BatchSocket
	pacer      readPacer
	nextReadAt time.Duration
}

func wrapUDPSocket(socket *net.UDPConn) (DatagramSocket, error) {
	wrapped, err := rawio.NewBatchSocket(socket)
	if err != nil {
		return nil, err
	}
	return &pacedSocket{BatchSocket: wrapped, pacer: readPacer{maxPacedBytes: wrapped.ReceiveBufferBytes / bufferDivisor}}, nil
}

func (s *pacedSocket) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	if s.nextReadAt != 0 {
		s.SleepUntil(s.nextReadAt)
	}
	count, err := s.BatchSocket.ReadBatch(messages, flags)
	s.nextReadAt = s.pacer.recordRead(rawio.ReadTime(), messages[:count], count == len(messages))
	return count, err
}
