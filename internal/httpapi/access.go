package httpapi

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
	// A long request asks a leader about its token in each revocationCheckInterval, and checks this gateway's registry in each accessCheckInterval.
	revocationCheckInterval = time.Second
	accessCheckInterval     = 500 * time.Millisecond
)

// findAccount returns a valid token and its account, or nils.
func findAccount(registry *fleet.Registry, tokenHash string, now fleet.Time) (*fleet.Token, *fleet.Engineer) {
	if token, account := findCredential(registry, tokenHash, now); token != nil && !token.IsInvitation {
		return token, account
	}
	return nil, nil
}

// findCredential returns a valid token or invitation and its account, or nils. A restricted administrator is an engineer.
func findCredential(registry *fleet.Registry, tokenHash string, now fleet.Time) (*fleet.Token, *fleet.Engineer) {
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

func (r *request) authorizeRequest(required access) error {
	scheme, secret, _ := strings.Cut(r.incoming.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return newError(api.CodeUnauthenticated, "expected the header Authorization: Bearer TOKEN")
	}
	hash := api.HashToken(strings.TrimSpace(secret))
	r.waitForToken(hash)
	now := r.Clock.Now()
	r.token, r.account = findAccount(r.registry, hash, now)
	switch {
	case (now == 0 || !r.Control.IsCurrent()) && (required != accessDiagnostic && required != accessRecovery || r.account == nil):
		return r.newNotCurrentError()
	case r.account == nil:
		return newError(api.CodeUnauthenticated, "the token is unknown, expired or revoked")
	case r.account.IsRestricted && required != accessGranted && required != accessDiagnostic:
		return r.checkGrant(grant.Call(r.incoming.Pattern))
	case (required == accessOperator || required == accessRecovery) && !r.isOperator():
		return newError(api.CodeForbidden, "account %q has the role %s, expected operator", r.account.Name, r.account.Role)
	case required == accessAdministrator && !r.isAdministrator():
		return newError(api.CodeForbidden, "account %q has the role %s, expected administrator or operator", r.account.Name, r.account.Role)
	case !r.registry.Recovery.IsSuspended():
		r.renewToken(r.registry, r.token)
	case required != accessDiagnostic && required != accessRecovery:
		return checkSuspension(r.registry, hash)
	}
	return nil
}

// renewToken starts a renewal that is due. The request does not wait for it, and the next one repeats a failed renewal.
func (h *handler) renewToken(registry *fleet.Registry, token *fleet.Token) {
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

// waitForToken lets this gateway apply a token that another one has just committed.
// It polls the local view, so that an unauthenticated call commits no barrier.
func (r *request) waitForToken(hash string) {
	const timeout, pollInterval = 250 * time.Millisecond, 10 * time.Millisecond
	for deadline := time.Now().Add(timeout); r.registry.GetToken(hash) == nil && time.Now().Before(deadline) && sleep.For(r.ctx, pollInterval) == nil; {
		view := r.Control.GetView()
		r.setView(view)
	}
}

// watchRevocation ends a long request once its token is no longer valid, or its grants no longer allow it.
func (r *request) watchRevocation(cancel context.CancelCauseFunc) {
	for isRunning := true; isRunning; isRunning = sleep.For(r.ctx, accessCheckInterval) == nil {
		if err := r.checkRevocation(); err != nil {
			cancel(err)
		}
	}
}

// checkRevocation checks the request's token and grants against the latest registry.
func (r *request) checkRevocation() error {
	latest := r.Control.GetView().Registry
	if token, _ := findAccount(latest, r.token.Hash, r.Clock.Now()); token == nil {
		return newError(api.CodeUnauthenticated, "the token expired or was revoked")
	}
	return r.recheckGrants(latest)
}

func (r *request) isOperator() bool { return r.account.Role == fleet.AccessOperator }

func (r *request) isAdministrator() bool {
	return r.isOperator() || r.account.Role == fleet.AccessAdministrator
}

func (r *request) canSeeCustomer(customer fleet.CustomerID) bool {
	return r.isOperator() || customer == r.account.Customer
}

func (r *request) canSeeSpacecraft(spacecraft *fleet.Spacecraft) bool {
	return spacecraft != nil && (r.isOperator() || len(r.listVisiblePayloads(spacecraft.ID)) > 0)
}

func (r *request) listVisiblePayloads(spacecraft fleet.SpacecraftID) []*fleet.Payload {
	return slices.DeleteFunc(slices.Clone(r.registry.ListSpacecraftPayloads(spacecraft)), func(payload *fleet.Payload) bool { return !r.canSeePayload(payload) })
}

// parseEngineerFilter selects the caller's own records, or with all=true those of the whole customer, unless the caller is restricted.
func (r *request) parseEngineerFilter() fleet.EngineerID {
	if r.parseBool("all", false) && !r.account.IsRestricted || r.isOperator() {
		return 0
	}
	return r.account.ID
}

// findPayload looks up a payload of a visible customer by address or name. Like a host name, the name may be in upper case.
func (r *request) findPayload(target string) *fleet.Payload {
	payload := cmp.Or(r.registry.GetPayloadByName(target), r.registry.GetPayloadByName(strings.ToLower(target)))
	if address, err := netip.ParseAddr(target); err == nil {
		payload = r.registry.GetPayloadByAddress(address)
	}
	if payload == nil || !r.canSeeCustomer(payload.Customer) {
		return nil
	}
	return payload
}

func (r *request) resolveSpacecraft(target string) (*fleet.Spacecraft, error) {
	target = strings.TrimSuffix(target, fleet.DNSSuffix)
	spacecraft := cmp.Or(r.registry.GetSpacecraftByName(target), r.registry.GetSpacecraftByName(strings.ToLower(target)))
	if payload := r.findPayload(target); payload != nil {
		return r.registry.GetSpacecraft(payload.Spacecraft), r.checkGrant(grant.View(payload))
	}
	if r.canSeeSpacecraft(spacecraft) {
		return spacecraft, nil
	}
	for _, payload := range r.registry.ListCustomerPayloads(r.account.Customer) {
		if spacecraft != nil && payload.Spacecraft == spacecraft.ID {
			return spacecraft, r.checkGrant(grant.View(payload))
		}
	}
	return nil, newNotFoundError("target", target)
}

func (r *request) resolvePayload(target string) (*fleet.Payload, error) {
	target = strings.TrimSuffix(target, fleet.DNSSuffix)
	if payload := r.findPayload(target); payload != nil {
		return payload, r.checkGrant(grant.View(payload))
	}
	spacecraft, err := r.resolveSpacecraft(target)
	if err != nil {
		return nil, err
	}
	payloads := r.listVisiblePayloads(spacecraft.ID)
	if len(payloads) != 1 {
		names := convertAll(payloads, func(payload *fleet.Payload) string { return payload.Name })
		return nil, newError(api.CodeInvalidRequest, "target %q has %d payloads; name one of %v", target, len(payloads), names)
	}
	return payloads[0], nil
}

// parseSpacecraftFilter resolves the query parameter target. Without it the result is 0.
func (r *request) parseSpacecraftFilter() fleet.SpacecraftID {
	if !r.query.Has("target") {
		return 0
	}
	spacecraft, err := r.resolveSpacecraft(r.query.Get("target"))
	if err != nil {
		r.parameterErr = err
		return 0
	}
	return spacecraft.ID
}

// requireQuorum guards an endpoint that answers from this gateway's own registry and plan, where no leader checks the token again.
// A gateway without a quorum may not know of a revocation, so it answers only the operators who must repair it.
func requireQuorum(serve func(*request) (any, error)) func(*request) (any, error) {
	return func(r *request) (any, error) {
		if !r.isOperator() && !r.Monitor.HasQuorum() {
			message := r.Gateway + " has no quorum, so it cannot check the token; an operator's profile shows the cause"
			return nil, &api.Error{Code: api.CodeUnavailable, Reason: api.ReasonNoQuorum, Message: message}
		}
		return serve(r)
	}
}
