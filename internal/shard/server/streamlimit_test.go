package server

import (
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/client"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// With three payloads, testStreamLimit guarantees testGuaranteedCount streams.
const testStreamLimit, testGuaranteedCount = 12, 4

type streamLimitFixture struct {
	*loop.Scheduler
	hosts  map[string]*Host
	memory *transport.Memory
}

// startStreamLimitFixture runs three replicas and a gateway that has only clients. Only smallGateway has testStreamLimit.
func startStreamLimitFixture(t *testing.T, smallGateway string) *streamLimitFixture {
	f := &streamLimitFixture{Scheduler: loop.NewScheduler(1), hosts: map[string]*Host{}}
	f.memory = transport.NewMemory(f.Scheduler)
	records := fleet.Records{
		Gateways:   []fleet.Gateway{{Name: "leader"}, {Name: "follower"}, {Name: "third"}, {Name: "edge"}},
		Groups:     []fleet.Placement{{Group: 1, Epoch: 1, Replicas: []string{"leader", "follower", "third"}}},
		Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}},
	}
	for id := byte(1); id <= 3; id++ {
		customer, engineer := fleet.CustomerID(id), fleet.EngineerID(id)
		records.Customers = append(records.Customers, fleet.Customer{ID: customer})
		records.Engineers = append(records.Engineers, fleet.Engineer{ID: engineer, Name: string('a' + id), Customer: customer})
		records.Devices = append(records.Devices, fleet.Device{ID: fleet.DeviceID(id), Engineer: engineer, PublicKey: fleet.Key{id}, Address: buildTestAddress(144, id).Addr()})
		records.Payloads = append(records.Payloads, fleet.Payload{Spacecraft: 1, Customer: customer, Address: buildTestAddress(128, id).Addr()})
	}
	registry := fleet.NewRegistry(records)
	getRegistry := func() *fleet.Registry { return registry }
	for _, gateway := range records.Gateways {
		name, nodeLoop := gateway.Name, f.NewLoop()
		network := f.memory.AddNode(transport.Peer{Name: name, Role: fleet.RoleGateway}, nodeLoop)
		f.hosts[name] = NewHost(Config{
			Name: name, Loop: nodeLoop, Random: f.Random, Links: absentLinks{}, StreamLimit: map[string]int{smallGateway: testStreamLimit}[name],
			Router:      rpc.NewRouter(rpc.Config{Name: name, Loop: nodeLoop, Network: network, Random: f.Random, GetRegistry: getRegistry}),
			Clock:       fleet.ClockFunc(func() fleet.Time { return fleet.Time(1e18).Add(f.Now()) }),
			IsInContact: func(fleet.SpacecraftID) bool { return false },
			GetRegistry: getRegistry, GetFreeBytes: func() uint64 { return 1 << 40 }, GetPlan: func() *plan.Plan { return &plan.Plan{} },
		})
		replicas, err := replication.Open(replication.Config{
			Name: name, Loop: nodeLoop, Network: network, FS: vfs.NewMemory(), Random: f.Random, Logger: slog.New(slog.DiscardHandler),
			NewStateMachine: f.hosts[name].NewStateMachine,
		})
		if err != nil {
			t.Fatal(err)
		}
		replicas.SetPlacements(records.Groups, true)
	}
	if f.RunFor(5 * time.Second); !f.hosts["leader"].replicas[1].IsServing() {
		t.Fatal("the first replica does not lead")
	}
	return f
}

func buildTestAddress(network, host byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, network, 1, host}), 7)
}

// openUntilRefused requires a refusal after exactly expectedCount streams.
func (f *streamLimitFixture) openUntilRefused(t *testing.T, customer byte, expectedCount int) (handles []*client.Handle) {
	t.Helper()
	var err error
	for range expectedCount + 1 {
		f.hosts["edge"].StartOpen(shard.OpenRequest{DeviceAddress: buildTestAddress(144, customer), PayloadAddress: buildTestAddress(128, customer)}, func(handle *client.Handle, openErr error) {
			if err = openErr; err == nil {
				handles = append(handles, handle)
			}
		})
		f.RunFor(time.Second)
	}
	if refusal, ok := errors.AsType[*shard.RefusalError](err); len(handles) != expectedCount || !ok || refusal.Reason != shard.ReasonStreamLimit {
		t.Fatalf("customer %d opened %d streams and then got %v, expected %d and %s", customer, len(handles), err, expectedCount, shard.ReasonStreamLimit)
	}
	events := f.hosts["leader"].replicas[1].machine.GetRecentHistory().Events
	if !slices.ContainsFunc(events, func(event custody.Event) bool {
		return event.Reason == shard.ReasonStreamLimit && event.Customer == fleet.CustomerID(customer)
	}) {
		t.Fatalf("customer %d has the events %+v, expected a refusal", customer, events)
	}
	return handles
}

func TestP3FullGatewayRefusesOnlyStreamsAboveTheGuarantee(t *testing.T) {
	for _, smallGateway := range []string{"leader", "follower", "edge"} {
		t.Run(smallGateway, func(t *testing.T) {
			f := startStreamLimitFixture(t, smallGateway)
			handles := f.openUntilRefused(t, 1, testStreamLimit)
			f.RunFor(time.Minute)
			f.openUntilRefused(t, 1, 0)
			f.openUntilRefused(t, 2, testGuaranteedCount)
			for _, handle := range handles {
				handle.CloseUnclaimed(true)
			}
			f.RunFor(2 * fullGatewayTimeout)
			f.openUntilRefused(t, 2, testStreamLimit-testGuaranteedCount)
		})
	}
}

func TestFullGatewayDefersTheCloseOfUnreadPayloadStreams(t *testing.T) {
	f := startStreamLimitFixture(t, "follower")
	q := f.hosts["leader"].replicas[1].queues[1]
	isClosed := map[uint64]bool{}
	q.Changes.Subscribe(func(number uint64) {
		view, _ := q.store.GetStream(number)
		isClosed[number] = view.Report.IsClosed
	}, func() {})
	receiveStream := func(number uint64) {
		spec := &custody.Spec{DeviceAddress: buildTestAddress(144, 1), PayloadAddress: buildTestAddress(128, 1), Customer: 1, Lifetime: time.Hour}
		q.store.SaveReports([]custody.Report{{Number: number, Spec: spec, Saved: 1, End: custody.EndFIN, Stop: custody.StopReset}})
		q.receiver.SaveData(number, 0, []byte{1})
		f.RunFor(2 * fullGatewayTimeout)
	}
	receiveStream(1)
	handles := f.openUntilRefused(t, 1, testStreamLimit-1)
	if receiveStream(3); !isClosed[1] || isClosed[3] || q.Queue.GetStream(3).In.Saved != 1 {
		t.Fatalf("IsClosed by stream number is %v, expected stream 3 saved and only stream 1 closed", isClosed)
	}
	for _, handle := range handles {
		handle.CloseUnclaimed(true)
	}
	if f.RunFor(3 * fullGatewayTimeout); !isClosed[3] {
		t.Fatal("stream 3 is not closed, although no gateway is full")
	}
}
