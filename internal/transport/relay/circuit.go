package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

const (
	probeInterval = 250 * time.Millisecond
	// A circuit ends after silenceTimeout and two round trips without a message.
	silenceTimeout = 3 * time.Second
	// searchLifetime is how long a node seeks a circuit after it last needed one.
	searchLifetime = 10 * time.Second
)

type circuit struct {
	peer                       transport.Peer
	relay                      string
	isDialed                   bool
	id                         uint64
	sentCounts, receivedCounts [transport.ClassCount]uint64
	heardAt                    time.Duration
	// stationView has the circuit's round trip, and at the gateway also the figures of the station's own connection.
	stationView transport.Path
}

// search tries one relaying gateway at a time.
type search struct {
	candidate            circuit
	attemptCount         int
	retryAt, requestedAt time.Duration
}

func (n *Network) requestCircuit(peer string) {
	if n.searches[peer] == nil {
		n.searches[peer] = &search{}
	}
	n.searches[peer].requestedAt = n.loop.Now()
}

func (n *Network) runTick() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.tickNeighbors()
	now := n.loop.Now()
	for _, name := range slices.Sorted(maps.Keys(n.circuits)) {
		open := n.circuits[name]
		if now-open.heardAt > silenceTimeout+2*min(open.stationView.MinRoundTrip, transport.MaxRoundTrip) || n.inner.GetPath(name).IsConnected {
			n.closeCircuit(name)
		} else if open.isDialed {
			n.sendOnCircuit(open, header{Kind: kindProbe, SentAt: now, Path: new(n.describePath(name))}, nil)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(n.searches)) {
		if current := n.searches[name]; now-current.requestedAt > searchLifetime || n.inner.GetPath(name).IsConnected {
			delete(n.searches, name)
		} else if now >= current.retryAt {
			n.probeNextRelay(name, current)
		}
	}
}

// listRelays returns the connected gateways other than peer, nearest first.
func (n *Network) listRelays(peer string) []string {
	relays := slices.DeleteFunc(slices.Sorted(maps.Keys(n.roles)), func(name string) bool {
		return name == peer || name == n.self.Name || n.roles[name] != fleet.RoleGateway || !n.inner.GetPath(name).IsConnected
	})
	slices.SortStableFunc(relays, func(a, b string) int {
		return cmp.Compare(n.inner.GetPath(a).MinRoundTrip, n.inner.GetPath(b).MinRoundTrip)
	})
	return relays
}

// probeNextRelay tries the relays in turn.
func (n *Network) probeNextRelay(peer string, current *search) {
	relays := n.listRelays(peer)
	if len(relays) == 0 {
		return
	}
	n.lastCircuitID++
	current.candidate = circuit{peer: transport.Peer{Name: peer, Role: fleet.RoleGateway}, isDialed: true, relay: relays[current.attemptCount%len(relays)], id: n.lastCircuitID}
	current.attemptCount++
	// The round trip beyond the relay is unknown, so each attempt waits longer.
	now, path := n.loop.Now(), n.inner.GetPath(current.candidate.relay)
	current.retryAt = now + 2*path.RoundTrip + min(time.Duration(current.attemptCount)*probeInterval, transport.MaxRoundTrip+probeInterval)
	n.sendOnCircuit(&current.candidate, header{Kind: kindProbe, SentAt: now, Path: &path}, nil)
}

func (n *Network) sendOnCircuit(open *circuit, head header, parts [][]byte) bool {
	head.To, head.CircuitID, head.Sequence = open.peer.Name, open.id, open.sentCounts[head.Class]
	isAccepted := n.inner.Send(open.relay, transport.ProtocolRelay, head.Class, append([][]byte{wire.Encode(head)}, parts...)...)
	if isAccepted {
		open.sentCounts[head.Class]++
	}
	return isAccepted
}

func (n *Network) receiveOnCircuit(relay string, head header, content []byte) {
	origin := transport.Peer{Name: head.From, Role: head.FromRole}
	if current := n.searches[head.From]; current != nil && current.candidate.id == head.CircuitID {
		n.circuits[head.From] = &current.candidate
		delete(n.searches, head.From)
	} else if n.self.Role == fleet.RoleGateway && head.Kind == kindProbe && head.Sequence == 0 {
		n.closeCircuit(head.From)
		n.circuits[head.From] = &circuit{peer: origin, relay: relay, id: head.CircuitID}
	}
	open := n.circuits[head.From]
	if open == nil || open.id != head.CircuitID {
		if head.Kind == kindProbe {
			n.sendOnCircuit(&circuit{peer: origin, relay: relay, id: head.CircuitID}, header{Kind: kindReset}, nil)
		}
		return
	}
	if head.Kind == kindReset || head.Sequence != open.receivedCounts[head.Class] {
		n.closeCircuit(head.From)
		return
	}
	open.receivedCounts[head.Class]++
	switch open.heardAt = n.loop.Now(); {
	case head.Kind == kindProbe && head.Path != nil:
		open.stationView = *head.Path
		n.sendOnCircuit(open, header{Kind: kindReply, SentAt: head.SentAt}, nil)
	case head.Kind == kindReply:
		roundTrip := open.heardAt - head.SentAt
		open.stationView.RoundTrip, open.stationView.MinRoundTrip = roundTrip, min(cmp.Or(open.stationView.MinRoundTrip, roundTrip), roundTrip)
	case head.Kind == kindData && n.handlers[head.Protocol] != nil:
		n.mutex.Unlock()
		defer n.mutex.Lock()
		n.handlers[head.Protocol](origin, content)
	}
}

func (n *Network) closeCircuit(peer string) {
	if open := n.circuits[peer]; open != nil {
		delete(n.circuits, peer)
		n.reportDisconnect(open.peer)
	}
}
