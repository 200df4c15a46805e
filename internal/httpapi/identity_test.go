package httpapi_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/oidc/oidctest"
	"github.com/kovarra-orbital/passvpn/internal/pki"
)

const providerPath = "/v1/fleet/customers/demo/oidc"

func buildProviderBody(issuer *oidctest.Provider, fields string) string {
	return fmt.Sprintf(`{"issuer": %q, "client_id": %q%s}`, issuer.URL, oidctest.ClientID, fields)
}

func buildSignInBody(idToken, secret string) string {
	return fmt.Sprintf(`{"customer": "demo", "id_token": %q, "public_key": %q, "token_hash": %q}`, idToken, pki.DerivePublicKey(pki.GeneratePrivateKey()), api.HashToken(secret))
}

func (c caller) signIn(idToken string) (caller, api.Session) {
	c.t.Helper()
	secret := api.GenerateToken()
	return c.withToken(secret), fetchJSON[api.Session](c.withToken(""), 200, "POST /v1/sessions", buildSignInBody(idToken, secret))
}

func (c caller) expectSignInError(status int, idToken, text string) {
	c.t.Helper()
	version := c.cluster.Control.GetView().Registry.Version
	if failure := c.withToken("").expectError(status, "POST /v1/sessions", buildSignInBody(idToken, api.GenerateToken())); !strings.Contains(failure.Message, text) || c.cluster.Control.GetView().Registry.Version != version {
		c.t.Errorf("the error is %q, expected %q and an unchanged registry", failure.Message, text)
	}
}

func TestPersonHasTheGrantsOfTheLatestGroupsUntilRemoval(t *testing.T) {
	administrator, issuer := newCaller(t).withToken(apitest.Administrator), oidctest.Start(t)
	issueToken := func(groups ...string) string {
		return issuer.IssueToken("subject-1", oidctest.Claims{"email": "alice@acme.example", "email_verified": true, "groups": groups})
	}
	fetchJSON[api.IdentityProviderList](administrator, 200, "POST "+providerPath, buildProviderBody(issuer, ""))
	administrator.expectSignInError(403, issueToken("echo"), "no group")
	fetchJSON[api.Grant](administrator, 200, "POST /v1/fleet/grants", `{"account": "group:echo", "targets": ["*"], "ports": ["7"]}`)
	fetchJSON[api.Grant](administrator, 200, "POST /v1/fleet/grants", `{"account": "group:viewers", "targets": ["*"]}`)
	first, session := administrator.signIn(issueToken("echo"))
	first.sendStream(echoRequest, "allowed")
	first.expectError(403, "POST /v1/streams", `{"target": "sat-001", "port": 22}`)
	if _, next := administrator.signIn(issueToken("viewers")); session.Engineer != "alice@acme.example" || next.Engineer != session.Engineer {
		t.Errorf("the accounts are %q and %q, expected the verified address twice", session.Engineer, next.Engineer)
	}
	first.expectError(403, "POST /v1/streams", echoRequest)

	fetchJSON[api.Removal](administrator, 200, "DELETE /v1/fleet/engineers/alice@acme.example", "")
	first.expectError(401, "GET /v1/fleet", "")
	administrator.expectSignInError(403, issueToken("echo"), "has been removed")
	fetchJSON[api.Removal](administrator, 200, "DELETE "+providerPath+"/blocks/alice@acme.example", "")
	administrator.expectError(404, "DELETE "+providerPath+"/blocks/alice@acme.example", "")
	readmitted, _ := administrator.signIn(issueToken("echo"))
	audit := administrator.sendRequest("GET /v1/audit", "").body
	for _, expected := range []string{"sign-in of people at " + issuer.URL, "subject-1 of " + issuer.URL, "readmit engineer"} {
		if !strings.Contains(audit, expected) {
			t.Errorf("the audit log lacks %q: %s", expected, audit)
		}
	}
	fetchJSON[api.Removal](administrator, 200, "DELETE "+providerPath, "")
	readmitted.expectError(401, "GET /v1/fleet", "")
	administrator.expectSignInError(401, issueToken("echo"), "no identity provider")
}

