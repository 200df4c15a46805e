package shard

import (
	"testing"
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

func (f *onboardFixture) Propose(command, payload []byte, done func(any, error)) {
	f.host.config.Loop.Post(func() { done(f.machine.Apply(replication.Entry{Command: command, PayloadBytes: len(payload)}), nil) })
}

func (f *onboardFixture) Start(_ *fleet.Spacecraft, _ fleet.Fence, store link.Store) {
	f.leader = store.(*linkStore)
}

func (f *onboardFixture) Stop(fleet.SpacecraftID) {}

func (f *onboardFixture) getTime() fleet.Time { return fleet.Time(1 << 59).Add(f.scheduler.Now()) }

func (f *onboardFixture) getLock() custody.ConnectLock {
	return f.leader.queue.GetStream(2).ConnectLock
}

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

func TestConnectLockCoversTheRestartWindowAndEndsAfterAnAnswerInAGap(t *testing.T) {
	f := startOnboardFixture(24 * time.Hour)
	requireLockAfter := func(duration time.Duration, expected bool) {
		t.Helper()
		if f.scheduler.RunFor(duration); f.getLock().IsActive() != expected {
			t.Fatalf("the lock is %+v at %s, expected IsActive %t", f.getLock(), f.scheduler.Now(), expected)
		}
	}
	requireLockAfter(1500*time.Millisecond, false)
	for range 600 {
		if requireLockAfter(time.Second, true); f.getLock().Until.Sub(f.getTime()) < defaultRestartWindow {
			t.Fatalf("the lock ends in %s, expected at least %s", f.getLock().Until.Sub(f.getTime()), defaultRestartWindow)
		}
	}
	f.leader.proposeCommand(2, custody.Command{Attach: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, nil, nil)
	requireLockAfter(f.getLock().Until.Sub(f.getTime()), true)
	requireLockAfter(2*time.Second, false)
	requireLockAfter(laterLockTickCount*lockTickInterval, true) // The payload is off again.
	isPrepared := false
	f.host.PrepareShutdown(1, func() { isPrepared = true })
	if requireLockAfter(time.Hour, true); !isPrepared || !f.getLock().IsFinal {
		t.Errorf("isPrepared is %t and the lock %+v, expected a final lock", isPrepared, f.getLock())
	}
}

func TestStreamWithALostOpeningIsLockedFromLOS(t *testing.T) {
	const uploadNumber, emptyNumber = 4, 6
	f, hasUplink := startOnboardFixture(time.Hour), true
	f.host.config.HasUplink = func() bool { return hasUplink }
	spec := &custody.Spec{Lifetime: time.Hour, ConnectDeadline: f.getTime().Add(time.Hour)}
	f.leader.SaveReports([]custody.Report{{Number: uploadNumber, Saved: 1 << 20, Spec: spec}, {Number: emptyNumber, Spec: spec}})
	getLock := func(number uint64) custody.ConnectLock { return f.leader.queue.GetStream(number).ConnectLock }
	if f.scheduler.RunFor(time.Minute); getLock(uploadNumber).IsActive() {
		t.Fatalf("the lock is %+v in the pass, expected none while a repair can arrive", getLock(uploadNumber))
	}
	hasUplink = false
	if f.scheduler.RunFor((firstLockTickCount + 1) * lockTickInterval); !getLock(uploadNumber).IsActive() || getLock(emptyNumber).IsActive() {
		t.Fatalf("after LOS the upload has the lock %+v and the empty stream %+v, expected only the first to be active", getLock(uploadNumber), getLock(emptyNumber))
	}
	hasUplink = true
	if f.scheduler.RunFor(10 * time.Minute); getLock(uploadNumber).Until.Sub(f.getTime()) < defaultRestartWindow {
		t.Errorf("in the next pass the lock ends in %s, expected at least %s", getLock(uploadNumber).Until.Sub(f.getTime()), defaultRestartWindow)
	}
}

func TestP5ConnectLockEndsBeforeTheDeadline(t *testing.T) {
	f := startOnboardFixture(10 * time.Minute)
	if f.scheduler.RunFor(10*time.Minute - 5*time.Second); !f.getLock().IsActive() || f.getLock().Until > f.getTime() {
		t.Errorf("the lock is %+v at %s, expected one whose time has passed", f.getLock(), f.getTime())
	}
}

func TestShutdownIsRecordedAfterASessionWithoutAClock(t *testing.T) {
	for _, hasSession := range []bool{false, true} {
		l := startLocalLeader(1, nil, func(config *Config) {
			config.GetEarliestTime = func() fleet.Time { return 0 }
			config.Clock = fleet.ClockFunc(config.GetEarliestTime)
		})
		if hasSession {
			l.group.store.StartSession(custody.PeerBoot{})
		}
		l.PrepareShutdown(1, func() {})
		l.RunFor(time.Second)
		if lock := l.findQueueLeader(1).queue.BuildUnknownReport(2).ConnectLock; lock.IsFinal != hasSession {
			t.Errorf("the lock of an unknown stream is %+v, expected IsFinal %t", lock, hasSession)
		}
	}
}
