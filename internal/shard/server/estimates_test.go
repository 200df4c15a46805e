package server

import (
	"runtime"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// fixedRoutes describes gs-1. Every other station is reachable.
type fixedRoutes struct {
	isReachable, hasLock, isConfirmed bool
	stagedBytes                       uint64
}

func (r fixedRoutes) ListSpools(fleet.StreamID) []custody.SpoolInfo {
	return []custody.SpoolInfo{{Contact: "gs-1", Station: "gs-1", Bytes: r.stagedBytes, IsCutOff: !r.isReachable}}
}

func (r fixedRoutes) IsStationReachable(station string) bool {
	return r.isReachable || station != "gs-1"
}
func (r fixedRoutes) IsLinkConfirmed(fleet.SpacecraftID) bool { return r.isConfirmed }
func (r fixedRoutes) ListLocks(fleet.SpacecraftID) []shard.Lock {
	if r.hasLock {
		return []shard.Lock{{Contact: "gs-1", UplinkBPS: 8e6}}
	}
	return nil
}

// estimateTestTime is late enough that custody takes no deadline for a relative one.
const estimateTestTime = fleet.Time(1000 * 24 * time.Hour)

// startEstimateLeader has a contact at gs-1 that starts after firstDelay, and one at gs-2 after two hours.
func startEstimateLeader(t *testing.T, firstDelay time.Duration, routes fixedRoutes) (*localLeader, *queueLeader) {
	var contacts []fleet.Contact
	for station, delay := range map[string]time.Duration{"gs-1": firstDelay, "gs-2": 2 * time.Hour} {
		start := estimateTestTime.Add(delay)
		contacts = append(contacts, fleet.Contact{
			ID: fleet.ContactID(station), Station: station, Spacecraft: "sat-1", Start: start, End: start.Add(9 * time.Minute),
			Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 8e6, DownlinkBPS: 8e6}},
		})
	}
	contactPlan, err := plan.New(1, 0, contacts)
	if err != nil {
		t.Fatal(err)
	}
	l := startLocalLeader(0, nil, func(config *Config) {
		config.Clock, config.Routes = fleet.ClockFunc(func() fleet.Time { return estimateTestTime }), routes
		config.GetPlan, config.IsPlanCurrent = func() *plan.Plan { return contactPlan }, func() bool { return true }
	})
	return l, l.replicas[1].queues[1]
}

func saveUpload(l *localLeader, q *queueLeader, byteCount int) (stream *custody.Stream) {
	open := &custody.Open{Spec: custody.Spec{Lifetime: fleet.MaxLifetime}, RegistryVersion: 1 << 20}
	q.ProposeCommand(0, custody.Command{Operation: open}, nil, func(result *custody.Result) {
		stream = result.Stream
		q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{}}, make([]byte, byteCount), nil)
	})
	l.RunFor(0)
	return stream
}

