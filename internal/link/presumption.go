package link

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file accounts for the pass of a silent station, which may be cut off or dead. After an uplink-only one, the next uplink-only pass
// continues beyond its planned bytes, and the one after that repeats them. So either case costs one pass.

// A station answers each update, so it has no backhaul after statusTimeout without a status.
const statusTimeout = 2 * idleUpdateInterval

// presumedPositions has, by stream, how a presumption about one contact has changed the table.
type presumedPositions map[uint64]struct{ before, after uint64 }

func (s *stager) isHeard(now time.Duration) bool {
	return s.contact.IsConnected && now < s.statusAt+statusTimeout
}

// countUnreportedBytes returns the planned volume since the last status of a station without a backhaul, and 0 for another station.
func (s *stager) countUnreportedBytes(now time.Duration) int {
	if s.isHeard(now) {
		return 0
	}
	return s.unreportedBytes
}

// requestDelivered asks the silent station of a two-way pass what the spacecraft has confirmed to it. Nothing is presumed meanwhile.
func (g *Ground) requestDelivered(ended *stager) {
	unchanged := presumedPositions{}
	for number := range ended.outbox.cursors {
		position := g.inFlight.getProtectedPosition(number)
		unchanged[number] = struct{ before, after uint64 }{position, position}
	}
	g.ensureDiscard(custody.Spool{Contact: ended.contact.ID, Station: ended.contact.Station}).presumed = unchanged
}

// recordProtected adds the result of listProtected, and asks the station for the truth if that has a presumption.
func (g *Ground) recordProtected(ended *stager, presumedBytes int) {
	added, presumed := ended.listProtected(presumedBytes), presumedPositions{}
	if presumedBytes <= 0 {
		added = ended.removeLatePositions(added)
	}
	for _, progress := range added.Positions {
		presumed[progress.Stream] = struct{ before, after uint64 }{g.inFlight.getProtectedPosition(progress.Stream), progress.Position}
	}
	if g.recordInFlight(ended, added); presumedBytes <= 0 {
		return
	}
	g.ensureDiscard(custody.Spool{Contact: ended.contact.ID, Station: ended.contact.Station}).presumed = presumed
	for number, change := range presumed {
		merged, exists := g.inFlight.presumed[number]
		if !exists || merged.Resume != 0 || change.before < merged.Start {
			merged = custody.PresumedRange{Start: change.before, Contact: ended.contact.ID, Station: ended.contact.Station}
		}
		merged.End = change.after
		g.inFlight.presumed[number] = merged
	}
}

// requestAccount asks again for the account that an earlier leader was awaiting.
func (g *Ground) requestAccount(number uint64, presumed custody.PresumedRange) {
	d := g.ensureDiscard(custody.Spool{Contact: presumed.Contact, Station: presumed.Station})
	if d.presumed == nil {
		d.presumed = presumedPositions{}
	}
	d.presumed[number] = struct{ before, after uint64 }{presumed.Start, presumed.End}
}

// removeLatePositions removes the positions that precede the repeat of a stream which was retracted in this pass, and resumes after them.
// A station reports a piece only after its parity, so they can follow the retraction, which they must not undo.
func (s *stager) removeLatePositions(reported *segmentcache.InFlight) *segmentcache.InFlight {
	if len(s.retracted) == 0 {
		return reported
	}
	presumed := s.ground.inFlight.presumed
	return &segmentcache.InFlight{IsProtected: true, Positions: slices.DeleteFunc(slices.Clone(reported.Positions), func(progress segmentcache.Progress) bool {
		repeated := presumed[progress.Stream]
		if !s.retracted[progress.Stream] || repeated.Resume == 0 || progress.Position <= repeated.Resume {
			delete(s.retracted, progress.Stream)
			return false
		}
		repeated.Resume = progress.Position
		presumed[progress.Stream] = repeated
		return true
	})}
}

// retractPresumed has the stream's presumed range repeated, and returns the position at which that continues.
func (t *inFlightTable) retractPresumed(number uint64) uint64 {
	presumed, position := t.presumed[number], t.positions[number]
	if presumed.Resume != 0 {
		return position
	}
	presumed.Resume = max(position, presumed.End)
	t.presumed[number] = presumed
	return min(position, presumed.Start)
}

// repeatPresumed follows an uplink-only pass that has continued beyond the presumed ranges.
func (g *Ground) repeatPresumed() {
	corrected := map[uint64]uint64{}
	for number, presumed := range g.inFlight.presumed {
		if presumed.Resume == 0 {
			corrected[number] = g.inFlight.retractPresumed(number)
		}
	}
	if len(corrected) > 0 {
		g.correctInFlight(corrected)
	}
}

// replacePresumed takes the station's own positions. What it was presumed to transmit beyond them is repeated, also if a later pass has continued.
func (g *Ground) replacePresumed(presumed presumedPositions, account []segmentcache.Progress) {
	t, actual, corrected := &g.inFlight, map[uint64]uint64{}, map[uint64]uint64{}
	for number := range presumed {
		actual[number] = 0
	}
	for _, progress := range account {
		actual[progress.Stream] = progress.Position
	}
	for number, reached := range actual {
		position := t.getProtectedPosition(number)
		change, isListed := presumed[number]
		if !isListed {
			change.before, change.after = position, position
		}
		switch remaining, exists := t.presumed[number]; {
		case !exists:
		case change.before > remaining.Start: // The range starts in the pass of another silent station, and its repeat must not skip that part.
			if reached >= change.after && change.after == remaining.End && change.before < change.after {
				remaining.End = change.before
				t.presumed[number] = remaining
			}
			if remaining.Resume != 0 {
				continue
			}
		case reached >= remaining.End && remaining.Resume == 0:
			delete(t.presumed, number)
		default:
			remaining.Start = max(remaining.Start, reached)
			if t.presumed[number] = remaining; reached < change.after && change.before != change.after {
				position = t.retractPresumed(number)
			}
		}
		if position = max(position, reached); position != t.getProtectedPosition(number) {
			corrected[number] = position
		}
	}
	g.correctInFlight(corrected)
}

// correctInFlight sets positions of the table, which may fall.
func (g *Ground) correctInFlight(positions map[uint64]uint64) {
	for _, s := range g.stagers {
		for number, position := range positions {
			if s.isOneWay && s.contact.Start <= g.config.Clock.Now() && position < g.inFlight.getProtectedPosition(number) {
				s.retracted[number] = true
			}
		}
	}
	g.recordInFlight(nil, (&inFlightTable{positions: positions, isProtected: true}).buildMessage())
	g.saveInFlight(true)
	for _, s := range g.stagers {
		for number, position := range positions {
			if c := s.outbox.cursors[number]; c != nil { // Its last status counted the skipped bytes as departed.
				c.spooled.Departed = min(c.spooled.Departed, position)
			}
		}
		// A spool lacks the bytes that its stager has skipped.
		s.skipped = slices.DeleteFunc(s.skipped, func(skipped byteRange) bool {
			c, position := s.outbox.cursors[skipped.number], g.inFlight.positions[skipped.number]
			if c == nil || position > skipped.end {
				return false
			}
			s.restageStream(c)
			return true
		})
	}
}
