package control

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// This file turns a verified token of an identity provider into records. See journal/oidc.md.

const (
	// These limit the sessions of one account that are active, or not yet reusable.
	maxPersonSessionCount, maxCISessionCount = 32, 1000
	// addressReuseDelay lets every gateway end a session's tunnel before its address has another key.
	addressReuseDelay = 10 * time.Second
	signInAction      = "sign in"
)

// ErrSignInRefused is the cause of a sign-in with a token or a subject that the customer does not admit.
var ErrSignInRefused = errors.New("the sign-in is refused")

// SignIn adds a device with a token, and on a person's first sign-in the account.
type SignIn struct {
	Customer   fleet.CustomerID
	ProviderID string
	Subject    string
	// AccountName is proposed for a new account. It gets a suffix if it is taken.
	AccountName string         `cbor:",omitempty"`
	Groups      fleet.GroupSet `cbor:",omitempty"`
	// MayShareGroups lets the change log replace Groups by GroupsOf, an account that has the same groups before the sign-in.
	MayShareGroups bool             `cbor:",omitempty"`
	GroupsOf       fleet.EngineerID `cbor:",omitempty"`
	// With OmitsGroups, KnownGroups replaces Groups, and has only those in listGrantedGroups. For each, a varint counts the names of that list since the previous one.
	OmitsGroups bool   `cbor:",omitempty"`
	KnownGroups []byte `cbor:",omitempty"`
	// TokenDigest, IssuedAt and TokenExpiry describe the provider's token, in cluster time.
	TokenDigest           fleet.Key
	IssuedAt, TokenExpiry fleet.Time
	// Lifetime, unless 0, shortens the session.
	Lifetime time.Duration `cbor:",omitempty"`
	// PublicKey and TokenHash are the new device's credentials.
	PublicKey fleet.Key
	TokenHash string
}

// CheckSignIn lets a gateway refuse a sign-in without a commit. It also refuses a token whose exchange a restore or an override may have lost,
// which the state machine cannot, because it replays such sign-ins.
func CheckSignIn(registry *fleet.Registry, signIn *SignIn, now fleet.Time) error {
	if signIn.IssuedAt < max(registry.Recovery.RestoredAt, registry.Recovery.OverriddenAt) {
		return refuseSignIn("the token was issued before the cluster's restore or recovery override; get a new one")
	}
	_, _, err := expandSignIn(registry, signIn, now)
	return err
}

func refuseSignIn(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrSignInRefused, fmt.Sprintf(format, arguments...))
}

// expandSignIn returns the change that signIn stands for, and the ended device, if any, that it replaces.
func expandSignIn(current *fleet.Registry, signIn *SignIn, now fleet.Time) (change RegistryChange, replaced []fleet.Device, _ error) {
	signIn, err := expandGroups(current, signIn)
	if err != nil {
		return change, nil, err
	}
	provider := findProvider(current, signIn)
	switch {
	case provider == nil:
		return change, nil, refuseSignIn("the customer's identity provider has changed")
	case signIn.TokenExpiry <= now:
		return change, nil, refuseSignIn("the token has expired")
	case slices.ContainsFunc(current.Devices, func(row fleet.Device) bool { return row.HasSession() && row.Session.TokenDigest == signIn.TokenDigest }):
		return change, nil, refuseSignIn("the token has already been exchanged; get a new one")
	case len(provider.Claims) == 0 && !current.HasGroupGrant(signIn.Customer, signIn.Groups):
		return change, nil, refuseSignIn("no group of subject %q has a grant, and the provider has no claim that admits others", signIn.Subject)
	}
	account, err := resolveAccount(current, provider, signIn, &change)
	if err != nil {
		return change, nil, err
	}
	maxCount, lifetime := maxPersonSessionCount, provider.SessionLifetime
	if provider.CIAccount != "" {
		maxCount = maxCISessionCount
	}
	if signIn.Lifetime > 0 {
		lifetime = min(lifetime, signIn.Lifetime)
	}
	replaced, sessionCount := findReusableDevice(current, account.ID, now)
	if replaced == nil && sessionCount >= maxCount {
		return change, nil, fmt.Errorf("%w: account %q has %d sessions that are active or whose tokens are still valid, which is the limit", ErrConflict, account.Name, sessionCount)
	}
	device := fleet.Device{Name: buildDeviceName(signIn.Subject), Engineer: account.ID, PublicKey: signIn.PublicKey, Session: fleet.Session{
		Expiry: now.Add(lifetime), TokenDigest: signIn.TokenDigest, IsOutboundOnly: provider.CIAccount != "",
		ReusableAt: max(now.Add(lifetime), signIn.TokenExpiry).Add(addressReuseDelay),
	}}
	if replaced != nil {
		device.Address = replaced[0].Address
	}
	change.Author, change.SignIn, change.Add.Devices = account.Name, signIn, []fleet.Device{device}
	change.Add.Tokens = []fleet.Token{{Hash: signIn.TokenHash, Name: device.Name, Engineer: account.ID, Expiry: device.Session.Expiry}}
	return change, replaced, nil
}

