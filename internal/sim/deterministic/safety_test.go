package deterministic

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// newRuleFixture returns a simulation without nodes at 100 s, and a transfer that started at 50 s.
func newRuleFixture() (*simulation, *transfer) {
	s, started := newSimulation(Options{}), &transfer{spacecraft: &node{}, startedAt: 50 * time.Second, acceptAt: time.Hour}
	s.scenario = &scenario{faultCount: 1}
	s.workload.transfersByFlow = map[flow]*transfer{{}: started}
	s.scheduler.RunFor(100 * time.Second)
	return s, started
}

func TestOnlyALossOfTheCounterThatTheGroundHasNotSeenPutsAStreamInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		losses     []outage
		isExpected bool
	}{
		"crash":                 {},
		"seen before the start": {[]outage{{time.Second, 49 * time.Second}}, false},
		"seen after the start":  {[]outage{{time.Second, 51 * time.Second}}, true},
		"after the outcome":     {[]outage{{80 * time.Second, 81 * time.Second}}, false},
	} {
		_, started := newRuleFixture()
		started.endedAt, started.spacecraft.outages, started.spacecraft.counterLosses = 70*time.Second, []outage{{time.Minute, time.Minute}}, test.losses
		if actual := started.mayBeInDoubt(); actual != test.isExpected {
			t.Errorf("%s: mayBeInDoubt returned %t", name, actual)
		}
	}
}

func TestExemptionsNeedTheirFault(t *testing.T) {
	for name, test := range map[string]struct {
		check, addFault func(*simulation, *transfer)
	}{
		"queue over its limit": {
			func(s *simulation, _ *transfer) {
				stream := &custody.Stream{}
				stream.Out.Saved = 150
				s.checkQueueLimit(&fleet.Spacecraft{Shard: 1, QueueLimitBytes: 100}, []*custody.Stream{stream})
			},
			func(s *simulation, _ *transfer) { s.leaders[1] = observedLeader{seenAt: 60 * time.Second} },
		},
		"second connection": {
			func(s *simulation, started *transfer) {
				started.hasSecondConnection = true
				s.checkConnections(started)
			},
			func(_ *simulation, started *transfer) { started.spacecraft.outages = []outage{{end: time.Minute}} },
		},
		"connection after a refusal": {
			func(s *simulation, started *transfer) {
				started.isRefused, started.acceptor = true, &socket{}
				s.checkConnections(started)
			},
			nil,
		},
		"failure before a disk fault": {
			func(s *simulation, started *transfer) {
				started.opener, started.request.Lifetime, started.endedAt = &socket{}, fleet.DefaultStreamLifetime, 70*time.Second
				started.spacecraft.lostStateAt, started.spacecraft.damageTimes = 80*time.Second, append(started.spacecraft.damageTimes, 80*time.Second)
				s.checkOutcome(started, custody.Event{Kind: custody.EventFailed})
			},
			func(_ *simulation, started *transfer) { started.spacecraft.damageTimes = []time.Duration{time.Minute} },
		},
		"connection after a failure in doubt": {
			func(s *simulation, started *transfer) {
				started.opener, started.request.Lifetime, started.endedAt = &socket{}, fleet.DefaultStreamLifetime, 70*time.Second
				started.acceptor, started.acceptedAt = &socket{receivedBytes: 1}, 80*time.Second
				s.checkOutcome(started, custody.Event{Kind: custody.EventFailed, Reason: "spacecraft_state_lost", InDoubtBytes: 1})
			},
			func(_ *simulation, started *transfer) {
				started.spacecraft.counterLosses = []outage{{time.Minute, 61 * time.Second}}
			},
		},
		"unknown outcome": {
			func(s *simulation, started *transfer) {
				s.recordRefusal(&process{node: &node{}}, started.request.PayloadAddress, shard.ErrOutcomeUnknown)
			},
			func(s *simulation, _ *transfer) { s.faults.activeUntil = 90 * time.Second },
		},
	} {
		s, started := newRuleFixture()
		if test.check(s, started); s.result.Violation == nil {
			t.Errorf("%s: no violation without a fault", name)
		}
		if s, started = newRuleFixture(); test.addFault != nil {
			test.addFault(s, started)
			if test.check(s, started); s.result.Violation != nil {
				t.Errorf("%s: %v, although a fault explains it", name, s.result.Violation)
			}
		}
	}
}

func TestStationMayMissACancellationOnlyInAFault(t *testing.T) {
	for _, activeUntil := range []time.Duration{0, 90 * time.Second} {
		r := startDownloadRun(1, false)
		r.scheduler.RunFor(20 * time.Second)
		id := r.contacts[0].ID
		r.faults.activeUntil, r.faults.endedAt[id] = activeUntil, 23*time.Second
		if r.checkForwarding(r.stations[0], id); (r.result.Violation == nil) != (activeUntil > 0) {
			t.Errorf("the violation is %v with faults until %s", r.result.Violation, activeUntil)
		}
	}
}

func TestLostDatagramNeedsAnEventOrAKillThatCanExplainIt(t *testing.T) {
	const sentAt, passStart = 20 * time.Second, 30 * time.Second
	for name, test := range map[string]struct {
		killedAt    time.Duration
		eventCount  uint64
		isViolation bool
	}{
		"no kill":              {0, 1, true},
		"an event for each":    {0, 2, false},
		"kill before the send": {sentAt - time.Second, 1, true},
		"kill before the pass": {passStart - time.Second, 1, true},
		"kill in the pass":     {passStart + time.Second, 1, false},
	} {
		s, started := newRuleFixture()
		s.faultCount, s.spacecraft = 1, []*node{started.spacecraft}
		started.spacecraft.Name = s.addContact(0, 0, passStart, time.Minute).Spacecraft
		if test.killedAt > 0 {
			started.spacecraft.outages = []outage{{start: test.killedAt}}
		}
		for _, outcome := range []string{"", "expired", "delivered"} {
			s.workload.datagrams = append(s.workload.datagrams, &datagram{spacecraft: started.spacecraft, isSaved: true, outcome: outcome, sentAt: sentAt})
		}
		s.checkDatagramEvents([]custody.Event{{Stream: fleet.StreamID{Spacecraft: 1}, Count: test.eventCount}})
		if (s.result.Violation != nil) != test.isViolation {
			t.Errorf("%s gave the violation %v", name, s.result.Violation)
		}
	}
}
