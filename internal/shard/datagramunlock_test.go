package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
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
