// Package estimate computes when the planned contacts will have carried queued bytes. Its values are immutable.
package estimate

import (
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// Forecast has the contacts of one spacecraft that are expected to carry traffic. It is immutable.
type Forecast struct {
	Plan       *plan.Plan
	Spacecraft string
	Now        fleet.Time
	// Stations that are cut off are expected to deliver AutonomousBytes from their spools. Of those,
	// UnreportedBytes were in passes that have ended, and the rest are in the contacts of AutonomousPlan from AutonomousStart on.
	AutonomousBytes, UnreportedBytes uint64
	AutonomousPlan                   *plan.Plan
	AutonomousStart                  fleet.Time
	// IsLowerBound omits the time that the report of a delivery needs before LOS.
	IsLowerBound bool
}

// EstimateDelivery returns when the contacts have carried and confirmed byteCount more uplink bytes, or zeros.
func (f Forecast) EstimateDelivery(byteCount uint64) (arrival, passEnd fleet.Time) {
	if f.IsLowerBound {
		return f.Plan.EstimateDelivery(f.Spacecraft, f.Now, max(byteCount, 1))
	}
	return f.Plan.EstimateOutcome(f.Spacecraft, f.Now, max(byteCount, 1))
}

// EstimateQueued is estimateDelivery for the first byteCount bytes of the queue, of which unreleasedBytes are in no spool.
func (f Forecast) EstimateQueued(byteCount, unreleasedBytes uint64) (arrival, passEnd fleet.Time) {
	if unreleasedBytes > 0 || byteCount > f.AutonomousBytes || byteCount <= f.UnreportedBytes {
		return f.EstimateDelivery(max(byteCount-min(byteCount, f.AutonomousBytes), min(byteCount, unreleasedBytes)))
	}
	arrival, passEnd = f.AutonomousPlan.EstimateDelivery(f.Spacecraft, f.AutonomousStart, byteCount-f.UnreportedBytes)
	if arrival != 0 {
		arrival = max(arrival, f.Now)
	}
	return arrival, passEnd
}
