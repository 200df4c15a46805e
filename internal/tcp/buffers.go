package tcp

import (
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// ring is a queue whose items keep their indexes, from first up to end. The zero value is empty.
type ring[T any] struct {
	// items has a length that is a power of two.
	items      []T
	first, end int64
}

func (r *ring[T]) getCount() int64 { return r.end - r.first }

// getItem returns a pointer that is valid until the next pushItem.
func (r *ring[T]) getItem(index int64) *T { return &r.items[index&int64(len(r.items)-1)] }

func (r *ring[T]) pushItem(item T) (index int64) {
	if r.getCount() == int64(len(r.items)) {
		previous := *r
		r.items = make([]T, max(2*len(r.items), 2))
		for index := r.first; index < r.end; index++ {
			*r.getItem(index) = *previous.getItem(index)
		}
	}
	*r.getItem(r.end) = item
	r.end++
	return r.end - 1
}

func (r *ring[T]) popItem() (item T) {
	item, *r.getItem(r.first) = *r.getItem(r.first), item
	r.first++
	return item
}

func (r *ring[T]) freeIfEmpty() {
	if r.getCount() == 0 {
		r.items = nil
	}
}

// packetBatch is the output of one step of a machine.
type packetBatch struct {
	// buffer holds consecutive IPv4 packets.
	buffer  []byte
	packets [][]byte
}

var batchPool = sync.Pool{New: func() any { return new(packetBatch) }}

// flushTo passes the packets to output, and frees the batch.
func (b *packetBatch) flushTo(output func(packets [][]byte)) {
	for remaining := b.buffer; len(remaining) > 0; {
		length := header.IPv4(remaining).TotalLength()
		b.packets, remaining = append(b.packets, remaining[:length:length]), remaining[length:]
	}
	output(b.packets)
	b.buffer, b.packets = b.buffer[:0], b.packets[:0]
	batchPool.Put(b)
}
