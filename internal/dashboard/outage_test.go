package dashboard_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/dashboard"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// outageSource has a silent sat-001 with a failed push, and bytes for sat-002 at the unreachable gs-02.
type outageSource struct {
	dashboard.Source
	hasNoQuorum atomic.Bool
}

func (s *outageSource) GetJSON(ctx context.Context, pathAndQuery string) (json.RawMessage, error) {
	switch path, _, _ := strings.Cut(pathAndQuery, "?"); {
	case path == "/v1/routes":
		return json.Marshal(api.RouteList{Routes: []api.Route{{Spacecraft: "sat-001", Station: "gs-01", IsSelected: true, IsSilent: true}}})
	case s.hasNoQuorum.Load() && (path == "/v1/queues" || path == "/v1/passes"):
		return nil, errors.New("no quorum")
	case path == "/v1/queues":
		spools := []api.Spool{{Station: "gs-02", StagedBytes: 2048, IsCutOff: true}}
		return json.Marshal(api.QueueList{Queues: []api.Queue{{Spacecraft: "sat-002", LimitBytes: 1 << 20, UplinkBytes: 3072, Customers: []api.QueueUsage{}, Spools: spools}}})
	case path == "/v1/jobs":
		target := api.JobTarget{Target: "demo.sat-001", State: api.JobFailed, Message: "no space left", Reply: "secret-reply"}
		options := api.JobOptions{Command: &api.JobCommand{Port: 7, Text: "secret-command"}}
		return json.Marshal(api.JobList{Jobs: []api.Job{{ID: "job-1", Operation: "push", Path: markupLabel, JobOptions: options, Targets: []api.JobTarget{target}}}})
	case path == "/v1/events/latest":
		return json.Marshal(api.EventList{Events: []api.Event{{Kind: "job_failed", Reason: "cancelled: by alice", Spacecraft: "sat-001", Path: "main.bin"}}})
	case path == "/v1/passes":
		start, stations := time.Now().Add(time.Minute), []string{"gs-02"}
		return json.Marshal(api.PassList{Passes: []api.Pass{{Spacecraft: "sat-002", Start: start, End: start.Add(time.Minute), Stations: stations, SilentStations: stations}}})
	}
	return s.Source.GetJSON(ctx, pathAndQuery)
}

func TestOutageShowsAffectedPassesAndUnknownQueues(t *testing.T) {
	source := &outageSource{Source: apitest.Start(t).NewClient(apitest.Operator)}
	tab := startBrowser(t, startLocalServer(t, source))
	tab.waitForPanelText("Live links", "silent")
	tab.waitForPanelText("Passes at risk", "1 spacecraft, over gs-02")
	tab.waitForPanelText("Queues", "2 KiB at gs-02, no backhaul")

	source.hasNoQuorum.Store(true)
	tab.waitForPanelText("Queues", "Unknown")
	tab.waitForText(".tiles", "Waiting for uplinkunknown")
	tab.expectNoText("3 KiB", "Nothing is waiting")
	tab.clickElement(`nav a[href="#/spacecraft"]`)
	tab.waitForPanelText("Spacecraft", "sat-002no contactunknownunknown")
}

func TestFailedJobShowsItsFileButNoStreamData(t *testing.T) {
	tab := startBrowser(t, startLocalServer(t, &outageSource{Source: apitest.Start(t).NewClient(apitest.Engineer)}))
	tab.clickElement(`nav a[href="#/jobs"]`)
	tab.waitForText("tbody .badge.error", "failed")
	tab.waitForPanelText("Jobs", "push "+markupLabel)
	evaluateScript[bool](tab, `!!fetch("v1/jobs", {headers: {Authorization: "Bearer " + sessionStorage["passvpn-token"]}})
		.then(response => response.text()).then(text => document.body.append(text))`)
	tab.waitForText("body", `"message":"no space left"`)
	tab.expectNoText("secret-reply", "secret-command")
}

func TestLargeFleetIsPagedSortedAndSearched(t *testing.T) {
	tab := startBrowser(t, startLocalServer(t, startLargeFleet(t, 3000, 240)))
	tab.clickElement(`nav a[href="#/spacecraft"]`)
	tab.waitForPanelText("Spacecraft", "1–40 of 3000")
	tab.clickElement(`[aria-label="Next page"]`)
	tab.waitForText("tbody tr", "sat-0041")
	tab.clickElement(`button[value="Current or next pass"]`)
	tab.waitForText("tbody tr", "now, for")
	for range 2 {
		tab.clickElement(`button[value="Spacecraft"]`)
	}
	tab.waitForText("tbody tr", "sat-3000")
	tab.typeText("SAT-2999")
	tab.waitForPanelText("Spacecraft", "1–1 of 1")
	tab.waitForText("tbody tr", ", in 5")
}

