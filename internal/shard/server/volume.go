package server

import (
	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/estimator"
)

// A refusal for contact volume needs proof, so this file counts only the bytes that are certain to need the link.
// Admission promises no volume in return: later traffic and loss can make admitted bytes expire. See journal/admission-proof.md.

// sumCertainUsage returns each customer's saved bytes that must still cross the link, and the reservations of customer.
// The result is valid until the next call.
func (a *admitter) sumCertainUsage(customer fleet.CustomerID) map[fleet.CustomerID]*admission.Usage {
	for id, saved := range a.Queue.IterateUsage {
		if a.certainUsage[id] == nil {
			a.certainUsage[id] = &admission.Usage{}
		}
		sum := a.certainUsage[id]
		if *sum = (admission.Usage{}); id == customer {
			*sum = a.reserved[id]
		}
		for priority := fleet.PriorityBulk; priority <= fleet.PriorityExpedited; priority++ {
			if byteCount := saved.GetPending(priority); byteCount > 0 {
				sum.AddPending(priority, max(byteCount-a.estimates.CountUncertainBytes(custody.Class{Customer: id, Priority: priority}), 0))
			}
		}
	}
	return a.certainUsage
}

// countFreeVolume is as in queueSide, for the uplink.
func (a *admitter) countFreeVolume(spec *custody.Spec, smallBytes int64) (int64, bool) {
	now := a.host.config.Clock.Now()
	volume, isKnown := a.host.config.GetPlan().GetUplinkVolume(a.Spacecraft.Name, now, now.Add(spec.Lifetime))
	if !isKnown {
		return 0, false
	}
	usage := a.sumCertainUsage(spec.Customer)
	carriedBytes := admission.CountCarriedBytes(usage, spec.Customer, spec.Priority, int64(min(volume, estimator.MaxVolumeBytes)))
	return max(carriedBytes-usage[spec.Customer].GetPending(spec.Priority), min(carriedBytes, smallBytes)), true
}

// estimateVolumeRetry returns when the backlog has shrunk so far that an open's length fits within its lifetime, or 0.
func (a *admitter) estimateVolumeRetry(open *custody.Open) fleet.Time {
	spec, usage := &open.Spec, a.sumCertainUsage(open.Spec.Customer)
	linkBytes := admission.CountLinkBytes(usage, spec.Customer, spec.Priority, usage[spec.Customer].GetPending(spec.Priority)+int64(open.ExpectedBytes))
	return a.host.config.GetPlan().FindVolumeWindow(a.Spacecraft.Name, a.host.config.Clock.Now(), spec.Lifetime, uint64(linkBytes))
}

// fitsVolume reports whether the plan may carry byteCount bytes of stream at priority before their deadline, instead of its pending bytes.
func (a *admitter) fitsVolume(stream *custody.Stream, priority fleet.Priority, byteCount uint64) bool {
	deadline, customer := estimator.FindLastDeadline(stream), stream.Spec.Customer
	if byteCount == 0 || deadline == 0 {
		return true
	}
	volume, isKnown := a.host.config.GetPlan().GetUplinkVolume(a.Spacecraft.Name, a.host.config.Clock.Now(), deadline)
	usage := a.sumCertainUsage(customer)
	usage[customer].AddPending(stream.Spec.Priority, -min(int64(stream.Out.CountPendingBytes()), usage[customer].GetPending(stream.Spec.Priority)))
	ownBytes := int64(byteCount)
	if byteCount > admission.SmallStreamBytes {
		ownBytes += usage[customer].GetPending(priority)
	}
	return !isKnown || uint64(admission.CountLinkBytes(usage, customer, priority, ownBytes)) <= volume
}
