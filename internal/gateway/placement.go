package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// This file drives control.PlanMoves. It runs off the loop. See journal/placement.md.

const (
	membersMethod rpc.Method[struct{}, control.GroupMembers] = "gateway.members"

	membersTimeout            = 2 * time.Second
	placementInterval         = time.Second
	defaultDeadGatewayTimeout = 10 * time.Minute
	roundTripInterval         = 5 * time.Second
	// passBalanceInterval lets one change of leaders take effect before the next.
	passBalanceInterval = 20 * time.Second
	// maxMoveDeferral is how long balancing waits for a shard without a pass.
	maxMoveDeferral = 10 * time.Minute
)

// handleMembers runs on the loop of call.Group.
func (c *Core) handleMembers(call *rpc.Incoming[struct{}, control.GroupMembers]) {
	isCongested := call.Group != fleet.ControlGroup && c.getPartition(call.Group).shards.IsCongested()
	c.config.Loop.PostFrom(c.getLoop(call.Group), func() {
		if status, exists := c.Replication.GetGroupStatus(call.Group); exists {
			members := control.GroupMembers{Voters: status.Voters, Learners: status.Learners, Lagging: status.Lagging}
			if isCongested {
				members.CongestedLeader = c.config.Name
			}
			c.getLoop(call.Group).PostFrom(c.config.Loop, func() { call.Reply(members, nil) })
		}
	})
}

// ListMembers is collectMembers, with GroupMembers.Reachable and the members' own reports.
func (c *Core) ListMembers(ctx context.Context) map[fleet.GroupID]control.GroupMembers {
	membersByGroup := c.collectMembers(ctx)
	reports, _ := c.collectRouteReports(ctx) // It fails only when ctx ends.
	reachable := reports.listDirectPeers()
	for id, members := range membersByGroup {
		members.Reachable, members.Lagging = reachable, reports.listLagging(id, members)
		membersByGroup[id] = members
	}
	return membersByGroup
}

// collectMembers asks each group's leader for its members. It omits the groups whose leader does not answer.
func (c *Core) collectMembers(ctx context.Context) map[fleet.GroupID]control.GroupMembers {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	membersByGroup := map[fleet.GroupID]control.GroupMembers{}
	for _, placement := range c.Control.GetRegistry().Groups {
		calls.Go(func() {
			if members, err := membersMethod.Invoke(ctx, c.getRouter(placement.Group), placement.Group, struct{}{}, rpc.Options{Timeout: membersTimeout}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				membersByGroup[placement.Group] = members
			}
		})
	}
	calls.Wait()
	return membersByGroup
}

// placementDriver observes liveness on every gateway, and moves groups on the one that leads the control group.
type placementDriver struct {
	*Core
	deadTimeout                     time.Duration
	silentSince                     map[string]time.Time
	deferredSince, passesBalancedAt time.Time
	congestion                      control.CongestionTracker
	// reports are those of the last query. lastReports also keeps those of the gateways that missed it.
	reports, lastReports routeReports
	reportedAt           time.Time
}

func (c *Core) runPlacement(ctx context.Context, deadTimeout time.Duration) {
	driver := &placementDriver{Core: c, deadTimeout: deadTimeout, lastReports: routeReports{}}
	for ticks := time.Tick(placementInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			driver.runStep(ctx)
		}
	}
}

// updateDeadGateways counts no silence while this gateway lacks quorum, since it may be the one that is cut off.
func (d *placementDriver) updateDeadGateways(live []string) (dead []string) {
	previous, hasQuorum := d.silentSince, d.HasQuorum()
	d.silentSince = map[string]time.Time{}
	for _, gateway := range d.Control.GetRegistry().Gateways {
		if !hasQuorum || slices.Contains(live, gateway.Name) {
			continue
		}
		since, wasSilent := previous[gateway.Name]
		if !wasSilent {
			since = time.Now()
		}
		if d.silentSince[gateway.Name] = since; time.Since(since) >= d.deadTimeout {
			dead = append(dead, gateway.Name)
		}
	}
	return dead
}

// getRoundTrips returns nil unless every live gateway has reported, because a missing one would seem to reach no station.
func (d *placementDriver) getRoundTrips(ctx context.Context) map[string]map[string]time.Duration {
	if time.Since(d.reportedAt) >= roundTripInterval {
		d.reports, _ = d.collectRouteReports(ctx) // It fails only when ctx ends.
		d.reportedAt = time.Now()
		maps.Copy(d.lastReports, d.reports)
	}
	if len(d.reports) < len(d.Router.ListLiveGateways()) {
		return nil
	}
	return d.reports.listRoundTrips()
}

