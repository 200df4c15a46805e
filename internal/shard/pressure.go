package shard

import (
	"maps"
	"slices"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/custody/admission"
	"passvpn/internal/fleet"
)

const (
	pressurePollInterval = 250 * time.Millisecond
	// Receiving pauses this far before the disk is full, which leaves room for the bytes in flight.
	receiveHeadroomBytes = 32 << 20
	// A node that has this many received bytes to commit pauses the streams with over minPausedBacklogBytes
	// to come. The backlog then stays with the sender, and is neither buffered nor retransmitted.
	overloadBytes         = 40 << 20
	minPausedBacklogBytes = 256 << 10
)

// countPendingBytes sums CountPendingBytes over the queues that this node leads.
func (h *Host) countPendingBytes() (byteCount int) {
	for _, shard := range h.replicas {
		for _, q := range shard.queues {
			byteCount += q.store.pendingBytes
		}
	}
	return byteCount
}

// updatePressure pauses and resumes the peer's streams as each customer's received bytes reach its share, or the node's commits fall behind.
func (q *queueLeader) updatePressure() {
	customers := map[fleet.CustomerID]struct{}{}
	for _, payload := range q.host.config.GetRegistry().ListSpacecraftPayloads(q.spacecraft.ID) {
		customers[payload.Customer] = struct{}{}
	}
	diskBytes := int64(min(q.host.config.GetFreeBytes(), 1<<62)) - receiveHeadroomBytes
	wasOverloaded := q.store.isOverloaded
	q.store.isOverloaded = q.store.pendingBytes > 0 && q.host.countPendingBytes() > overloadBytes
	for _, customer := range slices.Sorted(maps.Keys(customers)) {
		usage := q.queue.GetCustomerUsage(customer)
		pressure := usage.GetPressure(min(q.getDownlinkLimitBytes()/int64(len(customers)), usage.InboundBytes+diskBytes))
		if q.host.isIndexFull(usage.CountInboundIndexBytes()) {
			pressure = admission.PressureFull
		}
		if pressure != admission.PressureNone || q.store.isOverloaded {
			armTimer(q.store.pressureTimer, pressurePollInterval)
		}
		if pressure == q.store.pressure[customer] && wasOverloaded == q.store.isOverloaded {
			continue
		}
		q.store.pressure[customer] = pressure
		for _, stream := range q.queue.ListStreams(func(stream *custody.Stream) bool { return stream.Spec.Customer == customer && stream.NeedsLink() }) {
			q.notifyLink(stream.ID.Number)
		}
	}
}
