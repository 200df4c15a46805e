package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestBytesWithAShortLifetimeAreNotDeliveredWithoutAClock(t *testing.T) {
	const savedAt = fleet.Time(1 << 60)
	for _, test := range []struct {
		lifetime, downtime time.Duration
		isPostponed, isCut bool
	}{{time.Hour, time.Minute, true, false}, {time.Hour, 2 * time.Hour, true, true}, {fleet.DefaultStreamLifetime, time.Minute, false, false}} {
		now, id := savedAt, fleet.StreamID{Spacecraft: 1, Number: 2}
		l := startLocalLeader(1, nil, func(config *Config) { config.Clock = fleet.ClockFunc(func() fleet.Time { return now }) })
		l.group.store.StartSession(custody.PeerBoot{})
		l.group.store.SaveReports([]custody.Report{{Number: 2, Saved: 10, Spec: &custody.Spec{Lifetime: test.lifetime, ConnectDeadline: savedAt.Add(test.lifetime)}}})
		l.group.store.SaveData(2, 0, make([]byte, 10))
		l.RunFor(time.Second)
		l.sendCommand(custody.Command{Stream: id, Attach: &custody.Attach{Connection: []byte{1}, IsEstablished: true}}, l.getCallOptions(), func(streamReply, error) {})
		l.RunFor(time.Second)
		now = 0
		l.restartLeadership()
		l.RunFor(time.Second)
		q, stream := l.replicas[l.findShard(1)].findStream(id)
		w := q.writers.attachWriter(stream, 0)
		w.watchCount++
		if l.RunFor(time.Second); w.status.IsReadPostponed != test.isPostponed {
			t.Errorf("%+v: the status without a clock is %+v", test, w.status)
		}
		now = savedAt.Add(test.downtime)
		if q.writers.refreshWriter(2); test.isCut && !w.status.IsReadPostponed {
			t.Errorf("%+v: the bytes are readable before the cut is committed", test)
		}
		if l.RunFor(time.Second); w.status.IsReadPostponed || w.status.IsReadCut != test.isCut {
			t.Errorf("%+v: the status with a clock is %+v", test, w.status)
		}
	}
}
