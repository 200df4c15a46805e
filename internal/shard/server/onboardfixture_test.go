package server

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
)

// onboardFixture is a spacecraft in a gap, with stream 2 waiting. It is its own group and Links.
type onboardFixture struct {
	replication.Group
	scheduler *loop.Scheduler
	host      *Host
	machine   replication.StateMachine
	leader    *linkStore
}

func (f *onboardFixture) Propose(command, body []byte, done func(any, error)) {
	f.host.config.Loop.Post(func() { done(f.machine.Apply(replication.Entry{Command: command, BodyBytes: len(body)}), nil) })
}

func (f *onboardFixture) Start(_ *fleet.Spacecraft, _ fleet.Fence, store link.Store) {
	f.leader = store.(*linkStore)
}

func (f *onboardFixture) Stop(fleet.SpacecraftID) {}

func (f *onboardFixture) getTime() fleet.Time { return fleet.Time(1 << 59).Add(f.scheduler.Now()) }

func startOnboardFixture(lifetime time.Duration) *onboardFixture {
	f := &onboardFixture{scheduler: loop.NewScheduler(1)}
	nodeLoop, random := f.scheduler.NewLoop(), f.scheduler.Random
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}})
	f.host = NewHost(Config{
		Loop: nodeLoop, Router: rpc.NewRouter(rpc.Config{Loop: nodeLoop, Random: random}), Random: random, Links: f, BootID: 1,
		Clock: fleet.ClockFunc(f.getTime), GetMaxClockLag: func() time.Duration { return 0 },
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
