package shard

import (
	"testing"

	"passvpn/internal/custody"
	"passvpn/internal/fleet"
	"passvpn/internal/loop"
)

func TestCommitBacklogPausesOnlyLongStreams(t *testing.T) {
	scheduler, group := loop.NewScheduler(1), &manualGroup{}
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1}}, Payloads: []fleet.Payload{{Spacecraft: 1, Customer: 1}}})
	host := &Host{config: Config{
		Loop: scheduler.NewLoop(), Clock: fleet.ClockFunc(func() fleet.Time { return 1 }),
		GetRegistry: func() *fleet.Registry { return registry }, GetFreeBytes: func() uint64 { return 1 << 40 },
	}}
	host.deferred.timer = host.config.Loop.NewTimer(host.submitDeferred)
	shard := &replica{group: group, host: host, machine: custody.NewMachine(1, false)}
	q := &queueLeader{host: host, shard: shard, spacecraft: registry.GetSpacecraft(1), queue: shard.machine.GetQueue(1), bulkQueues: map[uint64]*bulkQueue{}}
	host.replicas, shard.queues = map[fleet.GroupID]*replica{1: shard}, map[fleet.SpacecraftID]*queueLeader{1: q}
	q.initializeStore()
	q.initializePassThrough()
	openStream := func(peerSavedBytes uint64) uint64 {
		command := custody.Command{Stream: q.buildID(0), Open: &custody.Open{Spec: custody.Spec{Customer: 1}}}
		stream := shard.machine.Apply(peerSavedBytes, &command, 0).Stream
		stream.In.PeerSaved = peerSavedBytes
		return stream.ID.Number
	}
	short, long := openStream(1000), openStream(1<<30)
	checkPaused := func(isExpected bool) {
		t.Helper()
		scheduler.RunFor(2 * pressurePollInterval)
		shortView, _ := q.GetStream(short)
		if longView, _ := q.GetStream(long); shortView.Report.IsPaused || longView.Report.IsPaused != isExpected {
			t.Fatalf("IsPaused is %t for the short and %t for the long stream, expected false and %t", shortView.Report.IsPaused, longView.Report.IsPaused, isExpected)
		}
	}
	for data := make([]byte, 1<<20); q.CountPendingBytes() < overloadBytes; {
		q.SaveData(long, uint64(q.CountPendingBytes()), data)
	}
	checkPaused(false)
	q.SaveData(long, overloadBytes, []byte{0})
	checkPaused(true)
	group.proposals[0](&custody.Result{}, nil)
	checkPaused(false)
}
