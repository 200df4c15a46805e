package replication

import (
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/wal"
)

// payloadCache holds the payloads written last, which are the likeliest to be read.
type payloadCache struct {
	capacityBytes int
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

func (c *payloadCache) addPayload(location wal.Location, payload []byte, isLeading bool) {
	queue, capacityBytes := &c.other, c.capacityBytes
	if isLeading && len(payload) <= maxSmallWriteBytes {
		queue, capacityBytes = &c.small, capacityBytes/smallCapacityDivisor
	}
	c.payloads[location], queue.locations = payload, append(queue.locations, location)
	for queue.sizeBytes += len(payload) + entryOverheadBytes; queue.sizeBytes > capacityBytes; queue.locations = queue.locations[1:] {
		delete(c.payloads, queue.locations[0])
		queue.sizeBytes -= int(queue.locations[0].Length) + entryOverheadBytes
	}
}

// evictAll empties the cache, so that an idle node holds no payloads.
func (c *payloadCache) evictAll() {
	*c = payloadCache{capacityBytes: c.capacityBytes, payloads: map[wal.Location][]byte{}}
}

const readErrorLogInterval = 10 * time.Second

// ReadPayload is as in Group, on the host's loop.
func (g *group) ReadPayload(index uint64, done func([]byte, error)) {
	host := g.host
	location := g.storage.Payloads.getLocation(index)
	if location.Length == 0 || g.isDropped {
		host.config.Loop.Post(func() { done(nil, ErrPayloadUnavailable) })
		return
	}
	payload := host.cache.payloads[location]
	if payload != nil {
		host.config.Loop.Post(func() { done(payload, nil) })
		return
	}
	if g.damaged[index] != nil {
		g.repairPayload(index, nil, done)
		return
	}
	host.reads.addRead(location, func(payload []byte, err error) {
		switch {
		case err == nil:
			done(payload, nil)
		case g.isDropped || g.storage.Payloads.getLocation(index) != location:
			g.ReadPayload(index, done) // it was moved or freed, and its segment deleted
		default:
			// Without a peer, the reader repeats the read for as long as it fails.
			if now := host.config.Loop.Now(); g.hasPeers() || now >= host.nextReadErrorLogAt {
				host.nextReadErrorLogAt = now + readErrorLogInterval
				host.config.Logger.Error("cannot read a payload", "group", g.id, "index", index, "error", err)
			}
			g.repairPayload(index, err, done)
		}
	})
}

func (h *Host) newReadQueue() *readQueue {
	return &readQueue{
		loop: h.config.Loop, reads: map[wal.Location]*payloadRead{},
		readPayload: func(location wal.Location) ([]byte, error) { return wal.ReadPayload(h.config.FS, location) },
		// An entry holds the small writes of many streams, whose other readers follow.
		onSharedRead: func(location wal.Location, payload []byte) {
			if h.cache.payloads[location] == nil {
				h.cache.addPayload(location, payload, false)
			}
		},
	}
}

// ReadPayloads passes done the payloads of one or more entries, with nil for one that cannot be read.
// mayRetry says that one of those is not known to be lost.
func ReadPayloads(source PayloadReader, indexes []uint64, done func(payloads [][]byte, mayRetry bool)) {
	payloads, pendingCount, mayRetry := make([][]byte, len(indexes)), len(indexes), false
	for position, index := range indexes {
		source.ReadPayload(index, func(payload []byte, err error) {
			if err == nil {
				payloads[position] = payload
			} else if !errors.Is(err, ErrPayloadLost) {
				mayRetry = true
			}
			if pendingCount--; pendingCount == 0 {
				done(payloads, mayRetry)
			}
		})
	}
}
