package link

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
)

// This file empties the spools that have no stager, as after a contact was postponed. No revocation would reach them.

// discard is an empty grant that the station has yet to confirm.
type discard struct {
	contact fleet.ContactID
	station string
	epoch   uint64
	dueAt   time.Duration
}

// startDiscard accepts the empty station of a contact that is not planned.
func (g *Ground) startDiscard(contact fleet.ContactID, station string) {
	if station != "" && !slices.ContainsFunc(g.discards, func(d *discard) bool { return d.contact == contact && d.station == station }) {
		*g.config.LastOrder++
		g.discards = append(g.discards, &discard{contact: contact, station: station, epoch: *g.config.LastOrder})
	}
}

func (g *Ground) receiveDiscardStatus(status *segmentcache.Status) {
	if status.Epoch == 0 {
		g.startDiscard(status.Contact, g.config.FindStation(status.Contact))
	}
	g.discards = slices.DeleteFunc(g.discards, func(d *discard) bool {
		return d.contact == status.Contact && status.Fence == g.config.Fence && status.Epoch == d.epoch && status.UpdateCount > 0
	})
}

// sendDiscards returns when to call it again. A contact that has left the plan gets one, since its station discards the spool by itself.
func (g *Ground) sendDiscards(now time.Duration) time.Duration {
	deadline := airtime.Never
	g.discards = slices.DeleteFunc(g.discards, func(d *discard) bool {
		if slices.ContainsFunc(g.stagers, func(s *stager) bool { return s.contact.ID == d.contact && s.contact.Station == d.station }) {
			return true
		}
		if now >= d.dueAt {
			d.dueAt = now + idleUpdateInterval
			g.config.SendUpdate(d.station, &segmentcache.Update{Contact: d.contact, Fence: g.config.Fence, Epoch: d.epoch, Grant: &segmentcache.Grant{}})
		}
		deadline = min(deadline, d.dueAt)
		return g.config.FindStation(d.contact) != d.station
	})
	return deadline
}

func (g *Ground) listDiscardedSpools(number uint64) (spools []custody.SpoolInfo) {
	for _, d := range g.discards {
		if g.isCutAfterRelease(number) {
			spools = append(spools, custody.SpoolInfo{Contact: d.contact, Station: d.station, IsRecalling: true})
		}
	}
	return spools
}
