package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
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
