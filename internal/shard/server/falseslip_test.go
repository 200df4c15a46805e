package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard/estimate"
)

func countDelayedEvents(l *localLeader, stream *custody.Stream) (count int) {
	for _, event := range l.replicas[1].machine.GetRecentHistory().Events {
		if event.Kind == custody.EventDelayed && event.Stream == stream.ID {
			count++
		}
	}
	return count
}

func TestEstimateIsTheBaselineOnlyForBytesFromBeforeItsPassEnded(t *testing.T) {
	for name, test := range map[string]struct {
		deliveredBytes uint64
		isPassRemoved  bool
		expectedCount  int
	}{"all delivered": {4, false, 0}, "one byte missed the pass": {3, false, 1}, "the later write slips": {4, true, 1}} {
		l, q := startEstimateLeader(t, time.Minute, fixedRoutes{isReachable: true})
		config, stream := &q.host.config, saveUpload(l, q, 4)
		l.RunFor(estimate.EstimateInterval)
		report := custody.Report{Number: stream.ID.Number, Durable: test.deliveredBytes, Delivered: test.deliveredBytes}
		q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Release{Limit: 4}}, nil, nil)
		q.ProposeCommand(0, custody.Command{Operation: &custody.SaveReports{Reports: []custody.PeerReport{{Report: report}}}}, nil, nil)
		l.RunFor(estimate.EstimateInterval)
		config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(time.Hour) })
		q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: 4}}, make([]byte, 4), nil)
		if l.RunFor(0); test.isPassRemoved {
			q.estimates.DescribeStream(stream)
			changed := config.GetPlan().OmitContacts("sat-1", []fleet.ContactID{"gs-2"})
			config.GetPlan = func() *plan.Plan { return changed }
		}
		if l.RunFor(3 * estimate.EstimateInterval); countDelayedEvents(l, stream) != test.expectedCount {
			t.Errorf("%s: there are %d delayed events, expected %d", name, countDelayedEvents(l, stream), test.expectedCount)
		}
	}
}

func TestFadeDelaysOnlyAStreamThatWasEstimatedBeforeIt(t *testing.T) {
	for _, isLogged := range []bool{false, true} {
		for hasLock, expectedCount := range map[bool]int{false: 0, true: 1} {
			l, q := startEstimateLeader(t, -time.Minute, fixedRoutes{isReachable: true, hasLock: hasLock, isConfirmed: hasLock})
			stream := saveUpload(l, q, 4)
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{Offset: 4, IsFIN: isLogged}}, nil, nil)
			l.RunFor(0)
			q.estimates.LogBaseline(stream, q.side.EstimateDelivery(stream), func() {})
			l.RunFor(0)
			q.estimates.DescribeStream(stream)
			q.host.config.Routes = fixedRoutes{isReachable: true}
			if l.RunFor(3 * estimate.EstimateInterval); countDelayedEvents(l, stream) != expectedCount {
				t.Errorf("isLogged = %t, hasLock = %t: there are %d delayed events, expected %d", isLogged, hasLock, countDelayedEvents(l, stream), expectedCount)
			}
		}
	}
}

func TestLaterTrafficInAnUplinkOnlyPassDelaysOnlyWhatItOvertakes(t *testing.T) {
	for name, test := range map[string]struct {
		interval      time.Duration
		expectedCount int
	}{
		"expedited upload afterwards": {interval: time.Minute},
		"expedited upload meanwhile":  {interval: time.Second, expectedCount: 1},
	} {
		const firstBytes, laterBytes = 10_000, 600_000
		l, q := startEstimateLeader(t, 0, fixedRoutes{isReachable: true, hasLock: true})
		config, start := &q.host.config, l.Now()
		oneWay := *config.GetPlan().GetContact("sat-1", "gs-1")
		oneWay.Rates = []fleet.RatePeriod{{Start: oneWay.Start, UplinkBPS: 8000}}
		contactPlan, err := plan.New(2, 0, []fleet.Contact{oneWay, *config.GetPlan().GetContact("sat-1", "gs-2")})
		if err != nil {
			t.Fatal(err)
		}
		config.GetPlan = func() *plan.Plan { return contactPlan }
		config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(l.Now() - start) })
		l.ObserveRoutes(1)
		stream := saveUpload(l, q, firstBytes)
		q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Release{Limit: firstBytes}}, nil, nil)
		l.RunFor(time.Second + test.interval)
		number := saveUpload(l, q, laterBytes).ID.Number
		q.ProposeCommand(number, custody.Command{Operation: &custody.SetPriority{Priority: fleet.PriorityExpedited}}, nil, nil)
		q.ProposeCommand(number, custody.Command{Operation: &custody.Release{Limit: laterBytes}}, nil, nil)
		if l.RunFor(7 * time.Minute); countDelayedEvents(l, stream) != test.expectedCount {
			t.Errorf("%s: there are %d delayed events, expected %d", name, countDelayedEvents(l, stream), test.expectedCount)
		}
	}
}

func TestEstimateCountsWhatAnUplinkOnlyPassHasCarried(t *testing.T) {
	const byteCount = 700_000 // A pass carries about 400,000.
	for hasLock, expectedCount := range map[bool]int{true: 0, false: 1} {
		l, q := startEstimateLeader(t, 2*time.Second, fixedRoutes{isReachable: true, hasLock: hasLock})
		config, start := &q.host.config, l.Now()
		contacts := []fleet.Contact{*config.GetPlan().GetContact("sat-1", "gs-1"), *config.GetPlan().GetContact("sat-1", "gs-2")}
		for index, contact := range contacts {
			contacts[index].Rates = []fleet.RatePeriod{{Start: contact.Start, UplinkBPS: 8000}}
		}
		contactPlan, err := plan.New(2, 0, contacts)
		if err != nil {
			t.Fatal(err)
		}
		config.GetPlan = func() *plan.Plan { return contactPlan }
		config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(l.Now() - start) })
		l.ObserveRoutes(1)
		stream := saveUpload(l, q, byteCount)
		q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Release{Limit: 560_000}}, nil, nil)
		expected := q.estimates.DescribeStream(stream).EstimatedDelivery
		for range 10 {
			l.RunFor(63 * time.Second)
			if actual := q.estimates.DescribeStream(stream).EstimatedDelivery; hasLock && (expected == 0 || actual.Sub(expected).Abs() > 2*time.Second) {
				t.Errorf("after %s the estimate is %s, expected %s", l.Now()-start, actual, expected)
			}
		}
		if actual := countDelayedEvents(l, stream); actual != expectedCount {
			t.Errorf("hasLock = %t: there are %d delayed events, expected %d", hasLock, actual, expectedCount)
		}
	}
}
