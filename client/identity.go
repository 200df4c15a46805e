package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/kovarra-orbital/passvpn/api"
)

func buildProviderPath(customer string) string {
	return "/v1/fleet/customers/" + escapeSegment(customer) + "/oidc"
}

// ListIdentityProviders returns the providers of a customer.
func (c *Client) ListIdentityProviders(ctx context.Context, customer string) (api.IdentityProviderList, error) {
	return callJSON[api.IdentityProviderList](ctx, c, http.MethodGet, buildProviderPath(customer), nil)
}

// SetIdentityProvider adds or replaces the provider for people, or that of provider.CIAccount. A replacement ends its sessions.
func (c *Client) SetIdentityProvider(ctx context.Context, customer string, provider api.IdentityProvider) (api.IdentityProviderList, error) {
	return callJSON[api.IdentityProviderList](ctx, c, http.MethodPost, buildProviderPath(customer), provider)
}

// RemoveIdentityProvider removes the provider of ciAccount, or that for people if it is empty, and ends its sessions.
func (c *Client) RemoveIdentityProvider(ctx context.Context, customer, ciAccount string) (api.Removal, error) {
	return callJSON[api.Removal](ctx, c, http.MethodDelete, buildProviderPath(customer)+"?ci_account="+url.QueryEscape(ciAccount), nil)
}

// ReadmitAccount lets the person whose account was removed sign in again, to a new account.
func (c *Client) ReadmitAccount(ctx context.Context, customer, account string) (api.Removal, error) {
	return callJSON[api.Removal](ctx, c, http.MethodDelete, buildProviderPath(customer)+"/blocks/"+escapeSegment(account), nil)
}

// SignIn exchanges a provider's token for a device. It ignores the profile's token. A repeat returns the same session.
func (c *Client) SignIn(ctx context.Context, request api.SignInRequest) (api.Session, error) {
	return callJSON[api.Session](ctx, c, http.MethodPost, "/v1/sessions", request)
}
