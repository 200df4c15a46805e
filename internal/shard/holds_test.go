package shard

import (
	"testing"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/fleet"
	"passvpn/internal/link"
	"passvpn/internal/loop"
	"passvpn/internal/replication"
	"passvpn/internal/rpc"
)

// onboardFixture is a spacecraft in a gap, with stream 2 waiting. It is its own group and Links.
type onboardFixture struct {
	replication.Group
	scheduler *loop.Scheduler
	host      *Host
	machine   replication.StateMachine
	leader    *queueLeader
}

func (f *onboardFixture) Propose(command, payload []byte, done func(any, error)) {
	f.host.config.Loop.Post(func() { done(f.machine.Apply(replication.Entry{Command: command, PayloadBytes: len(payload)}), nil) })
}

func (f *onboardFixture) Start(_ *fleet.Spacecraft, _ fleet.Fence, store link.Store) {
	f.leader = store.(*queueLeader)
}

func (f *onboardFixture) Stop(fleet.SpacecraftID) {}

func (f *onboardFixture) getTime() fleet.Time { return fleet.Time(1 << 59).Add(f.scheduler.Now()) }

func (f *onboardFixture) getHold() custody.Hold { return f.leader.queue.GetStream(2).Hold }

func startOnboardFixture(lifetime time.Duration) *onboardFixture {
	f := &onboardFixture{scheduler: loop.NewScheduler(1)}
	nodeLoop, random := f.scheduler.NewLoop(), f.scheduler.Random
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}})
	f.host = NewHost(Config{
		Loop: nodeLoop, Router: rpc.NewRouter(rpc.Config{Loop: nodeLoop, Random: random}), Random: random, Links: f, BootID: 1,
		Clock: fleet.ClockFunc(f.getTime), GetEarliestTime: f.getTime, GetMaxClockLag: func() time.Duration { return 0 },
		GetRegistry: func() *fleet.Registry { return registry }, GetFreeBytes: func() uint64 { return 1 << 30 },
	})
	f.machine = f.host.NewStateMachine(1, f)
	f.machine.StartLeading(fleet.Fence{Term: 1})
	f.scheduler.RunFor(time.Second)
	f.leader.StartSession(custody.PeerBoot{})
	f.leader.SaveReports([]custody.Report{{Number: 2, Saved: 7, Spec: &custody.Spec{Lifetime: lifetime, ConnectDeadline: f.getTime().Add(lifetime)}}})
	f.leader.SaveData(2, 0, []byte("command"))
	return f
}

func TestHoldCoversTheRestartWindowAndEndsAfterAnAnswerInAGap(t *testing.T) {
	f := startOnboardFixture(24 * time.Hour)
	requireHoldAfter := func(duration time.Duration, expected bool) {
		t.Helper()
		if f.scheduler.RunFor(duration); f.getHold().IsActive() != expected {
			t.Fatalf("the hold is %+v at %s, expected IsActive %t", f.getHold(), f.scheduler.Now(), expected)
		}
	}
	requireHoldAfter(1500*time.Millisecond, false)
	for range 600 {
		if requireHoldAfter(time.Second, true); f.getHold().Until.Sub(f.getTime()) < defaultRestartWindow {
			t.Fatalf("the hold ends in %s, expected at least %s", f.getHold().Until.Sub(f.getTime()), defaultRestartWindow)
		}
	}
	f.leader.proposeCommand(2, custody.Command{Attach: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, nil, nil)
	requireHoldAfter(f.getHold().Until.Sub(f.getTime()), true)
	requireHoldAfter(2*time.Second, false)
	requireHoldAfter(laterHoldTickCount*holdTickInterval, true) // The payload is off again.
	isPrepared := false
	f.host.PrepareShutdown(1, func() { isPrepared = true })
	if requireHoldAfter(time.Hour, true); !isPrepared || !f.getHold().IsFinal {
		t.Errorf("isPrepared is %t and the hold %+v, expected a final hold", isPrepared, f.getHold())
	}
}

func TestP5HoldEndsBeforeTheDeadline(t *testing.T) {
	f := startOnboardFixture(10 * time.Minute)
	if f.scheduler.RunFor(10*time.Minute - 5*time.Second); !f.getHold().IsActive() || f.getHold().Until > f.getTime() {
		t.Errorf("the hold is %+v at %s, expected one whose time has passed", f.getHold(), f.getTime())
	}
}
