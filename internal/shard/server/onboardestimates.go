package server

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
)

// onboardEstimator logs, on the ground, the pass of the streams that wait on board for their payload.
// A payload can read them in a gap, so it runs only once the spacecraft has had an EstimateInterval to report that.
type onboardEstimator struct {
	*queueContext
	timer      loop.Timer
	isUpdating bool
	// confirmedPassEnd is the end of the pass in which the previous update found the link confirmed, or 0.
	confirmedPassEnd fleet.Time
}

func newOnboardEstimator(context *queueContext) *onboardEstimator {
	e := &onboardEstimator{queueContext: context}
	e.timer = e.loop.NewTimer(e.updateEstimates)
	return e
}

func (e *onboardEstimator) scheduleUpdate() {
	if routes := e.host.config.Routes; routes != nil && len(routes.ListLocks(e.spacecraft.ID)) > 0 {
		loop.ArmTimer(e.timer, estimate.EstimateInterval)
	}
}

func (e *onboardEstimator) updateEstimates() {
	e.scheduleUpdate()
	config, previousPassEnd := &e.host.config, e.confirmedPassEnd
	now := config.Clock.Now()
	arrival, passEnd := config.GetPlan().EstimateDelivery(e.spacecraft.Name, now, 0)
	if arrival > now || !config.Routes.IsLinkConfirmed(e.spacecraft.ID) {
		passEnd = 0
	}
	if e.confirmedPassEnd = passEnd; passEnd == 0 || passEnd != previousPassEnd || e.isUpdating || e.queue.CountStreams() == e.queue.CountPendingStreams() {
		return
	}
	e.isUpdating = true
	e.maintenance.addJob(func(view *custody.View) func() {
		var changed []custody.Estimate
		for stream := range view.IterateStreams() {
			if savedAt := stream.GetOnboardWaitStart(); savedAt != 0 && now.Sub(savedAt) > custody.MaxLiveDelay && stream.EstimatedPassEnd != passEnd {
				changed = append(changed, custody.Estimate{Number: stream.ID.Number, Arrival: arrival, PassEnd: passEnd, IsOnBoard: true})
			}
		}
		return func() { e.logEstimates(changed) }
	})
}

func (e *onboardEstimator) logEstimates(estimates []custody.Estimate) {
	if e.isUpdating = len(estimates) > 0; e.isUpdating {
		count := min(len(estimates), loop.SliceLength)
		e.proposeCommand(0, custody.Command{Operation: &custody.SetEstimates{Estimates: estimates[:count]}}, nil, func(*custody.Result) { e.logEstimates(estimates[count:]) })
	}
}
