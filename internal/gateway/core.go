package gateway

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/clock"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/history"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node/controlplane"
	"github.com/kovarra-orbital/passvpn/internal/node/renewal"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/commandlog"
	"github.com/kovarra-orbital/passvpn/internal/shard/server"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// CoreConfig is the environment of a Core.
type CoreConfig struct {
	Name string
	// Loop is the main loop. DataLoops, of which there is at least one, divide the partitions among them.
	Loop          loop.Loop
	DataLoops     []loop.Loop
	Network       transport.Network
	FS            vfs.FS
	ReadWallClock func() time.Time
	Random        *rand.Rand
	// ReadProcessorTime, unless nil, returns the mean time for which each processor has run this gateway.
	ReadProcessorTime func() time.Duration
	// Entropy supplies key material, to all loops.
	Entropy         io.Reader
	Logger          *slog.Logger
	Seed            *control.Seed
	LinkPrivateKey  fleet.Key
	LinkCertificate []byte
	// StagingLead is as in linkdriver.GroundConfig.
	StagingLead time.Duration
	// Sleep is as in replication.Config.
	Sleep func(time.Duration)
	// StreamLimit, BusyWriterCount, OpenHistoryTable and MinHistoryBatchLength are as in server.Config.
	StreamLimit           int
	OpenHistoryTable      func(fleet.GroupID) history.Table
	BusyWriterCount       int
	MinHistoryBatchLength int
	// restoredKeys has the idempotency keys of Seed's backup.
	restoredKeys restoredKeyIndex
	// IsSeedUsed, IsUpgraded and Membership are as in controlplane.Config.
	IsSeedUsed, IsUpgraded bool
	Membership             control.Membership
	// GenerationFile, if not nil, is outside FS, and receives the Membership of the next start.
	GenerationFile controlplane.Store
	// OnlyCopyMarker, Witness and ReadBootTime are as in replication.Config.
	OnlyCopyMarker replication.MarkerFile
	Witness        replication.Witness
	ReadBootTime   func() time.Duration
	// OnHungLoop, if not nil, should restart the gateway. It is called when a data loop has been stalled for hungLoopTimeout.
	OnHungLoop func(error)
	// ResumedTime, StoredTime and OnStepBack are as in clock.Config. OnStepBack should restart the gateway, whose parts expect a time that never decreases.
	ResumedTime, StoredTime fleet.Time
	OnStepBack              func(error)
	// ListIncompatiblePeers, unless nil, is that of transport.TLS.
	ListIncompatiblePeers func() []string
	// OnFatal, SegmentBytes and DemotionDelay are as in replication.Config.
	OnFatal       func(error)
	SegmentBytes  uint32
	DemotionDelay time.Duration
}

// Core is the part of a gateway that runs on its loops. Shards is safe for concurrent use, and its other parts run on the main loop.
type Core struct {
	Router      *rpc.Router
	Clock       *clock.Clock
	Control     *controlplane.Service
	Backhaul    *backhaul.Backhaul
	Shards      *server.Node
	Replication *replication.Host
	// Limiter admits the traffic of this gateway's clients. It is safe for concurrent use.
	Limiter *overload.Limiter

	config     CoreConfig
	partitions []*partition
	isStopping atomic.Bool
	// checkedAt is the main loop's time of the last checkDataLoops.
	checkedAt  atomic.Int64
	routeQuery routeQuery
	load       *loadMonitor
	recorder   *membershipRecorder
	// saturatedUntil is a time of the main loop.
	saturatedUntil atomic.Int64
	// renewal is nil on a simulated network, which has no certificates.
	renewal *renewal.Service
}

