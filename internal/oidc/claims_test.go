package oidc

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestCIProviderNeedsAClaimThatNamesAnOwner(t *testing.T) {
	for claim, isBinding := range map[string]bool{
		"repository_id=1234": true, "repository=acme/*": true, "project_path=acme/flight": true, "namespace_path=acme": true,
		"sub=repo:acme/*": true, "sub=repo:acme/flight:ref:refs/heads/main": true, "sub=system:serviceaccount:ci:*": true,
		"ref=refs/heads/main": false, "environment=production": false, "job_workflow_ref=acme/shared/build.yml@main": false,
		"repository_id=12*": false, "repository=acme*": false, "repository=*/flight": false, "repository_owner=acme*": false,
		"sub=repo:*": false, "sub=repo:acme*": false, "sub=project_path:*:ref:main": false, "sub=ref:refs/heads/main": false,
	} {
		if _, err := ParseProvider(api.IdentityProvider{Issuer: "https://ci.example", ClientID: "passvpn", CIAccount: "ci", Claims: []string{claim}}); (err == nil) != isBinding {
			t.Errorf("the claim %s gives the error %v, expected acceptance: %t", claim, err, isBinding)
		}
	}
}

func TestStoredCIProviderWithoutAnOwnerAdmitsNobody(t *testing.T) {
	f := newFixture(t, api.IdentityProvider{CIAccount: "ci", Claims: []string{"repository_id=1"}})
	f.registry.Customers[0].IdentityProviders[0].Claims = []string{"ref=main"}
	f.requireRefusal(f.issuer.IssueToken("job", claims{"ref": "main"}), api.CodeUnauthenticated, "set the customer's provider again")
}

func TestCISubjectMayHaveAnyPrintableText(t *testing.T) {
	f := newFixture(t, api.IdentityProvider{CIAccount: "ci", Claims: []string{"repository_id=1"}})
	subject := f.requireSignIn(f.issuer.IssueToken("ref:"+strings.Repeat("ü", 200), claims{"repository_id": "1"})).Subject
	if !isPrintableASCII(subject) || len(subject) > maxSubjectBytes || !strings.HasPrefix(subject, `ref:\u00fc`) {
		t.Errorf("the subject is %q, expected its escaped start", subject)
	}
}

func TestEmailNeedsVerificationAndItsDomainHasNoCase(t *testing.T) {
	f := newFixture(t, api.IdentityProvider{Claims: []string{"email=*@kovarra.Example"}})
	f.requireSignIn(f.issuer.IssueToken("alice", claims{"email": "alice@Kovarra.example", "email_verified": true}))
	f.requireRefusal(f.issuer.IssueToken("alice", claims{"email": "alice@\u212aovarra.example", "email_verified": true}), api.CodeUnauthenticated, "does not admit")
	f.requireRefusal(f.issuer.IssueToken("alice", claims{"email": "alice@kovarra.example"}), api.CodeUnauthenticated, "email_verified")
}

func TestAbsentGroupsClaimChangesNoGroup(t *testing.T) {
	f := newFixture(t, api.IdentityProvider{Claims: []string{"sub=*"}})
	records := f.registry.Records
	records.Engineers = []fleet.Engineer{
		{ID: 1, Name: "alice", Customer: 1, Identity: f.issuer.URL + " alice", Groups: "flight"},
		{ID: 2, Name: "bob", Customer: 1, Identity: f.issuer.URL + " bob", Groups: "sales"},
	}
	records.Grants = []fleet.Grant{{Customer: 1, Group: "flight"}}
	f.registry = fleet.NewRegistry(records)
	f.requireRefusal(f.issuer.IssueToken("alice", claims{"_claim_names": claims{"groups": "src1"}, "_claim_sources": claims{"src1": claims{}}}), api.CodeForbidden, "no claim groups")
	f.requireRefusal(f.issuer.IssueToken("alice", nil), api.CodeForbidden, "no claim groups")
	if groups := f.requireSignIn(f.issuer.IssueToken("bob", nil)).Groups; groups != "sales" {
		t.Errorf("without the claim, the groups are %q, expected the stored ones", groups)
	}
	if groups := f.requireSignIn(f.issuer.IssueToken("alice", claims{"groups": []string{}})).Groups; groups != "" {
		t.Errorf("with an empty list, the groups are %q, expected none", groups)
	}
}

// slowIssuer lets the first poll time out.
type slowIssuer struct{ pollCount int }

func (s *slowIssuer) RoundTrip(request *http.Request) (*http.Response, error) {
	body := `{"issuer": "https://id.example", "device_authorization_endpoint": "https://id.example/device", "token_endpoint": "https://id.example/token"}`
	switch request.URL.Path {
	case "/device":
		body = `{"device_code": "device", "user_code": "user", "verification_uri": "https://id.example", "expires_in": 600}`
	case "/token":
		if s.pollCount++; s.pollCount == 1 {
			return nil, context.DeadlineExceeded
		}
		body = `{"access_token": "access", "id_token": "identity"}`
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/json"}}, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestDeviceFlowPollsAgainAfterATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		token, err := runDeviceFlow(t.Context(), &slowIssuer{}, api.ProfileLogin{Issuer: "https://id.example"}, func(string, string) {})
		if token != "identity" || err != nil {
			t.Errorf("the flow gave %q and %v, expected the token of the second poll", token, err)
		}
		time.Sleep(requestTimeout) // A response that the libraries leave open has a goroutine until then.
	})
}
