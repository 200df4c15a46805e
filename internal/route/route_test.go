package route

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/radio"
)

var prefix = netip.MustParsePrefix("10.128.1.0/24")

func toTime(seconds float64) fleet.Time {
	return fleet.Time(1_800_000_000 * time.Second).Add(time.Duration(seconds * float64(time.Second)))
}

func buildContact(id fleet.ContactID, station string, start, end float64) fleet.Contact {
	return fleet.Contact{
		ID: id, Station: station, Spacecraft: "sat-1", Start: toTime(start), End: toTime(end),
		Rates: []fleet.RatePeriod{{Start: toTime(start), UplinkBPS: 2000, DownlinkBPS: 5000}},
	}
}

// fixture has the contacts a (gs-1, 0 to 100 s) and b (gs-2, 90 to 200 s).
type fixture struct {
	t        *testing.T
	plan     *plan.Plan
	registry *fleet.Registry
	table    *Table
}

func (f *fixture) GetPlan() *plan.Plan          { return f.plan }
func (f *fixture) GetRegistry() *fleet.Registry { return f.registry }

func newFixture(t *testing.T) *fixture {
	contacts, err := plan.New(1, 0, []fleet.Contact{buildContact("a", "gs-1", 0, 100), buildContact("b", "gs-2", 90, 200)})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, plan: contacts, registry: fleet.NewRegistry(fleet.Records{
		Stations: []fleet.Station{{Name: "gs-1"}, {Name: "gs-2"}}, Spacecraft: []fleet.Spacecraft{{ID: 1, Name: "sat-1", Prefix: prefix}},
	})}
	f.table = NewTable(f)
	return f
}

func buildUpdate(sentAt float64, incarnation uint64, contact fleet.ContactID, sequence uint64, state State) Update {
	return Update{Incarnation: incarnation, SentAt: toTime(sentAt), Announcements: []Announcement{
		{Contact: contact, Sequence: sequence, Prefix: prefix, State: state, End: toTime(1000), UplinkBPS: 2000},
	}}
}

func (f *fixture) assertRoutes(at float64, expected ...fleet.ContactID) {
	f.t.Helper()
	var actual []fleet.ContactID
	for _, listed := range f.table.ListRoutes(toTime(at), 1, State.IsForwarding) {
		actual = append(actual, listed.Contact)
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("routes at %g s are %v, expected %v", at, actual, expected)
	}
}

func TestResultIsIndependentOfUpdateOrder(t *testing.T) {
	type delivery struct {
		station string
		update  Update
	}
	deliveries := slices.Repeat([]delivery{
		{"gs-1", buildUpdate(94.1, 7, "a", 1, StateActive)},
		{"gs-1", buildUpdate(94.2, 7, "a", 2, StateDraining)},
		{"gs-1", buildUpdate(94.3, 7, "a", 3, StateWithdrawn)},
		{"gs-2", buildUpdate(94.1, 9, "b", 8, StateActive)},
		{"gs-2", buildUpdate(94.2, 9, "b", 9, StateWithdrawn)},
		{"gs-2", buildUpdate(94.4, 3, "b", 1, StatePrepared)},
		{"gs-2", buildUpdate(94.5, 3, "b", 2, StateActive)},
	}, 2)
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		f := newFixture(t)
		for step, index := range random.Perm(len(deliveries)) {
			now := toTime(95 + float64(step)/100)
			f.table.ApplyUpdate(now, deliveries[index].station, deliveries[index].update)
			f.table.RevalidateLeases(now, deliveries[index].station)
		}
		f.assertRoutes(95.2, "b")
	}
}

