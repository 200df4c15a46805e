package dashboard_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/dashboard"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// rebookingSource has three bookings of one contact ID. The last is in progress.
type rebookingSource struct {
	dashboard.Source
	start time.Time
}

func (s rebookingSource) GetJSON(ctx context.Context, pathAndQuery string) (json.RawMessage, error) {
	switch path, _, _ := strings.Cut(pathAndQuery, "?"); path {
	case "/v1/routes":
		return json.Marshal(api.RouteList{Routes: []api.Route{{Spacecraft: "sat-001", Station: "gs-02", ContactID: "booking", IsSelected: true}}})
	case "/v1/pass-reports":
		return json.Marshal(api.PassReportList{Reports: []api.PassReport{
			s.buildReport(0, "gs-01", api.PassCompleted), s.buildReport(1, "gs-02", api.PassCompleted), s.buildReport(2, "gs-02", api.PassInProgress),
		}})
	}
	return s.Source.GetJSON(ctx, pathAndQuery)
}

func (s rebookingSource) buildReport(index int, station string, state api.PassState) api.PassReport {
	report := api.PassReport{ContactID: "booking", Spacecraft: "sat-001", Station: station, State: state, Locks: []api.Interval{}, Shortfalls: []api.Shortfall{}}
	report.Start = s.start.Add(time.Duration(index) * time.Minute)
	report.End = report.Start.Add(time.Minute)
	return report
}

func TestPassLinkOpensItsOwnBooking(t *testing.T) {
	source := rebookingSource{apitest.Start(t).NewClient(apitest.Operator), time.Now().Add(-2 * time.Minute)}
	tab := startBrowser(t, startLocalServer(t, source))
	tab.waitForPanelText("Live links", "gs-02")
	tab.clickElement(`td a[href^="#/passes/"]`)
	tab.waitForText("h1", "sat-001 over gs-02 in progress")
	for index, expected := range []string{"gs-02 in progress", "gs-02 completed", "gs-01 completed"} {
		tab.clickElement(`nav a[href="#/passes"]`)
		tab.waitForPanelText("Pass reports", "gs-01")
		tab.clickElement(fmt.Sprintf(`tbody tr:nth-child(%d) a[href^="#/passes/"]`, index+1))
		tab.waitForText("h1", "sat-001 over "+expected)
	}
}
