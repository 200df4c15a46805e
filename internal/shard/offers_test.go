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

func TestRolledBackSpacecraftDoesNotConnectAStreamAgain(t *testing.T) {
	for _, hasLostWrites := range []bool{false, true} {
		scheduler := loop.NewScheduler(1)
		group, isRolledBack, isOffered := &localGroup{loop: scheduler.NewLoop()}, false, false
		registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}})
		host := NewHost(Config{
			Loop: group.loop, Router: rpc.NewRouter(rpc.Config{Loop: group.loop, Random: scheduler.Random}), Random: scheduler.Random,
			Clock: fleet.ClockFunc(func() fleet.Time { return 1 }), Links: group, BootID: 1,
			GetRegistry: func() *fleet.Registry { return registry }, GetFreeBytes: func() uint64 { return 1 << 30 },
			IsRolledBack: func() bool { return isRolledBack }, FinishRollback: func() { isRolledBack = false },
		})
		host.SetNoticeHandler(func(notice Notice) { isOffered = isOffered || notice.Kind == NoticeStream })
		group.machine = host.NewStateMachine(1, group)
		for _, isRolledBack = range []bool{false, hasLostWrites} {
			expectsOffer := !isRolledBack
			isOffered = false
			group.machine.StartLeading(fleet.Fence{Term: 1})
			scheduler.RunFor(time.Second)
			group.store.SaveReports([]custody.Report{{Number: 2, Spec: &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}}})
			scheduler.RunFor(3 * time.Second)
			if group.machine.StopLeading(); isOffered != expectsOffer || isRolledBack {
				t.Errorf("isOffered is %t, expected %t; isRolledBack is %t, expected false", isOffered, expectsOffer, isRolledBack)
			}
		}
	}
}
