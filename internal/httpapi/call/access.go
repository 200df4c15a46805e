package call

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	// A long request asks a leader about its token in each RevocationCheckInterval, and checks this gateway's registry in each accessCheckInterval.
	RevocationCheckInterval = time.Second
	accessCheckInterval     = 500 * time.Millisecond
)

// findAccount returns a valid token and its account, or nils.
func findAccount(registry *fleet.Registry, tokenHash string, now fleet.Time) (*fleet.Token, *fleet.Engineer) {
	if token, account := FindCredential(registry, tokenHash, now); token != nil && !token.IsInvitation {
		return token, account
	}
	return nil, nil
}

// FindCredential returns a valid token or invitation and its account, or nils. A restricted administrator is an engineer.
func FindCredential(registry *fleet.Registry, tokenHash string, now fleet.Time) (*fleet.Token, *fleet.Engineer) {
	token := registry.GetToken(tokenHash)
	if token == nil || token.Expiry != 0 && token.Expiry <= now {
		return nil, nil
	}
	if device := registry.GetDevice(token.Device); token.Device != 0 && (device == nil || device.IsRevoked || device.Engineer != token.Engineer) {
		return nil, nil
	}
	// Filters read customer 0 as all customers, so only an operator may have it.
	account := registry.GetEngineer(token.Engineer)
	if account == nil || (account.Role == fleet.AccessOperator) != (account.Customer == 0) {
		return nil, nil
	}
	if account.IsRestricted {
		account = new(*account)
		account.Role = fleet.AccessEngineer
	}
	return token, account
}

func (r *Request) authorizeRequest(required Access) error {
	scheme, secret, _ := strings.Cut(r.Incoming.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return NewError(api.CodeUnauthenticated, "expected the header Authorization: Bearer TOKEN")
	}
	hash := api.HashToken(strings.TrimSpace(secret))
	now := r.Clock.Now()
	if r.Token, r.Account = findAccount(r.Registry, hash, now); r.Account == nil && now != 0 && r.Control.IsCurrent() {
		if err := r.UpdateView(0); err != nil { // Another gateway may have committed the token.
			return err
		}
		r.Token, r.Account = findAccount(r.Registry, hash, now)
	}
	needsCurrentRegistry := required != AccessDiagnostic && required != AccessRecovery || r.Account == nil
	switch suspensionErr := CheckSuspension(r.Registry, hash); {
	case needsCurrentRegistry && (now == 0 || !r.Control.IsCurrent()):
		return r.NewNotCurrentError()
	case needsCurrentRegistry && suspensionErr != nil: // The replay may yet add the token, or widen its access.
		return suspensionErr
	case r.Account == nil:
		return r.newUnknownTokenError()
	case r.Account.IsRestricted && required != AccessGranted && required != AccessDiagnostic:
		return r.CheckGrant(grant.Call(r.Incoming.Pattern))
	case (required == AccessOperator || required == AccessRecovery) && !r.IsOperator():
		return NewError(api.CodeForbidden, "account %q has the role %s, expected operator", r.Account.Name, r.Account.Role)
	case required == AccessAdministrator && !r.IsAdministrator():
		return NewError(api.CodeForbidden, "account %q has the role %s, expected administrator or operator", r.Account.Name, r.Account.Role)
	case !r.Registry.Recovery.IsSuspended():
		r.renewToken(r.Registry, r.Token)
	}
	return nil
}

// newUnknownTokenError requires a current registry. A device can outlive its token, and a gateway that ignores its key looks like an outage.
func (r *Request) newUnknownTokenError() error {
	failure := &api.Error{Code: api.CodeUnauthenticated, Message: "the token is unknown, expired or revoked"}
	if text := r.Incoming.Header.Get(api.DeviceKeyHeader); text != "" {
		key, err := ParseKey(api.DeviceKeyHeader, text)
		if err != nil {
			return err
		} else if device := r.Registry.GetDeviceByKey(key); device == nil || device.IsRevoked {
			failure.Reason = api.ReasonDeviceRevoked
		}
	}
	return failure
}

// renewToken starts a renewal that is due. The request does not wait for it, and the next one repeats a failed renewal.
func (h *Handler) renewToken(registry *fleet.Registry, token *fleet.Token) {
	if now := h.Clock.Now(); now == 0 || !h.Control.IsCurrent() || !registry.IsRenewalDue(token, now) {
		return
	}
	key := token.Hash
	if token.Expiry == 0 {
		key = "" // One change renews all such tokens.
	}
	h.tokenRenewals.DoChan(key, func() (any, error) {
		return h.Control.ChangeRegistry(context.Background(), "", control.RegistryChange{RenewedTokenHash: token.Hash})
	})
}

// watchRevocation ends a long request once its token is no longer valid, or its grants no longer allow it.
func (r *Request) watchRevocation(ctx context.Context, cancel context.CancelCauseFunc) {
	for isRunning := true; isRunning; isRunning = sleep.For(ctx, accessCheckInterval) == nil {
		if err := r.CheckRevocation(); err != nil {
			cancel(err)
		}
	}
}

// CheckRevocation checks the request's token and grants against the latest registry.
func (r *Request) CheckRevocation() error {
	latest := r.Control.GetView().Registry
	if token, _ := findAccount(latest, r.Token.Hash, r.Clock.Now()); token == nil {
		return NewError(api.CodeUnauthenticated, "the token expired or was revoked")
	}
	return r.recheckGrants(latest)
}

