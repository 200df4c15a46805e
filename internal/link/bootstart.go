package link

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// In an uplink-only pass, the lock of a spacecraft that has just restarted looks like any other. Without a counter,
// a stream that is released before the next handshake's bound on that start fails. See journal/bugs/eighth-3.md.

const (
	// maxRadioDelay is allowed for the handshake's response, in addition to the backhaul's round trip.
	maxRadioDelay = time.Second
	// Streams wait for at most 1/maxHoldPassDivisor of the remaining pass, which still carries its planned volume.
	maxHoldPassDivisor = 25
)

// computeBootStartBound returns the StartedBefore that the next two-way pass would give to a boot that began now, or 0 if no stream needs to wait for that.
func (g *Ground) computeBootStartBound(contact *Contact) fleet.Time {
	if contact.Rates.Receive > 0 || contact.EstimateTwoWayDelivery == nil {
		return 0
	}
	now := g.config.Clock.Now()
	uptime := max(contact.EstimateTwoWayDelivery(1).Sub(now), 0)
	return now.Add(min(maxRadioDelay+contact.RoundTrip+uptime/uptimeDriftDivisor, contact.End.Sub(now)/maxHoldPassDivisor))
}

// mayPrecedeBootStart reports whether the next handshake may be unable to prove that a release now followed a restart.
func (s *stager) mayPrecedeBootStart() bool {
	return s.isRestartSuspected || s.isUnanswerable && !s.ground.peer.HasCounter && s.ground.config.Clock.Now() < s.bootStartBound
}
