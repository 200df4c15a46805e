package httpapi

import (
	"cmp"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/oidc"
)

// This file serves package oidc.

func (r *request) listIdentityProviders() (any, error) {
	customer, err := r.resolveCustomer(r.incoming.PathValue("name"))
	if err != nil {
		return nil, err
	}
	return oidc.ListProviders(customer), nil
}

// changeAdmission waits for the stations as a revocation does, because the change may end sessions.
func (r *request) changeAdmission(build func(fleet.Customer, *control.RegistryChange) error) (api.Removal, error) {
	result, err := r.updateRegistry(func(change *control.RegistryChange) error {
		customer, err := r.resolveCustomer(r.incoming.PathValue("name"))
		if err != nil {
			return err
		}
		return build(*customer, change)
	})
	return r.describeRemoval(result.RegistryVersion, err)
}

func (r *request) setIdentityProvider() (any, error) {
	var body api.IdentityProvider
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	_, customerErr := r.resolveCustomer(r.incoming.PathValue("name"))
	provider, providerErr := oidc.ParseProvider(body)
	if err := cmp.Or(customerErr, providerErr); err != nil {
		return nil, err
	}
	if err := r.Verifier.CheckProvider(r.ctx, provider); err != nil {
		return nil, err
	}
	var list api.IdentityProviderList
	stored, err := r.changeAdmission(func(customer fleet.Customer, change *control.RegistryChange) (err error) {
		if err = oidc.SetProvider(r.registry, customer, provider, change); err == nil {
			list = oidc.ListProviders(&change.Update.Customers[0])
		}
		return err
	})
	list.MissingStationCount = stored.MissingStationCount
	return list, err
}

func (r *request) removeIdentityProvider() (any, error) {
	return r.changeAdmission(func(customer fleet.Customer, change *control.RegistryChange) error {
		return oidc.RemoveProvider(r.registry, customer, r.query.Get("ci_account"), change)
	})
}

func (r *request) readmitAccount() (any, error) {
	return r.changeAdmission(func(customer fleet.Customer, change *control.RegistryChange) error {
		return oidc.ReadmitAccount(r.registry, customer, r.incoming.PathValue("account"), change)
	})
}

// createSession is authenticated by the provider's token in its body. It commits nothing for a token that this gateway's registry refuses.
func (r *request) createSession() (any, error) {
	var body api.SignInRequest
	if err := r.decodeBody(&body, maxBodyBytes); err != nil {
		return nil, err
	}
	key, err := parseKey("public_key", body.PublicKey)
	if err != nil {
		return nil, err
	}
	now := r.Clock.Now()
	if err := r.checkEnrollable(now); err != nil {
		return nil, err
	}
	if len(body.TokenHash) != len(api.HashToken("")) || strings.Trim(body.TokenHash, "0123456789abcdef") != "" {
		return nil, newError(api.CodeInvalidRequest, "token_hash is %.80q, expected a SHA-256 digest in lower-case hex", body.TokenHash)
	}
	signIn, err := r.Verifier.PrepareSignIn(r.ctx, r.registry, body, now)
	if err != nil {
		return nil, err
	}
	signIn.PublicKey = key
	if err = control.CheckSignIn(r.registry, signIn, now); err == nil {
		_, err = r.Control.ChangeRegistry(r.ctx, "", control.RegistryChange{SignIn: signIn})
		// The view must have the session, whether this request or an earlier attempt on another gateway has committed it.
		if r.setView(r.Control.GetView()); r.registry.GetDeviceByKey(key) == nil {
			if refreshErr := r.refreshView(); refreshErr != nil {
				return nil, refreshErr
			}
		}
	}
	if device, token := r.registry.GetDeviceByKey(key), r.registry.GetToken(body.TokenHash); device != nil && token != nil && token.Device == device.ID && device.Session.TokenDigest == signIn.TokenDigest {
		return api.Session{Engineer: r.getEngineerName(device.Engineer), DeviceID: uint32(device.ID), Address: device.Address, ExpiresAt: r.convertTime(device.Session.Expiry)}, nil
	}
	return nil, cmp.Or(err, newError(api.CodeConflict, "the session has already ended"))
}
