package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// Gateways send each other ten announcements a second, so silence shows a failed path long before the connection's
// timeout, during which calls would be refused. A gateway pings a silent one through the others, and closes
// the connection if that one runs. Of two gateways without a connection, the one with the lower name opens the circuit.

const (
	// Silence counts ticks, so that a gateway's own pause is none. A peer is pinged after this many, and four round trips.
	pingSilenceTicks = 4
	// Two processes that have just started connect directly within this many ticks.
	searchSilenceTicks = 2
	maxPingCount       = 3
)

// neighbor is another gateway.
type neighbor struct {
	addressedAt time.Duration
	silentTicks int
	// runningAt is the arrival of the first pong of the current silence, or 0.
	runningAt time.Duration
}

func (n *Network) markAddressed(gateway string) {
	if n.neighbors[gateway] == nil {
		n.neighbors[gateway] = &neighbor{}
	}
	n.neighbors[gateway].addressedAt = n.loop.Now()
}

func (n *Network) markHeardDirectly(from transport.Peer) {
	n.roles[from.Name] = from.Role
	if heard := n.neighbors[from.Name]; heard != nil {
		heard.silentTicks, heard.runningAt = 0, 0
	}
}

func (n *Network) tickNeighbors() {
	for _, name := range slices.Sorted(maps.Keys(n.neighbors)) {
		current := n.neighbors[name]
		if current.silentTicks++; n.loop.Now()-current.addressedAt > searchLifetime {
			delete(n.neighbors, name)
		}
		if current.silentTicks < searchSilenceTicks {
			continue
		}
		switch path := n.inner.GetPath(name); {
		case !path.IsConnected:
			if current.runningAt = 0; n.self.Name < name && n.circuits[name] == nil {
				n.requestCircuit(name)
			}
		case current.silentTicks > pingSilenceTicks+int(4*path.RoundTrip/probeInterval):
			relays := n.listRelays(name)
			for index := range min(len(relays), maxPingCount) {
				n.sendPing(relays[(current.silentTicks*maxPingCount+index)%len(relays)], header{Kind: kindPing, To: name, SentAt: n.loop.Now()})
			}
		}
	}
}

func (n *Network) sendPing(relay string, head header) {
	n.inner.Send(relay, transport.ProtocolRelay, transport.ClassUrgent, wire.Encode(head))
}

// receivePong needs two pongs. The first may only have overtaken the direct messages of a peer that has resumed.
func (n *Network) receivePong(head header) {
	switch silent := n.neighbors[head.From]; {
	case silent == nil || silent.silentTicks <= pingSilenceTicks || head.FromRole != fleet.RoleGateway:
	case silent.runningAt == 0:
		silent.runningAt = n.loop.Now()
	case head.SentAt > silent.runningAt && n.CloseConnection != nil:
		silent.runningAt = 0
		n.CloseConnection(head.From)
	}
}
