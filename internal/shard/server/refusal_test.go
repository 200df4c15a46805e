package server

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
)

// addFlow registers a device and a payload of one customer.
func (l *localLeader) addFlow() (device, payload netip.AddrPort) {
	device, payload = netip.MustParseAddrPort("10.144.0.1:1000"), netip.MustParseAddrPort("10.128.1.2:7")
	records := l.config.GetRegistry().Records
	records.Customers, records.Engineers = []fleet.Customer{{ID: 1}}, []fleet.Engineer{{ID: 1, Customer: 1, Role: fleet.AccessEngineer}}
	records.Devices = []fleet.Device{{ID: 1, Engineer: 1, Address: device.Addr()}}
	records.Payloads = []fleet.Payload{{Spacecraft: 1, Customer: 1, Address: payload.Addr()}}
	registry := fleet.NewRegistry(records)
	l.config.GetRegistry, l.config.IsInContact = func() *fleet.Registry { return registry }, func(fleet.SpacecraftID) bool { return true }
	return device, payload
}

func TestP3OpenThatCommitsAfterItsRefusalStaysOffTheLink(t *testing.T) {
	for commitDelay, isRefused := range map[time.Duration]bool{time.Second: false, 20 * time.Second: false, client.SlowLeaderTimeout + time.Second: true} {
		l, request := startLocalLeader(0, nil), shard.OpenRequest{Key: "key"}
		request.DeviceAddress, request.PayloadAddress = l.addFlow()
		l.group.isDeposed = true
		var openErr error
		l.StartOpen(request, func(handle *client.Handle, err error) {
			if openErr = err; err == nil {
				handle.Confirm()
			}
		})
		l.RunFor(commitDelay)
		l.group.isDeposed = false
		for _, commit := range l.group.postponed {
			l.group.loop.Post(commit)
		}
		l.RunFor(time.Second)
		stream := l.replicas[1].machine.GetStream(fleet.StreamID{Spacecraft: 1, Number: 2})
		if (openErr != nil) != isRefused || stream.NeedsLink() == isRefused {
			t.Errorf("with commitDelay %v, StartOpen gave %v and NeedsLink is %t", commitDelay, openErr, stream.NeedsLink())
		}
	}
}

func TestP3SlowCommitPausesAConnectionWithATrueReason(t *testing.T) {
	for ownerEpoch, expectedKinds := range [][]custody.EventKind{{custody.EventOutcomeUnknown}, {custody.EventRefused, custody.EventOutcomeUnknown}} {
		l, request := startLocalLeader(0, nil), shard.OpenRequest{Key: "key", OwnerEpoch: uint64(ownerEpoch)}
		request.DeviceAddress, request.PayloadAddress = l.addFlow()
		var handle *client.Handle
		l.StartOpen(request, func(opened *client.Handle, _ error) { handle = opened })
		l.RunFor(time.Second)
		l.group.isDeposed = true
		handle.Write(0, []byte{1})
		if l.RunFor(client.StallTimeout + time.Millisecond); !handle.PeekStatus().IsStalled {
			t.Fatalf("ownerEpoch %d: the status is %+v, expected IsStalled", ownerEpoch, handle.PeekStatus())
		}
		l.group.isDeposed = false
		for _, commit := range l.group.postponed {
			l.group.loop.Post(commit)
		}
		l.RunFor(2 * client.LocalEventCommitInterval)
		var kinds []custody.EventKind
		for _, event := range l.replicas[1].machine.GetRecentHistory().Events {
			if kinds = append(kinds, event.Kind); event.Reason != shard.ReasonSlowCommit || event.Stream != handle.GetInfo().ID {
				t.Errorf("ownerEpoch %d: the event is %+v, expected the stream and the reason %s", ownerEpoch, event, shard.ReasonSlowCommit)
			}
		}
		if status := handle.PeekStatus(); !slices.Equal(kinds, expectedKinds) || status.IsStalled || status.Saved != 1 {
			t.Errorf("ownerEpoch %d: the events are %v and the status is %+v, expected %v and a saved byte", ownerEpoch, kinds, status, expectedKinds)
		}
	}
}

func TestP3DatagramThatReachedALeaderIsNotRefused(t *testing.T) {
	for _, hasLeader := range []bool{true, false} {
		l, datagram := startLocalLeader(0, nil), shard.Datagram{Packet: []byte("packet")}
		datagram.DeviceAddress, datagram.PayloadAddress = l.addFlow()
		if l.group.isDeposed = true; !hasLeader {
			l.group.machine.StopLeading()
		}
		var sendErr error
		l.SendDatagram(datagram, func(err error) { sendErr = err })
		l.RunFor(2 * client.SlowLeaderTimeout)
		if _, isRefused := errors.AsType[*shard.RefusalError](sendErr); isRefused == hasLeader || errors.Is(sendErr, shard.ErrOutcomeUnknown) != hasLeader {
			t.Errorf("with hasLeader %t, SendDatagram gave %v", hasLeader, sendErr)
		}
	}
}

func TestP3RepeatedCallRefusesADatagramOnce(t *testing.T) {
	l := startLocalLeader(0, nil)
	l.addFlow()
	l.config.IsInContact = func(fleet.SpacecraftID) bool { return false }
	request := protocol.DatagramRequest{Spec: custody.Spec{Customer: 1}, IsLiveOnly: true, Save: custody.SaveDatagram{Incarnation: 1, Counter: 1, Datagram: custody.Datagram{Length: 1}}}
	for range 2 {
		protocol.MethodSendDatagrams.Call(l.router, 1, protocol.DatagramBatch{Spacecraft: 1, Datagrams: []protocol.DatagramRequest{request}}, rpc.Options{Body: []byte{1}}, func([]*shard.RefusalError, []byte, error) {})
		l.RunFor(2 * time.Second)
	}
	if eventCount, refusalCount := len(l.replicas[1].machine.GetRecentHistory().Events), l.Counters.Refusals.Load(); eventCount != 1 || refusalCount != 1 {
		t.Errorf("the shard has %d events and counted %d refusals, expected 1 of each", eventCount, refusalCount)
	}
}

func TestP3RefusedOpenIsNeverListedAndEndsWithoutItsGateway(t *testing.T) {
	l := startGroundLeader(t)
	spec := custody.Spec{DeviceAddress: l.request.DeviceAddress, PayloadAddress: l.request.PayloadAddress, Customer: 1, Lifetime: time.Hour}
	open := &custody.Open{Spec: spec, Device: 1, Engineer: 1, Key: "key", IsTentative: true, CallID: 1}
	l.commitCommand(0, custody.Command{Operation: open})
	if infos := callLocalLeader(l, protocol.MethodListStreams, shard.StreamFilter{}); len(infos) != 0 {
		t.Errorf("the listed streams are %+v, expected none", infos)
	}
	l.RunFor(2 * spec.Lifetime)
	if queue := l.replicas[1].queues[1].Queue; queue.GetStream(2).State != custody.StateExpired || queue.GetStream(2).IsReleased || queue.GetStreamByKey(1, "key") != nil {
		t.Errorf("the stream is %+v, expected it to be expired without a key or a release", queue.GetStream(2))
	}
}
