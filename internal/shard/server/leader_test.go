package server

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

func (l *localLeader) restartLeadership() {
	l.group.machine.StopLeading()
	l.group.store, l.offered = nil, nil
	l.group.machine.StartLeading(fleet.Fence{Term: l.replicas[1].fence.Term + 1})
}

func (l *localLeader) openConnections(count int) {
	for range count {
		open := &custody.Open{Spec: custody.Spec{Lifetime: time.Hour}, Connection: []byte{1}, BootID: l.config.BootID}
		l.replicas[1].ProposeCommand(custody.Command{Stream: fleet.StreamID{Spacecraft: 1}, Operation: open}, nil, nil)
	}
	l.RunFor(time.Second)
}

func TestLeaderOfLongQueueStartsInSlicesAndOffersInOrder(t *testing.T) {
	const sliceCount = 5
	l := startLocalLeader(1, nil)
	l.group.store.StartSession(custody.PeerBoot{})
	var expected []uint64
	for number := uint64(2 * sliceCount * loop.SliceLength); number > 0; number -= 2 { // Each stream arrives before its predecessor.
		l.group.store.SaveReports([]custody.Report{{Number: number, After: number - 2, Spec: &custody.Spec{Lifetime: time.Hour, ConnectDeadline: 1 << 60}}})
		expected = append(expected, number)
	}
	l.RunFor(time.Second)
	l.restartLeadership()
	callbackCount := 0
	l.RunUntil(time.Second, func() bool {
		callbackCount++
		return l.router.GetLeader(1) != ""
	})
	if callbackCount < 2*sliceCount || l.group.store == nil {
		t.Errorf("the shard was served after %d callbacks with the link's store %v, expected at least %d and a store", callbackCount, l.group.store, 2*sliceCount)
	}
	slices.Reverse(expected)
	if l.RunFor(100 * time.Millisecond); !slices.Equal(l.offered, expected) {
		t.Errorf("offered streams are %v, expected %v", l.offered, expected)
	}
}

func TestLongListOfConnectionsIsCompleteAndOrdered(t *testing.T) {
	const streamCount = 2 * loop.SliceLength
	l := startLocalLeader(1, nil)
	l.openConnections(streamCount)
	var numbers []uint64
	l.StartListConnections(1, 0, func(infos []custody.StreamInfo, _ error) {
		for _, info := range infos {
			numbers = append(numbers, info.ID.Number)
		}
	})
	if l.RunFor(time.Second); len(numbers) != streamCount || !slices.IsSorted(numbers) {
		t.Errorf("the connections are %v, expected %d in ascending order", numbers, streamCount)
	}
}
