package oidc

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/go-jose/go-jose/v4"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/oidc/oidctest"
)

type claims = oidctest.Claims

// fixture has a verifier whose caches age only by advanceTime.
type fixture struct {
	*Verifier
	t        testing.TB
	issuer   *oidctest.Provider
	registry *fleet.Registry
	elapsed  time.Duration
}

func newLoopbackVerifier() *Verifier {
	return NewVerifier([]netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, slog.New(slog.DiscardHandler))
}

// newFixture gives the customer "demo" one provider for each of settings.
func newFixture(t testing.TB, settings ...api.IdentityProvider) *fixture {
	f, customer, start := &fixture{Verifier: newLoopbackVerifier(), t: t, issuer: oidctest.Start(t)}, fleet.Customer{ID: 1, Name: "demo"}, time.Now()
	for _, row := range settings {
		row.Issuer, row.ClientID = f.issuer.URL, oidctest.ClientID
		provider, err := ParseProvider(row)
		if err != nil {
			t.Fatal(err)
		}
		customer.IdentityProviders = append(customer.IdentityProviders, provider)
	}
	f.registry, f.getTime = fleet.NewRegistry(fleet.Records{Customers: []fleet.Customer{customer, {ID: 2, Name: "other"}}}), func() time.Time { return start.Add(f.elapsed) }
	return f
}

func (f *fixture) advanceTime(duration time.Duration) { f.elapsed += duration }

func (f *fixture) prepareSignIn(token string) (*control.SignIn, error) {
	return f.PrepareSignIn(f.t.Context(), f.registry, api.SignInRequest{Customer: "demo", IDToken: token}, fleet.FromTime(time.Now()))
}

func (f *fixture) requireSignIn(token string) *control.SignIn {
	f.t.Helper()
	signIn, err := f.prepareSignIn(token)
	if err != nil {
		f.t.Fatal(err)
	}
	return signIn
}

func (f *fixture) requireRefusal(token string, code api.ErrorCode, text string) {
	f.t.Helper()
	_, err := f.prepareSignIn(token)
	if failure, _ := errors.AsType[*api.Error](err); failure == nil || failure.Code != code || !strings.Contains(failure.Message, text) {
		f.t.Errorf("the error is %v, expected %s with %q", err, code, text)
	}
}

