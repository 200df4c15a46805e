package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"github.com/kovarra-orbital/passvpn/api"
)

// GetStatus returns the cluster's health, with the causes of any problem.
func (c *Client) GetStatus(ctx context.Context) (api.Status, error) {
	return callJSON[api.Status](ctx, c, http.MethodGet, statusPath, nil)
}

// OverrideRecovery makes the named gateway, and no other, stop waiting for lost gateways. Saved data can be lost.
func (c *Client) OverrideRecovery(ctx context.Context, gatewayName, recoveryKey string) (api.RecoveryOverride, error) {
	return c.SendRecoveryOverride(ctx, gatewayName, api.RecoveryOverrideRequest{RecoveryKey: recoveryKey})
}

// SendRecoveryOverride is OverrideRecovery with all fields of the request.
func (c *Client) SendRecoveryOverride(ctx context.Context, gatewayName string, request api.RecoveryOverrideRequest) (result api.RecoveryOverride, err error) {
	err = c.sendRecoveryRequest(ctx, gatewayName, "/v1/cluster/override-recovery", request, &result)
	return result, err
}

// ResumeGateway makes a restarted single gateway serve without its stations' reports. recoveryKey is as in OverrideRecovery.
func (c *Client) ResumeGateway(ctx context.Context, gatewayName, recoveryKey string) error {
	return c.sendRecoveryRequest(ctx, gatewayName, "/v1/cluster/resume-access", api.RecoveryOverrideRequest{RecoveryKey: recoveryKey}, &struct{}{})
}

// sendRecoveryRequest also reaches a gateway that is not healthy.
func (c *Client) sendRecoveryRequest(ctx context.Context, gatewayName, path string, request api.RecoveryOverrideRequest, result any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	server, err := c.resolveGateway(ctx, gatewayName)
	if err != nil {
		return err
	}
	body, _ := json.Marshal(request) // Its fields always encode.
	return c.sendRequest(ctx, server, operation{method: http.MethodPost, path: path, body: bytes.NewReader(body)}, decodeInto(result))
}

// resolveGateway asks the cluster for a gateway that was added after the profile was written.
func (c *Client) resolveGateway(ctx context.Context, name string) (*gateway, error) {
	for _, server := range c.getGateways() {
		if server.Name == name {
			return server, nil
		}
	}
	list, err := callJSON[api.GatewayList](ctx, c, http.MethodGet, gatewaysPath, nil)
	if err != nil {
		return nil, fmt.Errorf("the profile has no gateway %q, and the cluster's list is unavailable: %w", name, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, record := range list.Gateways {
		if record.Name == name {
			c.gateways = append(c.gateways, c.newGateway(record.BuildProfileEntry()))
			return c.gateways[len(c.gateways)-1], nil
		}
	}
	return nil, fmt.Errorf("neither the profile nor the cluster has a gateway %q", name)
}

// ListRoutes returns the current routes to target, or to all spacecraft if it is empty.
func (c *Client) ListRoutes(ctx context.Context, target string) (api.RouteList, error) {
	return callJSON[api.RouteList](ctx, c, http.MethodGet, "/v1/routes"+buildQuery(map[string]any{"target": target}), nil)
}

// ListQueues returns the queues that hold traffic.
func (c *Client) ListQueues(ctx context.Context) (api.QueueList, error) {
	return callJSON[api.QueueList](ctx, c, http.MethodGet, "/v1/queues", nil)
}

// ListPasses returns the current and next passes of target, or of all spacecraft if it is empty.
func (c *Client) ListPasses(ctx context.Context, target string, limit int) (api.PassList, error) {
	query := buildQuery(map[string]any{"target": target, "limit": limit})
	return callJSON[api.PassList](ctx, c, http.MethodGet, "/v1/passes"+query, nil)
}

// GetPlan returns a retained version of the plan, or the current one for version 0.
func (c *Client) GetPlan(ctx context.Context, version uint64) (api.Plan, error) {
	return callJSON[api.Plan](ctx, c, http.MethodGet, "/v1/plan?version="+strconv.FormatUint(version, 10), nil)
}

// ListPlanVersions returns the versions that GetPlan and RollbackPlan accept.
func (c *Client) ListPlanVersions(ctx context.Context) (api.PlanHistory, error) {
	return callJSON[api.PlanHistory](ctx, c, http.MethodGet, "/v1/plan/versions", nil)
}

// ApplyPlan commits a new version of the plan.
func (c *Client) ApplyPlan(ctx context.Context, request api.PlanRequest) (api.PlanDiff, error) {
	return callJSON[api.PlanDiff](ctx, c, http.MethodPost, "/v1/plan", request)
}

// DiffPlan returns what ApplyPlan would change.
func (c *Client) DiffPlan(ctx context.Context, request api.PlanRequest) (api.PlanDiff, error) {
	return callJSON[api.PlanDiff](ctx, c, http.MethodPost, "/v1/plan/diff", request)
}

// RollbackPlan commits an earlier version again. Version 0 is the one before the current one.
func (c *Client) RollbackPlan(ctx context.Context, request api.RollbackRequest) (api.PlanDiff, error) {
	return callJSON[api.PlanDiff](ctx, c, http.MethodPost, "/v1/plan/rollback", request)
}
