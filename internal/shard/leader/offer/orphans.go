package offer

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

// This file finds, on the ground, established connections that no edge serves. A device's owner lists them
// only when it claims the device, and a gateway without a current claim can still open one later.

const (
	// OrphanOfferDelay leaves the paced rebuilds of an ordinary takeover to the edge.
	OrphanOfferDelay = 10 * time.Second
	// Each queue offers at most maxOrphanOffers connections in each orphanCheckInterval.
	orphanCheckInterval = 2 * time.Second
	maxOrphanOffers     = 16
)

// OrphanFinder offers the connections without an attachment to their devices' owners.
type OrphanFinder struct {
	*leader.Context
	isAttached func(number uint64) bool

	checks *loop.WorkQueue[uint64]
	// dueAt has the time of each connection's next offer.
	dueAt map[uint64]time.Duration
	// offerCount counts the offers of the orphanCheckInterval that ends at intervalEnd.
	offerCount  int
	intervalEnd time.Duration
}

// NewOrphanFinder takes a function that reports whether a stream has an edge.
func NewOrphanFinder(context *leader.Context, isAttached func(number uint64) bool) *OrphanFinder {
	f := &OrphanFinder{Context: context, isAttached: isAttached, dueAt: map[uint64]time.Duration{}}
	f.checks = loop.NewWorkQueue(f.Loop, orphanCheckInterval, f.checkOrphan)
	return f
}

// TrackOrphan follows the loss of a stream's attachment.
func (f *OrphanFinder) TrackOrphan(number uint64) {
	if f.isOrphan(f.Queue.GetStream(number)) {
		f.dueAt[number] = f.Loop.Now() + OrphanOfferDelay
		f.checks.Add(number)
	}
}

func (f *OrphanFinder) checkOrphan(number uint64) {
	stream, now := f.Queue.GetStream(number), f.Loop.Now()
	if now >= f.intervalEnd {
		f.offerCount, f.intervalEnd = 0, now+orphanCheckInterval
	}
	switch {
	case !f.isOrphan(stream):
		delete(f.dueAt, number)
	case now >= f.dueAt[number] && f.offerCount < maxOrphanOffers:
		f.offerCount++
		f.Client.Notices.SendNotice(shard.Notice{Kind: shard.NoticeStream, Stream: stream.ID, Device: stream.Device})
		f.TrackOrphan(number)
	default:
		f.checks.Add(number)
	}
}

func (f *OrphanFinder) isOrphan(stream *custody.Stream) bool {
	return stream != nil && stream.IsEstablished && !stream.IsDetached && !f.isAttached(stream.ID.Number)
}
