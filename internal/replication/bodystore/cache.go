package bodystore

import (
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// Cache holds the bodies written last, which are the likeliest to be read.
type Cache struct {
	CapacityBytes int
	bodies        map[wal.Location][]byte
	// small has a leader's small writes, which it may soon merge, and the results of AddSharedBody. Bulk traffic does not evict them.
	small, other evictionQueue
}

type evictionQueue struct {
	locations []wal.Location
	sizeBytes int
}

const (
	// entryOverheadBytes is roughly what the cache spends on a body besides its bytes.
	entryOverheadBytes = 256
	maxSmallWriteBytes = 2 << 10
	// maxSharedBodyBytes is the size of the largest entry that has the bytes of several streams.
	maxSharedBodyBytes = 16 << 10
	// Cache.small gets 1/smallCapacityDivisor of the capacity, in addition.
	smallCapacityDivisor = 2
)

func NewCache(capacityBytes int) Cache {
	return Cache{CapacityBytes: capacityBytes, bodies: map[wal.Location][]byte{}}
}

// GetBody returns nil if the body is not cached.
func (c *Cache) GetBody(location wal.Location) []byte { return c.bodies[location] }

func (c *Cache) AddBody(location wal.Location, body []byte, isLeading bool) {
	c.insertBody(location, body, isLeading && len(body) <= maxSmallWriteBytes)
}

// AddSharedBody takes a body that was read from the disk for one stream, if others may have bytes in it.
// A new leader merges each stream's extents in turn, and would read an entry once for each of its writes.
func (c *Cache) AddSharedBody(location wal.Location, body []byte) {
	if len(body) <= maxSharedBodyBytes && c.bodies[location] == nil {
		c.insertBody(location, body, true)
	}
}

func (c *Cache) insertBody(location wal.Location, body []byte, isSmall bool) {
	queue, capacityBytes := &c.other, c.CapacityBytes
	if isSmall {
		queue, capacityBytes = &c.small, c.CapacityBytes/smallCapacityDivisor
	}
	c.bodies[location], queue.locations = body, append(queue.locations, location)
	for queue.sizeBytes += len(body) + entryOverheadBytes; queue.sizeBytes > capacityBytes; queue.locations = queue.locations[1:] {
		delete(c.bodies, queue.locations[0])
		queue.sizeBytes -= int(queue.locations[0].Length) + entryOverheadBytes
	}
}

// EvictAll empties the cache, so that an idle node holds no bodies.
func (c *Cache) EvictAll() {
	*c = NewCache(c.CapacityBytes)
}