func (r *Request) IsOperator() bool { return r.Account.Role == fleet.AccessOperator }

func (r *Request) IsAdministrator() bool {
	return r.IsOperator() || r.Account.Role == fleet.AccessAdministrator
}

func (r *Request) CanSeeCustomer(customer fleet.CustomerID) bool {
	return r.IsOperator() || customer == r.Account.Customer
}

func (r *Request) CanSeeSpacecraft(spacecraft *fleet.Spacecraft) bool {
	return spacecraft != nil && (r.IsOperator() || len(r.ListVisiblePayloads(spacecraft.ID)) > 0)
}

func (r *Request) ListVisiblePayloads(spacecraft fleet.SpacecraftID) []*fleet.Payload {
	return slices.DeleteFunc(slices.Clone(r.Registry.ListSpacecraftPayloads(spacecraft)), func(payload *fleet.Payload) bool { return !r.CanSeePayload(payload) })
}

// ParseEngineerFilter selects the caller's own records, or with all=true those of the whole customer, unless the caller is restricted.
func (r *Request) ParseEngineerFilter() fleet.EngineerID {
	if r.ParseBool("all", false) && !r.Account.IsRestricted || r.IsOperator() {
		return 0
	}
	return r.Account.ID
}

// FindPayload looks up a payload of a visible customer by address or name. Like a host name, the name may be in upper case.
func (r *Request) FindPayload(target string) *fleet.Payload {
	payload := cmp.Or(r.Registry.GetPayloadByName(target), r.Registry.GetPayloadByName(strings.ToLower(target)))
	if address, err := netip.ParseAddr(target); err == nil {
		payload = r.Registry.GetPayloadByAddress(address)
	}
	if payload == nil || !r.CanSeeCustomer(payload.Customer) {
		return nil
	}
	return payload
}

func (r *Request) ResolveSpacecraft(target string) (*fleet.Spacecraft, error) {
	target = strings.TrimSuffix(target, fleet.DNSSuffix)
	spacecraft := cmp.Or(r.Registry.GetSpacecraftByName(target), r.Registry.GetSpacecraftByName(strings.ToLower(target)))
	if payload := r.FindPayload(target); payload != nil {
		return r.Registry.GetSpacecraft(payload.Spacecraft), r.CheckGrant(grant.View(payload))
	}
	if r.CanSeeSpacecraft(spacecraft) {
		return spacecraft, nil
	}
	for _, payload := range r.Registry.ListCustomerPayloads(r.Account.Customer) {
		if spacecraft != nil && payload.Spacecraft == spacecraft.ID {
			return spacecraft, r.CheckGrant(grant.View(payload))
		}
	}
	return nil, NewNotFoundError("target", target)
}

func (r *Request) ResolvePayload(target string) (*fleet.Payload, error) {
	target = strings.TrimSuffix(target, fleet.DNSSuffix)
	if payload := r.FindPayload(target); payload != nil {
		return payload, r.CheckGrant(grant.View(payload))
	}
	spacecraft, err := r.ResolveSpacecraft(target)
	if err != nil {
		return nil, err
	}
	payloads := r.ListVisiblePayloads(spacecraft.ID)
	if len(payloads) != 1 {
		names := ConvertAll(payloads, func(payload *fleet.Payload) string { return payload.Name })
		return nil, NewError(api.CodeInvalidRequest, "target %q has %d payloads; name one of %v", target, len(payloads), names)
	}
	return payloads[0], nil
}

// ParseSpacecraftFilter resolves the query parameter target. Without it the result is 0.
func (r *Request) ParseSpacecraftFilter() fleet.SpacecraftID {
	if !r.Query.Has("target") {
		return 0
	}
	spacecraft, err := r.ResolveSpacecraft(r.Query.Get("target"))
	if err != nil {
		r.ParameterErr = err
		return 0
	}
	return spacecraft.ID
}

// Access is the least privilege that an endpoint requires.
type Access int

const (
	AccessPublic Access = iota
	// AccessDiagnostic accepts a token even if the registry may be out of date.
	AccessDiagnostic
	// AccessGranted is the only level besides those above that admits a restricted account. The handler calls CheckGrant, or filters by it.
	AccessGranted
	AccessEngineer
	AccessAdministrator
	AccessOperator
	// AccessRecovery is AccessOperator on a registry that may be out of date, since no quorum can confirm it.
	AccessRecovery
	// AccessOverride is AccessRecovery, except that a gateway without a registry checks only the recovery key.
	AccessOverride
)

// ResolveAccess replaces AccessOverride. A gateway on an empty disk knows no token, and gets none without a quorum.
func (r *Request) ResolveAccess(required Access) Access {
	switch {
	case required != AccessOverride:
		return required
	case r.Registry.Version == 0 && r.RequiresRecoveryKey:
		return AccessPublic
	}
	return AccessRecovery
}

func (r *Request) ResolveCustomer(name string) (*fleet.Customer, error) {
	customer := r.Registry.GetCustomerByName(name)
	if customer == nil || !r.CanSeeCustomer(customer.ID) {
		return nil, NewNotFoundError("customer", name)
	}
	return customer, nil
}

// RetainConnectionKey is the context key of a func() that exempts a request's connection from eviction.
type RetainConnectionKey struct{}

// RetainConnection follows the authentication of the request that has ctx.
func RetainConnection(ctx context.Context) {
	if retain, isLimited := ctx.Value(RetainConnectionKey{}).(func()); isLimited {
		retain()
	}
}