func TestLinkOpensInANewTabAndSignInTakesThePrintedURL(t *testing.T) {
	url := startLocalServer(t, apitest.Start(t).NewClient(apitest.Operator))
	first := startBrowser(t, url)
	first.waitForPanelText("Live links", "sat-001")
	ctx, closeTab := chromedp.NewContext(first.ctx)
	defer closeTab()
	second := browser{t, ctx}
	if err := chromedp.Do(ctx, chromedp.Navigate(evaluateScript[string](first, `document.querySelector("tbody a").href`))); err != nil {
		t.Fatal(err)
	}
	second.waitForText(".explanation", "sat-001 is reachable")
	second.clickElement("#sign-out")
	second.waitForText("form", "Paste the URL")
	second.typeText(url + "\r")
	second.waitForText(".explanation", "sat-001 is reachable")
}

// healthySource reports no problem while a gateway answers.
type healthySource struct{ dashboard.Source }

func (s healthySource) GetJSON(ctx context.Context, pathAndQuery string) (json.RawMessage, error) {
	response, err := s.Source.GetJSON(ctx, pathAndQuery)
	if err != nil || !strings.HasPrefix(pathAndQuery, "/v1/status") {
		return response, err
	}
	return json.Marshal(api.Status{Time: time.Now(), IsHealthy: true, Problems: []api.Problem{}, Gateways: []api.NodeStatus{{Name: "gateway-1", IsReachable: true}}})
}

func TestNothingLooksHealthyWithoutAGateway(t *testing.T) {
	for page, texts := range map[string][]string{"#/": {"all reachable", "Nothing is waiting"}, "#/health": {"all reachable", "No problems"}} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			cluster := apitest.Start(t)
			tab := startBrowser(t, startLocalServer(t, healthySource{cluster.NewClient(apitest.Operator)}))
			tab.waitForText("#health .success", "healthy")
			tab.clickElement(fmt.Sprintf("nav a[href=%q]", page))
			for _, text := range texts {
				tab.waitForText("main", text)
			}
			for _, gateway := range cluster.Gateways {
				gateway.Kill()
			}
			tab.waitForText("#health .error", "no answer")
			for _, text := range texts {
				tab.waitForNoText(text)
			}
		})
	}
}

func TestCancelledJobIsNotShownAsFailed(t *testing.T) {
	tab := startBrowser(t, startLocalServer(t, &outageSource{Source: apitest.Start(t).NewClient(apitest.Engineer)}))
	tab.clickElement(`nav a[href="#/events"]`)
	tab.waitForText("tbody .badge.muted", "job cancelled")
	tab.expectNoText("failed")
}

// jobHistorySource has more jobs than one response holds. Only a search finds the oldest.
type jobHistorySource struct{ dashboard.Source }

func (s jobHistorySource) GetJSON(ctx context.Context, pathAndQuery string) (json.RawMessage, error) {
	if !strings.HasPrefix(pathAndQuery, "/v1/jobs") {
		return s.Source.GetJSON(ctx, pathAndQuery)
	}
	newer := api.Job{ID: "job-new", Path: "newer.bin", Targets: []api.JobTarget{{State: api.JobInstalled}}}
	jobs := slices.Repeat([]api.Job{newer}, 200)
	if strings.Contains(pathAndQuery, "search=oldest") {
		jobs = []api.Job{{ID: "job-old", Path: "oldest.bin", Targets: []api.JobTarget{{State: api.JobQueued}}}}
	}
	return json.Marshal(api.JobList{Jobs: jobs})
}

func TestSearchFindsAJobBehindNewerOnes(t *testing.T) {
	tab := startBrowser(t, startLocalServer(t, jobHistorySource{apitest.Start(t).NewClient(apitest.Engineer)}))
	tab.clickElement(`nav a[href="#/jobs"]`)
	tab.waitForPanelText("Jobs", "1–40 of 200")
	tab.typeText("oldest")
	tab.waitForPanelText("Jobs", "job-old")
}
