package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

func TestStreamThatWaitsOnBoardUntilALaterPassIsDelayed(t *testing.T) {
	origin := fleet.FromTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)) // A deadline near estimateTestTime counts as relative.
	var contacts []fleet.Contact
	for id, start := range map[fleet.ContactID]fleet.Time{"gs-1": origin, "later": origin.Add(2 * time.Hour)} {
		rates := []fleet.RatePeriod{{Start: start, UplinkBPS: 8e6, DownlinkBPS: 8e6}}
		contacts = append(contacts, fleet.Contact{ID: id, Station: "gs-1", Spacecraft: "sat-1", Start: start, End: start.Add(9 * time.Minute), Rates: rates})
	}
	contactPlan, err := plan.New(1, 0, contacts)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		isUnconfirmed, hasLaterWrite, isPortClosed bool
		deliveredBytes                             uint64
		expectedCount                              int
	}{
		"payload is off":            {expectedCount: 1},
		"payload reads only a part": {deliveredBytes: 2, expectedCount: 1},
		"payload reads in the gap":  {deliveredBytes: 4},
		"write in the later pass":   {deliveredBytes: 4, hasLaterWrite: true},
		"no report can arrive":      {isUnconfirmed: true},
		"closed port has one event": {isPortClosed: true, expectedCount: 1},
	} {
		l, q := startEstimateLeader(t, -time.Second, fixedRoutes{isReachable: true, hasLock: true, isConfirmed: true})
		config, start := &q.host.config, l.Now()
		config.GetPlan = func() *plan.Plan { return contactPlan }
		config.Clock = fleet.ClockFunc(func() fleet.Time { return origin.Add(l.Now() - start) })
		l.ObserveRoutes(1)
		number := saveUpload(l, q, 4).ID.Number
		reportProgress := func(durableBytes, deliveredBytes uint64) {
			q.ProposeCommand(number, custody.Command{Operation: &custody.Release{Limit: durableBytes}}, nil, nil)
			q.store.SaveReports([]custody.Report{{Number: number, Durable: durableBytes, Delivered: deliveredBytes, IsPortClosed: test.isPortClosed}})
		}
		reportProgress(4, 0)
		l.RunFor(2*time.Hour + 3*time.Second)
		config.Routes = fixedRoutes{isReachable: true, hasLock: true, isConfirmed: !test.isUnconfirmed}
		if reportProgress(4, test.deliveredBytes); test.hasLaterWrite {
			q.ProposeCommand(number, custody.Command{Operation: &custody.Append{Offset: 4}}, make([]byte, 4), nil)
			reportProgress(8, 4)
		}
		l.RunFor(time.Minute)
		if events := l.replicas[1].machine.GetRecentHistory().Events; len(events) != test.expectedCount || len(events) > 0 && events[0].Kind != custody.EventDelayed {
			t.Errorf("%s: the events are %v, expected %d of the kind delayed", name, events, test.expectedCount)
		}
	}
}
