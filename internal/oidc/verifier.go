package oidc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

const (
	// MaxTokenBytes limits a provider's token.
	MaxTokenBytes   = 32 << 10
	maxSubjectBytes = 255
	// maxTokenAge bounds how long the registry must remember an exchange, whatever expiry the token has.
	maxTokenAge  = 6 * time.Hour
	maxClockSkew = 5 * time.Minute
	// maxPendingCount limits the verifications in progress for each issuer.
	maxPendingCount = 256
)

// algorithms has neither "none" nor a symmetric one.
var algorithms = []jose.SignatureAlgorithm{jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA}

// Verifier checks tokens for one gateway. It is safe for concurrent use.
type Verifier struct {
	policy bucket.AddressPolicy
	logger *slog.Logger
	// getTime only ages the caches.
	getTime func() time.Time
	mutex   sync.Mutex
	caches  map[string]*keyCache
}

// NewVerifier returns a verifier whose issuers may be at a public address, or in allowedNetworks.
func NewVerifier(allowedNetworks []netip.Prefix, logger *slog.Logger) *Verifier {
	policy := bucket.AddressPolicy{AllowedNetworks: allowedNetworks, ListLocalAddresses: net.InterfaceAddrs}
	return &Verifier{policy: policy, logger: logger, getTime: time.Now, caches: map[string]*keyCache{}}
}

// CheckProvider fetches the keys of a provider that is about to be set.
func (v *Verifier) CheckProvider(ctx context.Context, provider fleet.IdentityProvider) error {
	fetched, err := fetchKeys(ctx, v.policy, provider.Issuer)
	if err != nil {
		return newInvalidError("%v", err)
	}
	if provider.CIAccount == "" && !fetched.hasDeviceFlow {
		return newInvalidError("issuer %s has no device authorization endpoint, so people cannot sign in; for a CI service, set ci_account (--ci)", provider.Issuer)
	}
	return nil
}

func listIssuerProviders(customer *fleet.Customer, issuer string) []fleet.IdentityProvider {
	if customer == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(customer.IdentityProviders), func(row fleet.IdentityProvider) bool { return row.Issuer != issuer })
}

// getCache drops the caches of issuers that no customer has any more, when it adds one.
func (v *Verifier) getCache(registry *fleet.Registry, issuer string) *keyCache {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.caches[issuer] == nil {
		maps.DeleteFunc(v.caches, func(other string, _ *keyCache) bool {
			return !slices.ContainsFunc(registry.Customers, func(row fleet.Customer) bool { return len(listIssuerProviders(&row, other)) > 0 })
		})
		v.caches[issuer] = &keyCache{getTime: v.getTime, fetch: func() (fetchedKeys, error) {
			fetched, err := fetchKeys(context.Background(), v.policy, issuer) // Other requests wait for the same fetch.
			if err != nil {
				v.logger.Warn("an identity provider's keys are unavailable", "error", err)
			}
			return fetched, err
		}}
	}
	return v.caches[issuer]
}

func newTokenError(format string, arguments ...any) error {
	return &api.Error{Code: api.CodeUnauthenticated, Message: fmt.Sprintf(format, arguments...)}
}

// keySetFunc implements gooidc.KeySet.
type keySetFunc func(ctx context.Context, token string) ([]byte, error)

func (f keySetFunc) VerifySignature(ctx context.Context, token string) ([]byte, error) {
	return f(ctx, token)
}

// verifyToken checks the signature, the issuer and the times, and also returns the signed payload.
func (v *Verifier) verifyToken(ctx context.Context, cache *keyCache, issuer, encoded string, now time.Time) (token *gooidc.IDToken, payload []byte, err error) {
	defer cache.pendingCount.Add(-1)
	if cache.pendingCount.Add(1) > maxPendingCount {
		return nil, nil, &api.Error{Code: api.CodeTooManyRequests, Message: fmt.Sprintf("%d sign-ins with issuer %s are in progress", maxPendingCount, issuer)}
	}
	// go-oidc would hide the cause of a failure, so it gets the result of this check.
	switch payload, err = cache.verifySignature(ctx, encoded); {
	case errors.Is(err, errSignature):
		return nil, nil, newTokenError("%v", err)
	case errors.Is(err, errKeysOutdated):
		return nil, nil, &api.Error{Code: api.CodeUnavailable, Message: err.Error()}
	case err != nil:
		return nil, nil, &api.Error{Code: api.CodeUnavailable, Message: fmt.Sprintf("the keys of issuer %s are unavailable; see the gateway's log", issuer)}
	}
	config := &gooidc.Config{SkipClientIDCheck: true, Now: func() time.Time { return now }} // selectProvider checks the audience.
	for _, algorithm := range algorithms {
		config.SupportedSigningAlgs = append(config.SupportedSigningAlgs, string(algorithm))
	}
	verified := keySetFunc(func(context.Context, string) ([]byte, error) { return payload, nil })
	switch token, err = gooidc.NewVerifier(issuer, verified, config).Verify(ctx, encoded); {
	case err != nil:
		return nil, nil, newTokenError("%v", err)
	case token.IssuedAt.After(now.Add(maxClockSkew)) || token.IssuedAt.Before(now.Add(-maxTokenAge)):
		return nil, nil, newTokenError("the token was issued at %s, expected within the last %s", token.IssuedAt.UTC().Format(time.RFC3339), maxTokenAge)
	case token.Subject == "" || strings.ContainsFunc(token.Subject, unicode.IsControl):
		return nil, nil, newTokenError("the token's subject is %.80q, expected printable text", token.Subject)
	}
	return token, payload, nil
}

