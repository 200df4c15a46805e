package rpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// ErrRevoked reports that the leader knows the caller's token or device to be revoked.
var ErrRevoked = errors.New("the token or device was revoked")

// ErrOutdated reports that the leader knows a change of the caller's grants that Credential.RegistryVersion precedes. The call had no effect.
var ErrOutdated = fmt.Errorf("%w: the account's grants have changed since the gateway checked them", ErrUnavailable)

var rejectionErrors = map[messageKind]error{kindRevoked: ErrRevoked, kindOutdated: ErrOutdated}

// Credential names the API token on whose behalf a call is made. The leader checks it
// again, because a caller that was paused or partitioned may have missed its revocation, or a change of its grants.
type Credential struct {
	TokenHash string
	// RegistryVersion is that of a registry that has the token, and allows the call. In an older one, its absence means nothing.
	RegistryVersion uint64
	// Customer, unless 0, is charged for the call. Only the calls of one customer keep their order. It may be set without a token.
	Customer fleet.CustomerID
}

type credentialKey struct{}

// WithCredential returns a context whose calls are made on behalf of credential.
func WithCredential(ctx context.Context, credential Credential) context.Context {
	return WithCredentialSource(ctx, func() Credential { return credential })
}

// WithCredentialSource is WithCredential for a long request. getCredential must be safe for concurrent use.
func WithCredentialSource(ctx context.Context, getCredential func() Credential) context.Context {
	return context.WithValue(ctx, credentialKey{}, getCredential)
}

// GetCredential returns the zero Credential for a node's own calls.
func GetCredential(ctx context.Context) Credential {
	if getCredential, isSet := ctx.Value(credentialKey{}).(func() Credential); isSet {
		return getCredential()
	}
	return Credential{}
}

// RejectsCredential reports whether a call with credential would fail with ErrRevoked or ErrOutdated.
func (r *Router) RejectsCredential(credential Credential) bool {
	_, isRejected := r.findRejection(credential)
	return isRejected
}

func (r *Router) findRejection(credential Credential) (_ messageKind, isRejected bool) {
	if credential.TokenHash == "" || r.config.GetRegistry == nil {
		return 0, false
	}
	registry := r.config.GetRegistry()
	if registry.Version <= credential.RegistryVersion {
		return 0, false
	}
	token := registry.GetToken(credential.TokenHash)
	if token == nil {
		return kindRevoked, true
	}
	account := registry.GetEngineer(token.Engineer)
	return kindOutdated, account != nil && account.NarrowedVersion > credential.RegistryVersion
}
