package fleet

import "time"

// IdentityProvider admits the holders of an OIDC issuer's tokens to a customer. See journal/oidc.md.
type IdentityProvider struct {
	// ID is a digest of the other fields.
	ID     string `json:"id"`
	Issuer string `json:"issuer"`
	// ClientID is the audience that a token must have.
	ClientID string `json:"client_id"`
	// CIAccount is the account that all admitted CI jobs share. It is empty in the provider for people, who get one account each.
	CIAccount string `json:"ci_account,omitempty"`
	// Claims are NAME=PATTERN, in ascending order. A token must match one pattern for each name.
	Claims []string `json:"claims,omitempty"`
	// Scopes and GroupsClaim are only for people.
	Scopes      []string `json:"scopes,omitempty"`
	GroupsClaim string   `json:"groups_claim,omitempty"`
	// SessionLifetime is the default and the maximum.
	SessionLifetime time.Duration `json:"session_lifetime_ns"`
}

// CIIdentity is the Engineer.Identity of an IdentityProvider.CIAccount.
const CIIdentity = "ci"

// Session describes a device from a sign-in. It is zero in any other device.
type Session struct {
	// Expiry is when the device is retired.
	Expiry Time `json:"expiry"`
	// TokenDigest identifies the provider's token, so that it is exchanged once.
	TokenDigest Key `json:"token_digest"`
	// ReusableAt follows Expiry and that of the provider's token. From then on, a sign-in to the same account may replace the device, and take its address.
	ReusableAt Time `json:"reusable_at"`
	// IsOutboundOnly refuses payloads' connections and datagrams, which could be meant for an earlier holder of the address.
	IsOutboundOnly bool `json:"is_outbound_only,omitempty"`
}

// HasSession reports whether the device is from a sign-in.
func (d *Device) HasSession() bool { return d.Session.Expiry != 0 }

// RetainsAddress is false once no device can ever use the address again.
func (d *Device) RetainsAddress() bool { return !d.IsRevoked || d.HasSession() && !d.IsCompromised }

// HasGroupGrant reports whether the customer has a grant for one of groups.
func (r *Registry) HasGroupGrant(customer CustomerID, groups GroupSet) bool {
	for range r.IterateGrants(&Engineer{Customer: customer, Groups: groups}) {
		return true
	}
	return false
}
