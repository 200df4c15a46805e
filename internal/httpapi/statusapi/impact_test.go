package statusapi

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// buildContact returns a contact of 10 s, with about 10,000 bytes of volume.
func buildContact(station string, seconds time.Duration) fleet.Contact {
	start := getPassTime(seconds)
	return fleet.Contact{
		ID: fleet.ContactID(station + seconds.String()), Station: station, Spacecraft: "sat-1", Start: start, End: start.Add(10 * time.Second),
		Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 8000, DownlinkBPS: 8000}},
	}
}

func buildPlan(t *testing.T, contacts ...fleet.Contact) *plan.Plan {
	built, err := plan.New(1, getPassTime(9000), contacts)
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func buildBacklogStream(number, first, last uint64, deadline time.Duration, dependency uint64) shard.BacklogStream {
	return shard.BacklogStream{
		Info: custody.StreamInfo{ID: fleet.StreamID{Number: number}}, Dependency: dependency,
		First: shard.BacklogByte{Position: first, Deadline: getPassTime(deadline)}, Last: shard.BacklogByte{Position: last, Deadline: getPassTime(deadline)},
	}
}

func TestForecastFollowsExpiriesAndDependencies(t *testing.T) {
	backlog := []shard.BacklogStream{buildBacklogStream(1, 1, 50000, 50, 0), buildBacklogStream(2, 50001, 51000, 200, 0), buildBacklogStream(3, 51001, 51010, 5000, 2)}
	early, late := buildContact("gs-1", 100), buildContact("gs-1", 1000)
	for expected, contactPlan := range map[deliveryForecast]*plan.Plan{forecastOnTime: buildPlan(t, early, late), forecastLate: buildPlan(t, late)} {
		forecasts := forecastBacklog(contactPlan, "sat-1", backlog, getPassTime(0))
		if forecasts[1].forecast != forecastLate || forecasts[2].forecast != expected || forecasts[3].forecast != expected {
			t.Errorf("forecasts are %v, expected %d behind the expiring stream", forecasts, expected)
		}
	}
}

func TestForecastOmitsUnreachableStations(t *testing.T) {
	contacts := []fleet.Contact{buildContact("gs-1", 100), buildContact("gs-2", 200), buildContact("gs-3", 300), buildContact("gs-4", 400)}
	status := api.Status{Stations: []api.NodeStatus{{Name: "gs-1"}, {Name: "gs-2"}, {Name: "gs-3"}, {Name: "gs-4", IsReachable: true}}}
	isSilent := findSilentContacts(buildPlan(t, contacts[:2]...), "sat-1", []fleet.ContactID{contacts[1].ID}, &status, getPassTime(0))
	for index, expected := range []bool{false, true, true, false} {
		if isSilent(&contacts[index]) != expected {
			t.Errorf("the contact at %s is silent: %t", contacts[index].Station, !expected)
		}
	}
}

func TestLostLinkOrDirectionCutsAPass(t *testing.T) {
	before := buildContact("gs-1", 0)
	for name, test := range map[string]struct {
		change func(*fleet.Contact)
		isCut  bool
	}{
		"other spacecraft": {func(c *fleet.Contact) { c.Spacecraft = "sat-2" }, true},
		"no uplink":        {func(c *fleet.Contact) { c.Rates[0].UplinkBPS = 0 }, true},
		"no later link":    {func(c *fleet.Contact) { c.Rates = append(c.Rates, fleet.RatePeriod{Start: getPassTime(8)}) }, true},
		"lower rate":       {func(c *fleet.Contact) { c.Rates[0].UplinkBPS = 1 }, false},
	} {
		after := buildContact("gs-1", 0)
		if test.change(&after); IsPassCut(&before, &after, getPassTime(5)) != test.isCut {
			t.Errorf("%s: isPassCut is %t", name, !test.isCut)
		}
	}
}

type fixedPasses struct {
	call.Shards
	records []passlog.PassRecord
}

func (f fixedPasses) ListPasses(context.Context, shard.ReportFilter) ([]passlog.PassRecord, error) {
	return slices.Clone(f.records), nil
}

func TestEvictedPassesAreNotUnobserved(t *testing.T) {
	var contacts []fleet.Contact
	var records []passlog.PassRecord
	for index := range passlog.MaxPassCount + 3 {
		contact := buildContact("gs-1", time.Duration(20*index))
		if contacts = append(contacts, contact); index > 1 && index != 9 {
			records = append(records, passlog.PassRecord{PassObservation: passlog.PassObservation{Contact: &contact}})
		}
	}
	for recordCount, expectedCount := range map[int]int{passlog.MaxPassCount: 1, passlog.MaxPassCount - 1: 4} {
		caller := call.Request{Handler: &call.Handler{Config: call.Config{Shards: fixedPasses{records: records[:recordCount]}}}}
		planned := slices.Clone(buildPlan(t, contacts...).ListContacts(0, plan.MaxTime))
		unrecorded, err := listUnrecordedContacts(&caller, shard.ReportFilter{To: plan.MaxTime}, planned, records[:recordCount], getPassTime(9000))
		if err != nil || len(unrecorded) != expectedCount {
			t.Errorf("with %d records, %d contacts are unobserved, expected %d; error %v", recordCount, len(unrecorded), expectedCount, err)
		}
	}
}

func TestForecastChecksTheMiddleOfAStream(t *testing.T) {
	stream := buildBacklogStream(1, 1, 16000, 500, 0)
	stream.Last.Deadline, stream.Runs = getPassTime(5000), []shard.DeadlineRun{{Bytes: 12000, DeadlineIncrease: getPassTime(5000) - getPassTime(500)}}
	for expected, secondStart := range map[deliveryForecast]time.Duration{forecastOnTime: 200, forecastLate: 1000} {
		contactPlan := buildPlan(t, buildContact("gs-1", 100), buildContact("gs-1", secondStart))
		if actual := forecastBacklog(contactPlan, "sat-1", []shard.BacklogStream{stream}, getPassTime(0))[1].forecast; actual != expected {
			t.Errorf("with a second pass at %d s the forecast is %d, expected %d", secondStart, actual, expected)
		}
	}
}

func TestForecastHasADependentInTheUplinkOnlyPassOfItsDependency(t *testing.T) {
	backlog := []shard.BacklogStream{buildBacklogStream(1, 1, 10, 500, 0), buildBacklogStream(2, 11, 20, 500, 1)}
	oneWay := buildContact("gs-1", 100)
	oneWay.Rates[0].DownlinkBPS = 0
	forecasts := forecastBacklog(buildPlan(t, oneWay, buildContact("gs-1", 1000)), "sat-1", backlog, getPassTime(0))
	if forecasts[2].forecast != forecastOnTime || forecasts[2].arrival > oneWay.End {
		t.Errorf("forecasts are %v, expected stream 2 by %s", forecasts, oneWay.End)
	}
}

func TestDependentStreamsShareTheVolumeOfAPass(t *testing.T) {
	backlog := []shard.BacklogStream{buildBacklogStream(1, 1, 10, 500, 0), buildBacklogStream(2, 11, 6010, 500, 1), buildBacklogStream(3, 6011, 12010, 500, 1)}
	forecasts := forecastBacklog(buildPlan(t, buildContact("gs-1", 200)), "sat-1", backlog, getPassTime(0))
	if forecasts[2].forecast != forecastOnTime || forecasts[3].forecast != forecastLate {
		t.Errorf("forecasts are %v, expected that the pass carries only streams 1 and 2", forecasts)
	}
}
