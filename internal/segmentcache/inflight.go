package segmentcache

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file skips the pieces that another hop has transmitted, until the spacecraft says what it has, or a one-way hop is idle.

// MaxInFlightCount bounds the streams of an InFlight that IsProtected. The others are repeated.
const MaxInFlightCount = 2048

// InFlight is what stations have transmitted beyond the confirmed positions. An error in it costs only airtime.
type InFlight struct {
	// IsProtected says that one-way hops transmitted it, with parity. Otherwise it is the end of a two-way pass, whose last losses were not repaired.
	IsProtected bool       `cbor:",omitempty"`
	Positions   []Progress `cbor:",omitempty"`
}

// IsAlwaysRepeated reports whether each one-way hop transmits a piece of the entry, since nothing would report its loss.
// Spools put a stream's report in different pieces, so the receiver may lack it although it has the bytes.
func (e *Entry) IsAlwaysRepeated(piece *Piece) bool {
	return piece.HasReport || piece.SavedBytes <= maxSmallBytes || e.Priority == fleet.PriorityExpedited
}

func (q *queue) isInFlight(piece queuedPiece) bool {
	return piece.End <= q.inFlight && (!q.isProtected || !piece.entry.IsAlwaysRepeated(piece.Piece))
}

// ApplyInFlight marks the positions of table. One that is not protected ends all earlier marks.
func (s *Spool) ApplyInFlight(table *InFlight) {
	if !table.IsProtected {
		s.ExpireInFlight(true)
	}
	for _, progress := range table.Positions {
		s.markInFlight(progress.Stream, progress.Position, table.IsProtected)
	}
}

func (s *Spool) markInFlight(stream, position uint64, isProtected bool) {
	q := s.ensureQueue(stream)
	if !q.isMarked {
		q.isMarked, s.marked = true, append(s.marked, q)
	}
	if position < q.inFlight || isProtected != q.isProtected {
		q.nextIndex = 0
	}
	q.inFlight, q.isProtected = position, isProtected
	s.updateQueue(q)
}

// MarkInFlight skips the result of Peek, which takes its turn.
func (s *Spool) MarkInFlight(entry *Stored) {
	s.chargeTurn(s.getRank(entry), len(entry.Segment))
	for _, piece := range entry.Pieces {
		if q := s.queues[piece.Stream]; q != nil {
			s.markInFlight(piece.Stream, max(piece.End, q.inFlight), false)
		}
	}
}

// ExpireInFlight has the skipped pieces transmitted, unless they were confirmed.
func (s *Spool) ExpireInFlight(includesProtected bool) {
	s.marked = slices.DeleteFunc(s.marked, func(q *queue) bool {
		if q.isProtected && !includesProtected {
			return false
		}
		q.inFlight, q.nextIndex, q.isProtected, q.isMarked = 0, 0, false, false
		s.updateQueue(q)
		return true
	})
}
