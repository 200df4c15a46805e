// Package sendqueue collects the small packets of a loop's turn, and sends them in the order of their destinations.
// The ACKs of a device's connections then share one system call. See journal/edge-loop.md.
package sendqueue

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const (
	// maxPacketCount bounds the delay within a long turn.
	maxPacketCount = 512
	// More than maxCopiedBytes are worth a system call of their own.
	maxCopiedBytes = 2 << 10
)

// Queue passes packets to a function, in order for each destination. It belongs to its loop.
type Queue struct {
	send       func(packets [][]byte)
	flushTimer loop.Timer

	// After data has grown, the earlier packets refer to its previous array.
	data            []byte
	packets, sorted [][]byte
	// keys has, for each packet, its destination in the high half, and its index in the low one.
	keys []uint64
}

// New returns a queue for send, which must retain no packet.
func New(target loop.Loop, send func(packets [][]byte)) *Queue {
	q := &Queue{send: send}
	q.flushTimer = target.NewTimer(q.Flush)
	return q
}

// Send retains none of packets, which are all for one IPv4 destination.
func (q *Queue) Send(destination netip.Addr, packets [][]byte) {
	address, byteCount := destination.As4(), 0
	prefix := uint64(binary.BigEndian.Uint32(address[:])) << 32
	for _, packet := range packets {
		byteCount += len(packet)
	}
	for _, packet := range packets {
		if start := len(q.data); byteCount <= maxCopiedBytes {
			q.data = append(q.data, packet...)
			packet = q.data[start:len(q.data):len(q.data)]
		}
		q.keys, q.packets = append(q.keys, prefix|uint64(len(q.packets))), append(q.packets, packet)
	}
	if byteCount > maxCopiedBytes || len(q.packets) >= maxPacketCount {
		q.Flush()
	} else {
		loop.ArmTimer(q.flushTimer, 0)
	}
}

// Flush sends all packets, without waiting for the end of the turn.
func (q *Queue) Flush() {
	slices.Sort(q.keys)
	for _, key := range q.keys {
		q.sorted = append(q.sorted, q.packets[uint32(key)])
	}
	if len(q.sorted) > 0 {
		q.send(q.sorted)
	}
	q.data, q.packets, q.sorted, q.keys = q.data[:0], q.packets[:0], q.sorted[:0], q.keys[:0]
}
