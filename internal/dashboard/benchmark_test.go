package dashboard_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/dashboard"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// largeFleet is the real API over a generated registry, plan and route table, with generated queues.
type largeFleet struct {
	dashboard.Source
	queues api.QueueList
}

func (f largeFleet) GetJSON(ctx context.Context, path string) (json.RawMessage, error) {
	if strings.HasPrefix(path, "/v1/queues") {
		return json.Marshal(f.queues)
	}
	return f.Source.GetJSON(ctx, path)
}

func startLargeFleet(t testing.TB, spacecraftCount, stationCount int) largeFleet {
	const passInterval, passDuration = 2 * time.Hour, 7 * time.Minute
	constellation, err := orbit.GenerateConstellation(1, spacecraftCount, stationCount)
	if err != nil {
		t.Fatal(err)
	}
	cluster := apitest.Start(t)
	result, records, now := largeFleet{Source: cluster.NewClient(apitest.Operator)}, cluster.Registry.Load().Records, time.Now().Truncate(time.Second)
	records.Stations, records.Spacecraft = nil, nil
	for _, site := range constellation.Sites {
		records.Stations = append(records.Stations, fleet.Station{Name: site.Name, Latitude: site.Latitude, Longitude: site.Longitude})
	}
	var contacts []fleet.Contact
	var routes []api.Route
	for index, generated := range constellation.Spacecraft {
		name, station := fmt.Sprintf("sat-%04d", index+1), records.Stations[index%stationCount].Name
		records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{ID: fleet.SpacecraftID(index + 1), Name: name, Shard: 1, TLE: generated.TLE})
		start := fleet.FromTime(now.Add(passInterval*time.Duration(index)/time.Duration(spacecraftCount) - passInterval/2))
		contact := fleet.Contact{Station: station, Spacecraft: name, Start: start, End: start.Add(passDuration), Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 2e6, DownlinkBPS: 5e7}}}
		if contacts = append(contacts, contact); start <= cluster.Now() && cluster.Now() < contact.End {
			routes = append(routes, api.Route{Spacecraft: name, Station: station, IsSelected: true, ExpiresAt: contact.End.ToTime(), UplinkBPS: 2e6})
		}
		result.queues.Queues = append(result.queues.Queues, api.Queue{
			Spacecraft: name, LimitBytes: 2 << 30, UplinkBytes: uint64(index) << 18, EstimatedDrain: now.Add(30 * time.Minute), Customers: []api.QueueUsage{{StreamCount: 30}},
		})
	}
	contactPlan, err := plan.New(1, 0, contacts)
	if err != nil {
		t.Fatal(err)
	}
	cluster.Registry.Store(fleet.NewRegistry(records))
	cluster.Plan.Store(contactPlan)
	cluster.Gateways[0].Routes.Store(&routes)
	return result
}

// BenchmarkOverview measures the intervals between frames while the timeline of 3,000 spacecraft scrolls.
func BenchmarkOverview(b *testing.B) {
	tab := startBrowser(b, startLocalServer(b, startLargeFleet(b, 3000, 240)))
	tab.waitForPanelText("Passes, planned", "sat-1500")
	loadTimeMS := evaluateScript[float64](tab, "performance.now()")
	evaluateScript[float64](tab, `var intervals = [], previous;
		requestAnimationFrame(function recordFrame(now) {
			if (previous) intervals.push(now - previous);
			previous = now;
			document.querySelector(".timeline").scrollTop = now / 5 % 4000;
			requestAnimationFrame(recordFrame);
		})`)
	for b.Loop() {
		time.Sleep(10 * time.Second)
	}
	intervals := slices.Sorted(slices.Values(evaluateScript[[]float64](tab, "intervals")))
	b.ReportMetric(loadTimeMS, "load-ms")
	b.ReportMetric(float64(len(intervals))/b.Elapsed().Seconds(), "frames/s")
	b.ReportMetric(intervals[len(intervals)*99/100], "p99-frame-ms")
	b.ReportMetric(intervals[len(intervals)-1], "max-frame-ms")
	screenshot, err := chromedp.Run(tab.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(b.ArtifactDir(), "overview.png"), screenshot, 0o600)
	}
	if err != nil {
		b.Fatal(err)
	}
}
