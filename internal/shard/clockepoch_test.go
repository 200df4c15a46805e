package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestLeaderCommitsEachNewClockEpoch(t *testing.T) {
	epoch := fleet.Time(time.Hour)
	g := startGroundLeader(t, func(config *Config) { config.GetClockEpoch = func() fleet.Time { return epoch } })
	g.RunFor(time.Second)
	for _, trigger := range []func(){g.restartFromSnapshot, func() { g.commitCommand(0, custody.Command{Expire: true}) }} {
		epoch = epoch.Add(time.Hour)
		trigger()
		if actual := g.replicas[1].machine.GetClockEpoch(); actual != epoch {
			t.Errorf("the machine has the epoch %s, expected %s", actual, epoch)
		}
	}
}

func TestLeaderConvertsLinkTimeFromTheStepOnward(t *testing.T) {
	origin := fleet.ClockOrigin{Epoch: 1.8e18}
	g := startGroundLeader(t, func(config *Config) {
		config.GetClockEpoch, config.GetClockOrigin = func() fleet.Time { return origin.Epoch.Add(origin.Step) }, func() fleet.ClockOrigin { return origin }
	})
	g.RunFor(time.Second)
	store := g.findQueueLeader(1).store
	store.SaveBoot(custody.KnownBoot{ID: 1})
	g.RunFor(time.Second)
	linkTime := g.config.Clock.Now()
	g.clockOffset, origin.Step = g.clockOffset-time.Hour, -time.Hour
	if actual := store.GetTimeOffset(); actual != -time.Hour {
		t.Errorf("before the epoch is committed, the offset is %s, expected -1h", actual)
	}
	g.commitCommand(0, custody.Command{Expire: true})

	payload := g.config.GetRegistry().GetPayloadByAddress(g.request.PayloadAddress.Addr())
	event := custody.Event{Kind: custody.EventDatagramExpired, IsDatagram: true, Sequence: 1, Count: 1, Customer: payload.Customer, PayloadAddress: g.request.PayloadAddress, Time: linkTime, RetryAt: linkTime.Add(time.Minute)}
	store.SaveEvents([]custody.LocalEvent{{Event: event, Incarnation: 1}}, func() {})
	g.RunFor(time.Second)
	if events := g.replicas[1].machine.GetRecentHistory().Events; len(events) != 1 || events[0].RetryAt != event.RetryAt.Add(-time.Hour) || events[0].Time != linkTime.Add(-time.Hour) {
		t.Errorf("the events are %+v, expected one with times 1h before those of %+v", events, event)
	}
}
