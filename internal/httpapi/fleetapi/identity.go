package fleetapi

import (
	"cmp"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/oidc"
)

// This file serves package oidc.

func ListIdentityProviders(r *call.Request) (any, error) {
	customer, err := r.ResolveCustomer(r.Incoming.PathValue("name"))
	if err != nil {
		return nil, err
	}
	return oidc.ListProviders(customer), nil
}

// changeAdmission waits for the stations as a revocation does, because the change may end sessions.
func changeAdmission(r *call.Request, build func(fleet.Customer, *control.RegistryChange) error) (api.Removal, error) {
	result, err := updateRegistry(r, func(change *control.RegistryChange) error {
		customer, err := r.ResolveCustomer(r.Incoming.PathValue("name"))
		if err != nil {
			return err
		}
		return build(*customer, change)
	})
	return describeRemoval(r, result.RegistryVersion, err)
}

func SetIdentityProvider(r *call.Request) (any, error) {
	var body api.IdentityProvider
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	_, customerErr := r.ResolveCustomer(r.Incoming.PathValue("name"))
	provider, providerErr := oidc.ParseProvider(body)
	if err := cmp.Or(customerErr, providerErr); err != nil {
		return nil, err
	}
	if err := r.Verifier.CheckProvider(r.Context, provider); err != nil {
		return nil, err
	}
	var list api.IdentityProviderList
	stored, err := changeAdmission(r, func(customer fleet.Customer, change *control.RegistryChange) (err error) {
		if err = oidc.SetProvider(r.Registry, customer, provider, change); err == nil {
			list = oidc.ListProviders(&change.Update.Customers[0])
		}
		return err
	})
	list.MissingStationCount = stored.MissingStationCount
	return list, err
}

func RemoveIdentityProvider(r *call.Request) (any, error) {
	return changeAdmission(r, func(customer fleet.Customer, change *control.RegistryChange) error {
		return oidc.RemoveProvider(r.Registry, customer, r.Query.Get("ci_account"), change)
	})
}

func ReadmitAccount(r *call.Request) (any, error) {
	return changeAdmission(r, func(customer fleet.Customer, change *control.RegistryChange) error {
		return oidc.ReadmitAccount(r.Registry, customer, r.Incoming.PathValue("account"), change)
	})
}

// CreateSession is authenticated by the provider's token in its body. It commits only a shared barrier for a token that the registry refuses.
func CreateSession(r *call.Request) (any, error) {
	var body api.SignInRequest
	if err := r.DecodeBody(&body, call.MaxBodyBytes); err != nil {
		return nil, err
	}
	key, err := call.ParseKey("public_key", body.PublicKey)
	if err != nil {
		return nil, err
	}
	now := r.Clock.Now()
	if err := checkEnrollable(r, now); err != nil {
		return nil, err
	}
	if len(body.TokenHash) != len(api.HashToken("")) || strings.Trim(body.TokenHash, "0123456789abcdef") != "" {
		return nil, call.NewError(api.CodeInvalidRequest, "token_hash is %.80q, expected a SHA-256 digest in lower-case hex", body.TokenHash)
	}
	if err := r.UpdateView(0); err != nil {
		return nil, err
	}
	signIn, err := r.Verifier.PrepareSignIn(r.Context, r.Registry, body, now)
	if err != nil {
		return nil, err
	}
	signIn.PublicKey = key
	if err = control.CheckSignIn(r.Registry, signIn, now); err == nil {
		_, err = r.Control.ChangeRegistry(r.Context, "", control.RegistryChange{SignIn: signIn})
		// The view must have the session, whether this request or an earlier attempt on another gateway has committed it.
		if r.SetView(r.Control.GetView()); r.Registry.GetDeviceByKey(key) == nil {
			if refreshErr := refreshView(r); refreshErr != nil {
				return nil, refreshErr
			}
		}
	}
	if device, token := r.Registry.GetDeviceByKey(key), r.Registry.GetToken(body.TokenHash); device != nil && token != nil && token.Device == device.ID && device.Session.TokenDigest == signIn.TokenDigest {
		return api.Session{Engineer: r.GetEngineerName(device.Engineer), DeviceID: uint32(device.ID), Address: device.Address, ExpiresAt: r.ConvertTime(device.Session.Expiry)}, nil
	}
	return nil, cmp.Or(err, call.NewError(api.CodeConflict, "the session has already ended"))
}
