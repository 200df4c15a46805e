package link

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/schedule"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file has the leader's one table of what stations have transmitted without a confirmation. Each spool gets a copy.
// A two-way hop transmits those bytes again after its first feedback, and a one-way hop when it has nothing else.

// inFlightTable is segmentcache.InFlight, by stream. The zero value is empty.
type inFlightTable struct {
	positions   map[uint64]uint64
	isProtected bool
}

// recordInFlight adds what the station of source has transmitted. The end of a two-way pass replaces everything, because that pass has shown the holes.
func (g *Ground) recordInFlight(source *stager, added *segmentcache.InFlight) {
	t := &g.inFlight
	if !t.isProtected || !added.IsProtected {
		*t = inFlightTable{positions: map[uint64]uint64{}, isProtected: added.IsProtected}
	}
	for _, progress := range added.Positions {
		if _, isListed := t.positions[progress.Stream]; isListed || !t.isProtected || len(t.positions) < segmentcache.MaxInFlightCount {
			t.positions[progress.Stream] = progress.Position
		}
	}
	maps.DeleteFunc(t.positions, func(number, _ uint64) bool { return !readStream(g.config.Store, number).HasOutput() })
	table := t.buildMessage()
	for _, s := range g.stagers {
		if s != source {
			s.pending.InFlight = table
		}
	}
}

func (t *inFlightTable) buildMessage() *segmentcache.InFlight {
	table := &segmentcache.InFlight{IsProtected: t.isProtected}
	for _, number := range slices.Sorted(maps.Keys(t.positions)) {
		table.Positions = append(table.Positions, segmentcache.Progress{Stream: number, Position: t.positions[number]})
	}
	return table
}

func (g *Ground) loadInFlight() {
	g.inFlight = inFlightTable{positions: map[uint64]uint64{}, isProtected: true}
	for _, saved := range g.config.Store.GetOneWayProgress() {
		g.inFlight.positions[saved.Stream] = saved.Position
	}
}

// saveInFlight lets a later leader continue after an uplink-only pass.
func (g *Ground) saveInFlight() {
	var positions []custody.StreamPosition
	if g.inFlight.isProtected {
		for _, progress := range g.inFlight.buildMessage().Positions {
			positions = append(positions, custody.StreamPosition{Stream: progress.Stream, Position: progress.Position})
		}
	}
	if !slices.Equal(positions, g.config.Store.GetOneWayProgress()) {
		g.config.Store.SaveOneWayProgress(positions)
	}
}

// listDeparted returns what the station has transmitted at the end of its contact.
func (s *stager) listDeparted() *segmentcache.InFlight {
	table := &segmentcache.InFlight{IsProtected: s.isOneWay}
	unreportedBytes := uint64(s.contact.Rates.Send.CountBytes(segmentcache.StatusInterval + s.contact.RoundTrip/2)) // They followed the last status.
	if s.isOneWay && !s.contact.IsConnected {
		s.replaySchedule()
	}
	for _, number := range slices.Sorted(maps.Keys(s.outbox.cursors)) {
		switch c := s.outbox.cursors[number]; {
		case c.departed <= c.view.SendStart || c.view.Priority == fleet.PriorityExpedited: // For that, a round trip costs more than a repeat.
		case !s.isOneWay:
			table.Positions = append(table.Positions, segmentcache.Progress{Stream: number, Position: 2 + min(c.departed+unreportedBytes, c.next)})
		case c.view.SendEnd > custody.OpeningBytes: // No feedback would correct a guess.
			table.Positions = append(table.Positions, segmentcache.Progress{Stream: number, Position: 1 + c.departed})
		}
	}
	return table
}

// replaySchedule advances the cursors as a station without a backhaul has transmitted, if it has carried its planned volume since its last status.
func (s *stager) replaySchedule() {
	var turns schedule.Scheduler[*cursor]
	for _, number := range slices.Sorted(maps.Keys(s.outbox.cursors)) {
		c := s.outbox.cursors[number]
		turns.Update(&schedule.Item[*cursor]{Value: c}, c.getSpoolRank(), c.departed < c.next && !c.class.isLive)
	}
	for remainingBytes := s.unreportedBytes; remainingBytes > 0 && turns.Peek() != nil; {
		item := turns.Peek()
		c := item.Value
		byteCount := int(min(c.next-c.departed, uint64(min(s.outbox.segmentBytes, remainingBytes))))
		turns.Charge(item.GetRank(), byteCount)
		c.departed, remainingBytes = c.departed+uint64(byteCount), remainingBytes-byteCount
		turns.Update(item, c.getSpoolRank(), c.departed < c.next)
	}
}

// peekCursor returns the stream that starts the next segment, or nil. For an uplink-only contact, a stream continues
// beyond its bytes in flight, and returns to them while no stream has new ones.
func (s *stager) peekCursor() *cursor {
	table := &s.ground.inFlight
	for c := s.outbox.peekCursor(); c != nil; c = s.outbox.peekCursor() {
		end := min(max(table.positions[c.number], 1)-1, c.view.SendLimit, max(c.view.SendEnd, 1)-1)
		if !s.isOneWay || !table.isProtected || end <= c.next || c.needsOpening() || c.view.Priority == fleet.PriorityExpedited {
			return c
		}
		s.skipped = append(s.skipped, byteRange{c.number, c.next, end})
		c.skipBytes(end, end)
		s.outbox.rankCursor(c)
	}
	// Like the new bytes, the skipped ones may take LimitBytes.
	for len(s.skipped) > 0 && s.hasAllStreams && s.isSpoolListed && (s.repeatedBytes < s.status.LimitBytes || !s.isOneWay) {
		next := &s.skipped[0]
		c := s.outbox.cursors[next.number]
		if c == nil || c.next < next.end || max(next.start, c.view.SendStart) >= next.end {
			s.skipped = s.skipped[1:]
			continue
		}
		if len(c.lost) > 0 || c.class.isLive && !s.mayGoLive() {
			return nil
		}
		next.start = max(next.start, c.view.SendStart)
		repeated := byteRange{c.number, next.start, min(next.start+uint64(s.outbox.countBytesToBoundary(next.start)), next.end)}
		next.start, s.repeatedBytes = repeated.end, s.repeatedBytes+int(repeated.end-repeated.start)
		s.outbox.addLostBytes(c, repeated)
		return s.outbox.peekCursor()
	}
	return nil
}
