package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

const usageUpdateInterval = 250 * time.Millisecond

// nodeTotals has the sums over all hosts to which the node's limits apply.
type nodeTotals struct {
	// reservedBytes is the credit of all writers, and uncreditedBytes sums that of all reservations.
	reservedBytes, uncreditedBytes atomic.Int64
	// These describe all replicas, and are up to usageUpdateInterval old.
	streamCount, extentCount, excessIndexBytes, heldBytes atomic.Int64
	// byCustomer has a *customerTotals for each fleet.CustomerID.
	byCustomer sync.Map
}

// customerTotals has one customer's part of nodeTotals.
type customerTotals struct {
	// promisedBytes sums its credit and its reservations.
	promisedBytes                                   atomic.Int64
	heldBytes, extentIndexBytes, datagramIndexBytes atomic.Int64
}

func (t *nodeTotals) getCustomerTotals(customer fleet.CustomerID) *customerTotals {
	totals, isKnown := t.byCustomer.Load(customer)
	if !isKnown {
		totals, _ = t.byCustomer.LoadOrStore(customer, &customerTotals{})
	}
	return totals.(*customerTotals)
}

// usageMeter adds the size of one host's replicas to the node's totals.
type usageMeter struct {
	host      *Host
	timer     loop.Timer
	published map[fleet.CustomerID]replicaUsage
}

type replicaUsage struct{ streamCount, extentCount, heldBytes, extentIndexBytes, datagramIndexBytes int64 }

func newUsageMeter(host *Host) *usageMeter {
	m := &usageMeter{host: host}
	m.timer = host.config.Loop.NewTimer(m.updateTotals)
	return m
}

// scheduleUpdate must follow each change of a replica.
func (m *usageMeter) scheduleUpdate() { loop.ArmTimer(m.timer, usageUpdateInterval) }

func (m *usageMeter) updateTotals() {
	current := make(map[fleet.CustomerID]replicaUsage, len(m.published))
	for _, shard := range m.host.replicas {
		for customer, usage := range shard.machine.IterateUsage {
			sum := current[customer]
			sum.streamCount += int64(usage.StreamCount)
			sum.extentCount += int64(usage.OutboundExtentCount + usage.InboundExtentCount)
			sum.heldBytes += usage.OutboundBytes - usage.SourceBytes + usage.InboundBytes
			sum.extentIndexBytes += usage.CountOutboundIndexBytes() + usage.CountInboundIndexBytes()
			sum.datagramIndexBytes += usage.CountDatagramIndexBytes()
			current[customer] = sum
		}
		for customer, byteCount := range shard.machine.GetBlobTable().GetUsedBytes() {
			sum := current[customer]
			sum.heldBytes += int64(byteCount)
			current[customer] = sum
		}
	}
	for customer, usage := range current {
		m.host.totals.replaceUsage(customer, m.published[customer], usage)
		delete(m.published, customer)
	}
	for customer, usage := range m.published {
		m.host.totals.replaceUsage(customer, usage, replicaUsage{})
	}
	m.published = current
	m.host.streamLimit.announceFullGateway()
}

func (t *nodeTotals) replaceUsage(customer fleet.CustomerID, before, after replicaUsage) {
	if before == after {
		return
	}
	own := t.getCustomerTotals(customer)
	t.streamCount.Add(after.streamCount - before.streamCount)
	t.extentCount.Add(after.extentCount - before.extentCount)
	t.heldBytes.Add(after.heldBytes - before.heldBytes)
	t.excessIndexBytes.Add(after.extentIndexBytes + after.datagramIndexBytes - before.extentIndexBytes - before.datagramIndexBytes)
	own.heldBytes.Add(after.heldBytes - before.heldBytes)
	own.extentIndexBytes.Add(after.extentIndexBytes - before.extentIndexBytes)
	own.datagramIndexBytes.Add(after.datagramIndexBytes - before.datagramIndexBytes)
}