func TestProviderTakesNoAccountAndEndsOnlyItsOwnSessions(t *testing.T) {
	administrator, people, service := newCaller(t).withToken(apitest.Administrator), oidctest.Start(t), oidctest.Start(t)
	buildCIBody := func(account, claim string) string {
		return buildProviderBody(service, fmt.Sprintf(`, "ci_account": %q, "claims": [%q]`, account, claim))
	}
	for _, name := range []string{apitest.Engineer, apitest.OtherCustomer, apitest.Operator} {
		administrator.expectError(409, "POST "+providerPath, buildCIBody(name, "sub=job"))
	}
	administrator.expectError(404, "POST /v1/fleet/customers/other/oidc", buildCIBody("ci", "sub=job"))
	administrator.withToken(apitest.Engineer).expectError(403, "POST "+providerPath, buildCIBody("ci", "sub=job"))
	fetchJSON[api.IdentityProviderList](administrator, 200, "POST "+providerPath, buildProviderBody(people, `, "claims": ["sub=*"]`))
	fetchJSON[api.IdentityProviderList](administrator, 200, "POST "+providerPath, buildCIBody("ci", "sub=job"))
	administrator.withToken(apitest.Operator).expectError(409, "POST /v1/fleet/customers/other/oidc", buildCIBody("ci", "sub=job"))
	person, _ := administrator.signIn(people.IssueToken("job", nil))
	job, _ := administrator.signIn(service.IssueToken("job", nil))
	job.expectError(403, "POST /v1/streams", echoRequest)
	fetchJSON[api.IdentityProviderList](administrator, 200, "POST "+providerPath, buildCIBody("ci", "sub=job"))
	fetchJSON[api.Fleet](job, 200, "GET /v1/fleet", "")
	if list := fetchJSON[api.IdentityProviderList](administrator, 200, "POST "+providerPath, buildCIBody("ci", "sub=other")); len(list.Providers) != 2 {
		t.Errorf("the providers are %+v, expected two", list.Providers)
	}
	job.expectError(401, "GET /v1/fleet", "")
	fetchJSON[api.Fleet](person, 200, "GET /v1/fleet", "")
}

func TestTokenIsExchangedOnceOnAllGateways(t *testing.T) {
	administrator, issuer := newCaller(t).withToken(apitest.Administrator), oidctest.Start(t)
	fetchJSON[api.IdentityProviderList](administrator, 200, "POST "+providerPath, buildProviderBody(issuer, `, "ci_account": "ci", "claims": ["sub=job"]`))
	idToken := issuer.IssueToken("job", nil)
	var attempts sync.WaitGroup
	var successCount atomic.Int32
	for index := range 30 {
		connection := administrator.cluster.NewClient("ignored")
		connection.PreferGateway(index % 3)
		attempts.Go(func() {
			request := api.SignInRequest{Customer: "demo", IDToken: idToken, PublicKey: pki.DerivePublicKey(pki.GeneratePrivateKey()).String(), TokenHash: api.HashToken(api.GenerateToken())}
			session, err := connection.SignIn(t.Context(), request)
			if client.HasCode(err, api.CodeForbidden) {
				return
			}
			successCount.Add(1)
			connection.PreferGateway((index + 1) % 3)
			if repeated, repeatErr := connection.SignIn(t.Context(), request); err != nil || repeatErr != nil || repeated != session {
				t.Errorf("the session is %+v (%v), and its repeat %+v (%v)", session, err, repeated, repeatErr)
			}
		})
	}
	if attempts.Wait(); successCount.Load() != 1 {
		t.Errorf("%d exchanges were not refused, expected 1", successCount.Load())
	}
}
