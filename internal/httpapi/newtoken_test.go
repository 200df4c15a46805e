package httpapi_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// laggingControl gets the secrets "token" and "invitation" at appliedAt. It has no leader.
type laggingControl struct {
	httpapi.Control
	appliedAt time.Time
}

func (laggingControl) IsCurrent() bool { return true }
func (laggingControl) Now() fleet.Time { return fleet.FromTime(time.Now()) }

func (laggingControl) FetchCurrentView(context.Context) (control.View, error) {
	return control.View{}, shard.ErrUnavailable
}

func (laggingControl) GetPlan() *plan.Plan { return &plan.Plan{} }

func (c laggingControl) GetView() control.View {
	records := fleet.Records{Engineers: []fleet.Engineer{{ID: 1, Role: fleet.AccessOperator}}}
	if time.Now().After(c.appliedAt) {
		records.Tokens = []fleet.Token{{Hash: api.HashToken("token"), Engineer: 1}, {Hash: api.HashToken("invitation"), Engineer: 1, IsInvitation: true}}
	}
	return control.View{Registry: fleet.NewRegistry(records)}
}

func TestLaggingGatewayAcceptsANewTokenOrInvitation(t *testing.T) {
	for _, test := range []struct {
		method, path, token, body string
		expectedStatus            int
	}{
		{http.MethodGet, "/v1/fleet/gateways", "token", "", http.StatusOK},
		{http.MethodGet, "/v1/fleet/gateways", "unknown", "", http.StatusUnauthorized},
		{http.MethodPost, "/v1/enrollments", "", formatEnrollment("invitation", 9, "new"), http.StatusServiceUnavailable},
		{http.MethodPost, "/v1/enrollments", "", formatEnrollment("unknown", 9, "new"), http.StatusUnauthorized},
	} {
		synctest.Test(t, func(t *testing.T) {
			lagging := laggingControl{appliedAt: time.Now().Add(100 * time.Millisecond)}
			request, response := httptest.NewRequest(test.method, test.path, strings.NewReader(test.body)), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+test.token)
			httpapi.NewHandler(httpapi.Config{Control: lagging, Clock: lagging}).ServeHTTP(response, request)
			if response.Code != test.expectedStatus {
				t.Errorf("%+v returned status %d: %s", test, response.Code, response.Body)
			}
		})
	}
}
