// Package segmentcache holds the sealed uplink segments of one contact on a station, and
// chooses the next to transmit. It also defines the messages that fill it.
//
// A spool is a cache. It keeps a segment until the spacecraft or the leader confirms its
// positions, and losing it costs only time. A Spool has no I/O, and is not safe for concurrent use.
package segmentcache

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
)

const (
	// A small stream has at most this much left to transmit.
	maxSmallBytes = 4096
	// Small streams that skip their customer's turn may take 1/bypassShareDivisor of the link.
	bypassShareDivisor = 16
	maxBypassBytes     = 2 * maxSmallBytes
	// maxPredecessorCount bounds the search for the stream that must connect first.
	maxPredecessorCount = 256
	// entryOverheadBytes is roughly the memory of an entry apart from its segment.
	entryOverheadBytes = 256
	// Beyond maxQueueCount streams, which is twice what custody admits in both directions, progress alone adds no stream.
	maxQueueCount = 1 << 17
)

// Stored is an entry in a spool.
type Stored struct {
	Entry
	Grant *Grant
	// IsSmall is set by Peek.
	IsSmall bool
	// MayLackParity says that a one-way hop took the entry too late for its parity, so that it does not count as departed.
	MayLackParity bool

	// isRepeatQueued says that Spool.repeats has it.
	isSent, isRemoved, isRepeatQueued bool
	// isRepeatedEarly says that a protected mark does not skip it.
	isRepeatedEarly bool
	// queueCount is the number of streams that still need the entry.
	queueCount int
}

type queuedPiece struct {
	*Piece
	entry *Stored
}

// queue holds one stream's pieces in order.
type queue struct {
	stream uint64
	// after is the stream that must connect before this one, or an earlier one of that chain.
	after  uint64
	pieces []queuedPiece
	// The pieces before nextIndex need no transmission.
	nextIndex        int
	end, confirmed   uint64
	savedBytes       uint64
	isPaused, isLost bool
	// The pieces up to inFlight are skipped. isProtected is as in InFlight, and isMarked says that Spool.marked has the stream.
	inFlight              uint64
	isProtected, isMarked bool
	// skippedReport, unless nil, is the Piece.Report of a piece that was skipped or confirmed without a transmission.
	skippedReport *Stored
	// isAwaited says that a later stream waits on board for this one's opening.
	isAwaited                      bool
	isChanged                      bool
	item, bypassItem, deferredItem schedule.Item[*queue]
}

// Spool is one contact's segments. Use New.
type Spool struct {
	// sent has the streams that were transmitted since the last Rewind.
	queues, sent, paused map[uint64]*queue
	changed, marked      []*queue
	// bypass has the small streams of turns again.
	// deferred has the streams with an unprotected mark in place of turns, because that mark is a guess.
	turns, bypass, deferred schedule.Scheduler[*queue]
	bypassBytes, heldBytes  int
	// repeats has what a one-way hop transmits while it has nothing else.
	repeats []*Stored
	// These count the two kinds of Grant.RepeatBytes.
	repeatedCommandBytes, repeatedOtherBytes int
}

// New returns an empty spool.
func New() *Spool {
	return &Spool{queues: map[uint64]*queue{}, sent: map[uint64]*queue{}, paused: map[uint64]*queue{}}
}

// CountBytes returns the memory that the entries take.
func (s *Spool) CountBytes() int { return s.heldBytes }

// HasStream reports whether the spool was given a piece of a stream that is not Finished.
func (s *Spool) HasStream(stream uint64) bool {
	return s.queues[stream] != nil && s.queues[stream].end > 0
}

func (s *Spool) ensureQueue(stream uint64) *queue {
	if s.queues[stream] == nil {
		q := &queue{stream: stream}
		q.item.Value, q.bypassItem.Value, q.deferredItem.Value, s.queues[stream] = q, q, q, q
	}
	return s.queues[stream]
}

func sortQueues(queues map[uint64]*queue) []*queue {
	return slices.SortedFunc(maps.Values(queues), func(a, b *queue) int { return cmp.Compare(a.stream, b.stream) })
}

