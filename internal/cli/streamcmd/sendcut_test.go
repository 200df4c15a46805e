package streamcmd_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// The upload waits until its stream has expired, and the abort that follows gets no answer.
func TestSendOfAnExpiredStreamReportsThatAlthoughItsAbortTimesOut(t *testing.T) {
	cluster := clitest.StartAPICluster(t, apitest.Engineer)
	for _, gateway := range cluster.Gateways {
		handler := gateway.Config.Handler
		hasExpired := func(upload *http.Request) bool {
			query, recorder := upload.Clone(upload.Context()), httptest.NewRecorder()
			query.Method, query.Body, query.URL.Path, query.URL.RawQuery = http.MethodGet, http.NoBody, strings.TrimSuffix(upload.URL.Path, "/data"), ""
			handler.ServeHTTP(recorder, query)
			return strings.Contains(recorder.Body.String(), `"expired"`)
		}
		gateway.Config.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/abort") {
				<-request.Context().Done()
				return
			}
			for request.Method == http.MethodPut && request.Context().Err() == nil && !hasExpired(request) {
				time.Sleep(50 * time.Millisecond)
			}
			handler.ServeHTTP(response, request)
		})
	}
	cluster.SetContact(true)
	clitest.RunCases(t, clitest.Case{Line: "send sat-001:7 --lifetime 2s --json", Stdin: "burn", Code: session.ExitExpired, Stdout: `"expired"`, Stderr: "expired"})
}
