package httpapi

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

func (r *request) getHealth() (any, error) {
	if err := r.Monitor.CheckHealth(r.ctx); err != nil {
		return nil, newError(api.CodeUnavailable, "%s: %v", r.Gateway, err)
	}
	if r.Clock.Now() == 0 || !r.Control.IsCurrent() {
		return nil, r.newNotCurrentError()
	}
	return api.Health{Gateway: r.Gateway}, nil
}

func (r *request) newNotCurrentError() error {
	remedy := ""
	if r.registry.Version == 0 {
		remedy = ", and has no registry; start the other gateways. If one is lost for good, or if this lasts while all of them run, " +
			"run `passvpn cluster override-recovery GATEWAY` for each gateway that has kept its data. Name " + r.Gateway +
			" last, and only if the cluster is still blocked. Run `passvpn cluster restore` only if every gateway's disk is lost"
	} else if r.Control.GetStationWait() != nil {
		remedy = ", and waits for the stations; an operator's `passvpn status` gives the remedy"
	}
	return newError(api.CodeUnavailable, "%s has not caught up with the cluster since it started%s", r.Gateway, remedy)
}

// fetchStatus adds the nodes' software versions and the recorders to the monitor's status.
func (r *request) fetchStatus() (api.Status, error) {
	status, err := r.Monitor.GetStatus(r.ctx)
	for _, nodes := range [][]api.NodeStatus{status.Gateways, status.Stations} {
		for index, node := range nodes {
			if nodes[index].Version = r.Control.GetNodeVersion(node.Name); node.Name == r.Gateway {
				nodes[index].Version = fleet.GetSoftwareVersion()
			}
		}
	}
	r.describeRecorders(&status)
	return status, err
}

// fetchStatusWithProblems adds the problems of the plan and the registry to fetchStatus.
func (r *request) fetchStatusWithProblems() (api.Status, error) {
	status, err := r.fetchStatus()
	status.Problems = append(status.Problems, listPlanProblems(r.utcPlan, r.registry, r.registry.ConvertToUTC(r.Clock.Now()))...)
	if r.registry.Recovery.IsSuspended() {
		status.Problems = append(status.Problems, describeSuspension(r.registry))
	}
	if wait := r.Control.GetStationWait(); wait != nil {
		status.Problems = append(status.Problems, describeStationWait(r.Gateway, wait))
	}
	return status, err
}

func (r *request) getStatus() (any, error) {
	status, err := r.fetchStatusWithProblems()
	isHealthy := !slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Severity == api.SeverityError })
	if !r.isOperator() {
		// The texts can name other customers' spacecraft.
		status = api.Status{Problems: slices.Compact(convertAll(status.Problems, func(problem api.Problem) api.Problem {
			return api.Problem{Code: problem.Code, Severity: problem.Severity, Message: "an operator's profile shows the details"}
		}))}
	}
	status.Gateway, status.Time, status.IsHealthy = r.Gateway, r.convertTime(r.Clock.Now()), isHealthy
	status.PlanVersion, status.PlanHorizon, status.RegistryVersion = r.plan.GetVersion(), r.convertTime(r.plan.GetHorizon()), r.registry.Version
	status.Problems = append([]api.Problem{}, status.Problems...)
	return status, err
}

// overrideDelay lets a gateway that has just started hear from the others, and learn of revoked tokens.
const overrideDelay = 3 * time.Second

// maxRecoveryRequestBytes holds the membership of control.MaxShardCount full shards.
const maxRecoveryRequestBytes = 1 << 20

func (r *request) checkRecoveryKey() error {
	body, err := r.readRecoveryRequest()
	if err == nil && (body.IsDryRun || body.Epoch != 0 || body.Membership != nil) {
		return newError(api.CodeInvalidRequest, "membership, dry_run and epoch apply only to override-recovery")
	}
	return err
}

// readRecoveryRequest fails unless the body has the recovery key.
func (r *request) readRecoveryRequest() (body api.RecoveryOverrideRequest, err error) {
	if r.incoming.ContentLength != 0 {
		if err := r.decodeBody(&body, maxRecoveryRequestBytes); err != nil {
			return body, err
		}
	}
	if r.RequiresRecoveryKey && !pki.IsRecoveryKeySigned(r.AuthorityCertificate, r.Gateway, body.RecoveryKey) {
		return body, newError(api.CodeForbidden, "recovery_key is missing or wrong; run the command beside the deployment directory, or pass --dir")
	}
	return body, nil
}

// resolveAccess replaces accessOverride. A gateway on an empty disk knows no token, and gets none without a quorum.
func (r *request) resolveAccess(required access) access {
	switch {
	case required != accessOverride:
		return required
	case r.registry.Version == 0 && r.RequiresRecoveryKey:
		return accessPublic
	}
	return accessRecovery
}

