package client

import (
	"context"
	"net/http"

	"github.com/kovarra-orbital/passvpn/api"
)

// CreateUpdate starts a job that updates spacecraft. It needs an operator's profile.
func (c *Client) CreateUpdate(ctx context.Context, request api.CreateUpdateRequest) (api.Job, error) {
	return callJSON[api.Job](ctx, c, http.MethodPost, "/v1/fleet/updates", request)
}
