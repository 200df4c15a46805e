package client

import (
	"context"
	"net/http"
	"strconv"

	"github.com/kovarra-orbital/passvpn/api"
)

// ListGateways returns the registered gateways, which may differ from the profile's.
func (c *Client) ListGateways(ctx context.Context) (api.GatewayList, error) {
	return callJSON[api.GatewayList](ctx, c, http.MethodGet, gatewaysPath, nil)
}

// AddGateway registers a gateway. It receives replicas once it runs.
func (c *Client) AddGateway(ctx context.Context, record api.Gateway) (api.Gateway, error) {
	return callJSON[api.Gateway](ctx, c, http.MethodPost, "/v1/fleet/gateways", record)
}

// GetClusterState returns what each gateway holds, and whether it is safe to stop.
func (c *Client) GetClusterState(ctx context.Context) (api.ClusterState, error) {
	return callJSON[api.ClusterState](ctx, c, http.MethodGet, "/v1/cluster", nil)
}

// SetDraining starts or ends the draining of a gateway or station.
func (c *Client) SetDraining(ctx context.Context, drain api.Drain) (api.Drain, error) {
	return callJSON[api.Drain](ctx, c, http.MethodPost, "/v1/cluster/drain", drain)
}

// GetBackup returns the registry, and the plan if includesPlan.
func (c *Client) GetBackup(ctx context.Context, includesPlan bool) (api.Backup, error) {
	return callJSON[api.Backup](ctx, c, http.MethodGet, "/v1/cluster/backup?plan="+strconv.FormatBool(includesPlan), nil)
}

// RemoveSpacecraft retires a spacecraft. Without isForced, it fails while traffic is held for it.
func (c *Client) RemoveSpacecraft(ctx context.Context, name string, isForced bool) (api.Removal, error) {
	return callJSON[api.Removal](ctx, c, http.MethodDelete, "/v1/fleet/spacecraft/"+escapeSegment(name)+"?force="+strconv.FormatBool(isForced), nil)
}

// ListAuditEntries returns the latest changes that the caller may see. A limit of 0 is the default.
func (c *Client) ListAuditEntries(ctx context.Context, limit int) (api.AuditLog, error) {
	return callJSON[api.AuditLog](ctx, c, http.MethodGet, "/v1/audit?limit="+strconv.Itoa(limit), nil)
}

// SetTLE replaces a spacecraft's element set.
func (c *Client) SetTLE(ctx context.Context, spacecraft string, orbit api.Orbit) (api.Spacecraft, error) {
	return callJSON[api.Spacecraft](ctx, c, http.MethodPost, "/v1/fleet/spacecraft/"+escapeSegment(spacecraft)+"/tle", orbit)
}

// SetAntennas sets a station's antenna count.
func (c *Client) SetAntennas(ctx context.Context, station string, antennas api.Antennas) (api.Station, error) {
	return callJSON[api.Station](ctx, c, http.MethodPost, "/v1/fleet/stations/"+escapeSegment(station)+"/antennas", antennas)
}

// SetQuota replaces a customer's quota.
func (c *Client) SetQuota(ctx context.Context, customer string, quota api.Quota) (api.Customer, error) {
	return callJSON[api.Customer](ctx, c, http.MethodPost, "/v1/fleet/customers/"+escapeSegment(customer)+"/quota", quota)
}

// EnrollDevice exchanges an invitation for a device. A repeat returns the same device.
func (c *Client) EnrollDevice(ctx context.Context, enrollment api.Enrollment) (api.Device, error) {
	return callJSON[api.Device](ctx, c, http.MethodPost, "/v1/enrollments", enrollment)
}
