package server

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/receive"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestQuorumWithoutDiskSpaceTakesOnlyGuaranteedBytes(t *testing.T) {
	d := startDownload(t, nil)
	d.host.config.GetShardFreeBytes = func(fleet.GroupID) uint64 { return 0 }
	q := d.getLeader()
	if reason := q.admission.findRefusalReason(&custody.Spec{Customer: 1}, 1, false); reason != shard.ReasonDiskFull {
		t.Errorf("the refusal reason is %q, expected %q", reason, shard.ReasonDiskFull)
	}
	if q.store.HasSpace(1, 0, false) || !q.store.HasSpace(1, 0, true) {
		t.Error("expected a customer that holds nothing to have space for small streams only")
	}
	d.receiveChunks(receive.GuaranteedReceiveBytes/testChunkBytes + 1)
	if d.scheduler.RunFor(protocol.CongestedBufferTimeout); q.store.HasSpace(1, 0, true) {
		t.Error("HasSpace is true beyond guaranteedReceiveBytes")
	}
}

func TestCustomerAtItsLimitHasNoSpace(t *testing.T) {
	d := startDownload(t, nil)
	q := d.getLeader()
	q.Spacecraft.DownlinkLimitBytes = 64 * testChunkBytes
	for _, step := range []struct {
		chunkCount int
		expected   [2]bool
	}{{63, [2]bool{true, true}}, {1, [2]bool{false, true}}, {2, [2]bool{}}} {
		d.receiveChunks(step.chunkCount)
		d.scheduler.RunFor(protocol.CongestedBufferTimeout)
		if actual := [2]bool{q.store.HasSpace(1, 0, false), q.store.HasSpace(1, 0, true)}; actual != step.expected {
			t.Errorf("with %d bytes, HasSpace for large and small streams is %v, expected %v", d.receivedBytes, actual, step.expected)
		}
	}
}

func TestDatagramSurvivesATransientReadError(t *testing.T) {
	payload := fleet.Payload{Spacecraft: 1, Customer: 1, Address: netip.MustParseAddr("10.128.1.1")}
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}, Payloads: []fleet.Payload{payload}})
	l := startLocalLeader(1, nil, func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
	l.SendDatagram(shard.Datagram{PayloadAddress: netip.AddrPortFrom(payload.Address, 7), Packet: []byte{1}}, func(error) {})
	l.RunFor(time.Second)
	l.group.readErrors = map[uint64]error{}
	for index := range l.group.bodies {
		l.group.readErrors[index] = replication.ErrBodyUnavailable
	}
	var taken []custody.TakenDatagram
	l.group.store.TakeDatagrams(1, l.group.store.ListDatagrams()[0].Priority, 100, func(datagrams []custody.TakenDatagram) { taken = datagrams })
	l.RunFor(5 * time.Second)
	l.group.readErrors = nil
	if l.RunFor(2 * time.Second); len(taken) != 1 {
		t.Errorf("%d datagrams were taken, expected 1", len(taken))
	}
}

func TestReadBypassesAStaleReplica(t *testing.T) {
	d := startDownload(t, nil)
	d.receiveChunks(1)
	d.scheduler.RunFor(protocol.CongestedBufferTimeout)
	d.host.replicas[1].StopLeading()
	for _, isStale := range []bool{false, true} {
		d.host.config.IsReplicaStale = func(fleet.GroupID) bool { return isStale }
		var actual []byte
		d.host.StartRead(d.handle.GetInfo().ID, 0, func(data []byte, _ error) { actual = data })
		if d.scheduler.RunFor(time.Second); (len(actual) == 0) != isStale {
			t.Errorf("with isStale %t, a follower returned %d bytes", isStale, len(actual))
		}
	}
}

