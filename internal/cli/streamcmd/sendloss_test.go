package streamcmd_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestSendOfALostStreamHasAnUnknownOutcome(t *testing.T) {
	for _, gateway := range clitest.StartAPICluster(t, apitest.Engineer).Gateways {
		handler := gateway.Config.Handler
		gateway.Config.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			request.URL.Path = strings.Replace(request.URL.Path, "/streams/1-", "/streams/1-ff", 1) // No stream has that ID.
			handler.ServeHTTP(response, request)
		})
	}
	for _, line := range []string{"send sat-001:7 --json", "send sat-001:7 --json --idempotency-key a"} {
		clitest.RunCases(t, clitest.Case{Line: line, Stdin: "burn", Code: session.ExitFailure, Stdout: "outcome_unknown", Stderr: "check the payload"})
	}
}

func TestSendSucceedsAlthoughItCannotFreeTheReply(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	for _, gateway := range cluster.Gateways {
		handler := gateway.Config.Handler
		gateway.Config.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/acknowledge") {
				request.URL.Path = strings.Replace(request.URL.Path, "/streams/1-", "/streams/1-ff", 1)
			}
			handler.ServeHTTP(response, request)
		})
	}
	cluster.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "send sat-001:7 --wait", Stdin: strings.Repeat("x", 1<<20+1), Stderr: "its reply may stay in custody"})
}
