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
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

func TestDatagramFloodDoesNotDisplaceAnotherCustomer(t *testing.T) {
	records := fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}}
	for customer := range byte(2) {
		records.Payloads = append(records.Payloads, fleet.Payload{Spacecraft: 1, Customer: fleet.CustomerID(customer + 1), Address: netip.AddrFrom4([4]byte{10, 128, 1, customer})})
	}
	registry := fleet.NewRegistry(records)
	l := startLocalLeader(1, nil, func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
	var savedCounts [2]int
	for index, count := range [...]int{2 * client.MaxPendingDatagrams, 10} {
		for range count {
			l.SendDatagram(shard.Datagram{PayloadAddress: netip.AddrPortFrom(records.Payloads[index].Address, 7), Packet: []byte{1}}, func(err error) {
				if err == nil {
					savedCounts[index]++
				}
			})
		}
	}
	if l.RunFor(time.Second); savedCounts != [...]int{client.MaxUnsentDatagrams + 1, 10} {
		t.Errorf("the customers saved %v datagrams, expected %d and 10", savedCounts, client.MaxUnsentDatagrams+1)
	}
}

func TestDownlinkBacklogWaitsForTheLookupOfItsOwner(t *testing.T) {
	l := startLocalLeader(0, nil)
	l.group.machine.(*replica).ProposeCommand(custody.Command{Operation: &custody.ClaimDevice{Device: 1, Gateway: "node"}}, nil, nil)
	l.RunFor(time.Second)
	const datagramCount = 16384
	for range datagramCount {
		l.Notices.SendNotice(shard.Notice{Kind: shard.NoticeDatagram, Device: 1, Packet: make([]byte, shard.MaxDatagramBytes)})
	}
	if l.RunFor(time.Second); len(l.offered) != datagramCount {
		t.Errorf("the edge got %d datagrams, expected %d", len(l.offered), datagramCount)
	}
}

func TestRefusalWithoutQuorumIsSavedBeforeItsReply(t *testing.T) {
	file, savedCount := vfs.AtomicFile{FS: vfs.NewMemory(), Name: "refusals"}, -1
	l := startLocalLeader(0, file.FS)
	l.RefuseWithoutQuorum(1, custody.Event{Kind: custody.EventRefused}, func(*shard.RefusalError) {
		events, _ := client.ReadRefusals(file)
		savedCount = len(events)
	})
	if l.RunFor(client.RefusalSaveTimeout / 2); savedCount != 1 {
		t.Errorf("the file had %d events at the reply, expected 1", savedCount)
	}
}

func TestDeposedLeaderQueuesItsTakenDatagramsAgain(t *testing.T) {
	payload, device := netip.MustParseAddrPort("10.128.1.2:7"), netip.MustParseAddrPort("10.144.0.1:7")
	registry := fleet.NewRegistry(fleet.Records{
		Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}, Customers: []fleet.Customer{{ID: 1}},
		Engineers: []fleet.Engineer{{ID: 1, Customer: 1}}, Devices: []fleet.Device{{ID: 1, Engineer: 1, Address: device.Addr()}},
		Payloads: []fleet.Payload{{Spacecraft: 1, Customer: 1, Address: payload.Addr()}},
	})
	l := startLocalLeader(0, nil, func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
	l.SendDatagram(shard.Datagram{DeviceAddress: device, PayloadAddress: payload, Packet: []byte{1}}, func(error) {})
	l.RunFor(time.Second)
	l.group.isDeposed = true
	l.group.store.TakeDatagrams(1, fleet.PriorityNormal, 1, func([]custody.TakenDatagram) { t.Error("the stopped link got datagrams") })
	l.RunFor(time.Second)
	l.group.machine.StopLeading()
	l.group.isDeposed = false
	for _, commit := range l.group.postponed { // The next leader commits the removal.
		commit()
	}
	l.group.machine.StartLeading(fleet.Fence{Term: 2})
	if l.RunFor(3 * time.Second); len(l.group.postponed) == 0 || len(l.group.store.ListDatagrams()) != 1 {
		t.Errorf("the backlog is %v after %d postponed proposals, expected the datagram", l.group.store.ListDatagrams(), len(l.group.postponed))
	}
}

