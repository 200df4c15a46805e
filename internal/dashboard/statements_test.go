package dashboard_test

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/dashboard"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// fixedSource answers a request with the response of the first of its prefixes that matches.
type fixedSource struct {
	dashboard.Source
	responses []fixedResponse
}

type fixedResponse struct {
	prefix string
	body   any
}

func (s fixedSource) GetJSON(ctx context.Context, pathAndQuery string) (json.RawMessage, error) {
	for _, response := range s.responses {
		if strings.HasPrefix(pathAndQuery, response.prefix) {
			return json.Marshal(response.body)
		}
	}
	return s.Source.GetJSON(ctx, pathAndQuery)
}

func openPage(t *testing.T, fragment string, responses ...fixedResponse) browser {
	tab := startBrowser(t, startLocalServer(t, fixedSource{apitest.Start(t).NewClient(apitest.Operator), responses}))
	tab.waitForText("#health .badge", "")
	evaluateScript[string](tab, `location.hash = "`+fragment+`"`)
	return tab
}

func TestJobsShowTheFailureAndKeepTheSearchField(t *testing.T) {
	job := api.Job{ID: "job-1", Operation: "run", Rollout: &api.Rollout{State: "paused", StageSizes: []int{2}}, Targets: []api.JobTarget{
		{State: api.JobCompleted, Message: "exit code 0"}, {State: api.JobCommandFailed, Message: "exit code 3"},
	}}
	tab := openPage(t, "#/jobs", fixedResponse{"/v1/jobs?limit=200&search=", api.JobList{Jobs: []api.Job{}}}, fixedResponse{"/v1/jobs/job-1", job},
		fixedResponse{"/v1/jobs", api.JobList{Jobs: slices.Repeat([]api.Job{job}, 20)}})
	tab.waitForPanelText("Jobs", "exit code 3")
	tab.typeText("x")
	tab.waitForPanelText("Jobs", "No row matches.")
	tab.runActions(chromedp.Focus(chromedp.CSS("input")))
	const clearSearch = `(input => { input.value = ""; input.dispatchEvent(new Event("input")); return input.checkVisibility(); })(document.querySelector("input"))`
	if !evaluateScript[bool](tab, clearSearch) {
		t.Error("the search field is hidden once it is empty")
	}
	tab.expectNoText("No jobs yet")
	evaluateScript[string](tab, `location.hash = "#/jobs/job-1"`)
	tab.waitForCondition(`[...document.querySelectorAll(".explanation")].some(line => line.textContent === "rollout paused")`)
}

func TestReceiveOnlyPassIsNoContact(t *testing.T) {
	route := api.Route{Spacecraft: "sat-001", Station: "gs-01", IsSelected: true, DownlinkBPS: 1e6, ExpiresAt: time.Now().Add(time.Hour)}
	tab := openPage(t, "#/", fixedResponse{"/v1/routes", api.RouteList{Routes: []api.Route{route}}})
	tab.waitForText(".tiles", "Spacecraft in contact0")
	tab.clickElement(`nav a[href="#/spacecraft"]`)
	tab.waitForPanelText("Spacecraft", "gs-01: receive only")
}

func TestLinksAreUnknownWithoutAQuorum(t *testing.T) {
	status := api.Status{Time: time.Now(), Problems: []api.Problem{{Code: "no_leader", Severity: api.SeverityError}}}
	tab := openPage(t, "#/", fixedResponse{"/v1/status", status})
	tab.waitForPanelText("Live links", "Unknown")
}

func TestRecorderThatIsCutOffHasTheAgeOfItsFigures(t *testing.T) {
	now := time.Now()
	recorders := []api.RecorderStatus{{Name: "site-1", HeldBytes: 1024, ReportedAt: now.Add(-150 * time.Minute)}}
	tab := openPage(t, "#/health", fixedResponse{"/v1/status", api.Status{Time: now, Problems: []api.Problem{}, Recorders: recorders}})
	tab.waitForPanelText("Recorders", "2 h 30 min ago1 KiB")
}

func TestEventsNameTheirRangeAndNoPortZero(t *testing.T) {
	events := slices.Repeat([]api.Event{{Kind: "refused", Spacecraft: "sat-001"}}, 1000)
	tab := openPage(t, "#/events", fixedResponse{"/v1/events/latest", api.EventList{Events: events}})
	tab.waitForPanelText("Latest events", "1–40 of 1000")
	tab.expectNoText("sat-001:0")
	tab.typeText("older.bin")
	tab.waitForPanelText("Latest events", "None of the 1000 loaded rows matches.")
}

// unreachableSource answers nothing, and sends how long each request may wait.
type unreachableSource chan time.Duration

func (s unreachableSource) GetJSON(ctx context.Context, _ string) (json.RawMessage, error) {
	deadline, _ := ctx.Deadline()
	select {
	case s <- time.Until(deadline):
	default:
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOutageShowsWithinItsDocumentedTime(t *testing.T) {
	const pollInterval, renderingTime, documentedTime = 2 * time.Second, time.Second, 10 * time.Second
	source := make(unreachableSource, 1)
	tab := startBrowser(t, startLocalServer(t, source))
	tab.waitForText("main", "Waiting for a gateway")
	if timeout := <-source; pollInterval+timeout+renderingTime > documentedTime {
		t.Errorf("a request waits for %s, so an outage shows after over %s", timeout, documentedTime)
	}
	tab.waitForText("#health .error", "no answer")
}
