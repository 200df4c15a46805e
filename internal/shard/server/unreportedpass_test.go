package server

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/offer"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

func TestSuccessorOfARefusedStreamIsOfferedAfterARestart(t *testing.T) {
	l := startLocalLeader(1, nil)
	l.group.store.StartSession(custody.PeerBoot{})
	spec := &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}
	l.group.store.SaveReports([]custody.Report{{Number: 2, Spec: spec}, {Number: 4, After: 2, Spec: spec}})
	l.RunFor(100 * time.Millisecond)
	refusal := custody.Command{Stream: fleet.StreamID{Spacecraft: 1, Number: 2}, Operation: &custody.Detach{Stop: custody.StopRefused}}
	l.SendCommand(refusal, rpc.Options{}, func(protocol.StreamReply, error) {})
	l.RunFor(100 * time.Millisecond)
	l.group.machine.StopLeading()
	l.offered = nil
	l.group.machine.StartLeading(fleet.Fence{Term: 2})
	if l.RunFor(3 * offer.RepeatInterval); !slices.Contains(l.offered, 4) {
		t.Errorf("offered streams are %v, expected 4", l.offered)
	}
}

func TestRecordedSegmentLeavesAPassUnheard(t *testing.T) {
	l, q := startEstimateLeader(t, time.Hour, fixedRoutes{isReachable: true})
	start := estimateTestTime.Add(-time.Minute)
	contact := &fleet.Contact{ID: "cut-off", Station: "gs-1", Start: start, End: start.Add(time.Hour), Rates: []fleet.RatePeriod{{Start: start, UplinkBPS: 8e6}}}
	q.ProposeCommand(0, custody.Command{Operation: &custody.ObservePasses{Passes: []passlog.PassObservation{{Contact: contact, StagedBytes: 700, IsCutOff: true}}}}, nil, nil)
	l.RunFor(0)
	q.host.config.Clock = fleet.ClockFunc(func() fleet.Time { return estimateTestTime.Add(time.Second) })
	q.ProposeCommand(0, custody.Command{Operation: &custody.ObservePasses{}}, nil, nil)
	for _, test := range []struct {
		isPartial     bool
		expectedBytes uint64
	}{{true, 700}, {false, 0}} {
		q.store.SaveReports([]custody.Report{{Number: 3, IsPartial: test.isPartial}})
		if l.RunFor(0); q.Queue.CountUnheardBytes() != test.expectedBytes {
			t.Errorf("after a report with IsPartial = %t, CountUnheardBytes is %d, expected %d", test.isPartial, q.Queue.CountUnheardBytes(), test.expectedBytes)
		}
	}
}
