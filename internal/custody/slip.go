package custody

import "github.com/kovarra-orbital/passvpn/internal/fleet"

// The leader logs no slip for bytes that a cut-off station may have transmitted, and a short stream can arrive before its next estimate.
// This file reports such a slip once the spacecraft's tallies prove it.

// reportLateArrival follows a rise of Out.Durable from previousDurable, and precedes countUplinkBytes.
func (t *transaction) reportLateArrival(stream *Stream, previousDurable uint64) {
	passEnd, out := stream.EstimatedPassEnd, &stream.Out
	if passEnd == 0 || t.now <= passEnd || out.Durable == previousDurable || out.Cut != "" {
		return
	}
	// The estimate was only for the bytes that were saved before passEnd.
	var arrivedBytes uint64
	var savedAt fleet.Time
	for _, extent := range out.Extents {
		extentSavedAt := extent.Deadline.Add(-stream.Spec.Lifetime)
		if extent.Offset >= out.Durable || extentSavedAt >= passEnd {
			break
		}
		if extent.End > previousDurable {
			if arrivedBytes == 0 {
				savedAt = extentSavedAt
			}
			arrivedBytes = min(extent.End, out.Durable) - previousDurable
		}
	}
	if arrivedBytes > 0 && t.queue.passLog.needsLaterPass(stream.Spec.Customer, arrivedBytes, Interval{savedAt, passEnd}) {
		event := stream.BuildEvent(EventDelayed)
		event.EstimatedDelivery, stream.EstimatedPassEnd = t.now, 0
		t.addEvent(event)
	}
}

// needsLaterPass reports whether the passes that overlap interval cannot have carried byteCount uncounted bytes of customer, and a later one has some.
func (l *passLog) needsLaterPass(customer fleet.CustomerID, byteCount uint64, interval Interval) bool {
	var earlierBytes, laterBytes uint64
	for index := range l.Passes {
		pass := &l.Passes[index]
		uncountedBytes := pass.UntalliedBytes
		for _, balance := range pass.Balances {
			if balance.Customer == customer {
				uncountedBytes += balance.TalliedBytes - min(balance.CountedBytes, balance.TalliedBytes)
			}
		}
		end := pass.Contact.End
		if pass.IsEnded && len(pass.Outages) == 0 {
			end = min(end, pass.AccountedAt) // A plan may have cut the pass, which only a cut-off station continues.
		}
		if pass.Contact.Start >= interval.End {
			laterBytes += uncountedBytes
		} else if end > interval.Start {
			earlierBytes += uncountedBytes
		}
	}
	return earlierBytes < byteCount && laterBytes > 0
}

// FindLastUnheardEnd returns the latest end of the passes that CountUnheardBytes counts, or 0.
func (q *Queue) FindLastUnheardEnd() (end fleet.Time) {
	for index := range q.passLog.Passes {
		if pass := &q.passLog.Passes[index]; pass.IsEnded && pass.countUnheardBytes() > 0 {
			end = max(end, pass.Contact.End)
		}
	}
	return end
}
