package segmentcache

import (
	"cmp"
	"slices"
)

// This file repeats transmitted segments without changing their streams' positions or turns, so no new segment waits behind a repeat.

// QueueRepeats selects every transmitted and unconfirmed segment for PeekRepeat: commands first, then by priority, and each stream in order.
func (s *Spool) QueueRepeats() {
	queues, isQueued := sortQueues(s.sent), map[*Stored]bool{}
	slices.SortStableFunc(queues, func(a, b *queue) int { return cmp.Compare(b.item.GetRank().Priority, a.item.GetRank().Priority) })
	s.repeats = nil
	for _, isCommand := range [...]bool{true, false} {
		for _, q := range queues {
			if q.isCommand() != isCommand {
				continue
			}
			for _, piece := range q.pieces[:q.nextIndex] {
				if !isQueued[piece.entry] {
					isQueued[piece.entry], s.repeats = true, append(s.repeats, piece.entry)
				}
			}
		}
	}
}

// PeekRepeat returns the next segment of QueueRepeats that was not confirmed, recalled or rewound since, or nil.
func (s *Spool) PeekRepeat() *Stored {
	for ; len(s.repeats) > 0; s.RemoveRepeat() {
		if entry := s.repeats[0]; entry.isSent && !entry.isRemoved {
			return entry
		}
	}
	return nil
}

// RemoveRepeat advances beyond the result of PeekRepeat.
func (s *Spool) RemoveRepeat() { s.repeats[0], s.repeats = nil, s.repeats[1:] }

// RestoreRepeat undoes RemoveRepeat for entry.
func (s *Spool) RestoreRepeat(entry *Stored) { s.repeats = slices.Insert(s.repeats, 0, entry) }