func (d *placementDriver) runStep(ctx context.Context) {
	state := control.ClusterState{View: d.Control.GetView(), Now: d.Clock.UTC().Now(), Live: d.Router.ListLiveGateways()}
	state.Dead = d.updateDeadGateways(d.lastReports.selectWritable(state.Live))
	leader, _ := loop.Call(ctx, d.config.Loop, func() string { return d.Router.GetLeader(fleet.ControlGroup) })
	if leader != d.config.Name || !d.Control.IsCurrent() {
		d.reports = nil
		clear(d.lastReports)
		return
	}
	if state.Now == 0 {
		d.repairClockSources(ctx, state)
		return
	}
	d.reducePairs(ctx, state)
	d.retireExpiredSessions(ctx)
	state.View = d.Control.GetView()
	state.Members, state.MayBalancePasses = d.collectMembers(ctx), time.Since(d.passesBalancedAt) >= passBalanceInterval
	state.StationRoundTrips = d.getRoundTrips(ctx)
	state.Live = d.lastReports.selectWritable(d.Router.ListLiveGateways()) // collectMembers waits for failed gateways.
	state.Congested = d.congestion.AddSample(state.Now, state.Members)
	if d.repeatLostRemovals(ctx, state) {
		return
	}
	moves := control.PlanMoves(state)
	switch {
	case moves.IsForPasses:
		d.passesBalancedAt = time.Now()
	case moves.IsBalanced:
		d.deferredSince = time.Time{}
	case moves.IsDeferrable && d.deferredSince.IsZero():
		d.deferredSince = time.Now()
	}
	if !moves.IsDeferrable || time.Since(d.deferredSince) >= maxMoveDeferral {
		d.commitMoves(ctx, state, moves)
	}
}

// repeatLostRemovals commits control.ListLostRemovals, and reports whether the registry has changed.
func (d *placementDriver) repeatLostRemovals(ctx context.Context, state control.ClusterState) bool {
	gateways := control.ListLostRemovals(state)
	if len(gateways) == 0 {
		return false
	}
	if _, err := d.Control.ChangeRegistry(ctx, "", control.RegistryChange{ExpectedVersion: state.View.Registry.Version, Remove: fleet.Records{Gateways: gateways}}); err != nil {
		d.config.Logger.Info("the removal of a gateway will be retried", "error", err)
		return false
	}
	for _, gateway := range gateways {
		d.config.Logger.Warn("repeated a removal that a recovery override had lost", "gateway", gateway.Name)
	}
	return true
}

// repairClockSources commits control.PlanClockSources, the only move that needs no cluster time.
func (d *placementDriver) repairClockSources(ctx context.Context, state control.ClusterState) {
	if members, err := membersMethod.Invoke(ctx, d.Router, fleet.ControlGroup, struct{}{}, rpc.Options{Timeout: membersTimeout}); err == nil {
		state.Members = map[fleet.GroupID]control.GroupMembers{fleet.ControlGroup: members}
		d.commitMoves(ctx, state, control.Moves{Placements: control.PlanClockSources(state)})
	}
}

// reducePairs commits control.PlanPairReductions for the groups that this gateway leads. Overridden shards answer no call until the end of the replay.
func (d *placementDriver) reducePairs(ctx context.Context, state control.ClusterState) {
	replicas, _ := loop.Call(ctx, d.config.Loop, d.Replication.GetStatus) // It fails only when ctx ends.
	state.Members = map[fleet.GroupID]control.GroupMembers{}
	for _, replica := range replicas {
		if replica.State == replication.StateLeader {
			state.Members[replica.Group] = control.GroupMembers{Voters: replica.Voters}
		}
	}
	d.commitMoves(ctx, state, control.Moves{Placements: control.PlanPairReductions(state)})
}

func (d *placementDriver) commitMoves(ctx context.Context, state control.ClusterState, moves control.Moves) {
	if len(moves.Placements)+len(moves.NewShards) == 0 {
		return
	}
	change := control.RegistryChange{
		ExpectedVersion: state.View.Registry.Version, Add: fleet.Records{Groups: moves.NewShards}, Update: fleet.Records{Groups: moves.Placements},
	}
	if _, err := d.Control.ChangeRegistry(ctx, "", change); err != nil {
		d.config.Logger.Info("a placement change will be retried", "error", err)
		return
	}
	for _, placement := range slices.Concat(moves.Placements, moves.NewShards) {
		d.config.Logger.Info("changed placement", "group", placement.Group, "replicas", placement.Replicas, "dead_gateways", state.Dead, "congested_gateways", state.Congested)
	}
}
