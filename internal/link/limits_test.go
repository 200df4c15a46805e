package link

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/link/chunk"
	"github.com/kovarra-orbital/passvpn/internal/link/inbound"
	"github.com/kovarra-orbital/passvpn/internal/link/linktest"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file tests the link at its limits, and with a faulty station or peer.

// setLocked acquires or loses the carrier of the current contact, and keeps its spool.
func (p *pair) setLocked(isLocked bool) {
	if p.contacts[0].IsLocked, p.rates = isLocked, (airtime.Rates{}); isLocked {
		p.rates = p.contacts[0].Rates
	}
}

func TestOpeningOlderThanAForgottenCloseIsStagedAgain(t *testing.T) {
	p := newConnectedPair(t)
	p.setLocked(false)
	p.ground.store.OpenStream(2, 1, fleet.PriorityBulk, 100e3)
	p.scheduler.RunFor(time.Second)
	for number := range uint64(inbound.MaxTombstoneCount + 1) {
		*p.groundLink.config.LastOrder++
		closed := chunk.Content{Order: *p.groundLink.config.LastOrder, Reports: []custody.Report{{Number: 4 + number, IsClosed: true}}}
		p.spaceLink.tombstones.RecordCloses(p.spaceLink.channel.fence, &closed)
	}
	p.setLocked(true)
	p.waitUntilDrained(3 * time.Second)
}

func TestPausedStreamsOnAFullSpacecraftLeaveTheUplinkToOthers(t *testing.T) {
	p := newConnectedPair(t)
	for customer := range fleet.CustomerID(2) {
		p.ground.store.OpenStream(2+2*uint64(customer), 1+customer, fleet.PriorityNormal, 20e6)
	}
	p.scheduler.RunFor(3 * time.Second)
	p.space.store.HasFullBuffer = true
	for _, number := range []uint64{2, 4} {
		p.space.store.UpdateStream(number, func(stream *linktest.Stream) { stream.Report.IsPaused = true })
	}
	p.ground.store.OpenStream(6, 1, fleet.PriorityBulk, 600e3)
	p.waitUntil(3*time.Second, "the bytes of stream 6", func() bool { return p.ground.store.Streams[6].SendStart == 600e3 })
	for _, number := range []uint64{2, 4} {
		p.space.store.UpdateStream(number, func(stream *linktest.Stream) { stream.Report.IsPaused = false })
	}
	p.waitUntil(5*time.Second, "the resumed streams", func() bool {
		return min(p.ground.store.Streams[2].SendStart, p.ground.store.Streams[4].SendStart) > 1e6
	})
}

func TestRefusedUpdatesDoNotStartAnEpochForEachEvent(t *testing.T) {
	p := newConnectedPair(t)
	updateCount := 0
	p.groundLink.config.SendUpdate = func(string, *segmentcache.Update) bool {
		updateCount++
		return false
	}
	if p.scheduler.RunFor(20 * time.Second); updateCount > 25 {
		t.Errorf("%d epochs started in 20 s, expected at most 25", updateCount)
	}
	p.groundLink.config.SendUpdate = p.applyUpdate
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 200)
	p.waitUntilDrained(2 * time.Second)
}

// newPairWithLargeSpool returns a pair whose new leader has had the first status of a spool that needs several.
func newPairWithLargeSpool(t *testing.T, beforeChange func(*pair)) *pair {
	p := newConnectedPair(t)
	p.setLocked(false)
	for number := uint64(2); number <= lastSpooledStream; number += 2 {
		p.ground.store.OpenStream(number, 1, fleet.PriorityNormal, 200)
	}
	p.scheduler.RunFor(3 * time.Second)
	p.changeLeader(6)
	beforeChange(p)
	p.waitUntil(time.Second, "a status", func() bool { return len(p.groundLink.stagers) > 0 && p.groundLink.stagers[0].statusCount > 0 })
	return p
}

const lastSpooledStream = 20_000

func TestNewLeaderStagesNothingOfALargeSpoolAgain(t *testing.T) {
	var expected uint64
	p := newPairWithLargeSpool(t, func(p *pair) { expected = p.ground.counters.SpooledBytes })
	if p.scheduler.RunFor(3 * time.Second); p.ground.counters.SpooledBytes != expected {
		t.Errorf("SpooledBytes is %d, expected %d", p.ground.counters.SpooledBytes, expected)
	}
}

func TestRevocationIsUnconfirmedUntilTheStationHasDroppedTheStream(t *testing.T) {
	cutStream := func(p *pair) {
		p.ground.store.UpdateStream(lastSpooledStream, func(stream *linktest.Stream) { stream.Report.IsCut = true })
	}
	for _, beforeChange := range []func(*pair){cutStream, func(*pair) {}} {
		p := newPairWithLargeSpool(t, beforeChange)
		isRevoked := false
		p.observeUpdate = func(update *segmentcache.Update) { isRevoked = isRevoked || len(update.Revocations) > 0 }
		cutStream(p)
		p.waitUntil(2*time.Second, "the confirmation", func() bool { return len(p.groundLink.ListSpools(lastSpooledStream)) == 0 })
		if !isRevoked {
			t.Error("the revocation was confirmed before it was sent")
		}
	}
}

