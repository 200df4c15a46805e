package shard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestLaterUploadLeavesTheReservedVolumeBeyondItsMinimumShare(t *testing.T) {
	for name, test := range map[string]struct {
		firstPercent, secondPercent uint64
		firstLifetime               time.Duration
		secondPriority              fleet.Priority
		isRefused                   bool
	}{
		"both fit":               {80, 15, 30 * time.Minute, fleet.PriorityNormal, false},
		"only one fits":          {80, 45, 30 * time.Minute, fleet.PriorityNormal, true},
		"slightly later":         {80, 45, 31 * time.Minute, fleet.PriorityNormal, true},
		"minimum share":          {99, 4, 30 * time.Minute, fleet.PriorityNormal, false},
		"first has another pass": {80, 45, 90 * time.Minute, fleet.PriorityNormal, false},
		"higher priority":        {80, 45, 30 * time.Minute, fleet.PriorityExpedited, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shardtest.NewRecords())
			buildContact := func(id fleet.ContactID, delay time.Duration) fleet.Contact {
				start := f.Now().Add(delay)
				return fleet.Contact{
					ID: id, Station: "gs-1", Spacecraft: "sat-001", Start: start, End: start.Add(20 * time.Second),
					Rates: []fleet.RateSegment{{Start: start, UplinkBPS: 1e6, DownlinkBPS: 1e6}},
				}
			}
			f.Plan.Store(require(plan.New(1, f.Now().Add(2*time.Hour), []fleet.Contact{buildContact("c-1", 10*time.Minute), buildContact("c-2", time.Hour)})))
			volumeBytes, _ := f.Plan.Load().GetUplinkVolume("sat-001", f.Now(), f.Now().Add(30*time.Minute))
			first, second := demoRequest, otherRequest
			first.Lifetime, first.ExpectedBytes = test.firstLifetime, volumeBytes*test.firstPercent/100
			second.Lifetime, second.ExpectedBytes, second.Priority = 30*time.Minute, volumeBytes*test.secondPercent/100, &test.secondPriority
			f.writeAll(require(f.Ground.OpenStream(f.ctx, first)), make([]byte, first.ExpectedBytes))
			_, err := f.Ground.OpenStream(f.ctx, second)
			if refusal, isRefused := errors.AsType[*shard.RefusalError](err); isRefused != test.isRefused || isRefused && refusal.Reason != shard.ReasonContactVolume {
				t.Errorf("the second upload got %v, expected contact_volume to be %t", err, test.isRefused)
			}
		})
	}
}
