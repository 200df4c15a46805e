package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

type unlockedRoutes struct{ fixedRoutes }

func (unlockedRoutes) ListLocks(fleet.SpacecraftID) []shard.Lock { return nil }
func (unlockedRoutes) IsStationReachable(string) bool            { return true }

func TestOldPlanOpensNoPass(t *testing.T) {
	contacts, err := plan.New(1, 0, []fleet.Contact{{
		ID: "c-1", Station: "gs-1", Spacecraft: "sat-1", Start: 1, End: fleet.Time(time.Minute),
		Rates: []fleet.RatePeriod{{Start: 1, UplinkBPS: 1e6, DownlinkBPS: 1e6}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	isCurrent := false
	host := newManualHost(loop.NewScheduler(1), Config{
		Clock: fleet.ClockFunc(func() fleet.Time { return 2 }), Routes: unlockedRoutes{}, GetRegistry: func() *fleet.Registry { return &fleet.Registry{} },
		GetPlan: func() *plan.Plan { return contacts }, IsPlanCurrent: func() bool { return isCurrent },
	})
	q, group := addManualShard(host)
	for expectedCount := range 2 {
		if q.side.observeContacts(); group.countProposals() != expectedCount {
			t.Fatalf("%d observations are proposed with IsPlanCurrent %t, expected %d", group.countProposals(), isCurrent, expectedCount)
		}
		isCurrent = true
	}
}
