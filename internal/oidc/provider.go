// Package oidc signs people and CI jobs in with a customer's OpenID Connect provider. It validates a provider's
// settings, verifies tokens for a gateway, and runs the device authorization flow for a client. See journal/oidc.md.
package oidc

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	defaultPersonLifetime, defaultCILifetime, maxSessionLifetime = 24 * time.Hour, time.Hour, 30 * 24 * time.Hour

	maxProviderCount, maxListCount, maxSettingBytes = 16, 16, 256
)

func newInvalidError(format string, arguments ...any) error {
	return &api.Error{Code: api.CodeInvalidRequest, Message: fmt.Sprintf(format, arguments...)}
}

func isPrintableASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' })
}

// ParseLifetime converts seconds, which is 0 for the default.
func ParseLifetime(name string, seconds float64) (time.Duration, error) {
	if seconds != 0 && (seconds < 1 || seconds > maxSessionLifetime.Seconds()) {
		return 0, newInvalidError("%s is %g, expected 1 to %.0f", name, seconds, maxSessionLifetime.Seconds())
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

// ParseProvider validates settings, and fills in their defaults.
func ParseProvider(settings api.IdentityProvider) (provider fleet.IdentityProvider, _ error) {
	lifetime, lifetimeErr := ParseLifetime("session_lifetime_s", settings.SessionLifetimeSeconds)
	issuer, issuerErr := url.Parse(settings.Issuer)
	texts := slices.Concat([]string{settings.Issuer, settings.ClientID, settings.CIAccount, settings.GroupsClaim}, settings.Claims, settings.Scopes)
	isCI := settings.CIAccount != ""
	switch {
	case lifetimeErr != nil:
		return provider, lifetimeErr
	case max(len(settings.Claims), len(settings.Scopes)) > maxListCount || slices.ContainsFunc(texts, func(text string) bool { return len(text) > maxSettingBytes }):
		return provider, newInvalidError("expected at most %d claims and %[1]d scopes, and at most %d bytes in each setting", maxListCount, maxSettingBytes)
	case issuerErr != nil || issuer.Scheme != "https" && issuer.Scheme != "http" || issuer.Hostname() == "" || issuer.User != nil || strings.ContainsAny(settings.Issuer, " ?#"):
		return provider, newInvalidError("issuer is %q, expected https://HOST[:PORT][/PATH]", settings.Issuer)
	case settings.ClientID == "":
		return provider, newInvalidError("client_id is empty, expected the audience of the tokens")
	case isCI && (len(settings.Scopes) > 0 || settings.GroupsClaim != ""):
		return provider, newInvalidError("scopes or groups_claim is set with ci_account %q, but they are only for people", settings.CIAccount)
	case isCI && !bindsOwner(settings.Claims):
		return provider, newInvalidError("%s", describeUnboundProvider(settings.CIAccount))
	}
	for _, claim := range settings.Claims {
		if name, pattern, _ := strings.Cut(claim, "="); name == "" || pattern == "" {
			return provider, newInvalidError("claim is %q, expected NAME=PATTERN", claim)
		}
	}
	provider = fleet.IdentityProvider{
		Issuer: settings.Issuer, ClientID: settings.ClientID, CIAccount: settings.CIAccount, Claims: slices.Compact(slices.Sorted(slices.Values(settings.Claims))),
		SessionLifetime: cmp.Or(lifetime, defaultCILifetime),
	}
	if !isCI {
		provider.Scopes, provider.GroupsClaim, provider.SessionLifetime = settings.Scopes, cmp.Or(settings.GroupsClaim, "groups"), cmp.Or(lifetime, defaultPersonLifetime)
	}
	provider.ID = fmt.Sprintf("%.16x", sha256.Sum256(wire.Encode(provider)))
	return provider, nil
}

// ListProviders converts the providers of customer.
func ListProviders(customer *fleet.Customer) api.IdentityProviderList {
	list := api.IdentityProviderList{Providers: []api.IdentityProvider{}}
	for _, row := range customer.IdentityProviders {
		list.Providers = append(list.Providers, api.IdentityProvider{
			Issuer: row.Issuer, ClientID: row.ClientID, CIAccount: row.CIAccount, Claims: row.Claims, Scopes: row.Scopes,
			GroupsClaim: row.GroupsClaim, SessionLifetimeSeconds: row.SessionLifetime.Seconds(),
		})
	}
	return list
}

// SetProvider fills change so that customer has provider, and a CI provider its restricted account.
func SetProvider(registry *fleet.Registry, customer fleet.Customer, provider fleet.IdentityProvider, change *control.RegistryChange) error {
	if provider.CIAccount != "" {
		if account := registry.GetEngineerByName(provider.CIAccount); account == nil {
			change.Add.Engineers = []fleet.Engineer{{Name: provider.CIAccount, Customer: customer.ID, Role: fleet.AccessEngineer, IsRestricted: true, Identity: fleet.CIIdentity}}
		} else if account.Customer != customer.ID || account.Identity != fleet.CIIdentity {
			return fmt.Errorf("%w: account %q already exists, expected a new name or a CI account of customer %q", control.ErrConflict, account.Name, customer.Name)
		}
	}
	if !slices.ContainsFunc(customer.IdentityProviders, func(row fleet.IdentityProvider) bool { return row.ID == provider.ID }) {
		customer = removeProvider(registry, customer, provider.CIAccount, change)
		if customer.IdentityProviders = append(customer.IdentityProviders, provider); len(customer.IdentityProviders) > maxProviderCount {
			return fmt.Errorf("%w: customer %q has reached the limit of %d identity providers", control.ErrConflict, customer.Name, maxProviderCount)
		}
	}
	change.Update.Customers = []fleet.Customer{customer}
	return nil
}

// RemoveProvider fills change so that it removes the provider of ciAccount, or that for people if ciAccount is empty. The accounts stay.
func RemoveProvider(registry *fleet.Registry, customer fleet.Customer, ciAccount string, change *control.RegistryChange) error {
	remaining := removeProvider(registry, customer, ciAccount, change)
	if len(remaining.IdentityProviders) == len(customer.IdentityProviders) {
		return fmt.Errorf("%w: customer %q has no identity provider for %s", control.ErrNotFound, customer.Name, cmp.Or(ciAccount, "people"))
	}
	change.Update.Customers = []fleet.Customer{remaining}
	return nil
}

// removeProvider also adds the retirement of the provider's sessions to change.
func removeProvider(registry *fleet.Registry, customer fleet.Customer, ciAccount string, change *control.RegistryChange) fleet.Customer {
	for _, device := range registry.Devices {
		if account := registry.GetEngineer(device.Engineer); device.HasSession() && !device.IsRevoked && account.Customer == customer.ID {
			if account.Name == ciAccount || ciAccount == "" && account.Identity != fleet.CIIdentity {
				change.Remove.Devices = append(change.Remove.Devices, fleet.Device{ID: device.ID})
			}
		}
	}
	customer.IdentityProviders = slices.DeleteFunc(slices.Clone(customer.IdentityProviders), func(row fleet.IdentityProvider) bool { return row.CIAccount == ciAccount })
	return customer
}

// ReadmitAccount fills change so that the people whose removed accounts had this name can sign in again.
func ReadmitAccount(registry *fleet.Registry, customer fleet.Customer, name string, change *control.RegistryChange) error {
	for _, removed := range registry.Tombstones {
		if removed.Customer == customer.ID && removed.Name == name && removed.BlockedIdentity != "" {
			removed.BlockedIdentity = ""
			change.Update.Tombstones = append(change.Update.Tombstones, removed)
		}
	}
	if len(change.Update.Tombstones) == 0 {
		return fmt.Errorf("%w: customer %q has no removed account %q that is kept from signing in", control.ErrNotFound, customer.Name, name)
	}
	return nil
}
