package replication

import (
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
	"github.com/kovarra-orbital/passvpn/internal/wal"
)

const readErrorLogInterval = 10 * time.Second

// ReadBody is as in Group, on the host's loop.
func (g *group) ReadBody(index uint64, done func([]byte, error)) { g.readBody(index, false, done) }

// readBody caches a small body if isForMachine. Copies and peers read each body once.
func (g *group) readBody(index uint64, isForMachine bool, done func([]byte, error)) {
	host := g.host
	location := g.storage.Bodies.GetLocation(index)
	if location.Length == 0 || g.isDropped {
		host.config.Loop.Post(func() { done(nil, ErrBodyUnavailable) })
		return
	}
	body := host.cache.GetBody(location)
	if body != nil {
		host.config.Loop.Post(func() { done(body, nil) })
		return
	}
	if g.damaged[index] != nil {
		g.repairBody(index, nil, done)
		return
	}
	if bodystore.IsMissing(location) {
		g.repairBody(index, wal.ErrCorrupt, done)
		return
	}
	host.reads.AddRead(location, func(body []byte, err error) {
		switch {
		case err == nil:
			if isForMachine {
				host.cache.AddSharedBody(location, body)
			}
			done(body, nil)
		case g.isDropped || g.storage.Bodies.GetLocation(index) != location:
			g.readBody(index, isForMachine, done) // it was moved or freed, and its segment deleted
		default:
			// Without a peer, the reader repeats the read for as long as it fails.
			if now := host.config.Loop.Now(); g.hasPeers() || now >= host.nextReadErrorLogAt {
				host.nextReadErrorLogAt = now + readErrorLogInterval
				host.config.Logger.Error("cannot read a payload", "group", g.id, "index", index, "error", err)
			}
			g.repairBody(index, err, done)
		}
	})
}

func (h *Host) newReadQueue() *bodystore.ReadQueue {
	readBody := func(location wal.Location) ([]byte, error) { return wal.ReadBody(h.config.FS, location) }
	// Two spools may get the same bytes, and further readers follow.
	return bodystore.NewReadQueue(h.config.Loop, readBody, func(location wal.Location, body []byte) {
		if h.cache.AddSharedBody(location, body); h.cache.GetBody(location) == nil {
			h.cache.AddBody(location, body, false)
		}
	})
}

// ReadBodies passes done the bodies of one or more entries, with nil for one that cannot be read.
// mayRetry says that one of those is not known to be lost.
func ReadBodies(source BodyReader, indexes []uint64, done func(bodies [][]byte, mayRetry bool)) {
	bodies, pendingCount, mayRetry := make([][]byte, len(indexes)), len(indexes), false
	for position, index := range indexes {
		source.ReadBody(index, func(body []byte, err error) {
			if err == nil {
				bodies[position] = body
			} else if !errors.Is(err, ErrBodyLost) {
				mayRetry = true
			}
			if pendingCount--; pendingCount == 0 {
				done(bodies, mayRetry)
			}
		})
	}
}
