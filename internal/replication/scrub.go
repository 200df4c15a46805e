package replication

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/replication/bodystore"
)

// A follower never reads its bodies, so damage would stay unnoticed until the
// other copies are needed. Scrubbing reads them all, and a failed read starts a repair.

const (
	// The rate is 2.6 MB/s, or 20 GB in about two hours.
	scrubBytesPerTick = 128 << 10
	// A read counts as at least this many bytes, which bounds the reads per second.
	minScrubReadBytes = 32 << 10
	// scrubPauseTicks precedes each pass over the bodies.
	scrubPauseTicks = int(30 * time.Minute / tickInterval)
)

type scrubState struct {
	// indexes lists the bodies of groups[0] that this pass has not read.
	groups  []*group
	indexes []uint64
	// chargedBytes have been read and are not yet covered by the rate.
	chargedBytes, pendingCount, pausedTicks int
}

func (s *scrubState) setGroups(groups []*group) {
	if s.groups, s.indexes, s.pausedTicks = groups, nil, 0; len(groups) > 0 {
		for index := range groups[0].storage.Bodies.IterateLocations() {
			s.indexes = append(s.indexes, index)
		}
	}
}

func (h *Host) tickScrub() {
	state := &h.scrub
	state.chargedBytes = max(state.chargedBytes-scrubBytesPerTick, 0)
	if len(state.groups) == 0 {
		if state.pausedTicks++; state.pausedTicks >= scrubPauseTicks {
			state.setGroups(h.listGroups())
		}
		return
	}
	if state.pendingCount > 0 {
		return
	}
	for g := state.groups[0]; len(state.indexes) > 0 && state.chargedBytes < scrubBytesPerTick; state.indexes = state.indexes[1:] {
		if location := g.storage.Bodies.GetLocation(state.indexes[0]); location.Length > 0 && !bodystore.IsMissing(location) && state.indexes[0] <= g.storage.GetAppliedIndex() {
			state.chargedBytes, state.pendingCount = state.chargedBytes+max(int(location.Length), minScrubReadBytes), state.pendingCount+1
			g.ReadBody(state.indexes[0], func([]byte, error) { state.pendingCount-- })
		}
	}
	if len(state.indexes) == 0 {
		state.setGroups(state.groups[1:])
	}
}
