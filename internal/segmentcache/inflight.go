package segmentcache

import (
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file skips the pieces that another hop has transmitted, until the spacecraft says what it has, or a one-way hop is idle.

// InFlight is what stations have transmitted beyond the confirmed positions. An error in it costs only airtime.
type InFlight struct {
	// IsProtected says that it was transmitted with parity or repairs, and that its positions add to the earlier ones.
	// Otherwise it is the end of a two-way pass, whose last losses were not repaired.
	IsProtected bool       `cbor:",omitempty"`
	Positions   []Progress `cbor:",omitempty"`
}

// selectEarlyRepeat lets a protected piece keep its turn if its loss would hold up a command, since nothing would report that loss.
// Grant.RepeatBytes leaves the rest of the pass to new bytes.
func (s *Spool) selectEarlyRepeat(q *queue, piece queuedPiece) {
	entry, usedBytes := piece.entry, &s.repeatedCommandBytes
	if !q.isProtected || entry.isSent || entry.isRemoved || !q.isInFlight(piece) {
		return
	}
	if piece.SavedBytes > maxSmallBytes {
		if usedBytes = &s.repeatedOtherBytes; piece.Start > 0 && entry.Priority != fleet.PriorityExpedited {
			return
		}
	}
	if *usedBytes <= entry.Grant.RepeatBytes {
		entry.isRepeatedEarly, *usedBytes = true, *usedBytes+len(entry.Segment)
	}
}

func (q *queue) isInFlight(piece queuedPiece) bool {
	return piece.End <= q.inFlight && (!q.isProtected || !piece.entry.isRepeatedEarly)
}

// keepSkippedReport follows a piece that leaves its turn. Spools put a stream's report in different pieces, so the receiver may lack it although it has the bytes.
func (q *queue) keepSkippedReport(piece queuedPiece) {
	if !piece.HasReport {
		return
	}
	if q.skippedReport = nil; !piece.entry.isSent && len(piece.Report) > 0 {
		q.skippedReport = &Stored{Entry: Entry{Segment: piece.Report}, Grant: piece.entry.Grant}
	}
}

// TakeSkippedReports returns the segments that must precede the result of Peek.
func (s *Spool) TakeSkippedReports(entry *Stored) (reports []*Stored) {
	for _, piece := range entry.Pieces {
		if q := s.queues[piece.Stream]; q != nil && q.skippedReport != nil && !q.skippedReport.isSent && !piece.HasReport {
			q.skippedReport.isSent, reports = true, append(reports, q.skippedReport)
		}
	}
	return reports
}

// GetDeparted returns StreamStatus.Departed.
func (s *Spool) GetDeparted(stream uint64) uint64 {
	q := s.queues[stream]
	if q == nil {
		return 0
	}
	index := q.nextIndex
	for index > 0 && q.pieces[index-1].entry.MayLackParity {
		index--
	}
	if index == len(q.pieces) {
		return q.end
	}
	return max(q.pieces[index].Start, min(q.inFlight, q.end))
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
