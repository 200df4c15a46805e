package tunnel

import (
	"bytes"
	"encoding/binary"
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
	// Netstack's first retransmission timeout is three times its handshake's duration.
	maxHandshakeSample = 250 * time.Millisecond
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
	if end := segment.SequenceNumber() + uint32(len(segment.Payload())); !c.hasSYN || int32(end-c.sentEnd) > 0 {
		c.sentEnd = end
	}
	if !c.hasSYN {
		c.synTimestamp, c.synSentAt = header.ParseSynOptions(segment.Options(), false).TSVal, time.Now()
	}
}

// limitHandshakeSample advances the timestamp that a SYN-ACK echoes, because a wait
// for a failover is no round trip. It requires c.mutex, and leaves the checksum stale.
func (c *TCPConn) limitHandshakeSample(synACK header.TCP, options header.TCPSynOptions) {
	earliest := c.synTimestamp + uint32((time.Since(c.synSentAt) - maxHandshakeSample).Milliseconds())
	index := bytes.Index(synACK.Options(), binary.BigEndian.AppendUint64(nil, uint64(options.TSVal)<<32|uint64(options.TSEcr)))
	if options.TS && index >= 0 && int32(earliest-options.TSEcr) > 0 {
		binary.BigEndian.PutUint32(synACK.Options()[index+4:], earliest)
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