func TestEstimateOmitsSilentContacts(t *testing.T) {
	for name, test := range map[string]struct {
		firstDelay time.Duration
		routes     fixedRoutes
		expected   time.Duration
	}{
		"working pass":        {-time.Minute, fixedRoutes{isReachable: true, hasLock: true, isConfirmed: true}, 0},
		"next pass":           {7 * time.Second, fixedRoutes{isReachable: true}, 7 * time.Second},
		"unreachable station": {7 * time.Second, fixedRoutes{}, 2 * time.Hour},
		"no lock":             {-time.Minute, fixedRoutes{isReachable: true}, 2 * time.Hour},
		"silent spacecraft":   {-time.Minute, fixedRoutes{isReachable: true, hasLock: true}, 2 * time.Hour},
	} {
		l, q := startEstimateLeader(t, test.firstDelay, test.routes)
		if actual := q.estimates.DescribeStream(saveUpload(l, q, 4)).EstimatedDelivery.Sub(estimateTestTime).Round(time.Second); actual != test.expected {
			t.Errorf("%s: delivery is estimated in %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestEstimateCountsOnTheSpoolOfACutOffStation(t *testing.T) {
	const stagedBytes = 2 * 970_000 // 2 s
	l, q := startEstimateLeader(t, 7*time.Second, fixedRoutes{stagedBytes: stagedBytes})
	staged, later := saveUpload(l, q, stagedBytes-4), saveUpload(l, q, 4)
	q.ProposeCommand(staged.ID.Number, custody.Command{Operation: &custody.Release{Limit: stagedBytes}}, nil, nil)
	l.RunFor(0)
	for stream, expected := range map[*custody.Stream]time.Duration{staged: 9 * time.Second, later: 2 * time.Hour} {
		if actual := q.estimates.DescribeStream(stream).EstimatedDelivery.Sub(estimateTestTime).Round(time.Second); actual != expected {
			t.Errorf("delivery of stream %s is estimated in %s, expected %s", stream.ID, actual, expected)
		}
	}
}

func TestEstimateInALongQueueRunsNoScheduler(t *testing.T) {
	const streamCount, streamBytes = 4000, 970 // 1 ms each
	l, q := startEstimateLeader(t, time.Minute, fixedRoutes{isReachable: true})
	var streams []*custody.Stream
	for range streamCount {
		streams = append(streams, saveUpload(l, q, streamBytes))
	}
	l.RunFor(estimate.EstimateInterval)
	streams = append(streams, saveUpload(l, q, streamBytes))
	for _, index := range []int{0, streamCount / 2, streamCount} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		info := q.estimates.DescribeStream(streams[index])
		runtime.ReadMemStats(&after)
		actual, expected := info.EstimatedDelivery.Sub(estimateTestTime).Round(time.Millisecond), time.Minute+time.Duration(index+1)*time.Millisecond
		if allocationCount := after.Mallocs - before.Mallocs; actual != expected || allocationCount >= streamCount {
			t.Errorf("stream %d is estimated in %s with %d allocations, expected %s and fewer than one for each stream", index, actual, allocationCount, expected)
		}
	}
}

func TestUplinkOnlyContactIsNotSilent(t *testing.T) {
	_, q := startEstimateLeader(t, -time.Minute, fixedRoutes{isReachable: true, hasLock: true})
	q.host.config.GetPlan().GetContact("sat-1", "gs-1").Rates[0].DownlinkBPS = 0
	if silent := q.estimates.DescribeQueue(0, nil).SilentContacts; len(silent) > 0 {
		t.Errorf("the contacts %v are silent, expected none", silent)
	}
}

func TestSlipFromTheFirstReportedEstimateIsLogged(t *testing.T) {
	for _, removed := range [][]fleet.ContactID{nil, {"gs-1"}, {"gs-1", "gs-2"}} {
		l, q := startEstimateLeader(t, time.Minute, fixedRoutes{isReachable: true})
		q.estimates.DescribeStream(saveUpload(l, q, 4))
		config := &q.host.config
		changed := config.GetPlan().OmitContacts("sat-1", removed)
		config.GetPlan = func() *plan.Plan { return changed }
		l.RunFor(3 * estimate.EstimateInterval)
		if events := l.replicas[1].machine.GetRecentHistory().Events; len(events) != min(len(removed), 1) || len(events) > 0 && events[0].Kind != custody.EventDelayed {
			t.Errorf("removing %v gave the events %v", removed, events)
		}
	}
}

func TestReportedEstimateSurvivesAChangeOfLeader(t *testing.T) {
	for _, removed := range [][]fleet.ContactID{nil, {"gs-1"}, {"gs-1", "gs-2"}} {
		l, q := startEstimateLeader(t, time.Minute, fixedRoutes{isReachable: true})
		id := saveUpload(l, q, 4).ID
		q.ProposeCommand(id.Number, custody.Command{Operation: &custody.Append{Offset: 4, IsFIN: true}}, nil, nil)
		l.RunFor(0)
		hasReplied := false
		protocol.MethodGetStream.Call(l.router, 1, protocol.GetStreamRequest{Stream: id}, rpc.Options{}, func(protocol.StreamReply, []byte, error) { hasReplied = true })
		if !l.RunUntil(time.Second, func() bool { return hasReplied }) {
			t.Fatal("timeout waiting for the estimate")
		}
		config := &q.host.config
		changed := config.GetPlan().OmitContacts("sat-1", removed)
		config.GetPlan = func() *plan.Plan { return changed }
		l.restartLeadership()
		l.RunFor(3 * estimate.EstimateInterval)
		if events := l.replicas[1].machine.GetRecentHistory().Events; len(events) != min(len(removed), 1) || len(events) > 0 && events[0].Kind != custody.EventDelayed {
			t.Errorf("removing %v gave the events %v", removed, events)
		}
	}
}

func TestEstimateThatIsEarlierThanTheLoggedOneSurvivesAChangeOfLeader(t *testing.T) {
	for _, isListed := range []bool{false, true} {
		l, q := startEstimateLeader(t, time.Minute, fixedRoutes{})
		config, stream := &q.host.config, saveUpload(l, q, 4)
		q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: 4, IsFIN: true}}, nil, nil)
		l.RunFor(3*estimate.EstimateInterval - time.Second)
		config.Routes = fixedRoutes{isReachable: true}
		l.RunFor(time.Second)
		var info custody.StreamInfo
		if g := (&groundLeader{localLeader: l, t: t}); isListed {
			info = callLocalLeader(g, protocol.MethodListStreams, shard.StreamFilter{IsPending: true})[0]
		} else {
			info = *callLocalLeader(g, protocol.MethodGetStream, protocol.GetStreamRequest{Stream: stream.ID}).Info
		}
		if delay := info.EstimatedDelivery.Sub(estimateTestTime); delay > time.Hour {
			t.Fatalf("delivery is estimated in %s, expected the first pass", delay)
		}
		config.Routes = fixedRoutes{}
		earlierCount := countDelayedEvents(l, stream)
		l.restartLeadership()
		if l.RunFor(3 * estimate.EstimateInterval); countDelayedEvents(l, stream) != earlierCount+1 {
			t.Errorf("isListed = %t: there are %d further delayed events, expected 1", isListed, countDelayedEvents(l, stream)-earlierCount)
		}
	}
}

