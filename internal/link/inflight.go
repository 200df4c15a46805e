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

// Each of the two kinds of segmentcache.Grant.RepeatBytes has 1/repeatShareDivisor of a pass.
const repeatShareDivisor = 64

// inFlightTable is segmentcache.InFlight, by stream. The zero value is empty.
type inFlightTable struct {
	positions   map[uint64]uint64
	isProtected bool
	// presumed has the part of each position that no station has reported. See presumption.go.
	presumed map[uint64]custody.PresumedRange
}

// clearInFlight also ends the presumptions, unless isProtected.
func (g *Ground) clearInFlight(isProtected bool) {
	g.inFlight = inFlightTable{positions: map[uint64]uint64{}, isProtected: isProtected, presumed: map[uint64]custody.PresumedRange{}}
	if isProtected {
		return
	}
	for _, d := range g.discards {
		d.presumed = nil
	}
}

// recordInFlight adds what the station of source has transmitted. The end of a two-way pass replaces everything, because that pass has shown the holes.
func (g *Ground) recordInFlight(source *stager, added *segmentcache.InFlight) {
	t := &g.inFlight
	if !t.isProtected || !added.IsProtected {
		g.clearInFlight(added.IsProtected)
	}
	changes := slices.DeleteFunc(slices.Clone(added.Positions), func(progress segmentcache.Progress) bool {
		return !readStream(g.config.Store, progress.Stream).HasOutput()
	})
	var resumed []segmentcache.Progress
	for index := range changes {
		change := &changes[index]
		if repeated := t.presumed[change.Stream]; change.Position >= repeated.End && change.Position < repeated.Resume {
			change.Position = repeated.Resume
			resumed = append(resumed, *change)
		}
		t.positions[change.Stream] = change.Position
	}
	for _, s := range g.stagers {
		if s != source {
			s.addInFlight(added.IsProtected, changes)
		} else if len(resumed) > 0 {
			s.addInFlight(true, resumed)
		}
	}
}

func (s *stager) addInFlight(isProtected bool, changes []segmentcache.Progress) {
	if s.isOutOfSync { // A new epoch has the whole table.
		return
	}
	if unsent := s.pending.InFlight; unsent == nil || !unsent.IsProtected || !isProtected {
		s.pending.InFlight = &segmentcache.InFlight{IsProtected: isProtected}
	}
	s.pending.InFlight.Positions = append(s.pending.InFlight.Positions, changes...)
}

func (t *inFlightTable) getProtectedPosition(number uint64) uint64 {
	if !t.isProtected {
		return 0
	}
	return t.positions[number]
}

func (t *inFlightTable) buildMessage() *segmentcache.InFlight {
	table := &segmentcache.InFlight{IsProtected: t.isProtected}
	for _, number := range slices.Sorted(maps.Keys(t.positions)) {
		table.Positions = append(table.Positions, segmentcache.Progress{Stream: number, Position: t.positions[number]})
	}
	return table
}

func (g *Ground) loadInFlight() {
	g.clearInFlight(true)
	for _, saved := range g.config.Store.GetOneWayProgress() {
		if g.inFlight.positions[saved.Stream] = saved.Position; saved.Presumed.End != 0 {
			g.inFlight.presumed[saved.Stream] = saved.Presumed
			g.requestAccount(saved.Stream, saved.Presumed)
		}
	}
}

// saveInFlight lets a later leader continue after an uplink-only pass. isCorrection also saves an unchanged table, whose time ends the estimator's presumption.
func (g *Ground) saveInFlight(isCorrection bool) {
	maps.DeleteFunc(g.inFlight.positions, func(number, _ uint64) bool { return !readStream(g.config.Store, number).HasOutput() })
	maps.DeleteFunc(g.inFlight.presumed, func(number uint64, _ custody.PresumedRange) bool {
		return !readStream(g.config.Store, number).HasOutput()
	})
	for _, d := range g.discards {
		for number := range d.presumed {
			if !readStream(g.config.Store, number).HasOutput() {
				delete(d.presumed, number)
			}
		}
	}
	var positions []custody.StreamPosition
	if g.inFlight.isProtected {
		for _, progress := range g.inFlight.buildMessage().Positions {
			positions = append(positions, custody.StreamPosition{Stream: progress.Stream, Position: progress.Position, Presumed: g.inFlight.presumed[progress.Stream]})
		}
	}
	if isCorrection || !slices.Equal(positions, g.config.Store.GetOneWayProgress()) {
		g.config.Store.SaveOneWayProgress(positions)
	}
}

