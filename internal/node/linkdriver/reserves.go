package linkdriver

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/airtime"
)

// This file gives the stations that have a recorder the permits of their coming contacts, so that they record through an outage of their backhaul.

const (
	reserveLead     = 24 * time.Hour
	reserveInterval = time.Second
	// maxReserveCount bounds the permits that one turn seals.
	maxReserveCount = 16
)

// reserve identifies a permit that a station has been sent.
type reserve struct {
	contact    fleet.ContactID
	station    string
	start, end fleet.Time
	keyTag     uint64
	// generation is that of the station's session.
	generation uint64
}

type reserves struct {
	sent  map[reserve]bool
	dueAt time.Duration
}

// sendReserves returns when to call it again. It also runs at least every maxIdleInterval.
func (l *groundLink) sendReserves(now time.Duration) (deadline time.Duration) {
	registry := l.config.Control.GetRegistry()
	if len(registry.Recorders) == 0 {
		return airtime.Never
	} else if now < l.reserves.dueAt {
		return l.reserves.dueAt
	}
	clusterNow, keyTag, previous, sealedCount := l.config.Clock.Now(), l.GetKeyTag(), l.reserves.sent, 0
	l.reserves, deadline = reserves{sent: map[reserve]bool{}, dueAt: now + reserveInterval}, airtime.Never
	for _, contact := range l.config.Control.GetPlan().ListSpacecraftContacts(l.spacecraft.Name, clusterNow, clusterNow.Add(reserveLead)) {
		isTwoWay := slices.ContainsFunc(contact.Rates, func(rate fleet.RatePeriod) bool { return rate.UplinkBPS > 0 && rate.DownlinkBPS > 0 })
		if keyTag == 0 || !isTwoWay || contact.Start <= clusterNow || registry.GetStationRecorder(contact.Station) == nil {
			continue
		}
		next := reserve{contact.ID, contact.Station, contact.Start, contact.End, keyTag, l.config.Backhaul.GetSessionGeneration(contact.Station)}
		switch {
		case previous[next]:
			l.reserves.sent[next] = true
		case !l.config.Backhaul.IsStationReachable(contact.Station):
		case sealedCount == maxReserveCount:
			deadline = l.reserves.dueAt
		default:
			sealedCount++
			update, err := l.SealReserve(contact)
			l.reserves.sent[next] = err == nil && l.config.Backhaul.SendReserve(contact.Station, update)
		}
	}
	return deadline
}
