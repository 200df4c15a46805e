package server

import (
	"cmp"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/estimator"
)

const defaultRetryDelay = 10 * time.Minute

// admitter decides how much new traffic a queue takes, and records the refusals.
type admitter struct {
	*queueContext
	estimates *estimator.Estimator

	// creditedBytes sums the credit that writers have not used.
	creditedBytes idmap.Map[fleet.CustomerID, int64]
	// reserved sums the reservations, including those of the streams and datagrams whose command is in flight.
	reserved map[fleet.CustomerID]admission.Usage
	// certainUsage is the buffer of sumCertainUsage.
	certainUsage map[fleet.CustomerID]*admission.Usage
	inherited    inheritedCredit
}

func newAdmitter(context *queueContext, estimates *estimator.Estimator) *admitter {
	return &admitter{queueContext: context, estimates: estimates, reserved: map[fleet.CustomerID]admission.Usage{}, certainUsage: map[fleet.CustomerID]*admission.Usage{}}
}

func (a *admitter) getCreditedBytes(customer fleet.CustomerID) *int64 {
	if a.creditedBytes.Get(customer) == nil {
		a.creditedBytes.Set(customer, new(int64))
	}
	return a.creditedBytes.Get(customer)
}

func (h *Host) getQuota(customer fleet.CustomerID) fleet.Quota {
	if record := h.config.GetRegistry().GetCustomer(customer); record != nil {
		return record.Quota.ApplyDefaults()
	}
	return fleet.Quota{}.ApplyDefaults()
}

// countAdmissibleBytes returns how many bytes may follow offset in a stream or
// datagram described by spec, and the refusal reason for any more.
func (a *admitter) countAdmissibleBytes(spec *custody.Spec, offset uint64) (int64, string) {
	smallBytes := countSmallBytes(offset)
	freeBytes, reason := a.countFreeQueueBytes(spec, smallBytes, a.countUsedBytes), shard.ReasonQueueFull
	if diskBytes := max(a.shard.countUnpromisedDiskBytes(spec.Customer), min(a.countFreeDiskBytes(), smallBytes)); diskBytes < freeBytes {
		if freeBytes, reason = diskBytes, shard.ReasonDiskFull; spec.Customer == fleet.OperatorCustomer {
			freeBytes = max(freeBytes, smallBytes) // An update's receipt may use the log's reserve.
		}
	}
	if spec.IsToInbox() {
		usedBytes := a.countUsedBytes(spec.Customer)
		freeBytes = max(admission.LimitInboxUsage(freeBytes+usedBytes, spec.Priority)-usedBytes, min(freeBytes, smallBytes))
	}
	if volumeBytes, isKnown := a.side.countFreeVolume(spec, smallBytes); isKnown && volumeBytes < freeBytes {
		freeBytes, reason = volumeBytes, shard.ReasonContactVolume
	}
	return freeBytes, reason
}

// countSmallBytes returns how many bytes after offset still count as those of a small stream.
func countSmallBytes(offset uint64) int64 {
	return smallCreditBytes - int64(min(offset, smallCreditBytes))
}

// GetFreeBytes returns the disk space that new bodies of the shard may use.
func (r *replica) GetFreeBytes() int64 {
	return int64(min(r.host.config.GetShardFreeBytes(r.id), 1<<62))
}

func (a *admitter) countFreeDiskBytes() int64 {
	return max(a.shard.GetFreeBytes()-a.host.totals.ReservedBytes.Load(), 0)
}

// countUnpromisedDiskBytes returns the disk space that the customer may add to its credit and reservations.
func (r *replica) countUnpromisedDiskBytes(customer fleet.CustomerID) int64 {
	totals := r.host.totals
	promisedBytes, own := totals.ReservedBytes.Load()+totals.UncreditedBytes.Load(), totals.GetCustomerTotals(customer)
	return totals.DescribeDisk(r.host.config.GetRegistry(), r.GetFreeBytes(), promisedBytes).CountFreeBytes(own.HeldBytes.Load() + own.PromisedBytes.Load())
}

// countUsedBytes returns the bytes that a customer holds, has credit for, or has reserved.
func (a *admitter) countUsedBytes(customer fleet.CustomerID) int64 {
	return a.Queue.GetCustomerUsage(customer).OutboundBytes + *a.getCreditedBytes(customer) + a.reserved[customer].OutboundBytes
}

// countFreeQueueBytes applies the queue's limit and the customer's quota. Up to smallBytes of normal priority may use the reserve.
func (a *admitter) countFreeQueueBytes(spec *custody.Spec, smallBytes int64, countUsedBytes func(fleet.CustomerID) int64) int64 {
	if spec.Customer == fleet.OperatorCustomer {
		return max(fleet.UpdateQueueBytes-countUsedBytes(spec.Customer), 0)
	}
	sizes := admission.Queue{LimitBytes: a.side.getLimitBytes(), UsedBytes: map[fleet.CustomerID]int64{}}
	for _, payload := range a.host.config.GetRegistry().ListSpacecraftPayloads(a.Spacecraft.ID) {
		sizes.UsedBytes[payload.Customer] = countUsedBytes(payload.Customer)
	}
	freeBytes := sizes.CountFreeBytes(spec.Customer, spec.Priority == fleet.PriorityExpedited)
	if spec.Priority == fleet.PriorityNormal {
		freeBytes = max(freeBytes, min(smallBytes, sizes.CountFreeBytes(spec.Customer, true)))
	}
	if quotaBytes := a.host.getQuota(spec.Customer).QueueBytes; quotaBytes > 0 {
		freeBytes = min(freeBytes, max(int64(min(quotaBytes, 1<<62))-sizes.UsedBytes[spec.Customer], 0))
	}
	return freeBytes
}

