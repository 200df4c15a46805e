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

	isSent, isRemoved bool
	// sentNumber is the spool's sentCount after the entry's latest transmission.
	sentNumber uint64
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
	nextIndex                int
	end, confirmed, presumed uint64
	savedBytes               uint64
	isPaused, isLost         bool
	// isSkipped says that the stream keeps its turn despite its presumption.
	isSkipped bool
	// isAwaited says that a later stream waits on board for this one's opening.
	isAwaited                      bool
	isChanged                      bool
	item, bypassItem, deferredItem schedule.Item[*queue]
}

// Spool is one contact's segments. Use New.
type Spool struct {
	// sent has the streams that were transmitted since the last Rewind.
	queues, sent, paused map[uint64]*queue
	changed, presumed    []*queue
	// bypass has the small streams of turns again.
	// deferred has the streams with a presumption in place of turns, so that the others go first.
	turns, bypass, deferred schedule.Scheduler[*queue]
	bypassBytes, heldBytes  int
	sentCount               uint64
	// postponedEnd, unless 0, is the highest sentNumber that RewindRecent has left to FinishRewind.
	postponedEnd uint64
	// repeats is what remains of QueueRepeats.
	repeats []*Stored
}

// New returns an empty spool.
func New() *Spool {
	return &Spool{queues: map[uint64]*queue{}, sent: map[uint64]*queue{}, paused: map[uint64]*queue{}}
}

// CountBytes returns the memory that the entries take.
func (s *Spool) CountBytes() int { return s.heldBytes }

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
		}
		q.after = cmp.Or(piece.After, q.after)
		q.end, q.savedBytes = max(q.end, piece.End), max(q.savedBytes, piece.SavedBytes)
		s.updateQueue(q)
	}
	if stored.queueCount > 0 {
		s.heldBytes += entry.CountMemoryBytes()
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

// Presume skips a stream's pieces up to position, until EndPresumptions.
func (s *Spool) Presume(stream, position uint64) {
	q := s.ensureQueue(stream)
	q.presumed, q.isSkipped, s.presumed = position, false, append(s.presumed, q)
	s.updateQueue(q)
}

// SkipPieces is Presume for what a one-way hop has transmitted. No feedback may follow, so the stream keeps its turn.
func (s *Spool) SkipPieces(stream, position uint64) {
	q := s.ensureQueue(stream)
	if q.presumed == 0 {
		s.presumed = append(s.presumed, q)
	}
	q.presumed, q.isSkipped = max(q.presumed, position), true
	s.updateQueue(q)
}

// IsPresumed reports whether a presumption covers piece.
func (s *Spool) IsPresumed(piece Piece) bool {
	q := s.queues[piece.Stream]
	return q != nil && piece.End <= q.presumed
}

// PresumeEntry is Presume for the result of Peek, which takes its turn.
func (s *Spool) PresumeEntry(entry *Stored) {
	s.chargeTurn(s.getRank(entry), len(entry.Segment))
	for _, piece := range entry.Pieces {
		if q := s.queues[piece.Stream]; q != nil {
			s.Presume(piece.Stream, max(piece.End, q.presumed))
		}
	}
}

// EndPresumptions has the presumed pieces transmitted, unless they were confirmed.
func (s *Spool) EndPresumptions() {
	for _, q := range s.presumed {
		q.presumed, q.nextIndex = 0, 0
		s.updateQueue(q)
	}
	s.presumed = nil
}

// EndStagedPresumptions is EndPresumptions, except that SkipPieces still applies to a stream whose first entry has yet to arrive.
func (s *Spool) EndStagedPresumptions() {
	s.presumed = slices.DeleteFunc(s.presumed, func(q *queue) bool {
		if q.isSkipped && q.end == 0 {
			return false
		}
		q.presumed, q.nextIndex = 0, 0
		s.updateQueue(q)
		return true
	})
}

func (q *queue) isCommand() bool {
	return q.savedBytes <= maxSmallBytes || q.item.GetRank().Priority == fleet.PriorityExpedited
}

func (q *queue) needsTransmission(piece queuedPiece) bool {
	return !piece.entry.isSent && !piece.entry.isRemoved && piece.End > q.presumed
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

// MarkLost stops the transmission of a stream until the leader has recalled it, and staged it again.
func (s *Spool) MarkLost(stream uint64) {
	if q := s.queues[stream]; q != nil && q.end > 0 {
		q.isLost = true
		s.updateQueue(q)
	}
}

// Recall drops every segment that holds a piece of stream. Other streams in those segments become lost.
func (s *Spool) Recall(stream uint64) {
	if q := s.queues[stream]; q != nil {
		for _, piece := range q.pieces {
			s.Drop(piece.entry)
		}
		q.pieces, q.nextIndex, q.end, q.isLost = nil, 0, 0, false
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
		q.nextIndex = 0
		s.updateQueue(q)
	}
	s.sent, s.postponedEnd = map[uint64]*queue{}, 0
}

// RewindRecent is Rewind for commands, openings and the last entryCount transmissions. The other segments wait for FinishRewind.
func (s *Spool) RewindRecent(entryCount uint64) {
	s.postponedEnd = max(s.postponedEnd, s.sentCount-min(entryCount, s.sentCount))
	s.rewindPieces(func(q *queue, piece queuedPiece) bool {
		return q.isCommand() || piece.Start == 0 || piece.entry.sentNumber > s.postponedEnd
	})
}

// FinishRewind has the segments transmitted again that RewindRecent has postponed.
func (s *Spool) FinishRewind() {
	if s.postponedEnd > 0 {
		s.rewindPieces(func(_ *queue, piece queuedPiece) bool { return piece.entry.sentNumber <= s.postponedEnd })
		s.postponedEnd = 0
	}
}

func (s *Spool) rewindPieces(isSelected func(*queue, queuedPiece) bool) {
	queues := sortQueues(s.sent)
	for _, q := range queues {
		for _, piece := range q.pieces {
			piece.entry.isSent = piece.entry.isSent && !isSelected(q, piece)
		}
	}
	for _, q := range queues { // Streams can share an entry, so all entries are reset first.
		q.nextIndex = 0
		s.updateQueue(q)
	}
}

// updateQueue schedules a stream by its next piece, and notes it for the next status.
func (s *Spool) updateQueue(q *queue) {
	for q.nextIndex < len(q.pieces) && !q.needsTransmission(q.pieces[q.nextIndex]) {
		q.nextIndex++
	}
	rank, next := q.item.GetRank(), q.getNextPiece()
	if next != nil {
		remainingBytes := q.savedBytes - min(q.savedBytes, max(next.Start, 1)-1)
		rank = schedule.Rank{
			Customer: next.entry.CustomerTag, Priority: next.entry.Priority, Sequence: next.entry.Sequence,
			IsSmall: remainingBytes <= maxSmallBytes || q.isAwaited && next.Start == 0 || next.entry.IsRefill, IsShort: remainingBytes <= schedule.MaxShortBytes,
		}
	}
	isDeferred := q.presumed > 0 && !q.isSkipped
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
	s.sentCount++
	entry.sentNumber = s.sentCount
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
		status := StreamStatus{Stream: q.stream, End: q.end, Departed: q.end, IsLost: q.isLost}
		if q.nextIndex < len(q.pieces) {
			status.Departed = q.pieces[q.nextIndex].Start
		}
		q.isChanged, s.changed[0], s.changed, statuses = false, nil, s.changed[1:], append(statuses, status)
	}
	return statuses
}
