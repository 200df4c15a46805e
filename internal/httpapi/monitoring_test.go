package httpapi_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// buildPlanRequest returns a contact of sat-001 of 10 minutes at each offset from now.
func buildPlanRequest(station string, offsets ...time.Duration) api.PlanRequest {
	request := api.PlanRequest{IsForced: true}
	for _, offset := range offsets {
		start := time.Now().Add(offset).Truncate(time.Second)
		request.Contacts = append(request.Contacts, api.Contact{
			Station: station, Spacecraft: "sat-001", Start: start, End: start.Add(10 * time.Minute), UplinkBPS: 1e6, DownlinkBPS: 1e6,
		})
	}
	return request
}

func (c caller) applyPlan(request api.PlanRequest) {
	c.t.Helper()
	if _, err := c.cluster.NewClient(apitest.Operator).ApplyPlan(c.t.Context(), request); err != nil {
		c.t.Fatal(err)
	}
}

func (c caller) diffPlan(request api.PlanRequest) api.PlanDiff {
	c.t.Helper()
	diff, err := c.cluster.NewClient(apitest.Operator).DiffPlan(c.t.Context(), request)
	if err != nil {
		c.t.Fatal(err)
	}
	return diff
}

func TestPlanDiffShowsCutPassesAndLateStreams(t *testing.T) {
	engineer, current := newCaller(t), buildPlanRequest("gs-01", -time.Minute, 3*time.Hour)
	engineer.applyPlan(current)
	urgentPath := engineer.sendStream(`{"target": "sat-001", "port": 7, "lifetime_s": 3600}`, "urgent")
	engineer.sendStream(echoRequest, "default lifetime")

	diff := engineer.diffPlan(api.PlanRequest{Contacts: current.Contacts[1:]})
	if len(diff.Changes) != 1 || !diff.Changes[0].IsCut || len(diff.LateStreams) != 1 ||
		"/v1/streams/"+diff.LateStreams[0].Stream.ID != urgentPath || diff.LateStreams[0].IsBeyondHorizon {
		t.Errorf("removing the live pass gives %+v, expected one cut and one late stream", diff)
	}
	if diff = engineer.diffPlan(buildPlanRequest("gs-02", -20*time.Minute)); len(diff.LateStreams) != 2 || !diff.LateStreams[0].IsBeyondHorizon {
		t.Errorf("a plan that has ended gives %+v, expected both streams beyond its horizon", diff.LateStreams)
	}
	current.Contacts[0].End = current.Contacts[0].End.Add(time.Minute)
	if diff = engineer.diffPlan(current); len(diff.Changes) != 1 || diff.Changes[0].IsCut || len(diff.LateStreams) != 0 {
		t.Errorf("extending the live pass gives %+v, expected no cut and no late stream", diff)
	}
}

func TestStatusWarnsBeforePlanEnds(t *testing.T) {
	operator := newCaller(t).withToken(apitest.Operator)
	for offset, expected := range map[time.Duration][]string{-20 * time.Minute: {"plan_ended"}, time.Hour: {"plan_ending"}, 7 * time.Hour: nil} {
		request := buildPlanRequest("gs-01", offset, 240*time.Hour)
		request.Contacts[1].Spacecraft = "sat-002"
		operator.applyPlan(request)
		var codes []string
		for _, problem := range fetchJSON[api.Status](operator, 200, "GET /v1/status", "").Problems[1:] {
			codes = append(codes, problem.Code)
		}
		if !slices.Equal(codes, expected) {
			t.Errorf("last contact in %s: problems %v, expected %v", offset, codes, expected)
		}
	}
}

func TestRouteExplanationNamesCause(t *testing.T) {
	engineer := newCaller(t)
	expectCause := func(expected string) {
		t.Helper()
		if actual := fetchJSON[api.RouteExplanation](engineer, 200, "GET /v1/routes/sat-001", ""); actual.Cause != expected {
			t.Errorf("explanation is %+v, expected the cause %s", actual, expected)
		}
	}
	expectCause("in_contact")
	engineer.cluster.Gateways[0].Routes.Store(&[]api.Route{})
	expectCause("no_planned_pass")
	engineer.applyPlan(buildPlanRequest("gs-01", time.Hour))
	expectCause("between_passes")
	engineer.applyPlan(buildPlanRequest("gs-01", -time.Minute))
	expectCause("station_unreachable")
	engineer.applyPlan(buildPlanRequest("gs-02", -time.Minute))
	expectCause("no_lock")
}

func TestMonitoringEndpointsCheckAccessAndParameters(t *testing.T) {
	engineer := newCaller(t)
	for _, path := range []string{"routes/", "pass-reports?target=", "usage?target=", "positions?target=", "events/latest?target="} {
		engineer.expectError(404, "GET /v1/"+path+"sat-002", "")
	}
	for _, query := range []string{"from=31.01.2027", "from=2027-01-02&to=2027-01-02", "from=2027-01-02T12:00:00Z"} {
		engineer.expectError(400, "GET /v1/usage?"+query, "")
	}
	engineer.expectError(403, "GET /metrics", "")
	engineer.sendStream(echoRequest, "12345")
	body := engineer.withToken(apitest.Operator).sendRequest("GET /metrics", "").body
	for _, expected := range []string{`passvpn_queue_uplink_bytes{spacecraft="sat-001"} 5`, `passvpn_station_reachable{station="gs-01"} 0`} {
		if !strings.Contains(body, expected+"\n") {
			t.Errorf("metrics lack %s:\n%s", expected, body)
		}
	}
}

func TestPlanChangeShowsItsHorizon(t *testing.T) {
	operator, request := newCaller(t).withToken(apitest.Operator), buildPlanRequest("gs-01", time.Hour)
	operator.applyPlan(request)
	if shown := fetchJSON[api.Plan](operator, 200, "GET /v1/plan", ""); shown.Horizon.IsZero() || !shown.DerivedHorizon.Equal(shown.Horizon) {
		t.Errorf("the plan is %+v, expected a derived horizon", shown)
	}
	for horizon, expected := range map[time.Time]time.Time{request.Contacts[0].End: {}, request.Contacts[0].Start: request.Contacts[0].Start} {
		request.Horizon = horizon
		if diff := operator.diffPlan(request); !diff.PreviousHorizon.IsZero() || !diff.Horizon.Equal(expected) {
			t.Errorf("the diff is %+v, expected the horizon %s", diff, expected)
		}
	}
}

func TestProblemsMetricHasPlanProblems(t *testing.T) {
	operator := newCaller(t).withToken(apitest.Operator)
	operator.applyPlan(buildPlanRequest("gs-01", time.Hour))
	if text := operator.sendRequest("GET /metrics", "").body; !strings.Contains(text, `passvpn_problems{code="plan_ending"`) {
		t.Errorf("the metrics lack plan_ending:\n%s", text)
	}
}

func TestUplinkOnlyPassExpectsNoReply(t *testing.T) {
	engineer, request := newCaller(t), buildPlanRequest("gs-01", -time.Minute)
	request.Contacts[0].DownlinkBPS = 0
	engineer.applyPlan(request)
	if actual := fetchJSON[api.RouteExplanation](engineer, 200, "GET /v1/routes/sat-001", ""); actual.Cause != "uplink_only" || !actual.IsReachable {
		t.Errorf("explanation is %+v, expected the cause uplink_only", actual)
	}
}