func TestOnlyAValidTokenWithTheBoundClaimsIsAccepted(t *testing.T) {
	f, foreign := newFixture(t, api.IdentityProvider{CIAccount: "ci", Claims: []string{"sub=repo:acme/*"}}), oidctest.Start(t)
	issueToken := func(overrides claims) string { return f.issuer.IssueToken("repo:acme/fw:main", overrides) }
	valid, now := issueToken(nil), time.Now()
	parts, encode := strings.Split(valid, "."), base64.RawURLEncoding.EncodeToString
	payload, _ := base64.RawURLEncoding.DecodeString(parts[1])
	signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: make([]byte, 32)}, nil)
	signed, _ := signer.Sign(payload)
	symmetric, _ := signed.CompactSerialize()
	for _, test := range [][2]string{
		{issueToken(claims{"exp": now.Add(-time.Second).Unix()}), "expired"},
		{issueToken(claims{"exp": nil}), ""},
		{issueToken(claims{"nbf": now.Add(time.Hour).Unix()}), "not before"},
		{issueToken(claims{"iat": now.Add(time.Hour).Unix()}), "was issued at"},
		{issueToken(claims{"iat": now.Add(-7 * time.Hour).Unix()}), "was issued at"},
		{issueToken(claims{"aud": "another-service"}), "audience"},
		{issueToken(claims{"aud": []string{oidctest.ClientID, "another-client"}, "azp": "another-client"}), "audience"},
		{issueToken(claims{"sub": "repo:acme-evil/fw:main"}), "claim sub"},
		{issueToken(claims{"sub": "repo:acme/\x1b"}), "printable"},
		{foreign.IssueToken("repo:acme/fw:main", nil), "no identity provider"},
		{foreign.IssueToken("repo:acme/fw:main", claims{"iss": f.issuer.URL}), "has signed"},
		{parts[0] + "." + strings.Split(issueToken(nil), ".")[1] + "." + parts[2], "has signed"},
		{encode([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".", "no JWT"},
		{symmetric, "no JWT"},
		{"", "no JWT"},
	} {
		f.advanceTime(minFetchInterval)
		f.requireRefusal(test[0], api.CodeUnauthenticated, test[1])
	}
	f.requireRefusal(strings.Repeat("a", MaxTokenBytes+1), api.CodeInvalidRequest, "at most")
	if _, err := f.PrepareSignIn(t.Context(), f.registry, api.SignInRequest{Customer: "other", IDToken: valid}, fleet.FromTime(now)); err == nil {
		t.Error("another customer has accepted the token")
	}
	if count := foreign.RequestCount.Load(); count != 0 {
		t.Errorf("an issuer that no customer has got %d requests", count)
	}
	// An ECDSA signature is random, so this is the same token with another one.
	var same claims
	if err := json.Unmarshal(payload, &same); err != nil || issueToken(same) == valid || f.requireSignIn(issueToken(same)).TokenDigest != f.requireSignIn(valid).TokenDigest {
		t.Errorf("expected one digest for two signatures of a payload; decoding gave %v", err)
	}
	if signIn := f.requireSignIn(issueToken(claims{"exp": now.AddDate(500, 0, 0).Unix()})); signIn.TokenExpiry.Sub(signIn.IssuedAt) != maxTokenAge {
		t.Errorf("a token without a near expiry is valid for %s, expected %s", signIn.TokenExpiry.Sub(signIn.IssuedAt), maxTokenAge)
	}
}

func TestKeysFollowARotationAtABoundedRate(t *testing.T) {
	f := newFixture(t, api.IdentityProvider{})
	first := f.issuer.IssueToken("alice", nil)
	f.requireSignIn(first)
	f.issuer.RotateKey()
	second := f.issuer.IssueToken("alice", nil)
	for range 100 {
		f.requireRefusal(second, api.CodeUnavailable, "a moment ago")
	}
	f.advanceTime(minFetchInterval)
	f.requireSignIn(second)
	if count := f.issuer.RequestCount.Load(); count != 4 {
		t.Errorf("the issuer has got %d requests, expected 4 for two fetches", count)
	}
	f.advanceTime(minFetchInterval)
	f.requireRefusal(first, api.CodeUnauthenticated, "has signed")

	f.issuer.RotateKey()
	f.issuer.IsDown.Store(true)
	f.requireSignIn(second)
	f.advanceTime(keyLifetime)
	f.requireRefusal(second, api.CodeUnavailable, "are unavailable")
	f.issuer.IsDown.Store(false)
	f.advanceTime(minFetchInterval)
	f.requireRefusal(second, api.CodeUnauthenticated, "has signed")
}

func TestMostSpecificProviderAdmitsAToken(t *testing.T) {
	f := newFixture(t, api.IdentityProvider{Claims: []string{"email=*@acme.example"}, GroupsClaim: "roles"},
		api.IdentityProvider{CIAccount: "test", Claims: []string{"repository_id=12345678901234567890", "repository_id=7"}},
		api.IdentityProvider{CIAccount: "release", Claims: []string{"repository_id=7", "protected=true"}})
	for index, admitted := range []claims{
		{"email": "alice@acme.example", "email_verified": true}, {"repository_id": json.Number("12345678901234567890"), "protected": true}, {"repository_id": "7", "protected": true},
	} {
		if actual := f.requireSignIn(f.issuer.IssueToken("subject", admitted)).ProviderID; actual != f.registry.Customers[0].IdentityProviders[index].ID {
			t.Errorf("provider %d has not admitted %v", index, admitted)
		}
	}
	f.requireRefusal(f.issuer.IssueToken("subject", claims{"email": "alice@acme.example"}), api.CodeUnauthenticated, "does not admit")
	person := f.requireSignIn(f.issuer.IssueToken("subject", claims{"email": "a b@acme.example", "email_verified": "true", "preferred_username": "../alice", "roles": []any{"b", "a", claims{}}}))
	if !regexp.MustCompile(`^alice-[0-9a-f]{8}$`).MatchString(person.AccountName) || person.Groups != fleet.NewGroupSet("a", "b") {
		t.Errorf("the account is %q in groups %q, expected alice with a digest in a and b", person.AccountName, person.Groups)
	}
}

func TestUnsafeProviderIsInvalid(t *testing.T) {
	for _, modify := range []func(*api.IdentityProvider){
		func(p *api.IdentityProvider) { p.Claims = nil },
		func(p *api.IdentityProvider) { p.Claims = []string{"sub=*:ref:refs/heads/main"} },
		func(p *api.IdentityProvider) { p.Claims = []string{"sub=repo:acme/*", "sub=*"} },
		func(p *api.IdentityProvider) { p.Claims = []string{"aud=passvpn"} },
		func(p *api.IdentityProvider) { p.Claims = []string{"sub"} },
		func(p *api.IdentityProvider) { p.ClientID = "" },
		func(p *api.IdentityProvider) { p.Issuer = "file:///etc" },
		func(p *api.IdentityProvider) { p.Issuer += "/path?query=" },
		func(p *api.IdentityProvider) { p.SessionLifetimeSeconds = 1e12 },
	} {
		settings := api.IdentityProvider{Issuer: "https://ci.example", ClientID: "passvpn", CIAccount: "ci", Claims: []string{"repository_id=1"}}
		_, validErr := ParseProvider(settings)
		modify(&settings)
		if _, err := ParseProvider(settings); err == nil || validErr != nil {
			t.Errorf("%+v has the error %v, and the unmodified provider %v", settings, err, validErr)
		}
	}
}

// Both listeners are this test's. The verifier may reach only 127.0.0.1.
func TestIssuerKeyURLAndRedirectsObeyTheAddressPolicy(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip(err)
	}
	var connectionCount atomic.Int32
	forbidden := &httptest.Server{Listener: listener, Config: &http.Server{ReadHeaderTimeout: time.Second, ConnState: func(net.Conn, http.ConnState) { connectionCount.Add(1) }}}
	forbidden.Start()
	defer forbidden.Close()
	allowed := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch name, _, _ := strings.Cut(request.URL.Path[1:], "/"); name {
		case "redirect":
			http.Redirect(writer, request, forbidden.URL, http.StatusFound)
		case "keys":
			fmt.Fprintf(writer, `{"issuer": "http://%s/keys", "jwks_uri": %q}`, request.Host, forbidden.URL)
		case "endless":
			for err := error(nil); err == nil; {
				_, err = io.WriteString(writer, "private content")
			}
		default:
			http.Error(writer, "private content", http.StatusNotFound)
		}
	}))
	defer allowed.Close()
	for issuer, expected := range map[string]string{
		forbidden.URL: "bucket_networks", strings.Replace(forbidden.URL, "http", "https", 1): "bucket_networks", allowed.URL + "/redirect": "bucket_networks",
		allowed.URL + "/keys": "no key set: the endpoint must be HTTPS", allowed.URL + "/endless": "no discovery document", allowed.URL + "/other": "no discovery document",
	} {
		err := newLoopbackVerifier().CheckProvider(t.Context(), fleet.IdentityProvider{Issuer: issuer})
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "private content") {
			t.Errorf("issuer %s has the error %v, expected %q without the response", issuer, err, expected)
		}
	}
	if count := connectionCount.Load(); count != 0 {
		t.Errorf("the forbidden listener has seen %d connection events", count)
	}
}

