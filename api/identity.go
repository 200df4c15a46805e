package api

import (
	"net/netip"
	"time"
)

// IdentityProvider admits the holders of an OIDC issuer's tokens to a customer, which has one for people and one for each CI account.
type IdentityProvider struct {
	Issuer string `json:"issuer"`
	// ClientID is the audience that a token must have.
	ClientID string `json:"client_id"`
	// CIAccount is the account that all admitted CI jobs share. Without it, each subject is a person with an account of their own.
	CIAccount string `json:"ci_account,omitempty"`
	// Claims are NAME=PATTERN, in which * matches any text. A token must match one pattern for each name.
	// A CI provider needs some. Without any, a person must be in a group that has a grant.
	Claims []string `json:"claims,omitempty"`
	// Scopes are requested besides openid, profile and email.
	Scopes []string `json:"scopes,omitempty"`
	// GroupsClaim defaults to groups.
	GroupsClaim string `json:"groups_claim,omitempty"`
	// SessionLifetimeSeconds defaults to a day for people, and an hour for CI.
	SessionLifetimeSeconds float64 `json:"session_lifetime_s,omitempty"`
}

// IdentityProviderList has all providers of one customer.
type IdentityProviderList struct {
	Providers []IdentityProvider `json:"providers"`
	// MissingStationCount is as in Removal, after a change.
	MissingStationCount int `json:"missing_station_count,omitempty"`
}

// SignInRequest exchanges a provider's token for a device. The device keeps its private key and its token's secret.
type SignInRequest struct {
	Customer  string `json:"customer"`
	IDToken   string `json:"id_token"`
	PublicKey string `json:"public_key"`
	TokenHash string `json:"token_hash"`
	// LifetimeSeconds shortens the session.
	LifetimeSeconds float64 `json:"lifetime_s,omitempty"`
}

// Session is the result of a sign-in.
type Session struct {
	Engineer  string     `json:"engineer"`
	DeviceID  uint32     `json:"device_id"`
	Address   netip.Addr `json:"address"`
	ExpiresAt time.Time  `json:"expires_at"`
}