func TestFalseStatusesDoNotReleaseTheBacklog(t *testing.T) {
	p := newConnectedPair(t)
	p.setLocked(false)
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 1e9)
	for range 200 {
		s := p.groundLink.stagers[0]
		s.applyStreamStatus(segmentcache.StreamStatus{Stream: 2, End: segmentcache.Finished, Departed: segmentcache.Finished})
		p.scheduler.RunFor(tickInterval)
	}
	if limit := p.ground.store.Streams[2].SendLimit; limit > 10e6 {
		t.Errorf("SendLimit is %d after 1 s, expected at most 10000000", limit)
	}
}

func TestTinyUnorderedPiecesTakeBoundedMemory(t *testing.T) {
	const pieceCount = 50_000
	for _, data := range [][]byte{{}, {1}} {
		p := newConnectedPair(t)
		p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 200)
		p.waitUntilDrained(time.Second)
		receiver := p.groundLink.inbox
		for index := range uint64(pieceCount) {
			receiver.ReceiveData(chunk.StreamData{Number: 3, Offset: 1000 + index, Data: data})
			receiver.ReceiveData(chunk.StreamData{Number: 5 + 2*index, Data: data})
		}
		count := len(receiver.Reordered.ListStreams())
		for piece, _ := receiver.Reordered.TakePiece(3, 1<<40); piece != nil; piece, _ = receiver.Reordered.TakePiece(3, 1<<40) {
			count++
		}
		if count > pieceCount/2 {
			t.Errorf("%d pieces of %d bytes are buffered, expected at most %d", count, len(data), pieceCount/2)
		}
	}
}

func TestReplayedSegmentsQueueOneFeedbackForEachStream(t *testing.T) {
	p := newConnectedPair(t)
	replay := p.recordOpening()
	p.spaceLink.tombstones.RecordCloses(p.spaceLink.channel.fence, &chunk.Content{Order: 1000, Reports: []custody.Report{{Number: 2, IsClosed: true}}})
	from := p.spaceLink.selected
	for range 1000 {
		if err := p.spaceLink.receiveStagedSegment(from, from.permits[0], append([]byte(nil), replay.Entries[0].Segment...)); err != nil {
			t.Fatal(err)
		}
	}
	if len(from.changed) != 1 {
		t.Errorf("%d streams wait for feedback, expected 1", len(from.changed))
	}
}

func TestRapidHellosOpenOneHop(t *testing.T) {
	p := newConnectedPair(t)
	permit, hops := p.groundLink.stagers[0].permit, map[*station]bool{}
	for range 100 {
		dialer := hop.Dial(p.getTime(), p.rates, &hop.Counters{}, p.groundLink.config.Keys.Entropy, p.groundLink.getVersion(), permit.Sealed, permit.HopKey)
		p.spaceLink.ReceiveFrame(p.getTime(), dialer.AppendFrame(p.getTime(), nil))
		hops[p.spaceLink.stations[0]] = true
	}
	if len(hops) != 1 {
		t.Errorf("%d hops were opened, expected 1", len(hops))
	}
	p.ground.store.OpenStream(2, 1, fleet.PriorityNormal, 200)
	p.waitUntilDrained(3 * time.Second)
}

func TestLateBytesOfAFinishedStreamAreNotBuffered(t *testing.T) {
	p := newConnectedPair(t)
	p.space.store.OpenStream(3, 1, fleet.PriorityNormal, 1000)
	p.waitUntilDrained(5 * time.Second)
	receiver := p.groundLink.inbox
	delete(p.ground.store.Streams, 3)
	receiver.UpdateStream(3, nil)
	if !receiver.ReceiveData(chunk.StreamData{Number: 3, Data: make([]byte, 1000)}) || !receiver.Reordered.IsEmpty() {
		t.Error("the late bytes were refused or buffered")
	}
	if receiver.ReceiveData(chunk.StreamData{Number: 5, Data: make([]byte, 1000)}); receiver.Reordered.IsEmpty() {
		t.Error("the early bytes of another stream were not buffered")
	}
	for sweepCount := range time.Duration(2) {
		if receiver.Flush(p.getTime() + (1+sweepCount)*inbound.OrphanRetention); receiver.Reordered.IsEmpty() != (sweepCount == 1) {
			t.Errorf("the orphans after sweep %d are %v, expected only the second to drop them", 1+sweepCount, receiver.Reordered.ListStreams())
		}
	}
}
