package client

import (
	"context"
	"net/http"

	"github.com/kovarra-orbital/passvpn/api"
)

// AddGrant adds a grant unless it exists, and restricts its accounts. RemoveRecord removes it.
func (c *Client) AddGrant(ctx context.Context, grant api.Grant) (api.Grant, error) {
	return callJSON[api.Grant](ctx, c, http.MethodPost, "/v1/fleet/grants", grant)
}

// ClearRestriction gives an account the full access of its role again, and removes its own grants.
func (c *Client) ClearRestriction(ctx context.Context, account string) (api.Engineer, error) {
	return callJSON[api.Engineer](ctx, c, http.MethodDelete, "/v1/fleet/engineers/"+escapeSegment(account)+"/restriction", nil)
}
