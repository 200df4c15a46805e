package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
)

// A fast pass without receipts loses this many segments, the retransmissions last.
func TestRangesLostInAnyOrderAreRetransmittedByOffset(t *testing.T) {
	const rangeCount = 160_000
	store := linktest.NewStore(t, nil)
	store.OpenStream(3, 1, fleet.PriorityNormal, rangeCount)
	store.Streams[3].IsReleased, store.Streams[3].SendLimit = true, rangeCount
	sender := newOutbox(store, 0, func(*custody.LinkStream) bool { return true })
	sender.updateStream(3, readStream(store, 3))
	sender.cursors[3].skipBytes(rangeCount, rangeCount)
	for index := range uint64(rangeCount) {
		start := (index + rangeCount/2) % rangeCount
		sender.markLost(byteRange{3, start, start + 1})
	}
	for expected := range uint64(rangeCount) {
		if _, added := sender.addPiece(&segmentBuilder{lastOrder: new(uint64)}, sender.cursors[3], 1); added != (byteRange{3, expected, expected + 1}) {
			t.Fatalf("the next range is %+v, expected offset %d", added, expected)
		}
	}
}

func TestUnreadableStreamOnBoardDoesNotBlockLaterStreams(t *testing.T) {
	const streamBytes = 900e3
	p := newConnectedPair(t)
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, streamBytes)
	p.space.store.UpdateStream(3, func(stream *linktest.Stream) { stream.IsUnreadable = true })
	p.space.store.OpenStream(5, 1, fleet.PriorityNormal, streamBytes)
	p.waitUntil(10*time.Second, "the readable stream", func() bool { return p.ground.store.ReceivedBytes == streamBytes })
	p.space.store.UpdateStream(3, func(stream *linktest.Stream) { stream.IsUnreadable = false })
	p.waitUntil(10*time.Second, "the stream that has become readable", func() bool { return p.ground.store.ReceivedBytes == 2*streamBytes })
}