func TestReadGoesToTheLeaderIfTheLocalDiskHangs(t *testing.T) {
	d := startDownload(t, nil)
	d.receiveChunks(1)
	d.scheduler.RunFor(protocol.CongestedBufferTimeout)
	d.host.replicas[1].group.(*postingGroup).ignoresNextRead = true
	var actual []byte
	d.host.StartRead(d.handle.GetInfo().ID, 0, func(data []byte, _ error) { actual = data })
	if d.scheduler.RunFor(2 * client.LocalReadTimeout); len(actual) != testChunkBytes {
		t.Errorf("the read returned %d bytes, expected %d", len(actual), testChunkBytes)
	}
}

func TestLostBodyEndsItsDirectionOnTheGround(t *testing.T) {
	for _, isInbound := range []bool{false, true} {
		for _, readErr := range []error{replication.ErrBodyUnavailable, replication.ErrBodyLost} {
			payload := fleet.Payload{Spacecraft: 1, Customer: 1, Address: netip.MustParseAddr("10.128.1.1")}
			registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}, Payloads: []fleet.Payload{payload}})
			l := startLocalLeader(0, vfs.NewMemory(), func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
			q := l.replicas[1].queues[1]
			var stream *custody.Stream
			open := &custody.Open{Spec: custody.Spec{Customer: 1, PayloadAddress: netip.AddrPortFrom(payload.Address, 7), Lifetime: time.Hour}}
			q.ProposeCommand(0, custody.Command{Operation: open}, nil, func(result *custody.Result) { stream = result.Stream })
			l.RunFor(time.Second)
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Append{}}, []byte("request"), nil)
			q.ProposeCommand(stream.ID.Number, custody.Command{Operation: &custody.Receive{}}, []byte("reply"), nil)
			l.RunFor(time.Second)
			l.group.readErrors = map[uint64]error{}
			for index := range l.group.bodies {
				l.group.readErrors[index] = readErr
			}
			extents := stream.GetBuffer(isInbound).Extents
			for range 7 {
				q.shard.ReadExtents(stream.ID, extents, 0, func([]byte) {})
				l.RunFor(time.Second)
			}
			events := q.shard.machine.GetRecentHistory().Events
			isReported := slices.ContainsFunc(events, func(event custody.Event) bool { return event.Reason == "data_lost" })
			isLost, isFailed := errors.Is(readErr, replication.ErrBodyLost), stream.State == custody.StateFailed
			if isReported != isLost || isFailed != (isLost && !isInbound) || stream.In.IsCut != (isLost && isInbound) || stream.IsRetryable() {
				t.Errorf("with isInbound %t and the error %q, the stream is %+v with the events %+v", isInbound, readErr, stream, events)
			}
		}
	}
}

func TestHeldBackBytesLeaveTheGuaranteeForCommands(t *testing.T) {
	const uploadCount, uploadBytes = 6, 512 << 10
	for unreadBytes, expected := range map[uint64]bool{0: true, receive.GuaranteedReceiveBytes / uploadCount: false} {
		l := startLocalLeader(1, nil)
		l.addFlow()
		l.group.store.StartSession(custody.PeerBoot{})
		q, spec := l.replicas[1].queues[1], &custody.Spec{Customer: 1, Lifetime: fleet.DefaultStreamLifetime, ConnectDeadline: 1 << 60}
		for number := uint64(2); number <= 2*uploadCount; number += 2 {
			l.group.store.SaveReports([]custody.Report{{Number: number, Spec: spec, Saved: 2 * uploadBytes}})
			l.RunFor(time.Second)
			q.receiver.SaveData(number, 0, make([]byte, uploadBytes))
			l.RunFor(time.Second)
			deliveredBytes := uploadBytes - custody.ComputeHoldBackBytes(spec.Lifetime) - unreadBytes
			q.ProposeCommand(number, custody.Command{Operation: &custody.MarkDelivered{Offset: deliveredBytes}}, nil, nil)
			l.RunFor(time.Second)
		}
		l.config.GetShardFreeBytes = func(fleet.GroupID) uint64 { return 0 }
		if q.receiver.Pressure.UpdatePressure(); q.store.HasSpace(1, 0, true) != expected {
			t.Errorf("with %d bytes on board, HasSpace for a small stream is %t", q.Queue.GetCustomerUsage(1).InboundBytes, !expected)
		}
	}
}
