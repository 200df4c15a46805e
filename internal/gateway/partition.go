package gateway

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node/linkdriver"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/segmentcache"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

// partition is the part of a gateway that serves one of fleet.PartitionCount sets of shards, on a data loop.
type partition struct {
	loop     loop.Loop
	watchdog *loop.Watchdog
	// handover brings the messages of gateways and stations from the main loop.
	handover *transport.Handover
	router   *rpc.Router
	links    *linkdriver.Ground
	shards   *server.Host
	// linkCounters has a pointer to the latest copy of links.Counters.
	linkCounters atomic.Value
}

// Every commit passes through the main loop several times. With this many cores it keeps one, instead of queueing behind all other goroutines. See journal/replication-cpu.md.
const minCoresWithoutYield = 4

// countDataLoops returns no more loops than can run at once, since fewer loops have larger batches.
func countDataLoops() int { return min(runtime.GOMAXPROCS(0), fleet.PartitionCount) }

// countEdgeLoops also depends on the memory limit, because each loop has its own budgets for TCP's buffers.
func countEdgeLoops(memoryLimitBytes int64) int {
	const coresPerLoop, bytesPerLoop = 2, 512 << 20
	return int(min(int64(runtime.GOMAXPROCS(0)/coresPerLoop), memoryLimitBytes/bytesPerLoop))
}

func (c *Core) startPartitions() {
	config, handovers := &c.config, make([]*transport.Handover, fleet.PartitionCount)
	for index := range handovers {
		handovers[index] = &transport.Handover{Source: config.Loop, Target: config.DataLoops[index%len(config.DataLoops)]}
	}
	keys := session.Keys{Private: config.LinkPrivateKey, Public: pki.DerivePublicKey(config.LinkPrivateKey), Certificate: config.LinkCertificate, Entropy: config.Entropy}
	var hostConfigs []server.Config
	for index, network := range transport.SplitNetwork(config.Network, handovers) {
		p, random := &partition{loop: handovers[index].Target, handover: handovers[index]}, rand.New(rand.NewPCG(config.Random.Uint64(), config.Random.Uint64()))
		p.router = rpc.NewRouter(rpc.Config{Name: config.Name, Loop: p.loop, Network: network, Random: random, GetRegistry: c.Control.GetRegistry, Parent: c.Router})
		p.links = linkdriver.NewGround(linkdriver.GroundConfig{
			Loop: p.loop, Clock: c.Clock, Control: c.Control, Backhaul: c.Backhaul, StagingLead: config.StagingLead, Keys: keys,
		})
		p.watchdog = loop.NewWatchdog(p.loop)
		p.copyLinkCounters()
		c.partitions, hostConfigs = append(c.partitions, p), append(hostConfigs, c.buildHostConfig(p, random))
	}
	c.Shards = server.NewNode(hostConfigs...)
	for index, p := range c.partitions {
		p.shards = c.Shards.GetHost(fleet.GroupID(index))
	}
	c.forwardBackhaulEvents()
	c.checkedAt.Store(int64(config.Loop.Now()))
	loop.StartTicker(config.Loop, loop.WatchdogInterval, c.checkDataLoops)
}

func (c *Core) buildHostConfig(p *partition, random *rand.Rand) server.Config {
	config := &c.config
	return server.Config{
		Name: config.Name, Loop: p.loop, Router: p.router, Clock: c.Clock, Random: random,
		Links: p.links, GetRegistry: c.Control.GetRegistry, GetPlan: c.Control.GetPlan, IsInContact: c.Backhaul.IsInContact, HasEarlierRelease: c.Control.HasEarlierRelease,
		GetFreeBytes: func() uint64 { return c.Replication.GetFreeBytes() }, Routes: routeTable{c.Backhaul, p.links},
		GetShardFreeBytes: func(id fleet.GroupID) uint64 { return c.Replication.GetGroupFreeBytes(id) },
		IsReplicaStale:    func(id fleet.GroupID) bool { return c.Replication.IsReplicaStale(id) },
		IsPlanCurrent:     c.Control.IsCurrent, RefusalFile: getRefusalFile(config.FS), StreamLimit: config.StreamLimit,
		IsOverrideReplayed: c.Control.IsOverrideReplayed, BusyWriterCount: config.BusyWriterCount,
		GetRestoredKeys: c.getRestoredKeys, OpenHistoryTable: config.OpenHistoryTable, MinHistoryBatchLength: config.MinHistoryBatchLength,
		Holders: c.Backhaul,
	}
}

func (c *Core) forwardBackhaulEvents() {
	c.Backhaul.OnRouteChange(func(id fleet.SpacecraftID) {
		p := c.getSpacecraftPartition(id)
		p.loop.Post(func() {
			p.links.ObserveRoutes(id)
			p.shards.ObserveRoutes(id)
		})
	})
	c.Backhaul.OnDownlink(func(id fleet.SpacecraftID, downlink *backhaul.Downlink) {
		p := c.getSpacecraftPartition(id)
		p.handover.ForwardMessage(countItemBytes(downlink.Items), func() { p.links.ReceiveDownlink(id, downlink) })
	})
	c.Backhaul.OnHolderChange(func(id fleet.SpacecraftID) {
		p := c.getSpacecraftPartition(id)
		p.loop.Post(func() { p.links.ObserveRoutes(id) })
	})
	c.Backhaul.OnDelivery(func(holder string, delivery *segment.Delivery) {
		p := c.getSpacecraftPartition(delivery.Spacecraft)
		p.handover.ForwardMessage(countItemBytes(delivery.Segments), func() {
			if delivery.IsLeader {
				p.links.ReceiveDelivery(holder, delivery)
			} else {
				p.shards.ReceiveDelivery(holder, delivery)
			}
		})
	})
	c.Backhaul.OnInventory(func(holder string, inventory *segment.Inventory) {
		p := c.getSpacecraftPartition(inventory.Spacecraft)
		p.handover.ForwardMessage(spoolStatusBytes, func() { p.links.ReceiveInventory(holder, inventory) })
	})
	c.Backhaul.OnSpoolStatus(func(id fleet.SpacecraftID, station string, status *segmentcache.Status) {
		p := c.getSpacecraftPartition(id)
		p.handover.ForwardMessage(spoolStatusBytes, func() { p.links.ReceiveSpoolStatus(id, station, status) })
	})
}

// spoolStatusBytes is what a decoded status or inventory is taken to occupy.
const spoolStatusBytes = 16 << 10

func countItemBytes(items [][]byte) (byteCount int) {
	const sliceHeaderBytes = 24
	for _, item := range items {
		byteCount += sliceHeaderBytes + len(item)
	}
	return byteCount
}

func (c *Core) getPartition(shard fleet.GroupID) *partition {
	return c.partitions[shard.GetPartition()]
}

// getSpacecraftPartition returns the first partition for an unknown spacecraft.
func (c *Core) getSpacecraftPartition(id fleet.SpacecraftID) *partition {
	if spacecraft := c.Control.GetRegistry().GetSpacecraft(id); spacecraft != nil {
		return c.getPartition(spacecraft.Shard)
	}
	return c.partitions[0]
}

// getRouter returns the router that reaches group.
func (c *Core) getRouter(group fleet.GroupID) *rpc.Router {
	if group == fleet.ControlGroup {
		return c.Router
	}
	return c.getPartition(group).router
}

// getLoop returns the loop of a group's state machine and router.
func (c *Core) getLoop(group fleet.GroupID) loop.Loop {
	if group == fleet.ControlGroup {
		return c.config.Loop
	}
	return c.getPartition(group).loop
}
