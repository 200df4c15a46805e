package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// startLockedBoot returns boot 1 without a counter, which has saved a datagram after its first unlock.
func startLockedBoot(t *testing.T) *localLeader {
	l := startLocalLeader(1, nil, func(config *Config) { config.GetEarliestTime = config.Clock.Now })
	store := l.findQueueLeader(1).store
	store.StartSession(custody.PeerBoot{GroundEpoch: 1})
	if unlockID, isRequired := store.GetUnlockRequest(); unlockID != 2 || isRequired {
		t.Fatalf("the first GetUnlockRequest = %d, %t, expected 2, false", unlockID, isRequired)
	}
	store.ReceiveUnlock(2)
	l.RunFor(time.Second)
	save := &custody.SaveDatagram{Incarnation: 1, Counter: 1, Datagram: custody.Datagram{Deadline: 1 << 62}}
	store.proposeCommand(0, custody.Command{SaveDatagram: save}, make([]byte, 100), nil)
	l.RunFor(time.Second)
	return l
}

func TestP4LockedDatagramsWaitForTheGroundsNextUnlock(t *testing.T) {
	store := startLockedBoot(t).findQueueLeader(1).store
	store.ReceiveUnlock(2)
	if unlockID, isRequired := store.GetUnlockRequest(); unlockID != 3 || !isRequired || len(store.ListDatagrams()) > 0 {
		t.Fatalf("after a repeated echo, GetUnlockRequest = %d, %t with backlog %v, expected 3, true and none", unlockID, isRequired, store.ListDatagrams())
	}
	if store.ReceiveUnlock(3); len(store.ListDatagrams()) != 1 {
		t.Errorf("after the unlock, the backlog is %v, expected 1 class", store.ListDatagrams())
	}
}

func TestLockedDatagramsSurviveARestartWithoutACounter(t *testing.T) {
	for name, test := range map[string]struct {
		isOrderly     bool
		previousID    uint64
		expectedCount int
	}{
		"crash":                      {false, 2, 1},
		"crash after an unlock":      {false, 3, 0},
		"shutdown":                   {true, 2, 1},
		"shutdown after a lost echo": {true, 3, 1},
	} {
		l := startLockedBoot(t)
		if test.isOrderly {
			l.PrepareShutdown(1, func() {})
			l.RunFor(time.Second)
		}
		l.config.BootID, l.groundUnlocks = 100, groundUnlocks{}
		l.isDraining.Store(false)
		l.restartLeadership()
		l.RunFor(time.Second)
		store := l.findQueueLeader(1).store
		store.StartSession(custody.PeerBoot{GroundEpoch: 1})
		store.SavePreviousBoot(test.previousID)
		if l.RunFor(time.Second); len(store.ListDatagrams()) != test.expectedCount {
			t.Errorf("%s: the backlog is %v, expected %d classes", name, store.ListDatagrams(), test.expectedCount)
		}
	}
}

// countClassesAfterCrash starts another boot, to which the ground of groundEpoch reports previousID, and returns its count of sendable classes.
func countClassesAfterCrash(l *localLeader, previousID, groundEpoch uint64) int {
	l.config.BootID, l.groundUnlocks = 100, groundUnlocks{}
	l.restartLeadership()
	l.RunFor(time.Second)
	store := l.findQueueLeader(1).store
	store.StartSession(custody.PeerBoot{GroundEpoch: groundEpoch})
	store.SavePreviousBoot(previousID)
	l.RunFor(time.Second)
	return len(store.ListDatagrams())
}

func TestOpenSealIsCommittedDespiteAConcurrentSave(t *testing.T) {
	l := startLockedBoot(t)
	store := l.findQueueLeader(1).store
	store.ReceiveUnlock(3)
	save := &custody.SaveDatagram{Incarnation: 1, Counter: 2, Datagram: custody.Datagram{Deadline: 1 << 62}}
	store.proposeCommand(0, custody.Command{SaveDatagram: save}, make([]byte, 100), nil)
	store.lockUntilNextUnlock()
	l.RunFor(time.Second)
	if count := countClassesAfterCrash(l, 3, 1); count != 1 {
		t.Errorf("the next boot has %d classes, expected 1", count)
	}
}

