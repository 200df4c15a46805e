package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file finds, on the ground, established connections that no edge serves. A device's owner lists them
// only when it claims the device, and a gateway without a current claim can still open one later.

const (
	// orphanOfferDelay leaves the paced rebuilds of an ordinary takeover to the edge.
	orphanOfferDelay = 10 * time.Second
	// Each queue offers at most maxOrphanOffers connections in each orphanCheckInterval.
	orphanCheckInterval = 2 * time.Second
	maxOrphanOffers     = 16
)

// orphanFinder offers the connections without an attachment to their devices' owners.
type orphanFinder struct {
	*queueContext
	writers *writerTable

	checks *loop.WorkQueue[uint64]
	// dueAt has the time of each connection's next offer.
	dueAt map[uint64]time.Duration
	// offerCount counts the offers of the orphanCheckInterval that ends at intervalEnd.
	offerCount  int
	intervalEnd time.Duration
}

func newOrphanFinder(context *queueContext, writers *writerTable) *orphanFinder {
	f := &orphanFinder{queueContext: context, writers: writers, dueAt: map[uint64]time.Duration{}}
	f.checks = loop.NewWorkQueue(f.loop, orphanCheckInterval, f.checkOrphan)
	return f
}

func (f *orphanFinder) trackOrphan(number uint64) {
	if f.isOrphan(f.queue.GetStream(number)) {
		f.dueAt[number] = f.loop.Now() + orphanOfferDelay
		f.checks.Add(number)
	}
}

func (f *orphanFinder) checkOrphan(number uint64) {
	stream, now := f.queue.GetStream(number), f.loop.Now()
	if now >= f.intervalEnd {
		f.offerCount, f.intervalEnd = 0, now+orphanCheckInterval
	}
	switch {
	case !f.isOrphan(stream):
		delete(f.dueAt, number)
	case now >= f.dueAt[number] && f.offerCount < maxOrphanOffers:
		f.offerCount++
		f.host.Notices.SendNotice(shard.Notice{Kind: shard.NoticeStream, Stream: stream.ID, Device: stream.Device})
		f.trackOrphan(number)
	default:
		f.checks.Add(number)
	}
}

func (f *orphanFinder) isOrphan(stream *custody.Stream) bool {
	return stream != nil && stream.IsEstablished && !stream.IsDetached && f.writers.byStream[stream.ID.Number] == nil
}
