package holder

import (
	"cmp"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache/store"
)

// This file handles the streams of which other holders have parts or copies.

// maxAnnouncedCount keeps the announcements of one delivery at about 3 KB.
const maxAnnouncedCount = 256

// takeAnnouncements returns the held range of the next streams that the leader has not been told of.
func (s *subscription) takeAnnouncements() (announced []segment.Range) {
	for ; len(s.unannounced) > 0 && len(announced) < maxAnnouncedCount; s.unannounced[0], s.unannounced = nil, s.unannounced[1:] {
		held := s.unannounced[0]
		if start, _, exists := held.FindPosition(0); exists {
			announced = append(announced, segment.Range{Stream: held.Key.Number, Start: start, End: held.GetEnd()})
		}
	}
	return announced
}

// findBlocked returns the positions that follow the next gap, unless that is about to be skipped. It has none without an owner.
func (s *stream) findBlocked() segment.Range {
	blocked := segment.Range{Stream: s.held.Key.Number, Start: s.held.GetEnd(), End: s.held.GetEnd()}
	if s.owner == nil {
		return blocked
	}
	state := s.owner.getCursor(blocked.Stream)
	if position, _, exists := s.held.FindPosition(state.next); exists && !state.isRewound {
		state.next = position
	}
	if position, _, exists := s.held.FindPosition(s.held.FindGap(state.next)); exists {
		blocked.Start = position
	}
	return blocked
}

// EvictBlocked drops about byteCount of the positions that follow a gap, if it has that many. It takes the longest such ranges from their ends, and spares expedited streams.
func (h *Holder) EvictBlocked(byteCount uint64) {
	type candidate struct {
		held *store.Stream
		segment.Range
	}
	var candidates []candidate
	for _, target := range h.spacecraft {
		for held, current := range target.streams {
			if blocked := current.findBlocked(); blocked.Start < blocked.End && held.Priority != fleet.PriorityExpedited {
				candidates = append(candidates, candidate{held, blocked})
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.End-b.Start, a.End-a.Start), cmp.Compare(a.held.Spacecraft, b.held.Spacecraft), cmp.Compare(a.Stream, b.Stream))
	})
	for _, next := range candidates {
		byteCount -= min(byteCount, h.dropTail(next.held, next.Start, byteCount))
	}
}

// dropTail evicts about byteCount of a stream's last positions from floor on, and returns how many it did.
func (h *Holder) dropTail(held *store.Stream, floor, byteCount uint64) (droppedBytes uint64) {
	for droppedBytes < byteCount && held.GetEnd() > floor {
		droppedBytes += h.store.DropRange(held, max(held.GetEnd()-min(held.GetEnd(), byteCount-droppedBytes), floor), segment.Finished)
	}
	h.store.Counters.EvictedBytes += droppedBytes
	return droppedBytes
}
