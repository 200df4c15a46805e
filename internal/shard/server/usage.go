package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/idmap"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/prefetch"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

const usageUpdateInterval = 250 * time.Millisecond

// usageMeter adds the size of one host's replicas to the node's totals.
type usageMeter struct {
	host      *Host
	timer     loop.Timer
	customers idmap.Map[fleet.CustomerID, customerUsage]
}

type customerUsage struct {
	totals *leader.CustomerTotals
	// current is zero between updates.
	current, published leader.ReplicaUsage
}

func newUsageMeter(host *Host) *usageMeter {
	m := &usageMeter{host: host}
	m.timer = host.config.Loop.NewTimer(m.updateTotals)
	return m
}

// scheduleUpdate must follow each change of a replica.
func (m *usageMeter) scheduleUpdate() { loop.ArmTimer(m.timer, usageUpdateInterval) }

func (m *usageMeter) getCurrentUsage(customer fleet.CustomerID) *leader.ReplicaUsage {
	usage := m.customers.Get(customer)
	if usage == nil {
		usage = &customerUsage{totals: m.host.totals.GetCustomerTotals(customer)}
		m.customers.Set(customer, usage)
	}
	return &usage.current
}

func (m *usageMeter) updateTotals() {
	for _, usage := range m.customers.Iterate {
		prefetch.LoadObject(usage)
	}
	for _, shard := range m.host.replicas {
		for customer, usage := range shard.machine.IterateUsage {
			sum := m.getCurrentUsage(customer)
			sum.StreamCount += int64(usage.StreamCount)
			sum.ExtentCount += int64(usage.OutboundExtentCount + usage.InboundExtentCount)
			sum.HeldBytes += usage.OutboundBytes - usage.SourceBytes + usage.InboundBytes
			sum.ExtentIndexBytes += usage.CountOutboundIndexBytes() + usage.CountInboundIndexBytes()
			sum.DatagramIndexBytes += usage.CountDatagramIndexBytes()
		}
		for customer, byteCount := range shard.machine.GetBlobTable().GetUsedBytes() {
			m.getCurrentUsage(customer).HeldBytes += int64(byteCount)
		}
	}
	for _, usage := range m.customers.Iterate {
		prefetch.LoadObject(usage.totals)
	}
	for _, usage := range m.customers.Iterate {
		m.host.totals.ReplaceUsage(usage.totals, usage.published, usage.current)
		usage.current, usage.published = leader.ReplicaUsage{}, usage.current
	}
	m.host.streamLimit.announceFullGateway()
}
