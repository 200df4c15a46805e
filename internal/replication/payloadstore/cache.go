package payloadstore

import (
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// Cache holds the payloads written last, which are the likeliest to be read.
type Cache struct {
	CapacityBytes int
	payloads      map[wal.Location][]byte
	// small has a leader's small writes, which it soon reads one by one for a merge. Bulk traffic does not evict them.
	small, other evictionQueue
}

type evictionQueue struct {
	locations []wal.Location
	sizeBytes int
}

const (
	// entryOverheadBytes is roughly what the cache spends on a payload besides its bytes.
	entryOverheadBytes = 256
	maxSmallWriteBytes = 2 << 10
	// Small writes get 1/smallCapacityDivisor of the capacity, in addition.
	smallCapacityDivisor = 4
)

func NewCache(capacityBytes int) Cache {
	return Cache{CapacityBytes: capacityBytes, payloads: map[wal.Location][]byte{}}
}

// GetPayload returns nil if the payload is not cached.
func (c *Cache) GetPayload(location wal.Location) []byte { return c.payloads[location] }

func (c *Cache) AddPayload(location wal.Location, payload []byte, isLeading bool) {
	queue, capacityBytes := &c.other, c.CapacityBytes
	if isLeading && len(payload) <= maxSmallWriteBytes {
		queue, capacityBytes = &c.small, capacityBytes/smallCapacityDivisor
	}
	c.payloads[location], queue.locations = payload, append(queue.locations, location)
	for queue.sizeBytes += len(payload) + entryOverheadBytes; queue.sizeBytes > capacityBytes; queue.locations = queue.locations[1:] {
		delete(c.payloads, queue.locations[0])
		queue.sizeBytes -= int(queue.locations[0].Length) + entryOverheadBytes
	}
}

// EvictAll empties the cache, so that an idle node holds no payloads.
func (c *Cache) EvictAll() {
	*c = NewCache(c.CapacityBytes)
}
