package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestCommandInAnUplinkOnlyPassIsDelayedOnlyIfItCannotHaveArrived(t *testing.T) {
	for name, test := range map[string]struct {
		hasLock, isReleased, hasTwoWayPassEnded bool
		expectedCount                           int
	}{
		"transmitted":                     {true, true, false, 0},
		"no lock":                         {false, true, false, 1},
		"not released":                    {true, false, false, 1},
		"unconfirmed after a two-way one": {true, true, true, 1},
	} {
		l, q := startEstimateLeader(t, 3*time.Second, fixedRoutes{isReachable: true, hasLock: test.hasLock})
		config, start := q.estimates.forecaster.config, l.Now()
		config.GetPlan().GetContact("sat-1", "gs-1").Rates[0].DownlinkBPS = 0
		config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(l.Now() - start) })
		if number := saveUpload(l, q, 4).ID.Number; test.isReleased {
			q.proposeCommand(number, custody.Command{Release: &custody.Release{Limit: 4}}, nil, nil)
		}
		l.ObserveRoutes(1)
		if l.RunFor(10 * time.Minute); test.hasTwoWayPassEnded {
			now := config.Clock.Now()
			contact := &fleet.Contact{ID: "gs-3", Start: now, End: now.Add(time.Second), Rates: []fleet.RateSegment{{Start: now, UplinkBPS: 8e6, DownlinkBPS: 8e6}}}
			for _, passes := range [][]custody.PassObservation{{{Contact: contact, IsLocked: true}}, nil} {
				q.proposeCommand(0, custody.Command{ObservePasses: &custody.ObservePasses{Passes: passes}}, nil, nil)
			}
			l.RunFor(2 * estimateInterval)
		}
		if events := l.replicas[1].machine.GetRecentHistory().Events; len(events) != test.expectedCount || len(events) > 0 && events[0].Kind != custody.EventDelayed {
			t.Errorf("%s: the events are %v, expected %d of the kind delayed", name, events, test.expectedCount)
		}
	}
}

func TestUploadJustBeforeAnUplinkOnlyLOSIsNotDelayed(t *testing.T) {
	l, q := startEstimateLeader(t, 800*time.Millisecond, fixedRoutes{isReachable: true, hasLock: true})
	config, start := q.estimates.forecaster.config, l.Now()
	config.GetPlan().GetContact("sat-1", "gs-1").Rates[0].DownlinkBPS = 0
	config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(l.Now() - start) })
	l.ObserveRoutes(1)
	l.RunFor(9 * time.Minute) // LOS precedes the first update of the estimates.
	stream := saveUpload(l, q, 4)
	q.estimates.describeStream(stream)
	q.proposeCommand(stream.ID.Number, custody.Command{Release: &custody.Release{Limit: 4}}, nil, nil)
	l.RunFor(3 * estimateInterval)
	if events := l.replicas[1].machine.GetRecentHistory().Events; len(events) > 0 {
		t.Errorf("the events are %v, expected none", events)
	}
	if actual, expected := q.queue.GetStream(stream.ID.Number).EstimatedPassEnd, config.GetPlan().GetContact("sat-1", "gs-1").End; actual != expected {
		t.Errorf("EstimatedPassEnd is %d, expected the reported %d", actual, expected)
	}
}

func TestSlipFromAnUplinkOnlyPassDependsOnTheLockAfterTheRelease(t *testing.T) {
	for name, test := range map[string]struct {
		uploadCount, expectedCount              int
		hasOverlap, hasLaterUpload, isShortened bool
	}{
		"one upload fits":        {uploadCount: 1},
		"later ones do not":      {uploadCount: 3, expectedCount: 2},
		"overlap":                {uploadCount: 1, hasOverlap: true},
		"expedited upload later": {uploadCount: 1, hasLaterUpload: true},
		"shortened pass":         {uploadCount: 1, isShortened: true},
	} {
		l, q := startEstimateLeader(t, time.Hour, fixedRoutes{isReachable: true})
		config, start := q.estimates.forecaster.config, l.Now()
		config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(l.Now() - start) })
		buildPass := func(id fleet.ContactID, duration time.Duration, downlinkBPS uint64) custody.PassObservation {
			rates := []fleet.RateSegment{{Start: estimateTestTime, UplinkBPS: 8000, DownlinkBPS: downlinkBPS}}
			return custody.PassObservation{Contact: &fleet.Contact{ID: id, Start: estimateTestTime, End: estimateTestTime.Add(duration), Rates: rates}, IsLocked: true}
		}
		observePasses := func(duration time.Duration, passes ...custody.PassObservation) {
			q.proposeCommand(0, custody.Command{ObservePasses: &custody.ObservePasses{Passes: passes}}, nil, nil)
			l.RunFor(0)
			start -= duration // No timer runs, so the leader does not replace the observation.
		}
		oneWay := buildPass("one-way", time.Minute, 0)
		if observePasses(10*time.Second, oneWay); test.hasOverlap {
			observePasses(time.Second, oneWay, buildPass("two-way", 11*time.Second, 8000))
			observePasses(time.Second, oneWay)
		}
		for range test.uploadCount {
			number := saveUpload(l, q, 800).ID.Number
			q.proposeCommand(number, custody.Command{Release: &custody.Release{Limit: 800}}, nil, nil)
			q.proposeCommand(0, custody.Command{SetEstimates: []custody.Estimate{{Number: number, Arrival: config.Clock.Now(), PassEnd: oneWay.Contact.End}}}, nil, nil)
		}
		if test.isShortened {
			oneWay = buildPass("one-way", 11*time.Second, 0)
		}
		observePasses(time.Second, oneWay)
		if observePasses(time.Minute); test.hasLaterUpload {
			q.proposeCommand(saveUpload(l, q, 12_000).ID.Number, custody.Command{SetPriority: new(fleet.PriorityExpedited)}, nil, nil)
		}
		l.RunFor(2 * estimateInterval)
		if events := l.replicas[1].machine.GetRecentHistory().Events; len(events) != test.expectedCount {
			t.Errorf("%s: there are %d events, expected %d", name, len(events), test.expectedCount)
		}
	}
}
