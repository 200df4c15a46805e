package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/kovarra-orbital/passvpn/api"
)

// GetImage resolves REPOSITORY[:TAG][@DIGEST] in the customer's registry.
func (c *Client) GetImage(ctx context.Context, reference string) (api.Image, error) {
	return callJSON[api.Image](ctx, c, http.MethodGet, "/v1/images?reference="+url.QueryEscape(reference), nil)
}