// countRepeatBytes returns segmentcache.Grant.RepeatBytes.
func (s *stager) countRepeatBytes() int { return s.contact.PassBytes / repeatShareDivisor }

// listUnprotected returns what the station has transmitted at the end of a two-way pass.
func (s *stager) listUnprotected() *segmentcache.InFlight {
	table := &segmentcache.InFlight{}
	unreportedBytes := uint64(s.contact.Rates.Send.CountBytes(segmentcache.StatusInterval + s.contact.RoundTrip/2)) // They followed the last status.
	for _, number := range slices.Sorted(maps.Keys(s.outbox.cursors)) {
		// For an expedited stream, a round trip costs more than a repeat.
		if c := s.outbox.cursors[number]; c.departed > c.view.SendStart && c.view.Priority != fleet.PriorityExpedited {
			table.Positions = append(table.Positions, segmentcache.Progress{Stream: number, Position: 2 + min(c.departed+unreportedBytes, c.next)})
		}
	}
	return table
}

// listProtected returns what the station has transmitted at the end of its contact, if presumedBytes followed its last status.
func (s *stager) listProtected(presumedBytes int) *segmentcache.InFlight {
	table, earlier := &segmentcache.InFlight{IsProtected: true}, &s.ground.inFlight
	var cursors []*cursor
	for _, number := range slices.Sorted(maps.Keys(s.outbox.cursors)) {
		cursors = append(cursors, s.outbox.cursors[number])
	}
	s.replaySchedule(cursors, presumedBytes)
	for _, c := range cursors {
		if c.spooled.Departed > earlier.getProtectedPosition(c.number) {
			table.Positions = append(table.Positions, segmentcache.Progress{Stream: c.number, Position: c.spooled.Departed})
		}
	}
	return table
}

// replaySchedule advances the statuses of cursors by remainingBytes, in the station's order.
func (s *stager) replaySchedule(cursors []*cursor, remainingBytes int) {
	var turns schedule.Scheduler[*cursor]
	updateTurn := func(item *schedule.Item[*cursor]) {
		c := item.Value
		c.departed = max(c.spooled.Departed, 1) - 1
		turns.Update(item, c.getSpoolRank(), c.spooled.Departed < c.spooled.End && !c.class.isLive)
	}
	for _, c := range cursors {
		updateTurn(&schedule.Item[*cursor]{Value: c})
	}
	for item := turns.Peek(); item != nil; item = turns.Peek() {
		spooled := &item.Value.spooled
		if spooled.Departed == 0 {
			remainingBytes -= segmentOverheadBytes + openingCostBytes
		}
		if remainingBytes <= 0 {
			return
		}
		byteCount := int(min(spooled.End-spooled.Departed, uint64(min(s.outbox.segmentBytes, remainingBytes))))
		turns.Charge(item.GetRank(), byteCount)
		spooled.Departed, remainingBytes = spooled.Departed+uint64(byteCount), remainingBytes-byteCount
		updateTurn(item)
	}
}

// peekCursor returns the stream that starts the next segment, or nil. For an uplink-only contact, a stream continues
// beyond its bytes in flight, and returns to them while no stream has new ones.
func (s *stager) peekCursor() *cursor {
	for c := s.outbox.peekCursor(); c != nil; c = s.outbox.peekCursor() {
		end := min(max(s.ground.inFlight.getProtectedPosition(c.number), 1)-1, c.view.SendLimit, max(c.view.SendEnd, 1)-1)
		mayBeRepeatedEarly := c.view.SendEnd <= custody.OpeningBytes || c.view.Priority == fleet.PriorityExpedited && end <= c.view.SendStart+uint64(s.countRepeatBytes())
		if !s.isOneWay || end <= c.next || c.needsOpening() || mayBeRepeatedEarly {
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