func TestLeaseExpiresWithoutWithdrawal(t *testing.T) {
	f, update := newFixture(t), buildUpdate(10, 1, "a", 1, StateActive)
	f.table.ApplyUpdate(toTime(10), "gs-1", update)
	f.assertRoutes(11.4, "a")
	f.assertRoutes(11.5)
	f.table.RevalidateLeases(toTime(12), "gs-1")
	f.table.ApplyUpdate(toTime(12), "gs-1", update)
	f.assertRoutes(12)
	f.table.ApplyUpdate(toTime(99.5), "gs-1", buildUpdate(500, 1, "a", 1, StateActive))
	if actual := f.table.RevalidateLeases(toTime(99.5), "gs-1"); actual != toTime(100) {
		t.Errorf("next expiry is %s, expected the planned LOS", actual)
	}
	f.assertRoutes(99.9, "a")
	f.assertRoutes(100)
}

func TestUnplannedAnnouncementsAreRejected(t *testing.T) {
	otherPrefix := buildUpdate(10, 1, "a", 1, StateActive)
	otherPrefix.Announcements[0].Prefix = netip.MustParsePrefix("10.128.1.0/25")
	for name, test := range map[string]struct {
		station string
		update  Update
	}{
		"contact of another station": {"gs-2", buildUpdate(10, 1, "a", 1, StateActive)},
		"unknown contact":            {"gs-1", buildUpdate(10, 1, "c", 1, StateActive)},
		"before AOS":                 {"gs-2", buildUpdate(89, 1, "b", 1, StateActive)},
		"after LOS":                  {"gs-1", buildUpdate(100, 1, "a", 1, StateActive)},
		"unknown state":              {"gs-1", buildUpdate(10, 1, "a", 1, 9)},
		"longer prefix":              {"gs-1", otherPrefix},
	} {
		table := newFixture(t).table
		table.ApplyUpdate(test.update.SentAt, test.station, test.update)
		if changes, count := table.TakeChanges(), table.CountRejectedAnnouncements(); len(changes) > 0 || count != 1 {
			t.Errorf("%s: %d changes and %d rejections, expected 0 and 1", name, len(changes), count)
		}
	}
}

func TestRoutePreference(t *testing.T) {
	f, second := newFixture(t), buildUpdate(95, 1, "b", 1, StateActive)
	second.Announcements[0].UplinkBPS = 1e9 // Above the plan, so it does not win.
	f.table.ApplyUpdate(toTime(95), "gs-2", second)
	f.table.ApplyUpdate(toTime(95), "gs-1", buildUpdate(95, 1, "a", 1, StateActive))
	f.assertRoutes(95, "a", "b")
	f.table.ApplyUpdate(toTime(95), "gs-1", buildUpdate(95, 1, "a", 2, StateDraining))
	f.assertRoutes(95, "b", "a")
	second.Announcements[0].Sequence, second.Announcements[0].UplinkBPS = 2, 0
	f.table.ApplyUpdate(toTime(95), "gs-2", second)
	f.assertRoutes(95, "a", "b")
	f.plan = &plan.Plan{}
	f.table.RevalidateLeases(toTime(95), "gs-1")
	f.assertRoutes(95, "b")
}

func TestAnnouncerStates(t *testing.T) {
	announcer, contact := NewAnnouncer(1), buildContact("a", "gs-1", 0, 100)
	for _, step := range []struct {
		at               float64
		isLocked         bool
		expectedState    State
		expectedSequence uint64
	}{
		{-1, false, StatePrepared, 1}, {1, false, StatePrepared, 1}, {2, true, StateActive, 2}, {3, false, StateWithdrawn, 3},
		{4, false, StateWithdrawn, 3}, {5, true, StateActive, 4}, {99, true, StateDraining, 5},
	} {
		actual := announcer.BuildUpdate(toTime(step.at), []Observation{{Contact: &contact, Link: radio.Link{IsLocked: step.isLocked}}}).Announcements[0]
		if actual.State != step.expectedState || actual.Sequence != step.expectedSequence {
			t.Errorf("announcement is %+v, expected %+v", actual, step)
		}
	}
	last, next := announcer.BuildUpdate(toTime(100), nil), announcer.BuildUpdate(toTime(101), nil)
	if last.Announcements[0].State != StateWithdrawn || len(next.Announcements) > 0 {
		t.Errorf("updates after LOS are %+v and %+v, expected one withdrawal", last, next)
	}
}
