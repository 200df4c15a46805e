package server

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

const postponedSavedAt = fleet.Time(1 << 60)

// restartWithHeldBytes saves 10 bytes of an established stream at *now, and restarts without a clock after age.
func restartWithHeldBytes(now *fleet.Time, lifetime, age time.Duration) (*localLeader, *writerTable, *writer) {
	id := fleet.StreamID{Spacecraft: 1, Number: 2}
	l := startLocalLeader(1, nil, func(config *Config) { config.Clock = fleet.ClockFunc(func() fleet.Time { return *now }) })
	l.group.store.StartSession(custody.PeerBoot{})
	l.group.store.SaveReports([]custody.Report{{Number: 2, Saved: 10, Spec: &custody.Spec{Lifetime: lifetime, ConnectDeadline: now.Add(lifetime)}}})
	l.group.store.SaveData(2, 0, make([]byte, 10))
	l.RunFor(time.Second)
	*now = now.Add(age)
	l.SendCommand(custody.Command{Stream: id, Operation: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, rpc.Options{}, func(protocol.StreamReply, error) {})
	l.RunFor(time.Second)
	*now, l.nodeSide = 0, newNodeSide(&l.config)
	l.restartLeadership()
	l.RunFor(time.Second)
	q, stream := l.replicas[l.FindShard(1)].findStream(id)
	w := q.writers.attachWriter(stream, 0)
	w.parked = append(w.parked, &pendingAppend{}) // It keeps the writer, as a watch would.
	return l, q.writers, w
}

func TestTrickleWithoutAClockLastsForTheRemainingLifetime(t *testing.T) {
	now := postponedSavedAt
	l, _, w := restartWithHeldBytes(&now, time.Hour, 59*time.Minute)
	if l.RunFor(30 * time.Second); !w.status.MayTrickle {
		t.Errorf("the status before the deadline is %+v", w.status)
	}
	if l.RunFor(time.Minute); w.status.MayTrickle || !w.status.IsReadPostponed {
		t.Errorf("the status after the deadline is %+v", w.status)
	}
}

func TestBytesAreNotDeliveredWithoutAClock(t *testing.T) {
	for _, test := range []struct {
		lifetime, downtime time.Duration
		isPostponed, isCut bool
	}{{time.Hour, time.Minute, true, false}, {time.Hour, 2 * time.Hour, true, true}, {fleet.DefaultStreamLifetime, 2 * fleet.DefaultStreamLifetime, true, true}} {
		now := postponedSavedAt
		l, writers, w := restartWithHeldBytes(&now, test.lifetime, 0)
		if l.RunFor(time.Second); w.status.IsReadPostponed != test.isPostponed {
			t.Errorf("%+v: the status without a clock is %+v", test, w.status)
		}
		now = postponedSavedAt.Add(test.downtime)
		if writers.refreshWriter(2); test.isCut && (!w.status.IsReadPostponed || w.status.MayTrickle) {
			t.Errorf("%+v: the bytes are readable before the cut is committed", test)
		}
		if l.RunFor(time.Second); w.status.IsReadPostponed || w.status.IsReadCut != test.isCut {
			t.Errorf("%+v: the status with a clock is %+v", test, w.status)
		}
	}
}

func TestTrickleCountsTheUptimeOfEarlierProcesses(t *testing.T) {
	const remainingLifetime, processUptime = time.Minute, 7 * time.Second
	for isOrderly, maxLateness := range map[bool]time.Duration{true: time.Second, false: remainingLifetime / 4} {
		now := postponedSavedAt
		l, _, w := restartWithHeldBytes(&now, time.Hour, time.Hour-remainingLifetime)
		for elapsed := time.Duration(0); elapsed < 2*remainingLifetime; {
			if elapsed%processUptime == 0 {
				if isOrderly && elapsed > 0 {
					l.PrepareShutdown(1, func() {})
					l.RunFor(time.Millisecond)
				}
				l.Incarnation++
				l.nodeSide = newNodeSide(&l.config)
				l.IsDraining.Store(false)
				l.restartLeadership()
				l.RunFor(time.Millisecond)
				q, stream := l.replicas[1].findStream(fleet.StreamID{Spacecraft: 1, Number: 2})
				w = q.writers.attachWriter(stream, 0)
				w.parked = append(w.parked, &pendingAppend{}) // It keeps the writer, as a watch would.
			}
			l.RunFor(time.Second)
			// The process of restartWithHeldBytes ran for another second.
			if elapsed += time.Second; w.status.MayTrickle && elapsed > remainingLifetime+maxLateness || !w.status.MayTrickle && elapsed < remainingLifetime-time.Second {
				t.Fatalf("isOrderly = %t: MayTrickle is %t after %s of %s", isOrderly, w.status.MayTrickle, elapsed, remainingLifetime)
			}
		}
	}
}

func TestOrderlyStopWithACounterCommitsTheUptime(t *testing.T) {
	for _, now := range []fleet.Time{0, postponedSavedAt} {
		l := startLocalLeader(1, nil, func(config *Config) { config.Clock = fleet.ClockFunc(func() fleet.Time { return now }) })
		l.flusher.Counter = &replication.Counter{}
		queue, isSavedAtStop := l.findQueueLeader(1).Queue, false
		wasSaved := queue.HasSavedUptime()
		l.PrepareShutdown(1, func() { isSavedAtStop = queue.HasSavedUptime() })
		if l.RunFor(time.Millisecond); wasSaved || !isSavedAtStop {
			t.Errorf("now = %d: HasSavedUptime is %t before the stop and %t at its end, expected false and true", now, wasSaved, isSavedAtStop)
		}
	}
}