func findProvider(registry *fleet.Registry, signIn *SignIn) *fleet.IdentityProvider {
	if customer := registry.GetCustomer(signIn.Customer); customer != nil {
		if index := slices.IndexFunc(customer.IdentityProviders, func(row fleet.IdentityProvider) bool { return row.ID == signIn.ProviderID }); index >= 0 {
			return &customer.IdentityProviders[index]
		}
	}
	return nil
}

func buildIdentity(provider *fleet.IdentityProvider, signIn *SignIn) string {
	return provider.Issuer + " " + signIn.Subject // An issuer has no space.
}

// FindPerson returns the account of signIn, or nil. It finds a person only by issuer and subject, never by name.
func FindPerson(registry *fleet.Registry, provider *fleet.IdentityProvider, signIn *SignIn) *fleet.Engineer {
	identity := buildIdentity(provider, signIn)
	for index := range registry.Engineers {
		if account := &registry.Engineers[index]; account.Customer == signIn.Customer && account.Identity == identity {
			return account
		}
	}
	return nil
}

// resolveAccount adds a person's new account, or changed groups, to change.
func resolveAccount(current *fleet.Registry, provider *fleet.IdentityProvider, signIn *SignIn, change *RegistryChange) (fleet.Engineer, error) {
	if provider.CIAccount != "" {
		account := current.GetEngineerByName(provider.CIAccount)
		if account == nil || account.Customer != signIn.Customer || account.Identity != fleet.CIIdentity {
			return fleet.Engineer{}, refuseSignIn("account %q has been removed", provider.CIAccount)
		}
		return *account, nil
	}
	if existing := FindPerson(current, provider, signIn); existing != nil {
		account := *existing
		if account.Groups, account.HasOmittedGroups = signIn.Groups, signIn.OmitsGroups; account != *existing {
			change.Update.Engineers = []fleet.Engineer{account}
		}
		return account, nil
	}
	identity := buildIdentity(provider, signIn)
	for _, removed := range current.Tombstones {
		if removed.Customer == signIn.Customer && removed.BlockedIdentity == identity {
			return fleet.Engineer{}, refuseSignIn("account %q has been removed; an administrator can readmit it", removed.Name)
		}
	}
	account := fleet.Engineer{
		Name: signIn.AccountName, Customer: signIn.Customer, Role: fleet.AccessEngineer, IsRestricted: true, Groups: signIn.Groups, HasOmittedGroups: signIn.OmitsGroups, Identity: identity,
	}
	if current.GetEngineerByName(account.Name) != nil {
		account.Name = fmt.Sprintf("%s+%.4x", account.Name, sha256.Sum256(signIn.TokenDigest[:]))
	}
	change.Add.Engineers = []fleet.Engineer{account}
	return account, nil
}

// findReusableDevice returns the account's oldest session that may be replaced, if any, and the number of those that keep an address.
func findReusableDevice(registry *fleet.Registry, account fleet.EngineerID, now fleet.Time) (reusable []fleet.Device, sessionCount int) {
	for index := range registry.Devices {
		if device := &registry.Devices[index]; device.Engineer == account && device.HasSession() && device.RetainsAddress() {
			if sessionCount++; reusable == nil && device.IsRevoked && device.Session.ReusableAt <= now {
				reusable = []fleet.Device{*device}
			}
		}
	}
	return reusable, sessionCount
}

func buildDeviceName(subject string) string {
	return subject[:min(len(subject), maxNameBytes)] // A subject is printable ASCII.
}

// auditSignIn adds one entry for the device and its token.
func (s *State) auditSignIn(previous, next *fleet.Registry, change *RegistryChange, now fleet.Time) {
	s.auditRegistryChange(previous, next, &RegistryChange{
		Author: change.Author, Add: fleet.Records{Engineers: change.Add.Engineers}, Update: fleet.Records{Engineers: change.Update.Engineers},
	}, now)
	device := change.Add.Devices[0]
	s.addAuditEntry(AuditEntry{now, change.Author, change.SignIn.Customer, signInAction, fmt.Sprintf("%s of %s as device %d at %s, until %s", change.SignIn.Subject,
		findProvider(next, change.SignIn).Issuer, device.ID, device.Address, next.ConvertToUTC(device.Session.Expiry).ToTime().Format(time.RFC3339))})
}

// ListExpiredSessions returns the keys of the devices to retire with RegistryChange.Remove.
func ListExpiredSessions(registry *fleet.Registry, now fleet.Time) (expired []fleet.Device) {
	if registry.Recovery.IsSuspended() {
		return nil
	}
	for index := range registry.Devices {
		if device := &registry.Devices[index]; device.HasSession() && !device.IsRevoked && device.Session.Expiry <= now {
			expired = append(expired, fleet.Device{ID: device.ID})
		}
	}
	return expired
}

func describeProviders(providers []fleet.IdentityProvider) (description string) {
	for _, row := range providers {
		description += fmt.Sprintf(", sign-in of %s at %s as client %q with claims %.300s", cmp.Or(row.CIAccount, "people"), row.Issuer, row.ClientID, fmt.Sprintf("%q", row.Claims))
	}
	return description
}
