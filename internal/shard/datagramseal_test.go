package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestDatagramsSurviveAnOrderlyRestartWithoutACounter(t *testing.T) {
	for previousID, expectedCount := range map[uint64]int{1: 1, 7: 0} {
		l := startLocalLeader(1, nil, func(config *Config) { config.GetEarliestTime = config.Clock.Now })
		l.group.store.StartSession(custody.PeerBoot{GroundEpoch: 1})
		save := &custody.SaveDatagram{Incarnation: 1, Counter: 1, Datagram: custody.Datagram{Deadline: 1 << 62}}
		l.findQueueLeader(1).proposeCommand(0, custody.Command{SaveDatagram: save}, make([]byte, 100), nil)
		l.RunFor(time.Second)
		l.PrepareShutdown(1, func() {})
		l.RunFor(time.Second)
		l.config.BootID = 2
		l.isDraining.Store(false)
		l.restartLeadership()
		l.RunFor(time.Second)
		store := l.findQueueLeader(1).store
		if store.StartSession(custody.PeerBoot{GroundEpoch: 1}); !store.NeedsPreviousBoot() || len(store.ListDatagrams()) > 0 {
			t.Fatalf("NeedsPreviousBoot is %t and the backlog is %v, expected true and none", store.NeedsPreviousBoot(), store.ListDatagrams())
		}
		store.SavePreviousBoot(previousID)
		if l.RunFor(time.Second); store.NeedsPreviousBoot() || len(store.ListDatagrams()) != expectedCount {
			t.Errorf("after boot %d, the backlog is %v, expected %d classes", previousID, store.ListDatagrams(), expectedCount)
		}
	}
}

func TestDatagramsSurviveAnOrderlyStopDuringAnExpiry(t *testing.T) {
	l := startLockedBoot(t)
	resumeCommits, stopCount := startSlowExpiry(l), 0
	l.PrepareShutdown(1, func() { stopCount++ })
	resumeCommits()
	l.isDraining.Store(false)
	if count := countClassesAfterCrash(l, 2, 1); count != 1 || stopCount != 1 {
		t.Errorf("the next boot has %d classes after %d calls of done, expected 1 and 1", count, stopCount)
	}
}

func TestSealOfAnOrderlyStopSurvivesALaterExpiry(t *testing.T) {
	l := startLockedBoot(t)
	save := &custody.SaveDatagram{Incarnation: 1, Counter: 2, Datagram: custody.Datagram{Deadline: 1 << 60}}
	l.findQueueLeader(1).proposeCommand(0, custody.Command{SaveDatagram: save}, make([]byte, 100), nil)
	l.RunFor(time.Second)
	l.PrepareShutdown(1, func() {})
	l.config.Clock = fleet.ClockFunc(func() fleet.Time { return 1 << 61 })
	l.RunFor(maxExpiryInterval)
	l.isDraining.Store(false)
	if count := countClassesAfterCrash(l, 2, 1); count != 1 {
		t.Errorf("the next boot has %d classes, expected 1", count)
	}
}

func TestDatagramsSurviveAnOrderlyStopDuringTheFirstSave(t *testing.T) {
	l := startLocalLeader(1, nil, func(config *Config) { config.GetEarliestTime = config.Clock.Now })
	store := l.findQueueLeader(1).store
	store.StartSession(custody.PeerBoot{GroundEpoch: 1})
	store.proposeCommand(0, custody.Command{}, nil, nil)
	l.RunFor(time.Second)
	save := &custody.SaveDatagram{Incarnation: 1, Counter: 1, Datagram: custody.Datagram{Deadline: 1 << 62}}
	store.proposeCommand(0, custody.Command{SaveDatagram: save}, make([]byte, 100), nil)
	l.PrepareShutdown(1, func() {})
	l.RunFor(time.Second)
	l.isDraining.Store(false)
	if count := countClassesAfterCrash(l, 1, 1); count != 1 {
		t.Errorf("the next boot has %d classes, expected 1", count)
	}
}

func TestDatagramThatASealExpiresHasAnEvent(t *testing.T) {
	l := startLockedBoot(t)
	l.config.Clock = fleet.ClockFunc(func() fleet.Time { return 1 << 62 })
	expiredCount, hasEvent := 0, false
	l.findQueueLeader(1).store.proposeOpenSeal(custody.DatagramSeal{BootID: 2, GroundEpoch: 1}, func(result *custody.Result) {
		expiredCount, hasEvent = len(result.ExpiredDatagrams), result.HasNewEventBatch
	})
	if l.RunFor(time.Second); expiredCount != 1 || !hasEvent {
		t.Errorf("the seal expired %d datagrams, and hasEvent is %t, expected 1 and true", expiredCount, hasEvent)
	}
}

func TestP4BootThatStopsWhileResumingDoesNotSealWithItsOwnID(t *testing.T) {
	const stoppedBootID = 50
	for previousID, expectedCount := range map[uint64]int{2: 1, stoppedBootID: 0} {
		l := startLockedBoot(t)
		l.config.BootID, l.groundUnlocks, l.group.isDeposed = stoppedBootID, groundUnlocks{}, true
		l.restartLeadership()
		l.RunFor(time.Second)
		store := l.findQueueLeader(1).store
		if store.StartSession(custody.PeerBoot{GroundEpoch: 1}); !store.isResuming {
			t.Fatal("isResuming is false before the first commit")
		}
		l.PrepareShutdown(1, func() {})
		l.resumeCommits()
		l.isDraining.Store(false)
		if count := countClassesAfterCrash(l, previousID, 1); count != expectedCount {
			t.Errorf("previousID = %d: the next boot has %d classes, expected %d", previousID, count, expectedCount)
		}
	}
}

func TestP4OpenSealChecksTheRemovalOfAnInheritedDatagram(t *testing.T) {
	l := startLockedBoot(t)
	l.config.BootID, l.groundUnlocks, l.replicas[1].lastDatagramIndex = 100, groundUnlocks{}, 0
	l.restartLeadership()
	l.RunFor(time.Second)
	store := l.findQueueLeader(1).store
	store.StartSession(custody.PeerBoot{GroundEpoch: 1})
	store.SavePreviousBoot(7) // The datagram is discarded after the seal is built, and before it is applied.
	var failure custody.Failure
	store.proposeOpenSeal(custody.DatagramSeal{BootID: 100, GroundEpoch: 1}, func(result *custody.Result) { failure = result.Failure })
	if l.RunFor(time.Second); failure != custody.FailureConflict {
		t.Errorf("the seal's failure is %v, expected FailureConflict", failure)
	}
}