// findEventQuotaEnd returns when a customer's count of events next falls, or 0 if it is below its quota.
func (a *admitter) findEventQuotaEnd(customer fleet.CustomerID) fleet.Time {
	count, decreasesAt := a.shard.machine.CountEvents(a.Spacecraft.ID, customer, a.host.config.Clock.Now())
	if count < uint64(a.host.getQuota(customer).EventCount) {
		return 0
	}
	return decreasesAt
}

// buildRefusal estimates when more bytes are admitted.
func (a *admitter) buildRefusal(customer fleet.CustomerID, reason string) *shard.RefusalError {
	if reason == shard.ReasonEventQuota {
		return &shard.RefusalError{Reason: reason, RetryAt: a.findEventQuotaEnd(customer)}
	}
	now := a.host.config.Clock.Now()
	if reason == shard.ReasonStreamLimit && a.Queue.GetCustomerUsage(customer).SumPending() == 0 { // No pass ends those streams.
		return &shard.RefusalError{Reason: reason, RetryAt: now.Add(defaultRetryDelay)}
	}
	retryAt := a.estimates.EstimateUplink(guaranteedWindowBytes)
	return &shard.RefusalError{Reason: reason, RetryAt: max(cmp.Or(retryAt, now.Add(defaultRetryDelay)), now.Add(leader.MinRetryDelay))}
}

// buildOpenRefusal gives no retry time to a length that even an empty queue would refuse, at any time of the plan.
func (a *admitter) buildOpenRefusal(open *custody.Open, reason string) *shard.RefusalError {
	refusal := a.buildRefusal(open.Spec.Customer, reason)
	if open.ExpectedBytes > uint64(a.countFreeQueueBytes(&open.Spec, smallCreditBytes, func(fleet.CustomerID) int64 { return 0 })) {
		return &shard.RefusalError{Reason: shard.ReasonQueueFull}
	}
	if reason == shard.ReasonContactVolume && open.ExpectedBytes > 0 {
		windowStart := a.host.config.GetPlan().FindVolumeWindow(a.Spacecraft.Name, a.host.config.Clock.Now(), open.Spec.Lifetime, open.ExpectedBytes)
		if refusal.RetryAt = max(refusal.RetryAt, windowStart, a.estimateVolumeRetry(open)); windowStart == 0 {
			refusal.RetryAt = 0
		}
	}
	return refusal
}

// logRefusal logs a refusal's event, and calls done, if not nil, once it is committed.
func (a *admitter) logRefusal(event custody.Event, reason string, done func(*shard.RefusalError)) *shard.RefusalError {
	return a.commitRefusal(event, a.buildRefusal(event.Customer, reason), done)
}

// completeRefusalEvent returns event with the fields of refusal.
func (a *admitter) completeRefusalEvent(event custody.Event, refusal *shard.RefusalError) *custody.Event {
	event.Kind, event.Reason, event.RetryAt, event.Stream.Spacecraft = custody.EventRefused, refusal.Reason, refusal.RetryAt, a.Spacecraft.ID
	if refusal.Reason == shard.ReasonEventQuota {
		event.RemovePort()
	}
	return &event
}

func (a *admitter) commitRefusal(event custody.Event, refusal *shard.RefusalError, done func(*shard.RefusalError)) *shard.RefusalError {
	a.host.Counters.Refusals.Add(1)
	a.ProposeCommand(0, custody.Command{Operation: &custody.AddEvent{Event: *a.completeRefusalEvent(event, refusal)}}, nil, func(*custody.Result) {
		if done != nil {
			done(refusal)
		}
	})
	return refusal
}

// findRefusalReason returns why a new stream of expectedBytes, 0 if unknown, cannot be admitted, or "".
func (a *admitter) findRefusalReason(spec *custody.Spec, expectedBytes uint64, isLiveOnly bool) string {
	return a.findTrafficRefusalReason(spec, expectedBytes, isLiveOnly, a.isIndexFull(spec))
}

// findDatagramRefusalReason is findRefusalReason for a datagram.
func (a *admitter) findDatagramRefusalReason(spec *custody.Spec, length uint64, isLiveOnly bool) string {
	return a.findTrafficRefusalReason(spec, length, isLiveOnly, a.isAtDatagramLimit(spec.Customer))
}

func (a *admitter) findTrafficRefusalReason(spec *custody.Spec, expectedBytes uint64, isLiveOnly, isIndexFull bool) string {
	if isLiveOnly && a.side.isOutOfContact() {
		return shard.ReasonNotInContact
	}
	if a.findEventQuotaEnd(spec.Customer) != 0 {
		return shard.ReasonEventQuota
	}
	if isIndexFull {
		return shard.ReasonQueueFull
	}
	if freeBytes, reason := a.countAdmissibleBytes(spec, 0); uint64(freeBytes) < max(expectedBytes, 1) {
		return reason
	}
	return ""
}

func (h *Host) isLiveOnly(stream *custody.Stream) bool {
	customer := h.config.GetRegistry().GetCustomer(stream.Spec.Customer)
	return customer != nil && customer.GetPortRule(stream.Spec.PayloadAddress.Port()).IsLiveOnly
}

// refuseIfLiveOnly logs and returns a refusal if a port rule forbids saving further bytes of a stream now.
func (a *admitter) refuseIfLiveOnly(stream *custody.Stream) *shard.RefusalError {
	if !a.host.isLiveOnly(stream) || !a.side.isOutOfContact() {
		return nil
	}
	return a.logRefusal(stream.BuildEvent(custody.EventRefused), shard.ReasonNotInContact, nil)
}
