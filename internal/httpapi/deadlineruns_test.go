package httpapi_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

func TestPlanDiffChecksTheLastByteOfEachDeadline(t *testing.T) {
	const earlyBytes, uplinkBPS = 10000, 8000
	engineer := newCaller(t)
	engineer.applyPlan(buildPlanRequest("gs-01", 30*time.Minute, 3*time.Hour))
	path := engineer.openStream(`{"target": "sat-001", "port": 7, "lifetime_s": 3600}`)
	fetchJSON[api.Stream](engineer, 200, "PUT "+path+"/data?final=false", strings.Repeat("x", earlyBytes))
	earlyDeadline := fetchJSON[api.Stream](engineer, 200, "GET "+path, "").Deadline
	time.Sleep(200 * time.Millisecond)
	fetchJSON[api.Stream](engineer, 200, "PUT "+path+"/data?offset=10000", "x")

	start := fleet.FromTime(earlyDeadline)
	reference, err := plan.New(1, start.Add(time.Hour), []fleet.Contact{{
		ID: "reference", Station: "gs-01", Spacecraft: "sat-001", Start: start, End: start.Add(time.Minute),
		Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: uplinkBPS, DownlinkBPS: 1e6}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	arrival, _ := reference.EstimateDelivery("sat-001", start, earlyBytes)
	for delay, expectedCount := range map[time.Duration]int{-50 * time.Millisecond: 0, 50 * time.Millisecond: 1} {
		changed := buildPlanRequest("gs-01", time.Hour, 3*time.Hour)
		changed.Contacts[0].Start, changed.Contacts[0].UplinkBPS = earlyDeadline.Add(delay-arrival.Sub(start)), uplinkBPS
		if late := engineer.diffPlan(changed).LateStreams; len(late) != expectedCount {
			t.Errorf("with byte %d arriving %v after its deadline, %d streams are late, expected %d", earlyBytes, delay, len(late), expectedCount)
		}
	}
}
