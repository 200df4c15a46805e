package server

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
)

// buildVolumePlan has an uplink-only pass at gs-1 from 2 s to 22 s after now, and a two-way pass after 10 minutes. Each carries about 2.4 MB.
func buildVolumePlan(t *testing.T, now fleet.Time) *plan.Plan {
	buildContact := func(station string, delay time.Duration, downlinkBPS uint64) fleet.Contact {
		start := now.Add(delay)
		return fleet.Contact{
			ID: fleet.ContactID(station), Station: station, Spacecraft: "sat-1", Start: start, End: start.Add(20 * time.Second),
			Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 1e6, DownlinkBPS: downlinkBPS}},
		}
	}
	contactPlan, err := plan.New(1, now.Add(2*time.Hour), []fleet.Contact{buildContact("gs-1", 2*time.Second, 0), buildContact("gs-2", 10*time.Minute, 1e6)})
	if err != nil {
		t.Fatal(err)
	}
	return contactPlan
}

func TestOnlyBytesThatStillNeedTheLinkCauseARefusal(t *testing.T) {
	const savedBytes, addedBytes = 2_000_000, 1_000_000
	for name, test := range map[string]struct {
		routes                                    fixedRoutes
		lifetime                                  time.Duration
		isSavedAfterPass, hasNewLeader, isRefused bool
	}{
		"carried by the uplink-only pass": {routes: fixedRoutes{isReachable: true, hasLock: true}, lifetime: time.Hour},
		"carried under another leader":    {routes: fixedRoutes{isReachable: true, hasLock: true}, lifetime: time.Hour, hasNewLeader: true},
		"staged at a cut-off station":     {routes: fixedRoutes{stagedBytes: savedBytes}, lifetime: time.Hour},
		"expired before the next pass":    {routes: fixedRoutes{isReachable: true}, lifetime: 5 * time.Minute},
		"the pass had no lock":            {routes: fixedRoutes{isReachable: true}, lifetime: time.Hour, isRefused: true},
		"staged after the pass":           {routes: fixedRoutes{isReachable: true, hasLock: true}, lifetime: time.Hour, isSavedAfterPass: true, isRefused: true},
	} {
		l, q := startEstimateLeader(t, 0, test.routes)
		config, start, contactPlan := &q.host.config, l.Now(), buildVolumePlan(t, estimateTestTime)
		config.GetPlan = func() *plan.Plan { return contactPlan }
		config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(l.Now() - start) })
		if l.ObserveRoutes(1); test.isSavedAfterPass {
			l.RunFor(time.Minute)
		}
		q.ProposeCommand(0, custody.Command{Operation: &custody.Open{Spec: custody.Spec{Lifetime: test.lifetime}, RegistryVersion: 1 << 20}}, nil, func(result *custody.Result) {
			q.ProposeCommand(result.Stream.ID.Number, custody.Command{Operation: &custody.Append{}}, make([]byte, savedBytes), nil)
			q.ProposeCommand(result.Stream.ID.Number, custody.Command{Operation: &custody.Release{Limit: savedBytes}}, nil, nil)
		})
		if l.RunFor(time.Minute); test.hasNewLeader {
			l.restartLeadership()
			l.RunFor(0)
		}
		freeBytes, isKnown := l.replicas[1].queues[1].admission.countFreeVolume(&custody.Spec{Lifetime: 30 * time.Minute}, 0)
		if !isKnown || freeBytes < addedBytes != test.isRefused {
			t.Errorf("%s: %d bytes are free (isKnown = %t), expected the refusal of %d to be %t", name, freeBytes, isKnown, addedBytes, test.isRefused)
		}
	}
}

func TestConcurrentUploadsOfOneCustomerDoNotOverbookThePlan(t *testing.T) {
	g := startGroundLeader(t)
	contactPlan := buildVolumePlan(t, g.config.Clock.Now().Add(time.Minute))
	g.config.GetPlan = func() *plan.Plan { return contactPlan }
	g.request.Lifetime, g.request.ExpectedBytes = 5*time.Minute, 1_000_000
	admittedCount, refusedCount := 0, 0
	for range 6 {
		g.StartOpen(g.request, func(_ *client.Handle, err error) {
			if refusal, isRefusal := errors.AsType[*shard.RefusalError](err); isRefusal && refusal.Reason == shard.ReasonContactVolume {
				refusedCount++
			} else if err == nil {
				admittedCount++
			}
		})
	}
	if g.RunFor(time.Second); admittedCount != 2 || refusedCount != 4 {
		t.Errorf("%d uploads were admitted and %d refused, expected 2 and 4", admittedCount, refusedCount)
	}
}
