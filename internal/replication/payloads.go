package replication

import (
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/replication/payloadstore"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

const readErrorLogInterval = 10 * time.Second

// ReadPayload is as in Group, on the host's loop.
func (g *group) ReadPayload(index uint64, done func([]byte, error)) {
	host := g.host
	location := g.storage.Payloads.GetLocation(index)
	if location.Length == 0 || g.isDropped {
		host.config.Loop.Post(func() { done(nil, ErrPayloadUnavailable) })
		return
	}
	payload := host.cache.GetPayload(location)
	if payload != nil {
		host.config.Loop.Post(func() { done(payload, nil) })
		return
	}
	if g.damaged[index] != nil {
		g.repairPayload(index, nil, done)
		return
	}
	if payloadstore.IsMissing(location) {
		g.repairPayload(index, wal.ErrCorrupt, done)
		return
	}
	host.reads.AddRead(location, func(payload []byte, err error) {
		switch {
		case err == nil:
			done(payload, nil)
		case g.isDropped || g.storage.Payloads.GetLocation(index) != location:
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

func (h *Host) newReadQueue() *payloadstore.ReadQueue {
	readPayload := func(location wal.Location) ([]byte, error) { return wal.ReadPayload(h.config.FS, location) }
	// An entry holds the small writes of many streams, whose other readers follow.
	return payloadstore.NewReadQueue(h.config.Loop, readPayload, func(location wal.Location, payload []byte) {
		if h.cache.GetPayload(location) == nil {
			h.cache.AddPayload(location, payload, false)
		}
	})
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