func TestSpoolOfADeadStationDoesNotHideTheSlipOfALaterStream(t *testing.T) {
	l, q := startEstimateLeader(t, 3*time.Second, fixedRoutes{stagedBytes: 200_000})
	q.ProposeCommand(saveUpload(l, q, 200_000).ID.Number, custody.Command{Operation: &custody.Release{Limit: 200_000}}, nil, nil)
	config, start := &q.host.config, l.Now()
	config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(l.Now() - start) })
	l.ObserveRoutes(1)
	l.RunFor(10 * time.Minute)
	later := saveUpload(l, q, 4)
	l.RunFor(2 * estimate.EstimateInterval)
	q.ProposeCommand(later.ID.Number, custody.Command{Operation: &custody.Release{Limit: 4}}, nil, nil)
	l.RunFor(0)
	changed := config.GetPlan().OmitContacts("sat-1", []fleet.ContactID{"gs-2"})
	config.GetPlan = func() *plan.Plan { return changed }
	l.RunFor(3 * estimate.EstimateInterval)
	if count := countDelayedEvents(l, later); count != 1 {
		t.Errorf("the later stream has %d delayed events, expected 1", count)
	}
}

func TestDelayedFollowsEachEstimatedPassThatEndsUnconfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		routes      fixedRoutes
		downlinkBPS uint64
	}{
		"uplink-only":              {fixedRoutes{isReachable: true, hasLock: true}, 0},
		"uplink-only without lock": {fixedRoutes{isReachable: true}, 0},
		"no backhaul":              {fixedRoutes{stagedBytes: 4}, 8e6},
	} {
		for _, hasNewLeader := range []bool{false, true} {
			l, q := startEstimateLeader(t, 3*time.Second, test.routes)
			config, start, stream := &q.host.config, l.Now(), saveUpload(l, q, 4)
			config.GetPlan().GetContact("sat-1", "gs-1").Rates[0].DownlinkBPS = test.downlinkBPS
			config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(l.Now() - start) })
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Release{Limit: 4}}, nil, nil)
			l.ObserveRoutes(1)
			if l.RunFor(8 * time.Minute); countDelayedEvents(l, stream) > 0 && test.routes != (fixedRoutes{isReachable: true}) {
				t.Errorf("%s: the stream is delayed during its pass", name)
			}
			if hasNewLeader {
				l.restartLeadership()
			}
			if l.RunFor(2 * time.Minute); countDelayedEvents(l, stream) != 1 {
				t.Errorf("%s, hasNewLeader = %t: there are %d delayed events, expected 1", name, hasNewLeader, countDelayedEvents(l, stream))
			}
		}
	}
}

func TestListingGivesEachStreamItsOwnEstimate(t *testing.T) {
	l, q := startEstimateLeader(t, time.Minute, fixedRoutes{isReachable: true})
	for _, byteCount := range []int{97_000, 970_000, 2 * 970_000} {
		saveUpload(l, q, byteCount)
	}
	infos := callLocalLeader(&groundLeader{localLeader: l, t: t}, protocol.MethodListStreams, shard.StreamFilter{IsPending: true})
	if len(infos) != 3 {
		t.Fatalf("%d streams are listed, expected 3", len(infos))
	}
	for _, info := range infos {
		if expected := q.estimates.DescribeStream(q.Queue.GetStream(info.ID.Number)).EstimatedDelivery; info.EstimatedDelivery != expected {
			t.Errorf("stream %s is listed with the estimate %s, expected %s", info.ID, info.EstimatedDelivery, expected)
		}
	}
}
