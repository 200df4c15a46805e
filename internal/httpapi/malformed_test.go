package httpapi_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

var malformedRequests = []struct {
	line, body      string
	expectedStatus  int
	expectedMessage string
}{
	{"POST /v1/streams", ``, 400, "JSON"},
	{"POST /v1/streams", `null`, 400, "one object"},
	{"POST /v1/streams", echoRequest + `{}`, 400, "one object"},
	{"POST /v1/streams", `{"target": "sat-001"}`, 400, "port"},
	{"POST /v1/streams", `{"target": "sat-001", "port": 70000}`, 400, "port"},
	{"POST /v1/streams", `{"target": "sat-001", "port": 7, "lifetime": 5}`, 400, "lifetime"},
	{"POST /v1/streams", `{"target": "sat-001", "port": 7, "lifetime_s": -1}`, 400, "lifetime_s"},
	{"POST /v1/streams", `{"target": "sat-001", "port": 7, "lifetime_s": 1e30}`, 400, "lifetime_s"},
	{"POST /v1/streams", `{"target": "sat-001", "port": 7, "priority": "urgent"}`, 400, "expedited"},
	{"POST /v1/streams", `{"target": "sat-001", "port": 7, "after": "2-2"}`, 400, "same spacecraft"},
	{"POST /v1/streams", `{"target": "sat-001", "port": 7, "label": "` + strings.Repeat("x", 257) + `"}`, 400, "label"},
	{"POST /v1/streams", strings.Repeat(" ", 70_000) + echoRequest, 413, "exceeds"},
	{"GET /v1/streams/nonsense", "", 400, "stream ID"},
	{"GET /v1/streams/99-2", "", 404, "99-2"},
	{"GET /v1/streams?limit=-1", "", 400, "limit"},
	{"GET /v1/streams?pending=maybe", "", 400, "pending"},
	{"GET /v1/streams?limit=1&limit=2", "", 400, "repeated"},
	{"GET /v1/streams?label=%zz", "", 400, "query"},
	{"PUT /v1/streams/1-2/data?ofset=3", "", 400, "ofset"},
	{"GET /v1/events?cursor=!!", "", 400, "cursor"},
	{"DELETE /v1/streams", "", 405, "POST, GET"},
	{"GET /v3/streams", "", 404, "openapi"},
	{"POST /v1/plan", `{"contacts": [{}]}`, 400, "plan"},
	{"POST /v1/plan", `{"contacts": [{"start": "9999-01-01T00:00:00Z"}]}`, 400, "contacts[0].start"},
	{"POST /v1/plan/rollback", `{"version": 99}`, 404, "99"},
	{"POST /v1/fleet/customers", `{"name": "a\u001b[2Jb"}`, 400, "name"},
	{"POST /v1/fleet/customers", `{"name": "demo"}`, 409, "demo"},
	{"POST /v1/fleet/engineers", `{"name": "no-customer"}`, 400, "customer"},
	{"POST /v1/fleet/devices", `{"name": "d", "engineer": "demo-engineer", "public_key": "short"}`, 400, "public_key"},
}

func selectToken(line string) string {
	if strings.Contains(line, "/v1/streams") {
		return apitest.Engineer
	}
	return apitest.Operator
}

func TestMalformedRequestsChangeNothing(t *testing.T) {
	c := newCaller(t)
	for _, request := range malformedRequests {
		failure := c.withToken(selectToken(request.line)).expectError(request.expectedStatus, request.line, request.body)
		if !strings.Contains(failure.Message, request.expectedMessage) {
			t.Errorf("%s: message %q does not contain %q", request.line, failure.Message, request.expectedMessage)
		}
	}
	status, list := fetchJSON[api.Status](c, 200, "GET /v1/status", ""), fetchJSON[api.StreamList](c, 200, "GET /v1/streams", "")
	if status.PlanVersion != 1 || status.RegistryVersion != 1 || len(list.Streams) != 0 {
		t.Errorf("status = %+v, streams = %+v", status, list)
	}
}

func FuzzRequest(f *testing.F) {
	for _, request := range malformedRequests {
		f.Add(request.line, request.body[:min(len(request.body), 400)])
	}
	handler := apitest.Start(f).Gateways[0].Config.Handler
	f.Fuzz(func(t *testing.T, line, body string) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		method, path, _ := strings.Cut(line, " ")
		request, err := http.NewRequestWithContext(ctx, method, path, strings.NewReader(body))
		if err != nil {
			return
		}
		request.Header.Set("Authorization", "Bearer "+selectToken(line))
		defer func() {
			if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
				t.Fatal(cause)
			}
		}()
		recorder := httptest.NewRecorder()
		if handler.ServeHTTP(recorder, request); recorder.Code == http.StatusInternalServerError {
			t.Errorf("status 500: %s", recorder.Body)
		}
	})
}