// AddEntry keeps an entry, unless the spool was given all of its pieces before. Without room, their streams become lost.
func (s *Spool) AddEntry(entry Entry, grant *Grant, hasRoom bool) {
	stored := &Stored{Entry: entry, Grant: grant}
	for index := range entry.Pieces {
		piece := &entry.Pieces[index]
		q := s.ensureQueue(piece.Stream)
		if isNew := piece.End > max(q.end, q.confirmed); isNew && hasRoom {
			q.pieces = append(q.pieces, queuedPiece{piece, stored})
			stored.queueCount++
		} else if isNew {
			q.isLost = true
		} else if hasRoom && piece.End > q.confirmed {
			s.fillGap(q, queuedPiece{piece, stored})
		}
		q.after = cmp.Or(piece.After, q.after)
		q.end, q.savedBytes = max(q.end, piece.End), max(q.savedBytes, piece.SavedBytes)
		s.updateQueue(q)
	}
	if stored.queueCount > 0 {
		s.heldBytes += entry.CountMemoryBytes()
	}
}

// fillGap adds a piece that the leader has sealed after later ones, unless the stream has all of it.
func (s *Spool) fillGap(q *queue, piece queuedPiece) {
	index, _ := slices.BinarySearchFunc(q.pieces, piece.End, func(other queuedPiece, end uint64) int { return cmp.Compare(other.Start, end) })
	if index == len(q.pieces) || q.isLost || index > 0 && q.pieces[index-1].End >= piece.End {
		return
	}
	q.pieces = slices.Insert(q.pieces, index, piece)
	if piece.entry.queueCount++; index < q.nextIndex && !q.needsTransmission(piece) {
		q.nextIndex++
		s.queueSkipped(q, piece.entry)
	} else {
		q.nextIndex = min(q.nextIndex, index)
	}
}

// IsContinuedBy reports whether each piece of entry starts where the spool's pieces of its stream end.
func (s *Spool) IsContinuedBy(entry *Entry) bool {
	return !slices.ContainsFunc(entry.Pieces, func(piece Piece) bool {
		q := cmp.Or(s.queues[piece.Stream], &queue{})
		return piece.Start != max(q.end, q.confirmed)
	})
}

func (s *Spool) removeEntry(entry *Stored) {
	if !entry.isRemoved {
		s.heldBytes -= entry.CountMemoryBytes()
		entry.isRemoved, entry.Segment, entry.Parts = true, nil, nil
	}
}

// Confirm frees a stream's pieces up to position, and forgets a Finished stream.
func (s *Spool) Confirm(stream, position uint64) {
	if s.queues[stream] == nil && len(s.queues) >= maxQueueCount {
		return
	}
	q := s.ensureQueue(stream)
	q.confirmed = max(q.confirmed, position)
	for len(q.pieces) > 0 && min(q.pieces[0].End, Finished) <= position {
		if q.nextIndex == 0 {
			q.keepSkippedReport(q.pieces[0])
		}
		if entry := q.pieces[0].entry; entry.queueCount == 1 {
			if q.needsTransmission(q.pieces[0]) {
				s.chargeTurn(q.item.GetRank(), len(entry.Segment)) // The turns follow those of the station that transmits.
			}
			s.removeEntry(entry)
		} else {
			entry.queueCount--
		}
		q.pieces[0], q.pieces, q.nextIndex = queuedPiece{}, q.pieces[1:], max(q.nextIndex-1, 0)
	}
	if s.updateQueue(q); position >= Finished {
		delete(s.queues, stream)
		delete(s.sent, stream)
		delete(s.paused, stream)
	}
}

func (q *queue) isCommand() bool {
	return q.savedBytes <= maxSmallBytes || q.item.GetRank().Priority == fleet.PriorityExpedited
}

func (q *queue) needsTransmission(piece queuedPiece) bool {
	return !piece.entry.isSent && !piece.entry.isRemoved && !q.isInFlight(piece)
}

