package cli

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestSendOfALostStreamHasAnUnknownOutcome(t *testing.T) {
	for _, gateway := range startAPICluster(t, apitest.Engineer).Gateways {
		handler := gateway.Config.Handler
		gateway.Config.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			request.URL.Path = strings.Replace(request.URL.Path, "/streams/1-", "/streams/1-ff", 1) // No stream has that ID.
			handler.ServeHTTP(response, request)
		})
	}
	for _, line := range []string{"send sat-001:7 --json", "send sat-001:7 --json --idempotency-key a"} {
		runCommandCases(t, commandCase{line: line, stdin: "burn", code: exitFailure, stdout: "outcome_unknown", stderr: "check the payload"})
	}
}