// NewCore reads the gateway's disk and starts its parts. Call it before the loops run.
func NewCore(config CoreConfig) (*Core, error) {
	core := &Core{config: config}
	getRegistry := func() *fleet.Registry { return core.Control.GetRegistry() }
	core.Router = rpc.NewRouter(rpc.Config{
		Name: config.Name, Loop: config.Loop, Network: config.Network, Random: config.Random, GetRegistry: getRegistry,
		GetSilenceAllowance: core.getSilenceAllowance,
	})
	core.Control = controlplane.New(controlplane.Config{
		Name: config.Name, Loop: config.Loop, Network: config.Network, Store: getViewFile(config.FS),
		Clock: fleet.ClockFunc(func() fleet.Time { return core.Clock.Now() }), Seed: config.Seed, Router: core.Router, Logger: config.Logger,
		IsSeedUsed: config.IsSeedUsed, IsUpgraded: config.IsUpgraded, Membership: config.Membership, IsSoleVoter: func() bool { return core.Replication.IsSoleVoter(fleet.ControlGroup) },
		GetShardLeader: func(id fleet.GroupID) string { return core.getRouter(id).GetLeader(id) },
	})
	if config.IsSeedUsed || fleet.GetGeneration(config.Seed.Records.Version) > 0 { // The cluster has run, so the stations may have kept its time.
		config.StoredTime = max(config.StoredTime, 1)
	}
	core.Clock = clock.New(clock.Config{
		Name: config.Name, Loop: config.Loop, Network: config.Network, Logger: config.Logger,
		ListSources: core.Control.ListControlGateways, ReadWallClock: config.ReadWallClock, ResumedTime: config.ResumedTime, OnStepBack: config.OnStepBack,
		StoredTime: config.StoredTime, ListStations: core.listStationNames, GetUTCOffset: core.Control.GetUTCOffset, CorrectUTCOffset: core.Control.CorrectUTCOffset,
	})
	core.Backhaul = backhaul.New(backhaul.Config{
		Loop: config.Loop, Network: core.Control.FilterStations(config.Network), Clock: core.Clock, Control: core.Control, IsSaturated: core.wasRecentlySaturated,
	})
	core.startPartitions()
	var err error
	core.Replication, err = replication.Open(replication.Config{
		Name: config.Name, Loop: config.Loop, Network: config.Network, FS: config.FS, Random: config.Random, Logger: config.Logger,
		NewStateMachine: core.newStateMachine, GetMachineLoop: core.getLoop, IsMachineStalled: core.isMachineStalled, GetSilenceAllowance: core.getSilenceAllowance,
		IsSaturated: core.wasRecentlySaturated, MayCreateGroup: core.mayCreateGroup, OnFatal: config.OnFatal, SegmentBytes: config.SegmentBytes, DemotionDelay: config.DemotionDelay,
		JoinGroups: core.Control.JoinGroups, IsOnlyCopy: control.ExtractMembership(&getRegistry().Records).IsOnlyReplica(config.Name),
		OnlyCopyMarker: config.OnlyCopyMarker, Witness: config.Witness, ReadBootTime: config.ReadBootTime, Sleep: config.Sleep, GetWitnessedCommit: core.getWitnessedCommit,
		IsUpload: commandlog.IsUpload, IsFirstStart: !config.IsSeedUsed && config.Seed.Records.Recovery.Suspension != fleet.SuspensionUnconfirmed,
	})
	if err != nil {
		return nil, err
	}
	core.startRouteReports()
	core.startLoadMonitor()
	loop.StartTicker(config.Loop, diskProbeInterval, core.Replication.ProbeDisk)
	membersMethod.Handle(core.Router, core.handleMembers)
	for _, p := range core.partitions {
		membersMethod.Handle(p.router, core.handleMembers)
	}
	core.recorder = newMembershipRecorder(&core.config, core.applyPlacements)
	core.Control.OnChange(core.applyRegistry)
	core.applyRegistry()
	return core, nil
}

func (c *Core) listStationNames() (names []string) {
	records := &c.Control.GetRegistry().Records
	if records.Version == 0 {
		records = &c.config.Seed.Records
	}
	for _, station := range records.Stations {
		names = append(names, station.Name)
	}
	return names
}

// mayCreateGroup returns false if the cluster has run, and the group may have moved to a gateway that is not in its known placement.
func (c *Core) mayCreateGroup(id fleet.GroupID) bool {
	registry := c.Control.GetRegistry()
	return !c.config.IsSeedUsed || c.Control.IsCurrent() || len(registry.GetPlacement(id).Replicas) >= len(registry.Gateways)
}

func (c *Core) newStateMachine(id fleet.GroupID, group replication.Group) replication.StateMachine {
	if id == fleet.ControlGroup {
		return c.Control.NewStateMachine(group)
	}
	return c.getPartition(id).shards.NewStateMachine(id, group)
}

func (c *Core) applyPlacements() {
	membership, isCurrent := control.ExtractMembership(&c.Control.GetRegistry().Records), c.Control.IsCurrent()
	mayMove := c.recorder.recordMembership(membership, isCurrent)
	c.Replication.SetPlacements(membership.Groups, isCurrent && mayMove)
}

func (c *Core) applyRegistry() {
	c.applyPlacements()
	for _, p := range c.partitions {
		p.loop.Post(func() {
			p.links.ObservePlan()
			p.shards.UpdateRegistry()
		})
	}
}
