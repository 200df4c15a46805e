package statemachine

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// maxReportDelay is how long after LOS a station may still forward a report.
const maxReportDelay = 2 * time.Second

// reportLateArrival follows a rise of Out.Durable from previousDurable. If that is confirmed only after the estimated pass,
// it adds the event that the leader's next estimate would have caused.
func (t *transaction) reportLateArrival(stream *custody.Stream, previousDurable uint64) {
	passEnd, out := stream.EstimatedPassEnd, &stream.Out
	if passEnd == 0 || t.now <= passEnd.Add(maxReportDelay) || out.Durable == previousDurable || out.Cut != "" {
		return
	}
	// The estimate was only for the bytes that were saved before passEnd.
	if extents := out.FindExtents(previousDurable); len(extents) > 0 && extents[0].Deadline.Add(-stream.Spec.Lifetime) < passEnd {
		event := stream.BuildEvent(custody.EventDelayed)
		event.EstimatedDelivery, stream.EstimatedPassEnd = t.now, 0
		t.addEvent(event)
	}
}