// SetPaused stops or resumes the transmission of a stream.
func (s *Spool) SetPaused(stream uint64, isPaused bool) {
	if q := s.queues[stream]; q != nil && q.isPaused != isPaused {
		if q.isPaused = isPaused; isPaused {
			s.paused[stream] = q
		} else {
			delete(s.paused, stream)
		}
		s.updateQueue(q)
	}
}

// ResumeStreams ends every pause.
func (s *Spool) ResumeStreams() {
	for _, q := range sortQueues(s.paused) {
		s.SetPaused(q.stream, false)
	}
}

// MarkLost stops the transmission of a stream until the leader has revoked it, and staged it again.
func (s *Spool) MarkLost(stream uint64) {
	if q := s.queues[stream]; q != nil && q.end > 0 {
		q.isLost = true
		s.updateQueue(q)
	}
}

// Revoke drops every segment that holds a piece of stream. Other streams in those segments become lost.
func (s *Spool) Revoke(stream uint64) {
	if q := s.queues[stream]; q != nil {
		for _, piece := range q.pieces {
			s.Drop(piece.entry)
		}
		q.pieces, q.nextIndex, q.end, q.isLost, q.skippedReport = nil, 0, 0, false, nil
	}
}

// Drop removes an entry, and marks the streams that still needed it as lost.
func (s *Spool) Drop(entry *Stored) {
	if entry.isRemoved {
		return
	}
	s.removeEntry(entry)
	for _, piece := range entry.Pieces {
		if q := s.queues[piece.Stream]; q != nil && piece.End > q.confirmed {
			s.MarkLost(piece.Stream)
		}
	}
}

// Rewind has every unconfirmed segment transmitted again.
func (s *Spool) Rewind() {
	for _, q := range sortQueues(s.sent) {
		for _, piece := range q.pieces {
			piece.entry.isSent = false
		}
		if q.nextIndex = 0; q.skippedReport != nil {
			q.skippedReport.isSent = false
		}
		s.updateQueue(q)
	}
	s.sent = map[uint64]*queue{}
}

// updateQueue schedules a stream by its next piece, and notes it for the next status.
func (s *Spool) updateQueue(q *queue) {
	for ; q.nextIndex < len(q.pieces); q.nextIndex++ {
		piece := q.pieces[q.nextIndex]
		if s.selectEarlyRepeat(q, piece); q.needsTransmission(piece) {
			break
		}
		q.keepSkippedReport(piece)
		s.queueSkipped(q, piece.entry)
	}
	rank, next := q.item.GetRank(), q.getNextPiece()
	if next != nil {
		remainingBytes := q.savedBytes - min(q.savedBytes, max(next.Start, 1)-1)
		rank = schedule.Rank{
			Customer: next.entry.CustomerTag, Priority: next.entry.Priority, Sequence: next.entry.Sequence,
			IsSmall: remainingBytes <= maxSmallBytes || q.isAwaited && next.Start == 0 || next.entry.IsRefill, IsShort: remainingBytes <= schedule.MaxShortBytes,
		}
	}
	isDeferred := q.isMarked && !q.isProtected
	s.turns.Update(&q.item, rank, next != nil && !isDeferred)
	s.deferred.Update(&q.deferredItem, rank, next != nil && isDeferred)
	s.bypass.Update(&q.bypassItem, rank, next != nil && rank.IsSmall && rank.Priority > fleet.PriorityBulk)
	s.markChanged(q)
}

func (s *Spool) markChanged(q *queue) {
	if !q.isChanged && q.end > 0 {
		q.isChanged, s.changed = true, append(s.changed, q)
	}
}

// getNextPiece accepts a nil queue, and returns nil if nothing may be transmitted.
func (q *queue) getNextPiece() *queuedPiece {
	if q == nil || q.isPaused || q.isLost || q.nextIndex == len(q.pieces) {
		return nil
	}
	return &q.pieces[q.nextIndex]
}

