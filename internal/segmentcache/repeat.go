package segmentcache

import (
	"cmp"
	"slices"
)

// This file repeats transmitted segments without changing their streams' positions or turns, so no new segment waits behind a repeat.

// QueueRepeats starts a round, once PeekRepeat has returned nil. It has every transmitted or skipped segment that is unconfirmed:
// commands first, then by priority, and each stream in order.
func (s *Spool) QueueRepeats() {
	queues := sortQueues(s.queues)
	slices.SortStableFunc(queues, func(a, b *queue) int { return cmp.Compare(b.item.GetRank().Priority, a.item.GetRank().Priority) })
	for _, isCommand := range [...]bool{true, false} {
		for _, q := range queues {
			if q.isCommand() != isCommand {
				continue
			}
			for _, piece := range q.pieces[:q.nextIndex] {
				s.queueRepeat(piece.entry)
			}
		}
	}
}

func (s *Spool) queueRepeat(entry *Stored) {
	if !entry.isRepeatQueued {
		entry.isRepeatQueued, s.repeats = true, append(s.repeats, entry)
	}
}

// queueSkipped puts an entry that a protected mark has skipped in the current round.
func (s *Spool) queueSkipped(q *queue, entry *Stored) {
	if q.isProtected && !entry.isSent {
		s.queueRepeat(entry)
	}
}

// PeekRepeat returns the round's next segment that is still needed, or nil.
func (s *Spool) PeekRepeat() *Stored {
	for ; len(s.repeats) > 0; s.RemoveRepeat() {
		if entry := s.repeats[0]; !entry.isRemoved {
			return entry
		}
	}
	return nil
}

// RemoveRepeat advances beyond the result of PeekRepeat.
func (s *Spool) RemoveRepeat() {
	s.repeats[0].isRepeatQueued, s.repeats[0], s.repeats = false, nil, s.repeats[1:]
}

// RestoreRepeat undoes RemoveRepeat for entry.
func (s *Spool) RestoreRepeat(entry *Stored) {
	entry.isRepeatQueued, s.repeats = true, slices.Insert(s.repeats, 0, entry)
}
