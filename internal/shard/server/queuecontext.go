package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
)

// queueContext adds to leader.Context what the parts in this package share.
type queueContext struct {
	*leader.Context
	host  *Host
	shard *replica
	side  queueSide
	// savedUptime is the uptime at the last proposal of SaveUptime.
	savedUptime time.Duration
}

func newQueueContext(shard *replica, spacecraft *fleet.Spacecraft) *queueContext {
	host := shard.host
	context := &leader.Context{
		Environment: environment{host}, Client: host.Host, HostLoop: host.config.Loop, Flusher: host.flusher, Totals: host.totals, Budgets: host.budgets,
		Shard: shard, Log: shard.log, Machine: shard.machine, Spacecraft: spacecraft,
	}
	context.Start()
	return &queueContext{Context: context, host: host, shard: shard}
}

func (c *queueContext) getDownlinkLimitBytes() int64 {
	return admission.ComputeDownlinkLimit(c.Spacecraft.DownlinkLimitBytes, c.shard.GetFreeBytes()+c.host.totals.HeldBytes.Load())
}

// visitStreams visits the queue's streams, oldest first, and then calls done. It visits the first slice in this turn.
func (c *queueContext) visitStreams(visit func(*custody.Stream), done func()) {
	readStreams := c.Queue.OpenCursor()
	var timer loop.Timer
	visitSlice := func() {
		streams, isLast := readStreams(loop.SliceLength)
		for _, stream := range streams {
			visit(stream)
		}
		if isLast {
			done()
		} else {
			timer.Reset(0)
		}
	}
	timer = c.Loop.NewTimer(visitSlice)
	visitSlice()
}

// environment implements leader.Environment.
type environment struct{ host *Host }

func (e environment) GetTime() fleet.Time          { return e.host.config.Clock.Now() }
func (e environment) GetRegistry() *fleet.Registry { return e.host.config.GetRegistry() }
func (e environment) GetPlan() *plan.Plan          { return e.host.config.GetPlan() }
func (e environment) GetRoutes() shard.Routes      { return e.host.config.Routes }
func (e environment) GetBootID() uint64            { return e.host.config.BootID }
func (e environment) IsOnBoard() bool              { return e.host.isOnBoard() }
func (e environment) IsCongested() bool            { return e.host.IsCongested() }