// Peek returns the segment whose turn it is, or nil.
func (s *Spool) Peek() *Stored {
	item := cmp.Or(s.turns.Peek(), s.deferred.Peek())
	if s.bypassBytes < maxBypassBytes {
		item = cmp.Or(s.bypass.Peek(), item)
	}
	if item == nil {
		return nil
	}
	next := s.findFirstToConnect(item.Value).getNextPiece()
	// A batch of new streams has waited already, and would delay the commands behind it.
	isBatch := next.Start == 0 && len(next.entry.Pieces) > 1 && len(next.entry.Segment) > fleet.MaxFrameBytes && next.entry.Priority < fleet.PriorityExpedited
	next.entry.IsSmall = item.GetRank().IsSmall && next.entry.Priority > fleet.PriorityBulk && len(next.entry.Segment) <= maxBypassBytes && !isBatch
	return next.entry
}

// findFirstToConnect returns the earliest stream that must connect before q and whose opening waits, or else q.
func (s *Spool) findFirstToConnect(q *queue) *queue {
	for range maxPredecessorCount {
		earlier := s.queues[q.after]
		if earlier == nil || earlier.end == 0 {
			break
		}
		if next := earlier.getNextPiece(); next != nil && next.Start == 0 {
			q = earlier
		} else {
			q.after = earlier.after
		}
	}
	return q
}

// MarkAwaited gives a stream's opening the turn of a small stream, even if it has yet to arrive.
func (s *Spool) MarkAwaited(stream uint64) {
	if stream != 0 && (s.queues[stream] != nil || len(s.queues) < maxQueueCount) {
		q := s.ensureQueue(stream)
		q.isAwaited = true
		s.updateQueue(q)
	}
}

// SetOrder records which stream must connect before another.
func (s *Spool) SetOrder(order Order) { s.ensureQueue(order.Stream).after = order.After }

func (s *Spool) chargeTurn(rank schedule.Rank, byteCount int) {
	s.turns.Charge(rank, byteCount)
	s.deferred.Charge(rank, byteCount)
}

func (s *Spool) getRank(entry *Stored) schedule.Rank {
	if q := s.queues[entry.Pieces[0].Stream]; q != nil {
		return q.item.GetRank()
	}
	return schedule.Rank{Customer: entry.CustomerTag, Priority: entry.Priority}
}

// MarkSent records the transmission of the result of Peek.
func (s *Spool) MarkSent(entry *Stored) {
	rank, byteCount := s.getRank(entry), len(entry.Segment)
	if s.chargeTurn(rank, byteCount); rank.IsSmall && s.bypassBytes < maxBypassBytes {
		s.bypass.Charge(rank, byteCount)
		s.bypassBytes += byteCount
	}
	s.bypassBytes, entry.isSent = max(s.bypassBytes-byteCount/bypassShareDivisor, 0), true
	for _, piece := range entry.Pieces {
		if q := s.queues[piece.Stream]; q != nil {
			if s.sent[q.stream] = q; piece.Start == 0 {
				s.MarkAwaited(q.after)
			}
			s.updateQueue(q)
		}
	}
}

// MarkAllChanged has TakeChanges return every stream.
func (s *Spool) MarkAllChanged() {
	for _, q := range sortQueues(s.queues) {
		s.markChanged(q)
	}
}

// HasChanges reports whether TakeChanges has anything to return.
func (s *Spool) HasChanges() bool { return len(s.changed) > 0 }

// TakeChanges returns up to maxCount streams that changed since they were last returned.
func (s *Spool) TakeChanges(maxCount int) (statuses []StreamStatus) {
	for len(s.changed) > 0 && len(statuses) < maxCount {
		q := s.changed[0]
		status := StreamStatus{Stream: q.stream, End: q.end, Departed: s.GetDeparted(q.stream), IsLost: q.isLost}
		if len(q.pieces) > 0 {
			status.OpeningTag = q.pieces[0].OpeningTag
		}
		q.isChanged, s.changed[0], s.changed, statuses = false, nil, s.changed[1:], append(statuses, status)
	}
	return statuses
}
