package apitest

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// localControl implements httpapi.Control on the real state machine, without replication.
type localControl struct {
	mutex   sync.Mutex
	state   *control.State
	cluster *shardtest.Cluster
	isStale *atomic.Bool
	// missed, unless nil, replaces the view.
	missed       atomic.Pointer[missedChanges]
	beforeChange atomic.Pointer[func()]
}

type missedChanges struct {
	view          control.View
	isPartitioned bool
}

// FreezeView makes the gateways, but not the leaders, miss all later changes. A barrier ends that, unless isPartitioned makes it fail.
func (c *Cluster) FreezeView(isPartitioned bool) {
	group := c.Control.(*localControl)
	group.missed.Store(&missedChanges{group.GetView(), isPartitioned})
}

// InterceptChange runs callback once, between the next change of the registry and the view from which it was derived.
func (c *Cluster) InterceptChange(callback func()) {
	c.Control.(*localControl).beforeChange.Store(&callback)
}

// UnfreezeView undoes FreezeView.
func (c *Cluster) UnfreezeView() { c.Control.(*localControl).missed.Store(nil) }

func (*localControl) SetRecordedMembership(*control.RecordedMembership) {}

func (c *localControl) IsCurrent() bool { return !c.isStale.Load() }

func (*localControl) GetStationWait() *fleet.StationWait { return nil }

func (*localControl) EndStationWait() {}

func (c *localControl) GetView() control.View {
	if missed := c.missed.Load(); missed != nil {
		return missed.view
	}
	return control.View{Registry: c.cluster.Registry.Load(), Plan: c.cluster.Plan.Load()}
}

func (c *localControl) GetPlan() *plan.Plan { return c.cluster.Plan.Load() }

func (c *localControl) applyCommand(command control.Command) (control.Result, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	command.Time = c.cluster.Now()
	result, err := c.state.Apply(command)
	c.cluster.SetRecords(c.state.GetView().Registry.Records)
	c.cluster.Plan.Store(c.state.GetView().Plan)
	return result, err
}

func (c *localControl) getHistory() control.History {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state.GetHistory()
}

func (c *localControl) ChangeRegistry(_ context.Context, requestID string, change control.RegistryChange) (control.Result, error) {
	if callback := c.beforeChange.Swap(nil); callback != nil {
		(*callback)()
	}
	c.mutex.Lock()
	command, err := c.state.PrepareRegistryCommand(control.Command{RequestID: requestID, Registry: &change}, false)
	c.mutex.Unlock()
	if err != nil {
		return control.Result{}, err
	}
	return c.applyCommand(command)
}

func (c *localControl) ChangePlan(_ context.Context, requestID string, change control.PlanChange) (control.PlanResult, error) {
	if change.IsDryRun {
		return control.PreviewPlanChange(c.GetView(), change, c.cluster.Now())
	}
	c.mutex.Lock()
	command, result, err := c.state.ResolvePlanChange(requestID, change, c.cluster.Now())
	c.mutex.Unlock()
	if err != nil {
		return result, err
	}
	applied, err := c.applyCommand(command)
	result.Version = applied.PlanVersion
	return result, err
}

func (c *localControl) RollbackPlan(ctx context.Context, requestID string, version uint64, change control.PlanChange) (control.PlanResult, error) {
	change.RollbackVersion = cmp.Or(version, c.GetView().Plan.GetVersion()-1)
	if _, err := c.GetPlanVersion(ctx, change.RollbackVersion); err != nil {
		return control.PlanResult{}, err
	}
	return c.ChangePlan(ctx, requestID, change)
}

func (c *localControl) GetPlanVersion(_ context.Context, version uint64) (*plan.Plan, error) {
	return c.getHistory().GetPlan(version)
}

func (c *localControl) ListPlanVersions(context.Context) ([]control.PlanVersion, error) {
	return c.getHistory().Versions, nil
}

func (c *localControl) FetchCurrentView(context.Context) (control.View, error) {
	if missed := c.missed.Load(); missed != nil && missed.isPartitioned {
		return missed.view, shard.ErrUnavailable
	}
	c.missed.Store(nil)
	return c.GetView(), nil
}

func (c *localControl) ReserveCurrentView(ctx context.Context, _ string) (control.View, error) {
	return c.FetchCurrentView(ctx)
}

func (c *localControl) ListAuditEntries(_ context.Context, customer fleet.CustomerID, limit int) ([]control.AuditEntry, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state.ListAuditEntries(customer, limit), nil
}

// ListMembers implements httpapi.Monitor with Members, or else with no group whose leader answers.
func (g *Gateway) ListMembers(context.Context) map[fleet.GroupID]control.GroupMembers {
	if members := g.Members.Load(); members != nil {
		return *members
	}
	return nil
}

func (c *localControl) ExportRegistry(context.Context) (control.Bootstrap, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state.ExportRegistry(), nil
}

func (*localControl) GetNodeVersion(string) string { return "" }

func (*localControl) WaitForWriteQuorum(context.Context, uint64) (int, error) { return 0, nil }