func TestDatagramWaitsForTheReplayOfItsPayload(t *testing.T) {
	payloads := []fleet.Payload{{Spacecraft: 1, Customer: 1, Address: netip.MustParseAddr("10.128.1.1")}}
	for _, replayedPayloads := range [][]fleet.Payload{payloads, nil} {
		buildRegistry := func(payloads []fleet.Payload, suspension fleet.Suspension) *fleet.Registry {
			return fleet.NewRegistry(fleet.Records{
				Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}, Payloads: payloads, Recovery: fleet.Recovery{Suspension: suspension},
			})
		}
		registry := buildRegistry(payloads, "")
		l := startLocalLeader(1, nil, func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
		l.SendDatagram(shard.Datagram{PayloadAddress: netip.AddrPortFrom(payloads[0].Address, 7), Packet: []byte{1}}, func(error) {})
		l.RunFor(time.Second)
		registry = buildRegistry(nil, fleet.SuspensionReplaying)
		takenCount := -1
		l.group.store.TakeDatagrams(1, l.group.store.ListDatagrams()[0].Priority, 100, func(datagrams []custody.TakenDatagram) { takenCount = len(datagrams) })
		l.RunFor(5 * time.Second)
		registry = buildRegistry(replayedPayloads, "")
		if l.RunFor(time.Second); takenCount != len(replayedPayloads) {
			t.Errorf("%d datagrams were taken after the replay, expected %d", takenCount, len(replayedPayloads))
		}
	}
}

