package shard

import (
	"slices"
	"testing"
	"time"

	"passvpn/internal/custody"
	"passvpn/internal/fleet"
	"passvpn/internal/link"
	"passvpn/internal/loop"
	"passvpn/internal/replication"
	"passvpn/internal/rpc"
)

// localGroup commits each proposal at once. It is also a Links without a peer.
type localGroup struct {
	replication.Group
	loop    loop.Loop
	machine replication.StateMachine
	store   link.Store
}

func (g *localGroup) Propose(command, _ []byte, done func(any, error)) {
	g.loop.Post(func() { done(g.machine.Apply(replication.Entry{Command: command}), nil) })
}

func (g *localGroup) Start(_ *fleet.Spacecraft, _ fleet.Fence, store link.Store) { g.store = store }
func (g *localGroup) Stop(fleet.SpacecraftID)                                    {}

func TestStreamThatEndsUnconnectedDoesNotLetItsSuccessorOvertake(t *testing.T) {
	scheduler := loop.NewScheduler(1)
	group := &localGroup{loop: scheduler.NewLoop()}
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}})
	host := NewHost(Config{
		Loop: group.loop, Router: rpc.NewRouter(rpc.Config{Loop: group.loop, Random: scheduler.Random}), Random: scheduler.Random,
		Clock: fleet.ClockFunc(func() fleet.Time { return 1 }), Links: group, BootID: 1,
		GetRegistry: func() *fleet.Registry { return registry }, GetFreeBytes: func() uint64 { return 1 << 30 },
		GetMaxClockLag: func() time.Duration { return 0 },
	})
	var offered []uint64
	host.SetNoticeHandler(func(notice Notice) { offered = append(offered, notice.Stream.Number) })
	group.machine = host.NewStateMachine(1, group)
	group.machine.StartLeading(fleet.Fence{Term: 1})
	scheduler.RunFor(time.Second)
	group.store.StartSession(custody.PeerBoot{})
	spec := &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}
	for _, report := range []custody.Report{{Number: 4, After: 2, Stop: custody.StopStateLost}, {Number: 6, After: 4}, {Number: 2}} {
		report.Spec = spec
		group.store.SaveReports([]custody.Report{report})
		scheduler.RunFor(200 * time.Millisecond)
	}
	if expected := []uint64{2, 6}; !slices.Equal(offered, expected) {
		t.Errorf("offered streams are %v, expected %v", offered, expected)
	}
}
