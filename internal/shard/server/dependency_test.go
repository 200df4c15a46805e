package server_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestEstimateAndAdmissionFollowTheDependency(t *testing.T) {
	for name, test := range map[string]struct {
		// chainBytes has the lengths of bulk streams, each of which depends on the previous one. A pass carries about 240 kB.
		chainBytes       []int
		firstDownlinkBPS uint64
		expectedDelay    time.Duration
	}{
		"same pass":        {[]int{100_000}, 1e6, 10 * time.Minute},
		"long dependency":  {[]int{300_000}, 1e6, time.Hour},
		"uplink-only pass": {[]int{10}, 0, 10 * time.Minute},
		"chain":            {[]int{10, 300_000}, 0, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shardtest.NewRecords())
			origin := f.Now()
			buildContact := func(id fleet.ContactID, delay time.Duration, downlinkBPS uint64) fleet.Contact {
				start := origin.Add(delay)
				return fleet.Contact{
					ID: id, Station: "gs-1", Spacecraft: "sat-001", Start: start, End: start.Add(20 * time.Second),
					Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 1e5, DownlinkBPS: downlinkBPS}},
				}
			}
			f.Plan.Store(require(plan.New(1, origin.Add(3*time.Hour), []fleet.Contact{
				buildContact("c-1", 10*time.Minute, test.firstDownlinkBPS), buildContact("c-2", time.Hour, 1e6), buildContact("c-3", 2*time.Hour, 1e6),
			})))
			request := demoRequest
			saveStream := func(byteCount int) fleet.StreamID {
				handle := require(f.Ground.OpenStream(f.ctx, request))
				if byteCount > 0 {
					f.writeAll(handle, make([]byte, byteCount))
				}
				return handle.GetInfo().ID
			}
			request.Priority, request.Lifetime = new(fleet.PriorityBulk), 4*time.Hour
			for _, byteCount := range test.chainBytes {
				request.After = saveStream(byteCount).Number
			}

			request.Priority, request.Lifetime = nil, test.expectedDelay-time.Minute
			_, err := f.Ground.OpenStream(f.ctx, request)
			if refusal, isRefused := errors.AsType[*shard.RefusalError](err); !isRefused || refusal.Reason != shard.ReasonContactVolume {
				t.Errorf("an open with lifetime %s got %v, expected contact_volume", request.Lifetime, err)
			}

			request.Lifetime = test.expectedDelay + time.Minute
			for _, byteCount := range []int{10, 0} {
				id := saveStream(byteCount)
				for _, info := range append(require(f.Ground.ListStreams(f.ctx, shard.StreamFilter{})), require(f.Ground.GetStream(f.ctx, id))) {
					if delay := info.EstimatedDelivery.Sub(origin).Truncate(time.Minute); info.ID == id && delay != test.expectedDelay {
						t.Errorf("a dependent of %d bytes is estimated in %s, expected %s", byteCount, delay, test.expectedDelay)
					}
				}
			}

			status := f.writeAll(require(f.Ground.OpenStream(f.ctx, request)), make([]byte, 242_000))
			if test.chainBytes[len(test.chainBytes)-1] > 1000 && (status.Refusal == nil || status.Refusal.Reason != shard.ReasonContactVolume) {
				t.Errorf("a dependent of unknown length saved %d bytes with refusal %v, expected contact_volume", status.Saved, status.Refusal)
			}
		})
	}
}

func TestDependentGetsARetryTimeIfItsDependencyOutlastsThePlan(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	start := f.Now().Add(time.Minute)
	f.Plan.Store(require(plan.New(1, start.Add(time.Hour), []fleet.Contact{{
		ID: "c-1", Station: "gs-1", Spacecraft: "sat-001", Start: start, End: start.Add(10 * time.Second),
		Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 1e5, DownlinkBPS: 1e6}},
	}})))
	request := demoRequest
	request.Lifetime = 4 * time.Hour
	dependency := require(f.Ground.OpenStream(f.ctx, request))
	f.writeAll(dependency, make([]byte, 300_000))

	request.After, request.Lifetime = dependency.GetInfo().ID.Number, 10*time.Minute
	_, err := f.Ground.OpenStream(f.ctx, request)
	if refusal, isRefused := errors.AsType[*shard.RefusalError](err); !isRefused || refusal.Reason != shard.ReasonContactVolume || refusal.RetryAt == 0 {
		t.Errorf("the open got %v, expected contact_volume with a retry time", err)
	}
}
