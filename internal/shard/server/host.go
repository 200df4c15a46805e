// Package server replicates shards, and answers the calls of package client.
//
// A Node has one Host for each partition of the shards, with a client.Host in it.
// All parts of a Host run on its loop. A replica applies one shard's
// log to a statemachine.Machine. While the replica leads, a queueLeader for each of
// its spacecraft holds what need not survive a crash: credit, waiting calls,
// cached bytes, pass-through buffers and timers, each in a part of its own.
// The parts that admit traffic and serve attachments are in this package, and the others are subpackages of leader.
//
// Every status and report shows committed state, so nothing that a deposed
// leader said becomes false. The exception is Status.Readable, which includes
// buffered bytes below the committed read limit.
// A spacecraft runs one Host with one replica, and another queueSide.
package server

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/segment"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
	"github.com/kovarra-orbital/passvpn/internal/shard/historyindex"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/merge"
	"github.com/kovarra-orbital/passvpn/internal/shard/receipt"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// Links runs the link of each spacecraft while this node leads its shard.
type Links interface {
	Start(spacecraft *fleet.Spacecraft, fence fleet.Fence, store link.Store)
	Stop(spacecraft fleet.SpacecraftID)
}

// Config configures a Host. Loop, Router, Random, Links and Routes are the host's own.
// The other fields are equal for all hosts of a Node, and their functions are safe for concurrent use.
type Config struct {
	Name   string
	Loop   loop.Loop
	Router *rpc.Router
	Clock  fleet.Clock
	Random *rand.Rand
	Links  Links
	// On board, the registry has only the spacecraft itself, its payloads and their customers.
	GetRegistry func() *fleet.Registry
	// GetFreeBytes returns the disk space that new traffic may use.
	GetFreeBytes func() uint64
	// GetShardFreeBytes limits that to what a quorum of a shard's replicas can store. It defaults to GetFreeBytes.
	GetShardFreeBytes func(fleet.GroupID) uint64
	// GetTotalFreeBytes, on board, adds the reserve through which a stream with a reader still passes. It defaults to GetFreeBytes.
	GetTotalFreeBytes func() uint64
	// IsReplicaStale, if not nil, reports whether this node's replica may have stopped following its shard.
	IsReplicaStale func(fleet.GroupID) bool
	// GetPlan and IsInContact are nil on board.
	GetPlan     func() *plan.Plan
	IsInContact func(fleet.SpacecraftID) bool
	// Routes is nil on board. Without it, no pass is recorded.
	Routes shard.Routes
	// Holders is nil on board. Without it, every download goes through its leader.
	Holders segment.Network
	// IsPlanCurrent is false until GetPlan has caught up after a restart. It is required with Routes.
	IsPlanCurrent func() bool
	// IsOverrideReplayed, if not nil, is false while GetRegistry may lack a change that the recovery override of epoch can replay.
	IsOverrideReplayed func(epoch uint64) bool
	// RefusalFile, if its FS is set, keeps the events of refusals without a quorum across a restart.
	RefusalFile vfs.AtomicFile
	// OpenHistoryTable returns the table for a shard's history index. If it is nil, the index is in memory.
	OpenHistoryTable func(fleet.GroupID) history.Table
	// MinHistoryBatchLength is the number of events and finished streams from which they are archived. 0 means the default.
	MinHistoryBatchLength int
	// GetRestoredKeys, unless nil, returns what a shard must restore before it serves. The shard waits until isKnown.
	GetRestoredKeys func(shard fleet.GroupID) (keys RestoredKeys, isKnown bool)
	// StreamLimit is as in GetStreamLimit. 0 means the default.
	StreamLimit int
	// BusyWriterCount is as in client.Config.
	BusyWriterCount int
	// HasEarlierRelease, unless nil, reports whether a replica, or a spacecraft's last fallback, may run release 0.4.
	HasEarlierRelease func() bool
	// BootID is 0 on the ground.
	BootID uint64
	// GetMaxClockLag is as in clock.Onboard. It is required on board.
	GetMaxClockLag func() time.Duration
}