func TestOpenSealIsRenewedInANewGroundEpoch(t *testing.T) {
	l := startLocalLeader(1, nil, func(config *Config) { config.GetEarliestTime = config.Clock.Now })
	store, unlockID := l.findQueueLeader(1).store, uint64(0)
	for groundEpoch := uint64(1); groundEpoch <= 2; groundEpoch++ {
		store.StartSession(custody.PeerBoot{GroundEpoch: groundEpoch})
		if unlockID, _ = store.GetUnlockRequest(); unlockID == 0 {
			t.Fatalf("GetUnlockRequest = 0 in ground epoch %d, expected a request", groundEpoch)
		}
		store.ReceiveUnlock(unlockID)
		l.RunFor(time.Second)
	}
	save := &custody.SaveDatagram{Incarnation: 1, Counter: 1, Datagram: custody.Datagram{Deadline: 1 << 62}}
	store.proposeCommand(0, custody.Command{SaveDatagram: save}, make([]byte, 100), nil)
	l.RunFor(time.Second)
	if count := countClassesAfterCrash(l, unlockID, 2); count != 1 {
		t.Errorf("the next boot has %d classes, expected 1", count)
	}
}

func TestP4DatagramsAreLockedOnlyInTheGroundEpochOfTheirSeal(t *testing.T) {
	l := startLockedBoot(t)
	store := l.findQueueLeader(1).store
	for _, groundEpoch := range []uint64{1, 2, 1, 2} {
		store.StartSession(custody.PeerBoot{GroundEpoch: groundEpoch})
		l.RunFor(2 * datagramLockDelay)
		if isLocked := len(store.ListDatagrams()) == 0; isLocked != (groundEpoch == 1) {
			t.Fatalf("isLocked = %t in ground epoch %d, for a seal of epoch 1", isLocked, groundEpoch)
		}
	}
	if count := countClassesAfterCrash(l, 2, 2); count != 0 {
		t.Errorf("the next boot has %d classes, expected 0", count)
	}
}

func TestP4NoSealPrecedesTheFirstUnlockOfAGroundEpoch(t *testing.T) {
	l := startLockedBoot(t)
	store := l.findQueueLeader(1).store
	store.ReceiveUnlock(3)
	store.StartSession(custody.PeerBoot{GroundEpoch: 2})
	if l.RunFor(2 * datagramLockDelay); len(store.ListDatagrams()) != 1 {
		t.Errorf("the backlog is %v, expected 1 class", store.ListDatagrams())
	}
	if count := countClassesAfterCrash(l, 3, 2); count != 0 {
		t.Errorf("the next boot has %d classes, expected 0", count)
	}
}

// startSlowExpiry saves an overdue datagram, and holds the commit of its expiry, and all later ones, until resumeCommits.
func startSlowExpiry(l *localLeader) (resumeCommits func()) {
	save := &custody.SaveDatagram{Incarnation: 1, Counter: 2, Datagram: custody.Datagram{Deadline: 1 << 60}}
	l.config.Clock = fleet.ClockFunc(func() fleet.Time { return 1 << 61 })
	l.findQueueLeader(1).proposeCommand(0, custody.Command{SaveDatagram: save}, make([]byte, 100), func(*custody.Result) { l.group.isDeposed = true })
	l.RunFor(2 * minExpiryInterval)
	return l.resumeCommits
}

func (l *localLeader) resumeCommits() {
	l.group.isDeposed = false
	for _, commit := range l.group.postponed {
		commit()
	}
	l.RunFor(time.Second)
}

func TestOpenSealIsCommittedDespiteAConcurrentExpiry(t *testing.T) {
	l := startLockedBoot(t)
	l.findQueueLeader(1).store.ReceiveUnlock(3)
	resumeCommits := startSlowExpiry(l)
	l.RunFor(datagramLockDelay)
	resumeCommits()
	if count := countClassesAfterCrash(l, 3, 1); count != 1 {
		t.Errorf("the next boot has %d classes, expected 1", count)
	}
}
