package tunnel

import (
	"bytes"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// This file repeats a dialled connection's oldest unacknowledged segment ahead of
// netstack's timer, whose backoff would multiply the duration of a gateway failover.

const (
	synRepeatInterval = 200 * time.Millisecond
	// synRepeatCount covers a failover. After that, slowSYNRepeatInterval applies, which netstack's own backoff soon exceeds.
	synRepeatCount        = 15
	slowSYNRepeatInterval = 2 * time.Second
	segmentRepeatDelay    = 300 * time.Millisecond
)

// recordOutbound keeps a copy of packet if its segment is the SYN, or has the first unacknowledged byte or FIN.
func (c *TCPConn) recordOutbound(packet []byte, segment header.TCP) {
	if len(segment.Payload()) == 0 && !segment.Flags().Intersects(header.TCPFlagSyn|header.TCPFlagFin) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasSYN || segment.SequenceNumber() == c.lastACK {
		c.oldestUnacked = append(c.oldestUnacked[:0], packet...)
	}
}

func (c *TCPConn) repeatSYN() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasSYN {
		c.sendOldestUnackedSegment()
	}
}

// handleRebuildNotice reports whether message is the ICMP error with which a gateway announces that it has
// rebuilt a connection (RFC 6069). Like Linux, and unlike netstack, it then repeats the quoted segment.
func (h *Host) handleRebuildNotice(message header.ICMPv4) bool {
	const quotedTCPBytes = 8
	quoted := header.IPv4(message.Payload())
	if message.Type() != header.ICMPv4DstUnreachable || message.Code() != header.ICMPv4HostUnreachable || len(quoted) < header.IPv4MinimumSize ||
		quoted.TransportProtocol() != header.TCPProtocolNumber || len(quoted) < int(quoted.HeaderLength())+quotedTCPBytes {
		return false
	}
	segment := header.TCP(quoted[quoted.HeaderLength():])
	c := h.getDialedConnection(segment.SourcePort())
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sequence := segment.SequenceNumber(); c.hasSYN && sequence == c.lastACK && !c.isRepeatScheduled {
		c.sendOldestUnackedSegment()
		// The notices come in bursts, and a second gateway may rebuild the connection right after the first.
		c.isRepeatScheduled = true
		time.AfterFunc(segmentRepeatDelay, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.isRepeatScheduled = false; sequence == c.lastACK && !c.isClosed.Load() {
				c.sendOldestUnackedSegment()
			}
		})
	}
	return c.hasSYN
}

// sendOldestUnackedSegment requires c.mutex.
func (c *TCPConn) sendOldestUnackedSegment() {
	if len(c.oldestUnacked) > 0 {
		c.host.device.Send([][]byte{bytes.Clone(c.oldestUnacked)})
	}
}
