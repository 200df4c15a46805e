package statusapi

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

func GetHealth(r *call.Request) (any, error) {
	if err := r.Monitor.CheckHealth(r.Context); err != nil {
		return nil, call.NewError(api.CodeUnavailable, "%s: %v", r.Gateway, err)
	}
	if r.Clock.Now() == 0 || !r.Control.IsCurrent() {
		return nil, r.NewNotCurrentError()
	}
	return api.Health{Gateway: r.Gateway}, nil
}

// fetchStatus adds the nodes' software versions and the recorders to the monitor's status.
func fetchStatus(r *call.Request) (api.Status, error) {
	status, err := r.Monitor.GetStatus(r.Context)
	for _, nodes := range [][]api.NodeStatus{status.Gateways, status.Stations} {
		for index, node := range nodes {
			if nodes[index].Version = r.Control.GetNodeVersion(node.Name); node.Name == r.Gateway {
				nodes[index].Version = fleet.GetSoftwareVersion()
			}
		}
	}
	describeRecorders(r, &status)
	return status, err
}

// fetchStatusWithProblems adds the problems of the plan and the registry to fetchStatus.
func fetchStatusWithProblems(r *call.Request) (api.Status, error) {
	status, err := fetchStatus(r)
	status.Problems = append(status.Problems, listPlanProblems(r.UTCPlan, r.Registry, r.Registry.ConvertToUTC(r.Clock.Now()))...)
	status.Problems = append(status.Problems, call.ListChangeLogProblems(r.Registry, r.Clock.Now())...)
	if r.Registry.Recovery.IsSuspended() {
		status.Problems = append(status.Problems, call.DescribeSuspension(r.Registry))
	}
	if wait := r.Control.GetStationWait(); wait != nil {
		status.Problems = append(status.Problems, call.DescribeStationWait(r.Gateway, wait))
	}
	return status, err
}

func GetStatus(r *call.Request) (any, error) {
	status, err := fetchStatusWithProblems(r)
	isHealthy := !slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Severity == api.SeverityError })
	if !r.IsOperator() {
		// The texts can name other customers' spacecraft.
		status = api.Status{Problems: slices.Compact(call.ConvertAll(status.Problems, func(problem api.Problem) api.Problem {
			return api.Problem{Code: problem.Code, Severity: problem.Severity, Message: "an operator's profile shows the details"}
		}))}
	}
	status.Gateway, status.Time, status.IsHealthy = r.Gateway, r.ConvertTime(r.Clock.Now()), isHealthy
	status.PlanVersion, status.PlanHorizon, status.RegistryVersion = r.Plan.GetVersion(), r.ConvertTime(r.Plan.GetHorizon()), r.Registry.Version
	status.Problems = append([]api.Problem{}, status.Problems...)
	return status, err
}

// overrideDelay lets a gateway that has just started hear from the others, and learn of revoked tokens.
const overrideDelay = 3 * time.Second

func OverrideRecovery(r *call.Request) (any, error) {
	body, err := r.ReadRecoveryRequest()
	if err != nil {
		return nil, err
	}
	if body.Epoch > fleet.MaxOverrideEpoch {
		return nil, call.NewError(api.CodeInvalidRequest, "epoch is %d, expected at most %d", body.Epoch, uint64(fleet.MaxOverrideEpoch))
	}
	var recorded *control.RecordedMembership
	if err := json.Unmarshal(body.Membership, &recorded); err != nil && body.Membership != nil {
		return nil, call.NewError(api.CodeInvalidRequest, "membership is invalid: %v", err)
	}
	if !r.Control.IsCurrent() && !body.IsDryRun {
		if err := sleep.For(r.Context, overrideDelay); err != nil {
			return nil, err
		}
	}
	accountName := ""
	if r.Account != nil {
		accountName = r.Account.Name
		if err := r.CheckRevocation(); err != nil {
			return nil, err
		}
	} else if r.Control.GetView().Registry.Version != 0 {
		return nil, call.NewError(api.CodeUnavailable, "%s has received the registry meanwhile; repeat the command if it still waits", r.Gateway)
	}
	if !body.IsDryRun {
		r.Control.SetRecordedMembership(recorded)
	}
	count, epoch, err := r.Monitor.OverrideRecovery(r.Context, body.Epoch, body.IsDryRun)
	if count > 0 {
		r.Logger.Warn("recovery was overridden", "account", accountName, "replica_count", count, "epoch", epoch)
	}
	return api.RecoveryOverride{Gateway: r.Gateway, ReplicaCount: count, Epoch: epoch}, err
}