// Host has the replicas and the client of one partition of the shards. Its own methods and fields are used on its loop.
type Host struct {
	*client.Host
	nodeSide
	// Node has all hosts of this node.
	Node *Node
	// Receipts is used on board. It is safe for concurrent use.
	Receipts receipt.Table
	config   Config
	router   *rpc.Router
	budgets  *leader.Budgets
	totals   *leader.Totals
	replicas map[fleet.GroupID]*replica

	usage        *usageMeter
	flusher      *commandlog.Flusher
	index        *merge.Index
	streamLimit  *streamLimiter
	formats      formatCheck
	historyScans *historyindex.ScanQueue
	// registryGeneration counts the changes of lastRegistry.
	lastRegistry       *fleet.Registry
	registryGeneration uint64
	// streamIDs is the buffer of prefetchAppends.
	streamIDs []fleet.StreamID
}

// NewHost returns the only host of a new node.
func NewHost(config Config) *Host { return NewNode(config).hosts[0] }

func (c Config) withDefaults() Config {
	if empty := (&plan.Plan{}); c.GetPlan == nil {
		c.GetPlan = func() *plan.Plan { return empty }
	}
	if c.GetTotalFreeBytes == nil {
		c.GetTotalFreeBytes = c.GetFreeBytes
	}
	if c.GetShardFreeBytes == nil {
		c.GetShardFreeBytes = func(fleet.GroupID) uint64 { return c.GetFreeBytes() }
	}
	return c
}

func (h *Host) buildClientConfig() client.Config {
	c := &h.config
	return client.Config{
		Name: c.Name, Loop: c.Loop, Router: c.Router, Clock: c.Clock, Random: c.Random,
		GetRegistry: func() *fleet.Registry { return c.GetRegistry() }, GetPlan: func() *plan.Plan { return c.GetPlan() },
		Holders: c.Holders, RefusalFile: c.RefusalFile, StreamLimit: c.StreamLimit, BusyWriterCount: c.BusyWriterCount, BootID: c.BootID, FindReplica: h.findReplica,
	}
}

func (h *Host) findReplica(id fleet.GroupID) client.LocalReplica {
	if local := h.replicas[id]; local != nil {
		return local
	}
	return nil
}

func (h *Host) start(caller *client.Host) {
	h.Host, h.router, h.replicas = caller, h.config.Router, map[fleet.GroupID]*replica{}
	h.usage, h.flusher = newUsageMeter(h), commandlog.NewFlusher(h.config.Loop, h.config.Clock, h.getDeferralInterval())
	h.flusher.IsAdaptive = !h.isOnBoard()
	h.flusher.GetPathDelay = func() time.Duration { return h.router.GetLongestRoundTrip() / 2 }
	h.index, h.streamLimit = merge.NewIndex(h.config.Loop, h.totals), newStreamLimiter(h)
	h.historyScans = historyindex.NewScanQueue(h.config.Loop)
	h.registerHandlers()
	h.registerReportHandlers()
}

// UpdateRegistry starts and stops links after spacecraft were added or retired. It runs on the loop.
func (h *Host) UpdateRegistry() {
	for _, id := range slices.Sorted(maps.Keys(h.replicas)) {
		if shard := h.replicas[id]; shard.IsServing() {
			shard.updateQueues()
		}
	}
}

// getRegistryGeneration returns a number above 0 that differs for each registry. A recovery override changes one within its Version.
func (h *Host) getRegistryGeneration() uint64 {
	if registry := h.config.GetRegistry(); registry != h.lastRegistry {
		h.lastRegistry, h.registryGeneration = registry, h.registryGeneration+1
	}
	return h.registryGeneration
}

func (h *Host) isPlanCurrent() bool { return h.config.IsPlanCurrent() }

// findQueueLeader returns nil unless this node serves the spacecraft's shard.
func (h *Host) findQueueLeader(id fleet.SpacecraftID) *queueLeader {
	if shard := h.replicas[h.FindShard(id)]; shard != nil {
		return shard.queues[id]
	}
	return nil
}

// IsCongested reports whether the commits of the shards that this gateway leads are delayed. Call it on the loop.
func (h *Host) IsCongested() bool {
	return h.isCongested(h.flusher.GetCommitDelay())
}

// ObserveRoutes updates the pass records after a change of a spacecraft's routes. It runs on the loop.
func (h *Host) ObserveRoutes(spacecraft fleet.SpacecraftID) {
	if q := h.findQueueLeader(spacecraft); q != nil {
		q.side.observeContacts()
	}
}
