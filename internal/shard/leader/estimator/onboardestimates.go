package estimator

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

// Onboard logs, on the ground, the pass of the streams that wait on board for their payload.
// A payload can read them in a gap, so it runs only once the spacecraft has had an EstimateInterval to report that.
type Onboard struct {
	*leader.Context
	timer      loop.Timer
	isUpdating bool
	// confirmedPassEnd is the end of the pass in which the previous update found the link confirmed, or 0.
	confirmedPassEnd fleet.Time
}

// NewOnboard returns an estimator that waits for ScheduleUpdate.
func NewOnboard(context *leader.Context) *Onboard {
	e := &Onboard{Context: context}
	e.timer = e.Loop.NewTimer(e.updateEstimates)
	return e
}

// ScheduleUpdate follows a change of the spacecraft's routes.
func (e *Onboard) ScheduleUpdate() {
	if routes := e.GetRoutes(); routes != nil && len(routes.ListLocks(e.Spacecraft.ID)) > 0 {
		loop.ArmTimer(e.timer, estimate.EstimateInterval)
	}
}

func (e *Onboard) updateEstimates() {
	e.ScheduleUpdate()
	now, previousPassEnd := e.GetTime(), e.confirmedPassEnd
	arrival, passEnd := e.GetPlan().EstimateDelivery(e.Spacecraft.Name, now, 0)
	if arrival > now || !e.GetRoutes().IsLinkConfirmed(e.Spacecraft.ID) {
		passEnd = 0
	}
	if e.confirmedPassEnd = passEnd; passEnd == 0 || passEnd != previousPassEnd || e.isUpdating || e.Queue.CountStreams() == e.Queue.CountPendingStreams() {
		return
	}
	e.isUpdating = true
	e.Maintenance.AddJob(func(view *statemachine.View) func() {
		var changed []custody.Estimate
		isBlocked := map[uint64]bool{} // Estimator has those.
		for _, blocked := range view.ListBlockedStreams() {
			isBlocked[blocked.Number] = true
		}
		for stream := range view.IterateStreams() {
			if savedAt := stream.GetOnboardWaitStart(); savedAt != 0 && !isBlocked[stream.ID.Number] && now.Sub(savedAt) > custody.MaxLiveDelay && stream.EstimatedPassEnd != passEnd {
				changed = append(changed, custody.Estimate{Number: stream.ID.Number, Arrival: arrival, PassEnd: passEnd, IsOnBoard: true})
			}
		}
		return func() { logEstimates(e.Context, changed, &e.isUpdating) }
	})
}