func (r *request) overrideRecovery() (any, error) {
	body, err := r.readRecoveryRequest()
	if err != nil {
		return nil, err
	}
	if body.Epoch > fleet.MaxOverrideEpoch {
		return nil, newError(api.CodeInvalidRequest, "epoch is %d, expected at most %d", body.Epoch, uint64(fleet.MaxOverrideEpoch))
	}
	var recorded *control.RecordedMembership
	if err := json.Unmarshal(body.Membership, &recorded); err != nil && body.Membership != nil {
		return nil, newError(api.CodeInvalidRequest, "membership is invalid: %v", err)
	}
	if !r.Control.IsCurrent() && !body.IsDryRun {
		if err := sleep.For(r.ctx, overrideDelay); err != nil {
			return nil, err
		}
	}
	accountName := ""
	if r.account != nil {
		accountName = r.account.Name
		if err := r.checkRevocation(); err != nil {
			return nil, err
		}
	} else if r.Control.GetView().Registry.Version != 0 {
		return nil, newError(api.CodeUnavailable, "%s has received the registry meanwhile; repeat the command if it still waits", r.Gateway)
	}
	if !body.IsDryRun {
		r.Control.SetRecordedMembership(recorded)
	}
	count, epoch, err := r.Monitor.OverrideRecovery(r.ctx, body.Epoch, body.IsDryRun)
	if count > 0 {
		r.Logger.Warn("recovery was overridden", "account", accountName, "replica_count", count, "epoch", epoch)
	}
	return api.RecoveryOverride{Gateway: r.Gateway, ReplicaCount: count, Epoch: epoch}, err
}

func (r *request) listRoutes() (any, error) {
	selected := r.parseSpacecraftFilter()
	if r.parameterErr != nil {
		return nil, r.parameterErr
	}
	routes, err := r.Monitor.ListRoutes(r.ctx)
	return api.RouteList{Routes: slices.DeleteFunc(append([]api.Route{}, routes...), func(route api.Route) bool {
		spacecraft := r.registry.GetSpacecraftByName(route.Spacecraft)
		return !r.canSeeSpacecraft(spacecraft) || selected != 0 && spacecraft.ID != selected
	})}, err
}

func (r *request) listQueues() (any, error) {
	infos, err := r.Shards.ListQueues(r.ctx, r.account.Customer)
	infos = slices.DeleteFunc(infos, func(info shard.QueueInfo) bool {
		return r.account.IsRestricted && len(r.listVisiblePayloads(info.Spacecraft)) == 0
	})
	queues := slices.DeleteFunc(convertAll(infos, r.convertQueue), func(queue api.Queue) bool { return len(queue.Customers) == 0 })
	return api.QueueList{Queues: r.addQueueRecordings(queues)}, err
}

func (r *request) convertOutbox(usage shard.OutboxUsage) api.OutboxUsage {
	return api.OutboxUsage{
		Payload: usage.Payload, Priority: usage.Priority.String(), FileCount: usage.FileCount, Bytes: usage.Bytes,
		OldestWrittenAt: r.convertTime(usage.OldestWrittenAt), ReportedAt: r.convertTime(usage.ReportedAt),
	}
}

func (r *request) convertQueue(info shard.QueueInfo) api.Queue {
	queue := api.Queue{Spacecraft: r.getSpacecraftName(info.Spacecraft), LimitBytes: info.LimitBytes, Spools: r.convertQueueSpools(info.Spools)}
	if r.isOperator() {
		queue.EstimatedDrain = r.convertTime(info.EstimatedDrain)
	}
	for _, usage := range info.Customers {
		if r.canSeeCustomer(usage.Customer) {
			if r.account.IsRestricted {
				usage.Outboxes = slices.DeleteFunc(slices.Clone(usage.Outboxes), func(outbox shard.OutboxUsage) bool {
					return !r.isGranted(grant.Read(r.registry.GetPayloadByName(outbox.Payload), grant.OutboxPath))
				})
			}
			if !r.isOperator() {
				queue.EstimatedDrain = r.convertTime(usage.EstimatedDrain)
			}
			queue.UplinkBytes += usage.UplinkBytes
			queue.DownlinkBytes += usage.DownlinkBytes
			queue.Customers = append(queue.Customers, api.QueueUsage{
				Customer: r.getCustomerName(usage.Customer), UplinkBytes: usage.UplinkBytes, DownlinkBytes: usage.DownlinkBytes,
				StreamCount: usage.StreamCount, DatagramCount: usage.DatagramCount, Outboxes: convertAll(usage.Outboxes, r.convertOutbox),
			})
			for _, outbox := range usage.Outboxes {
				queue.OutboxBytes += outbox.Bytes
			}
		}
	}
	return queue
}
