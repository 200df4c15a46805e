package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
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
		if _, added := sender.addPiece(&chunk.Builder{LastOrder: new(uint64)}, sender.cursors[3], 1); added != (byteRange{3, expected, expected + 1}) {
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

func TestUnreadableUplinkStreamsBlockOnlyTheirSuccessors(t *testing.T) {
	const unreadable, alsoUnreadable, successor, other, otherBytes = 2, 4, 6, 8, 2e6
	for name, endWait := range map[string]func(*linktest.Stream){
		"readable":  func(stream *linktest.Stream) { stream.IsUnreadable = false },
		"cancelled": func(stream *linktest.Stream) { stream.IsReleased, stream.Report.IsCut = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			p := newConnectedPair(t)
			store := p.ground.store
			for _, number := range []uint64{unreadable, alsoUnreadable} {
				store.OpenStream(number, 1, fleet.PriorityNormal, 3e6)
				store.UpdateStream(number, func(stream *linktest.Stream) { stream.IsUnreadable = true })
			}
			p.scheduler.RunFor(time.Second)
			store.OpenStream(successor, 1, fleet.PriorityNormal, 10)
			store.OpenStream(other, 1, fleet.PriorityNormal, otherBytes)
			store.UpdateStream(other, func(stream *linktest.Stream) { stream.Report.Spec.Engineer++ })
			p.waitUntil(time.Minute, "the other engineer's stream", func() bool { return p.space.store.ReceivedBytes >= otherBytes })
			if store.Streams[successor].IsReleased {
				t.Error("a command was released behind an unreadable opening")
			}
			if numbers := p.groundLink.ListUnreadableStreams(); len(numbers) == 0 || numbers[0] != unreadable {
				t.Errorf("unreadable streams are %v, expected %d first", numbers, unreadable)
			}
			store.UpdateStream(unreadable, endWait)
			store.UpdateStream(alsoUnreadable, endWait)
			p.waitUntil(time.Minute, "the successor", func() bool { return p.space.store.Streams[successor] != nil })
			if numbers := p.groundLink.ListUnreadableStreams(); len(numbers) != 0 {
				t.Errorf("unreadable streams are %v, expected none", numbers)
			}
		})
	}
}

func TestStreamThatIsLostDuringAReleaseIsStillOpened(t *testing.T) {
	const streamBytes = 900e3
	p := newConnectedPair(t)
	store := p.space.store
	store.CommitDelay = 100 * time.Millisecond
	store.OpenStream(3, 1, fleet.PriorityNormal, streamBytes)
	p.runTick() // The link requests the release.
	store.UpdateStream(3, func(stream *linktest.Stream) {
		stream.SendEnd, stream.Report.Stop = stream.SendLimit, custody.StopStateLost
	})
	store.OpenStream(5, 1, fleet.PriorityNormal, streamBytes)
	p.waitUntil(10*time.Second, "the later stream", func() bool { return p.ground.store.ReceivedBytes == streamBytes })
	p.waitUntil(10*time.Second, "the report of the loss", func() bool { return p.ground.store.Streams[3] != nil })
}
