package client

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard/protocol"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestAPIReadsOfARemoteLeaderShareItsWindow(t *testing.T) {
	const readCount, idleNumber = 1000, 2
	scheduler := loop.NewScheduler(1)
	network, loops, routers := transport.NewMemory(scheduler), map[string]loop.Loop{}, map[string]*rpc.Router{}
	registry := fleet.NewRegistry(fleet.Records{Gateways: []fleet.Gateway{{Name: "reader"}, {Name: "leader"}}, Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}})
	getRegistry := func() *fleet.Registry { return registry }
	for _, gateway := range registry.Gateways {
		loops[gateway.Name] = scheduler.NewLoop()
		routers[gateway.Name] = rpc.NewRouter(rpc.Config{
			Name: gateway.Name, Loop: loops[gateway.Name], Random: scheduler.Random, GetRegistry: getRegistry,
			Network: network.AddNode(transport.Peer{Name: gateway.Name, Role: fleet.RoleGateway}, loops[gateway.Name]),
		})
	}
	extent, pendingCount, maxPendingCount := make([]byte, protocol.MaxAppendBytes), 0, 0
	protocol.MethodRead.Handle(routers["leader"], func(call *rpc.Incoming[protocol.ReadRequest, protocol.Failure]) {
		switch {
		case call.Request.Stream.Number == idleNumber:
		case call.Request.IsProbe:
			call.Reply(0, nil)
		default:
			pendingCount++
			maxPendingCount = max(maxPendingCount, pendingCount)
			loops["leader"].NewTimer(func() {
				pendingCount--
				call.Reply(0, extent)
			}).Reset(10 * time.Millisecond)
		}
	})
	routers["leader"].Serve(1, fleet.Fence{Term: 1})
	host := NewNode(Config{
		Name: "reader", Loop: loops["reader"], Router: routers["reader"], Random: scheduler.Random, GetRegistry: getRegistry,
		FindReplica: func(fleet.GroupID) LocalReplica { return nil },
	}).Hosts[0]
	scheduler.RunFor(time.Second)
	finishedCount := 0
	for _, number := range []uint64{idleNumber, idleNumber + 2} { // Reads that wait for a pass must not fill the window.
		for range readCount {
			host.StartRead(fleet.StreamID{Spacecraft: 1, Number: number}, 0, func(data []byte, _ error) { finishedCount += len(data) / len(extent) })
		}
	}
	if scheduler.RunFor(2 * time.Second); finishedCount != readCount || maxPendingCount*len(extent) > readBytes {
		t.Errorf("%d reads finished, with up to %d at once, expected %d with at most %d", finishedCount, maxPendingCount, readCount, readBytes/len(extent))
	}
}
