package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/hop"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file records how far a one-way hop has transmitted each stream and its parity.

// protectedTable is the station's part of the leader's segmentcache.InFlight.
type protectedTable struct {
	positions map[uint64]uint64
	isChanged bool
	// pieces has those of the last lockLossDelay, oldest first. The parity of the first protectedCount was sent.
	pieces         []sentPiece
	protectedCount int
}

type sentPiece struct {
	segmentcache.Piece
	// hopEnd is the end of its segment in the bulk lane.
	hopEnd      uint64
	protectedAt time.Duration
}

func (r *Relay) recordSentPieces(entry *segmentcache.Stored) {
	for _, piece := range entry.Pieces {
		if r.dialer.IsOneWay() && !entry.IsAlwaysRepeated(&piece) {
			r.protected.pieces = append(r.protected.pieces, sentPiece{Piece: piece, hopEnd: r.dialer.GetPosition()[hop.LaneBulk]})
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
			t.setPosition(piece.Stream, piece.End)
		}
	}
	for ; t.protectedCount > 0 && t.pieces[0].protectedAt < now-lockLossDelay; t.protectedCount-- {
		t.pieces = t.pieces[1:]
	}
}

func (t *protectedTable) setPosition(stream, position uint64) {
	if t.positions == nil {
		t.positions = map[uint64]uint64{}
	}
	if _, isListed := t.positions[stream]; isListed || len(t.positions) < segmentcache.MaxInFlightCount {
		t.positions[stream], t.isChanged = position, true
	}
}

// interruptOneWayHop follows a loss of lock. The next hop continues before the recent pieces, and repeats the earlier ones when it is idle.
func (r *Relay) interruptOneWayHop(now time.Duration) {
	r.advanceProtected(now)
	for _, piece := range slices.Backward(r.protected.pieces) {
		if !r.conditions.IsEnding { // A planned LOS is not preceded by a fade.
			r.protected.setPosition(piece.Stream, piece.Start)
		}
	}
	r.spool.ApplyInFlight(r.protected.buildTable())
}

func (t *protectedTable) buildTable() *segmentcache.InFlight {
	table := &segmentcache.InFlight{IsProtected: true}
	for _, stream := range slices.Sorted(maps.Keys(t.positions)) {
		table.Positions = append(table.Positions, segmentcache.Progress{Stream: stream, Position: t.positions[stream]})
	}
	return table
}
