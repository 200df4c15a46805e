package link

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file empties the spools that have no stager, as after a contact was postponed or removed. No revocation would reach them.
// A station without a backhaul follows its last plan, so only its own answer or the end of its permit settles a spool.

// spoolSampleInterval limits how often the size of a spool is logged.
const spoolSampleInterval = 5 * time.Second

// discard is an empty grant that the station has yet to confirm. Its End is 0 if only the station has told of the spool.
type discard struct {
	custody.Spool
	// presumed, unless nil, is what the table has of this contact without the station's word.
	presumed presumedPositions
	epoch    uint64
	dueAt    time.Duration
}

func (g *Ground) ensureDiscard(spool custody.Spool) *discard {
	for _, d := range g.discards {
		if d.Contact == spool.Contact && d.Station == spool.Station {
			d.End, d.Bytes = max(d.End, spool.End), max(d.Bytes, spool.Bytes)
			return d
		}
	}
	*g.config.LastOrder++
	g.discards = append(g.discards, &discard{Spool: spool, epoch: *g.config.LastOrder})
	return g.discards[len(g.discards)-1]
}

func (g *Ground) receiveDiscardStatus(station string, status *segmentcache.Status) {
	if status.Epoch == 0 && g.config.FindStation(status.Contact) == station {
		g.ensureDiscard(custody.Spool{Contact: status.Contact, Station: station})
	}
	index := slices.IndexFunc(g.discards, func(d *discard) bool {
		return d.Contact == status.Contact && d.Station == station && status.Fence == g.config.Fence && status.Epoch == d.epoch && status.UpdateCount > 0
	})
	if index < 0 {
		return
	}
	presumed := g.discards[index].presumed
	if g.discards = slices.Delete(g.discards, index, index+1); presumed != nil && status.IsEnded && status.InFlight != nil {
		g.replacePresumed(presumed, status.InFlight.Positions)
	}
}

// sendDiscards returns when to call it again.
func (g *Ground) sendDiscards(now time.Duration) time.Duration {
	deadline := airtime.Never
	g.discards = slices.DeleteFunc(g.discards, func(d *discard) bool {
		if index := slices.IndexFunc(g.stagers, func(s *stager) bool { return s.contact.ID == d.Contact && s.contact.Station == d.Station }); index >= 0 {
			s := g.stagers[index]
			s.spoolEnd, s.savedBytes = max(s.spoolEnd, d.End), max(s.savedBytes, d.Bytes)
			return true
		}
		if now >= d.dueAt {
			d.dueAt = now + idleUpdateInterval
			g.config.SendUpdate(d.Station, &segmentcache.Update{Spacecraft: g.config.Spacecraft, Contact: d.Contact, Fence: g.config.Fence, Epoch: d.epoch, Grant: &segmentcache.Grant{}})
		}
		deadline = min(deadline, d.dueAt)
		return len(d.presumed) == 0 && !g.mayTransmit(d)
	})
	return deadline
}

func (g *Ground) mayTransmit(d *discard) bool {
	return g.config.Clock.Now() < d.End.Add(permitGrace) && d.End != 0 || g.config.FindStation(d.Contact) == d.Station
}

func (s *stager) getSpool() custody.Spool {
	return custody.Spool{Contact: s.contact.ID, Station: s.contact.Station, End: s.spoolEnd, Bytes: s.savedBytes}
}

// loadSpools makes a discard of each spool of an earlier leader. A stager for its contact replaces that.
func (g *Ground) loadSpools() {
	g.savedSpools = g.config.Store.GetSpools()
	for _, spool := range g.savedSpools {
		g.ensureDiscard(spool)
	}
}

// saveSpools must precede the releases for a new spool.
func (g *Ground) saveSpools(now time.Duration) {
	spools := make([]custody.Spool, 0, 8)
	for _, s := range g.stagers {
		if now >= s.nextSampleAt {
			if byteCount := s.countSpooledBytes(); byteCount != s.savedBytes {
				s.savedBytes, s.nextSampleAt = byteCount, now+spoolSampleInterval
			}
		}
		spools = append(spools, s.getSpool())
	}
	for _, d := range g.discards {
		if d.End != 0 {
			spools = append(spools, d.Spool)
		}
	}
	if len(spools) != len(g.savedSpools) || slices.ContainsFunc(spools, func(spool custody.Spool) bool { return !slices.Contains(g.savedSpools, spool) }) {
		g.savedSpools = slices.Clone(spools)
		g.config.Store.SaveSpools(g.savedSpools)
	}
}

// listDiscardedSpools is ListSpools for the discards.
func (g *Ground) listDiscardedSpools(number uint64) (spools []custody.SpoolInfo) {
	for _, d := range g.discards {
		switch info := (custody.SpoolInfo{Contact: d.Contact, Station: d.Station, End: d.End, IsRecalling: true}); {
		case !g.mayTransmit(d):
		case number == 0:
			info.Bytes = uint64(d.Bytes)
			spools = append(spools, info)
		case g.isCutAfterRelease(number):
			spools = append(spools, info)
		}
	}
	return spools
}
