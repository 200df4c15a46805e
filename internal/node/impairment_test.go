package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
)

func TestImpairmentDelaysAndPartitionsAllButTheModem(t *testing.T) {
	for partition, expected := range map[Partition][]string{
		{}:                        {"modem 0s", "inbound 30ms", "outbound 30ms", "disconnect 1.03s"},
		{IsInboundBlocked: true}:  {"modem 0s", "outbound 30ms"},
		{IsOutboundBlocked: true}: {"modem 0s", "inbound 30ms", "disconnect 1.03s"},
		{true, true}:              {"modem 0s"},
	} {
		scheduler := loop.NewScheduler(1)
		memory, stationLoop := transport.NewMemory(scheduler), scheduler.NewLoop()
		memory.Route = func(_, _ transport.Peer, _ transport.Protocol, _ []byte) (time.Duration, bool) { return 0, true }
		station := newImpairedNetwork(stationLoop, memory.AddNode(transport.Peer{Name: "station", Role: fleet.RoleStation}, stationLoop), fleet.RoleStation, 30*time.Millisecond)
		station.partition.Store(&partition)
		peer := memory.AddNode(transport.Peer{Name: "peer", Role: fleet.RoleGateway}, scheduler.NewLoop())
		var events []string
		recordEvent := func(name string) { events = append(events, fmt.Sprint(name, " ", scheduler.Now())) }
		peer.SetHandler(transport.ProtocolModem, func(transport.Peer, []byte) { recordEvent("modem") })
		peer.SetHandler(transport.ProtocolBackhaul, func(transport.Peer, []byte) { recordEvent("outbound") })
		station.SetHandler(transport.ProtocolBackhaul, func(transport.Peer, []byte) { recordEvent("inbound") })
		station.OnDisconnect(func(transport.Peer) { recordEvent("disconnect") })

		station.Send("peer", transport.ProtocolBackhaul, transport.ClassBulk)
		station.Send("peer", transport.ProtocolModem, transport.ClassBulk)
		peer.Send("station", transport.ProtocolBackhaul, transport.ClassBulk)
		scheduler.RunFor(time.Second)
		memory.RemoveNode("peer")
		scheduler.RunFor(time.Second)
		if !slices.Equal(events, expected) {
			t.Errorf("%+v: events are %q, expected %q", partition, events, expected)
		}
	}
}
