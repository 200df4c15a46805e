package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file records how far a one-way hop has transmitted each stream and its parity, and what the spacecraft has confirmed to a station without a gateway.

// maxDeliveredCount keeps the result of ListDelivered below the size limit of a station's messages.
const maxDeliveredCount = 8 * maxStatusStreams

// protectedTable is the station's part of the leader's segmentcache.InFlight.
type protectedTable struct {
	positions map[uint64]uint64
	// changed has the streams whose position no status has had.
	changed map[uint64]bool
	// pieces has those of the last lockLossDelay, oldest first. The parity of the first protectedCount was sent.
	pieces         []sentPiece
	protectedCount int
}

type sentPiece struct {
	// Its transmission took the stream's StreamStatus.Departed from start to end.
	stream, start, end uint64
	// hopEnd is the end of its segment in the bulk lane.
	hopEnd      uint64
	protectedAt time.Duration
}

// markSentOneWay is Spool.MarkSent for a one-way hop. A repeat moves no position.
func (r *Relay) markSentOneWay(entry *segmentcache.Stored) {
	starts := make([]uint64, len(entry.Pieces))
	for index, piece := range entry.Pieces {
		starts[index] = r.spool.GetDeparted(piece.Stream)
	}
	r.spool.MarkSent(entry)
	for index, piece := range entry.Pieces {
		if end := r.spool.GetDeparted(piece.Stream); end > starts[index] {
			r.protected.pieces = append(r.protected.pieces, sentPiece{stream: piece.Stream, start: starts[index], end: end, hopEnd: r.dialer.GetPosition()[hop.LaneBulk]})
		}
	}
}

// advanceProtected records the pieces whose parity has been sent since its last call.
func (r *Relay) advanceProtected(now time.Duration) {
	t := &r.protected
	if t.protectedCount < len(t.pieces) {
		settledEnd := r.dialer.GetSettledPosition()[hop.LaneBulk]
		for ; t.protectedCount < len(t.pieces) && t.pieces[t.protectedCount].hopEnd <= settledEnd; t.protectedCount++ {
			piece := &t.pieces[t.protectedCount]
			piece.protectedAt = now
			t.setPosition(piece.stream, piece.end)
		}
	}
	for ; t.protectedCount > 0 && t.pieces[0].protectedAt < now-lockLossDelay; t.protectedCount-- {
		t.pieces = t.pieces[1:]
	}
}

func (t *protectedTable) setPosition(stream, position uint64) {
	if t.positions == nil {
		t.positions, t.changed = map[uint64]uint64{}, map[uint64]bool{}
	}
	t.positions[stream], t.changed[stream] = position, true
}

func (t *protectedTable) markAllChanged() {
	for stream := range t.positions {
		t.changed[stream] = true
	}
}

// ListDelivered returns segmentcache.Status.InFlight for the end of the contact.
func (r *Relay) ListDelivered() *segmentcache.InFlight {
	streams := slices.Sorted(maps.Keys(r.protected.positions))
	return r.protected.buildTable(streams[:min(len(streams), maxDeliveredCount)])
}

// takeChanges returns segmentcache.Status.InFlight.
func (t *protectedTable) takeChanges() *segmentcache.InFlight {
	streams := slices.Sorted(maps.Keys(t.changed))
	if streams = streams[:min(len(streams), maxStatusStreams)]; len(streams) == 0 {
		return nil
	}
	for _, stream := range streams {
		delete(t.changed, stream)
	}
	return t.buildTable(streams)
}

// interruptOneWayHop follows a loss of lock. The next hop continues before the recent pieces, and repeats the earlier ones when it is idle.
func (r *Relay) interruptOneWayHop() {
	for _, piece := range slices.Backward(r.protected.pieces) {
		if !r.conditions.IsEnding { // A planned LOS is not preceded by a fade.
			r.protected.setPosition(piece.stream, piece.start)
		}
	}
	r.spool.ApplyInFlight(r.protected.buildTable(slices.Sorted(maps.Keys(r.protected.positions))))
}

func (t *protectedTable) buildTable(streams []uint64) *segmentcache.InFlight {
	table := &segmentcache.InFlight{IsProtected: true}
	for _, stream := range streams {
		table.Positions = append(table.Positions, segmentcache.Progress{Stream: stream, Position: t.positions[stream]})
	}
	return table
}