func ListRoutes(r *call.Request) (any, error) {
	selected := r.ParseSpacecraftFilter()
	if r.ParameterErr != nil {
		return nil, r.ParameterErr
	}
	routes, err := r.Monitor.ListRoutes(r.Context)
	return api.RouteList{Routes: slices.DeleteFunc(append([]api.Route{}, routes...), func(route api.Route) bool {
		spacecraft := r.Registry.GetSpacecraftByName(route.Spacecraft)
		return !r.CanSeeSpacecraft(spacecraft) || selected != 0 && spacecraft.ID != selected
	})}, err
}

func ListQueues(r *call.Request) (any, error) {
	infos, err := r.Shards.ListQueues(r.Context, r.Account.Customer)
	infos = slices.DeleteFunc(infos, func(info shard.QueueInfo) bool {
		return r.Account.IsRestricted && len(r.ListVisiblePayloads(info.Spacecraft)) == 0
	})
	queues := slices.DeleteFunc(call.ConvertAll(infos, call.Bind(r, convertQueue)), func(queue api.Queue) bool { return len(queue.Customers) == 0 })
	return api.QueueList{Queues: addQueueRecordings(r, queues)}, err
}

func convertOutbox(r *call.Request, usage shard.OutboxUsage) api.OutboxUsage {
	return api.OutboxUsage{
		Payload: usage.Payload, Priority: usage.Priority.String(), FileCount: usage.FileCount, Bytes: usage.Bytes,
		OldestWrittenAt: r.ConvertTime(usage.OldestWrittenAt), ReportedAt: r.ConvertTime(usage.ReportedAt),
	}
}

func convertQueue(r *call.Request, info shard.QueueInfo) api.Queue {
	queue := api.Queue{Spacecraft: r.GetSpacecraftName(info.Spacecraft), LimitBytes: info.LimitBytes, Spools: convertQueueSpools(r, info.Spools)}
	if r.IsOperator() {
		queue.EstimatedDrain = r.ConvertTime(info.EstimatedDrain)
	}
	for _, usage := range info.Customers {
		if r.CanSeeCustomer(usage.Customer) {
			if r.Account.IsRestricted {
				usage.Outboxes = slices.DeleteFunc(slices.Clone(usage.Outboxes), func(outbox shard.OutboxUsage) bool {
					return !r.IsGranted(grant.Read(r.Registry.GetPayloadByName(outbox.Payload), grant.OutboxPath))
				})
			}
			if !r.IsOperator() {
				queue.EstimatedDrain = r.ConvertTime(usage.EstimatedDrain)
			}
			queue.UplinkBytes += usage.UplinkBytes
			queue.DownlinkBytes += usage.DownlinkBytes
			queue.Customers = append(queue.Customers, api.QueueUsage{
				Customer: r.GetCustomerName(usage.Customer), UplinkBytes: usage.UplinkBytes, DownlinkBytes: usage.DownlinkBytes,
				StreamCount: usage.StreamCount, DatagramCount: usage.DatagramCount, Outboxes: call.ConvertAll(usage.Outboxes, call.Bind(r, convertOutbox)),
			})
			for _, outbox := range usage.Outboxes {
				queue.OutboxBytes += outbox.Bytes
			}
		}
	}
	return queue
}

// convertQueueSpools returns nil for a customer, because a spool has the bytes of all customers.
func convertQueueSpools(r *call.Request, infos []custody.SpoolInfo) []api.Spool {
	if !r.IsOperator() {
		return nil
	}
	return call.ConvertSelected(infos, func(info custody.SpoolInfo) bool { return info.Bytes > 0 }, call.ConvertSpool)
}