func FuzzPatternMatchesAsARegularExpression(f *testing.F) {
	for _, seed := range [][2]string{{"a*a", "a"}, {"*", ""}, {"repo:a/*:ref:*", "repo:a/b:ref:c"}, {"a*b*b", "ab"}, {"a**", "a"}} {
		f.Add(seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, pattern, text string) {
		expression, err := regexp.Compile("(?s)^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + "$")
		if err == nil && utf8.ValidString(text) && matchesPattern(pattern, text) != expression.MatchString(text) {
			t.Errorf("matchesPattern(%q, %q) differs from %s", pattern, text, expression)
		}
	})
}

func FuzzSignedClaimsGiveAValidAccountName(f *testing.F) {
	f.Add(`{"email": "a@b", "email_verified": true, "preferred_username": "é", "groups": [1, [], null]}`)
	signedIn, validName := newFixture(f, api.IdentityProvider{}), regexp.MustCompile(`^[A-Za-z0-9][-\w.@+]{0,118}$`)
	f.Fuzz(func(t *testing.T, encoded string) {
		var overrides claims
		if json.Unmarshal([]byte(encoded), &overrides) != nil {
			return
		}
		request := api.SignInRequest{Customer: "demo", IDToken: signedIn.issuer.IssueToken("subject", overrides)}
		if signIn, err := signedIn.PrepareSignIn(t.Context(), signedIn.registry, request, fleet.FromTime(time.Now())); err == nil && !validName.MatchString(signIn.AccountName) {
			t.Errorf("the account name is %q", signIn.AccountName)
		}
	})
}
