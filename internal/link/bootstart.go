package link

import (
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// In an uplink-only pass, the lock of a spacecraft that has just restarted looks like any other. Without a counter,
// a stream that is released before the next handshake's bound on that start fails. See journal/bugs/eighth-3.md.

const (
	// maxRadioDelay is allowed for the handshake's response, in addition to the backhaul's round trip.
	maxRadioDelay = time.Second
	// Streams wait for at most 1/maxHoldPassDivisor of the remaining pass, which still carries its planned volume.
	maxHoldPassDivisor = 25
	// Parity and hellos multiply the airtime of a slow one-way hop by up to maxOneWayAirtimeFactor.
	maxOneWayAirtimeFactor = 2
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

// findUrgentCustomers returns the customers with a stream that could expire if it waited until bootStartBound.
func (s *stager) findUrgentCustomers() map[fleet.CustomerID]bool {
	if s.isRestartSuspected {
		return nil
	}
	transmissionTime := s.contact.Rates.Send.ComputeTime(int(min(maxOneWayAirtimeFactor*s.countBacklogBytes(), 1<<30)))
	arrival := min(s.bootStartBound.Add(liveHorizon+s.contact.RoundTrip+transmissionTime+maxRadioDelay), s.contact.End)
	now, customers := s.ground.config.Clock.Now(), map[fleet.CustomerID]bool{}
	for _, c := range s.outbox.cursors {
		if deadline := getUplinkDeadline(c.view); deadline > now && deadline <= arrival {
			customers[c.view.Customer] = true
		}
	}
	return customers
}

// countBacklogBytes returns the airtime in bytes of all that the spacecraft has not confirmed.
func (s *stager) countBacklogBytes() (byteCount uint64) {
	for _, c := range s.outbox.cursors {
		byteCount += openingCostBytes + c.view.SendEnd - c.view.SendStart
	}
	return byteCount
}

// getUplinkDeadline returns when a stream's oldest bytes or its opening expire, or 0 if view does not say.
func getUplinkDeadline(view *custody.LinkStream) fleet.Time {
	reported := cmp.Or(view.Report.OldestMark.Deadline, view.Report.LastDeadline)
	if reported == 0 && view.Report.Spec != nil {
		reported = view.Report.Spec.ConnectDeadline
	}
	if view.StageableUntil != 0 || reported == 0 {
		return view.StageableUntil
	}
	return reported.Add(-view.DeadlineReduction)
}