// selectProvider returns the provider that admits claims. Of several, it takes that with the most claim names, and then the first.
// Its errors name no pattern, because anyone may hold a public issuer's token.
func selectProvider(providers []fleet.IdentityProvider, claims claimSet) (selected *fleet.IdentityProvider, err error) {
	err = newTokenError("the token's audience is %q, which the customer does not accept from this issuer", claims.listValues("aud"))
	for index := range providers {
		provider := &providers[index]
		if !claims.isForClient(provider.ClientID) {
			continue
		}
		switch name := claims.findMismatch(provider); {
		case name == "email" && claims.hasUnverifiedEmail():
			err = newTokenError("the token's claim email does not count, because email_verified is not true; the customer can admit by another claim, such as tid")
		case name != "":
			err = newTokenError("the token's claim %s is %q, which the customer does not admit", name, claims.listValues(name))
		case provider.CIAccount != "" && !bindsOwner(provider.Claims): // Release 0.4 has stored it.
			err = newTokenError("an administrator must set the customer's provider again: %s", describeUnboundProvider(provider.CIAccount))
		case selected == nil || len(groupPatterns(provider.Claims)) > len(groupPatterns(selected.Claims)):
			selected = provider
		}
	}
	if selected == nil {
		return nil, err
	}
	return selected, nil
}

// PrepareSignIn verifies the token of request at the cluster time now. The caller adds PublicKey. Each error is an *api.Error.
func (v *Verifier) PrepareSignIn(ctx context.Context, registry *fleet.Registry, request api.SignInRequest, now fleet.Time) (*control.SignIn, error) {
	lifetime, err := ParseLifetime("lifetime_s", request.LifetimeSeconds)
	if err != nil {
		return nil, err
	}
	if len(request.IDToken) > MaxTokenBytes {
		return nil, newInvalidError("id_token has %d bytes, expected at most %d", len(request.IDToken), MaxTokenBytes)
	}
	var unverified struct {
		Issuer string `json:"iss"`
	}
	if parsed, err := jwt.ParseSigned(request.IDToken, algorithms); err != nil || parsed.UnsafeClaimsWithoutVerification(&unverified) != nil {
		return nil, newTokenError("the token is no JWT with an RSA, ECDSA or EdDSA signature")
	}
	customer := registry.GetCustomerByName(request.Customer)
	providers := listIssuerProviders(customer, unverified.Issuer)
	if len(providers) == 0 { // An unknown customer gets the same error.
		return nil, newTokenError("customer %.128q has no identity provider with the issuer %.256q", request.Customer, unverified.Issuer)
	}
	token, payload, err := v.verifyToken(ctx, v.getCache(registry, unverified.Issuer), unverified.Issuer, request.IDToken, registry.ConvertToUTC(now).ToTime())
	if err != nil {
		return nil, err
	}
	var claims claimSet
	decoder := json.NewDecoder(bytes.NewReader(payload))
	decoder.UseNumber()
	if err := decoder.Decode(&claims); err != nil {
		return nil, newTokenError("decode the token's claims: %v", err)
	}
	provider, err := selectProvider(providers, claims)
	if err != nil {
		return nil, err
	}
	issuedAt := registry.ConvertFromUTC(fleet.FromTime(token.IssuedAt))
	signIn := &control.SignIn{
		Customer: customer.ID, ProviderID: provider.ID, Subject: token.Subject, Lifetime: lifetime, TokenHash: request.TokenHash,
		// Anyone can derive a second valid ECDSA signature, so only the payload identifies a token.
		TokenDigest: sha256.Sum256(payload), IssuedAt: issuedAt, TokenExpiry: issuedAt.Add(min(token.Expiry.Sub(token.IssuedAt), maxTokenAge)),
	}
	if provider.CIAccount != "" { // The subject only labels the job's device, and may have a branch's name.
		quoted := strconv.QuoteToASCII(token.Subject)
		signIn.Subject = quoted[1:min(len(quoted)-1, 1+maxSubjectBytes)]
		return signIn, nil
	}
	if len(token.Subject) > maxSubjectBytes || !isPrintableASCII(token.Subject) {
		return nil, newTokenError("the token's subject must have 1 to %d printable ASCII characters", maxSubjectBytes)
	}
	signIn.AccountName = claims.buildAccountName(provider.Issuer, token.Subject)
	if signIn.Groups, err = selectGroups(registry, provider, signIn, claims); err != nil {
		return nil, err
	}
	return signIn, nil
}

// selectGroups reads an absent claim as unknown: it changes no group, and admits by none.
func selectGroups(registry *fleet.Registry, provider *fleet.IdentityProvider, signIn *control.SignIn, claims claimSet) (groups fleet.GroupSet, _ error) {
	if claims[provider.GroupsClaim] != nil {
		return fleet.NewGroupSet(claims.listValues(provider.GroupsClaim)...), nil
	}
	if account := control.FindPerson(registry, provider, signIn); account != nil {
		groups = account.Groups
	}
	hasOverageMarker := claims["_claim_names"] != nil || claims["hasgroups"] != nil // Microsoft Entra ID sends these instead of a long list.
	if hasOverageMarker && len(provider.Claims) == 0 || registry.HasGroupGrant(signIn.Customer, groups) {
		return "", &api.Error{Code: api.CodeForbidden, Message: fmt.Sprintf("the token has no claim %s, so the groups of subject %q are unknown; "+
			"have the provider send that claim, and with Microsoft Entra ID only the groups that are assigned to the application", provider.GroupsClaim, signIn.Subject)}
	}
	return groups, nil
}
