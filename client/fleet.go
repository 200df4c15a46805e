package client

import (
	"context"
	"net/http"

	"github.com/kovarra-orbital/passvpn/api"
)

// GetFleet returns the part of the registry that the caller may see.
func (c *Client) GetFleet(ctx context.Context) (api.Fleet, error) {
	return callJSON[api.Fleet](ctx, c, http.MethodGet, "/v1/fleet", nil)
}

// ResolveTarget returns the payload that a payload's name or address, or a spacecraft's name, stands for.
func (c *Client) ResolveTarget(ctx context.Context, target string) (api.Payload, error) {
	return callJSON[api.Payload](ctx, c, http.MethodGet, "/v1/targets/"+escapeSegment(target), nil)
}

// AddStation registers a ground station.
func (c *Client) AddStation(ctx context.Context, station api.Station) (api.Station, error) {
	return callJSON[api.Station](ctx, c, http.MethodPost, "/v1/fleet/stations", station)
}

// AddRecorder registers the recorder of a ground site.
func (c *Client) AddRecorder(ctx context.Context, recorder api.Recorder) (api.Recorder, error) {
	return callJSON[api.Recorder](ctx, c, http.MethodPost, "/v1/fleet/recorders", recorder)
}

// SetRecorderStations replaces the stations that use a recorder.
func (c *Client) SetRecorderStations(ctx context.Context, recorder string, stations api.RecorderStations) (api.Recorder, error) {
	return callJSON[api.Recorder](ctx, c, http.MethodPost, "/v1/fleet/recorders/"+escapeSegment(recorder)+"/stations", stations)
}

// AddSpacecraft registers a spacecraft.
func (c *Client) AddSpacecraft(ctx context.Context, spacecraft api.Spacecraft) (api.Spacecraft, error) {
	return callJSON[api.Spacecraft](ctx, c, http.MethodPost, "/v1/fleet/spacecraft", spacecraft)
}

// AddPayload registers a payload.
func (c *Client) AddPayload(ctx context.Context, payload api.Payload) (api.Payload, error) {
	return callJSON[api.Payload](ctx, c, http.MethodPost, "/v1/fleet/payloads", payload)
}

// AddCustomer registers a customer.
func (c *Client) AddCustomer(ctx context.Context, customer api.Customer) (api.Customer, error) {
	return callJSON[api.Customer](ctx, c, http.MethodPost, "/v1/fleet/customers", customer)
}

// SetPortRule replaces a customer's rule for one port. A rule that has only defaults is removed.
func (c *Client) SetPortRule(ctx context.Context, customer string, rule api.PortRule) (api.Customer, error) {
	return callJSON[api.Customer](ctx, c, http.MethodPost, "/v1/fleet/customers/"+escapeSegment(customer)+"/port-rules", rule)
}

// AddEngineer registers an account.
func (c *Client) AddEngineer(ctx context.Context, engineer api.Engineer) (api.Engineer, error) {
	return callJSON[api.Engineer](ctx, c, http.MethodPost, "/v1/fleet/engineers", engineer)
}

// AddDevice registers a WireGuard public key, and returns its ID and address.
func (c *Client) AddDevice(ctx context.Context, device api.Device) (api.Device, error) {
	return callJSON[api.Device](ctx, c, http.MethodPost, "/v1/fleet/devices", device)
}

// AddToken creates a token, and returns its secret.
func (c *Client) AddToken(ctx context.Context, token api.Token) (api.Token, error) {
	return callJSON[api.Token](ctx, c, http.MethodPost, "/v1/fleet/tokens", token)
}

// RemoveRecord removes or revokes a registry record. collection is the JSON name
// of a list in api.Fleet. key is the ID of a device or token, and otherwise the name.
func (c *Client) RemoveRecord(ctx context.Context, collection, key string) (api.Removal, error) {
	return callJSON[api.Removal](ctx, c, http.MethodDelete, "/v1/fleet/"+escapeSegment(collection)+"/"+escapeSegment(key), nil)
}

// RetireRecord is RemoveRecord for "devices" and "engineers", except that their saved streams are still delivered.
func (c *Client) RetireRecord(ctx context.Context, collection, key string) (api.Removal, error) {
	return callJSON[api.Removal](ctx, c, http.MethodDelete, "/v1/fleet/"+escapeSegment(collection)+"/"+escapeSegment(key)+"?retire=true", nil)
}
