package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

const usageUpdateInterval = 250 * time.Millisecond

// usageMeter adds the size of one host's replicas to the node's totals.
type usageMeter struct {
	host      *Host
	timer     loop.Timer
	published map[fleet.CustomerID]leader.ReplicaUsage
}

func newUsageMeter(host *Host) *usageMeter {
	m := &usageMeter{host: host}
	m.timer = host.config.Loop.NewTimer(m.updateTotals)
	return m
}

// scheduleUpdate must follow each change of a replica.
func (m *usageMeter) scheduleUpdate() { loop.ArmTimer(m.timer, usageUpdateInterval) }

func (m *usageMeter) updateTotals() {
	current := make(map[fleet.CustomerID]leader.ReplicaUsage, len(m.published))
	for _, shard := range m.host.replicas {
		for customer, usage := range shard.machine.IterateUsage {
			sum := current[customer]
			sum.StreamCount += int64(usage.StreamCount)
			sum.ExtentCount += int64(usage.OutboundExtentCount + usage.InboundExtentCount)
			sum.HeldBytes += usage.OutboundBytes - usage.SourceBytes + usage.InboundBytes
			sum.ExtentIndexBytes += usage.CountOutboundIndexBytes() + usage.CountInboundIndexBytes()
			sum.DatagramIndexBytes += usage.CountDatagramIndexBytes()
			current[customer] = sum
		}
		for customer, byteCount := range shard.machine.GetBlobTable().GetUsedBytes() {
			sum := current[customer]
			sum.HeldBytes += int64(byteCount)
			current[customer] = sum
		}
	}
	for customer, usage := range current {
		m.host.totals.ReplaceUsage(customer, m.published[customer], usage)
		delete(m.published, customer)
	}
	for customer, usage := range m.published {
		m.host.totals.ReplaceUsage(customer, usage, leader.ReplicaUsage{})
	}
	m.published = current
	m.host.streamLimit.announceFullGateway()
}