func TestDatagramFloodToManySpacecraftLeavesAnotherCustomerItsShare(t *testing.T) {
	const spacecraftCount, burstLength = 16, 1000
	records := fleet.Records{Groups: []fleet.Placement{{}, {Group: 1}}}
	for index := range byte(spacecraftCount + 1) {
		id := fleet.SpacecraftID(index + 1)
		records.Spacecraft = append(records.Spacecraft, fleet.Spacecraft{ID: id, Shard: 1})
		records.Payloads = append(records.Payloads, fleet.Payload{Spacecraft: id, Customer: fleet.CustomerID(1 + index/spacecraftCount), Address: netip.AddrFrom4([4]byte{10, 128, index, 2})})
	}
	registry := fleet.NewRegistry(records)
	l := startLocalLeader(1, nil, func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
	refusals := map[fleet.CustomerID]map[string]int{1: {}, 2: {}}
	for _, payload := range records.Payloads {
		for range map[fleet.CustomerID]int{1: client.MaxUnsentDatagrams, 2: burstLength}[payload.Customer] {
			datagram := shard.Datagram{PayloadAddress: netip.AddrPortFrom(payload.Address, 7), Packet: []byte{1}}
			if refusal, isRefused := errors.AsType[*shard.RefusalError](l.Datagrams.QueueDatagram(datagram, 0, func(error) {})); isRefused {
				refusals[payload.Customer][refusal.Reason]++
			}
		}
	}
	if len(refusals[1]) != 1 || refusals[1][shard.ReasonSlowCommit] == 0 || len(refusals[2]) > 0 {
		t.Errorf("the refusals by customer are %v, expected only slow_commit, for customer 1", refusals)
	}
}

func TestBatchOfDatagramsLetsAnotherCommandIntoTheLog(t *testing.T) {
	l := startLocalLeader(1, nil)
	_, payloadAddress := l.addFlow()
	r, precedingCount, savedCount := l.group.machine.(*replica), -1, 0
	for index := range client.MaxUnsentDatagrams + 1 { // The first is a batch of its own.
		l.SendDatagram(shard.Datagram{PayloadAddress: payloadAddress, Packet: []byte{1}}, func(err error) {
			if savedCount++; err != nil {
				t.Fatalf("datagram %d: %v", index, err)
			} else if index > 0 {
				return
			}
			l.config.Loop.NewTimer(func() {
				options := rpc.Options{Credential: rpc.Credential{Customer: 9}}
				protocol.MethodListQueues.Call(l.router, 1, 0, options, func([]shard.QueueInfo, []byte, error) {
					r.ProposeCommand(custody.Command{}, nil, func(*custody.Result) { precedingCount = r.machine.GetQueue(1).GetCustomerUsage(1).DatagramCount })
				})
			}).Reset(0)
		})
	}
	if l.RunFor(time.Second); savedCount != client.MaxUnsentDatagrams+1 || precedingCount < 0 || precedingCount > client.MaxUnsentDatagrams/4 {
		t.Errorf("%d of %d datagrams preceded another customer's command, expected a few slices", precedingCount, savedCount)
	}
}

func TestDatagramThatArrivesAfterItsDeadlineIsDropped(t *testing.T) {
	payload, device := netip.MustParseAddr("10.128.1.2"), netip.MustParseAddr("10.144.0.1")
	registry := fleet.NewRegistry(fleet.Records{
		Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}, Customers: []fleet.Customer{{ID: 1}},
		Payloads: []fleet.Payload{{Spacecraft: 1, Customer: 1, Address: payload}},
	})
	packet := slices.Concat([]byte{0x45, 0, 0, 20}, make([]byte, 8), device.AsSlice(), payload.AsSlice())
	for deadline, expectedCount := range map[fleet.Time]int{0: 1, 1: 0, 2: 1} { // The time is 1.
		l := startLocalLeader(1, nil, func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
		l.group.store.DeliverDatagram(1, deadline, packet)
		if l.RunFor(time.Second); len(l.offered) != expectedCount {
			t.Errorf("with deadline %d, the edge got %d datagrams, expected %d", deadline, len(l.offered), expectedCount)
		}
	}
}

func TestReturnedDatagramIsQueuedAlthoughNewOnesHaveFilledTheQueue(t *testing.T) {
	const datagramBytes = 1000
	payload, device := netip.MustParseAddrPort("10.128.1.2:7"), netip.MustParseAddrPort("10.144.0.1:7")
	registry := fleet.NewRegistry(fleet.Records{
		Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}, Customers: []fleet.Customer{{ID: 1, Quota: fleet.Quota{QueueBytes: datagramBytes}}},
		Engineers: []fleet.Engineer{{ID: 1, Customer: 1}}, Devices: []fleet.Device{{ID: 1, Engineer: 1, Address: device.Addr()}},
		Payloads: []fleet.Payload{{Spacecraft: 1, Customer: 1, Address: payload.Addr()}},
	})
	l := startLocalLeader(0, nil, func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
	sendDatagram := func() (err error) {
		l.SendDatagram(shard.Datagram{DeviceAddress: device, PayloadAddress: payload, Packet: make([]byte, datagramBytes)}, func(result error) { err = result })
		l.RunFor(time.Second)
		return err
	}
	var taken []custody.TakenDatagram
	firstErr := sendDatagram()
	l.group.store.TakeDatagrams(1, fleet.PriorityNormal, datagramBytes, func(datagrams []custody.TakenDatagram) { taken = datagrams })
	l.RunFor(time.Second)
	if secondErr, thirdErr := sendDatagram(), sendDatagram(); firstErr != nil || secondErr != nil || thirdErr == nil || len(taken) != 1 {
		t.Fatalf("%d datagrams were taken, and the errors are %v, %v and %v; expected 1, and a refusal of only the third", len(taken), firstErr, secondErr, thirdErr)
	}
	l.group.store.ReturnDatagrams(taken)
	if l.RunFor(time.Second); l.group.store.ListDatagrams()[0].Bytes != 2*datagramBytes {
		t.Errorf("the backlog is %v, expected %d bytes", l.group.store.ListDatagrams(), 2*datagramBytes)
	}
}
