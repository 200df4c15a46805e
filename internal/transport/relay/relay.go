// Package relay connects a station, recorder or gateway to a gateway that it cannot reach, through a gateway that it can.
//
// Such a circuit behaves like a connection: messages stay in order, and both ends report a disconnect
// when it loses a message, times out, or gives way to a direct connection. The relaying gateway keeps no
// state, and vouches for the sender's name and role.
package relay

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/transport"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// Network adds circuits to the transport.Network of a station, recorder or gateway.
type Network struct {
	// CloseConnection, if not nil, ends the direct connection with a gateway that answers only through another. Set it before the loop runs.
	CloseConnection func(peer string)

	inner               transport.Network
	loop                loop.Loop
	self                transport.Peer
	handlers            map[transport.Protocol]transport.Handler
	disconnectCallbacks []func(transport.Peer)

	// mutex guards the following fields. It is released for handlers and callbacks, which may send.
	mutex sync.Mutex
	// roles holds the role of each node from which a message has arrived directly.
	roles     map[string]fleet.Role
	circuits  map[string]*circuit
	neighbors map[string]*neighbor
	// This node seeks a circuit to each gateway in searches.
	searches      map[string]*search
	lastCircuitID uint64
}

type messageKind uint8

const (
	kindData  messageKind = iota // A message of Protocol follows.
	kindProbe                    // From the dialer: opens the circuit, or keeps it open.
	kindReply
	kindReset // Answers a probe of a circuit that the gateway has closed.
	kindPing  // Belongs to no circuit, and asks whether a gateway runs.
	kindPong
)

// header starts each message of transport.ProtocolRelay.
type header struct {
	Kind messageKind `cbor:"1,keyasint,omitempty"`
	// To is set on the way to the relaying gateway, which replaces it with From.
	To        string             `cbor:"2,keyasint,omitempty"`
	From      string             `cbor:"3,keyasint,omitempty"`
	CircuitID uint64             `cbor:"4,keyasint"`
	Protocol  transport.Protocol `cbor:"5,keyasint,omitempty"`
	Class     transport.Class    `cbor:"6,keyasint,omitempty"`
	// Sequence counts the circuit's earlier messages of Class.
	Sequence uint64 `cbor:"7,keyasint,omitempty"`
	// SentAt is the sender's time of a probe or a ping, and Path its view of the circuit.
	SentAt time.Duration   `cbor:"8,keyasint,omitempty"`
	Path   *transport.Path `cbor:"9,keyasint,omitempty"`
	// FromRole is set by the relaying gateway.
	FromRole fleet.Role `cbor:"10,keyasint,omitempty"`
}

// New wraps inner. incarnation is a random number that distinguishes this process's circuits from its predecessors'.
func New(nodeLoop loop.Loop, inner transport.Network, self transport.Peer, incarnation uint64) *Network {
	n := &Network{
		inner: inner, loop: nodeLoop, self: self, lastCircuitID: incarnation, handlers: map[transport.Protocol]transport.Handler{},
		roles: map[string]fleet.Role{}, circuits: map[string]*circuit{}, searches: map[string]*search{}, neighbors: map[string]*neighbor{},
	}
	inner.SetHandler(transport.ProtocolRelay, n.receiveMessage)
	inner.OnDisconnect(n.handleDisconnect)
	loop.StartTicker(nodeLoop, probeInterval, n.runTick)
	return n
}

// SetHandler implements transport.Network.
func (n *Network) SetHandler(protocol transport.Protocol, handler transport.Handler) {
	n.handlers[protocol] = handler
	n.inner.SetHandler(protocol, func(from transport.Peer, message []byte) {
		n.mutex.Lock()
		n.markHeardDirectly(from)
		n.closeCircuit(from.Name)
		n.mutex.Unlock()
		handler(from, message)
	})
}

// OnDisconnect implements transport.Network.
func (n *Network) OnDisconnect(callback func(transport.Peer)) {
	n.disconnectCallbacks = append(n.disconnectCallbacks, callback)
}

// Send implements transport.Network.
func (n *Network) Send(to string, protocol transport.Protocol, class transport.Class, parts ...[]byte) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if protocol == transport.ProtocolRPC && n.self.Role == fleet.RoleGateway && to != n.self.Name {
		n.markAddressed(to)
	}
	if open := n.circuits[to]; open != nil {
		return n.sendOnCircuit(open, header{Protocol: protocol, Class: class}, parts)
	}
	isAccepted := n.inner.Send(to, protocol, class, parts...)
	if !isAccepted && !protocol.IsLocal() && n.self.Role.IsAtSite() {
		n.requestCircuit(to)
	}
	return isAccepted
}

// GetPath implements transport.Network.
func (n *Network) GetPath(peer string) transport.Path {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.describePath(peer)
}

func (n *Network) describePath(peer string) transport.Path {
	open := n.circuits[peer]
	if open == nil {
		path := n.inner.GetPath(peer)
		if !path.IsConnected && n.self.Role.IsAtSite() {
			n.requestCircuit(peer)
		}
		return path
	}
	path, direct := n.inner.GetPath(open.relay), n.inner.GetPath(peer)
	path.IsEarlierRelease, path.IsReleaseUnknown = direct.IsEarlierRelease, direct.IsReleaseUnknown
	if path.Relay, path.RoundTrip, path.MinRoundTrip = open.relay, open.stationView.RoundTrip, open.stationView.MinRoundTrip; open.peer.Role.IsAtSite() {
		path.Kind, path.Inbound = open.stationView.Kind, open.stationView.GetOutbound()
		path.SetOutbound(open.stationView.Inbound)
	}
	return path
}

// mayHaveCircuit reports whether nodes of these roles may be the ends of a circuit.
func mayHaveCircuit(first, second fleet.Role) bool {
	return first == fleet.RoleGateway && (second == fleet.RoleGateway || second.IsAtSite()) || first.IsAtSite() && second == fleet.RoleGateway
}

func (n *Network) receiveMessage(from transport.Peer, message []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.markHeardDirectly(from)
	var head header
	content, err := wire.Decode(message, &head)
	switch {
	case err != nil || head.Class >= transport.ClassCount || head.Path != nil && !head.Path.IsValid():
	case head.To != "":
		if to := head.To; n.self.Role == fleet.RoleGateway && mayHaveCircuit(from.Role, n.roles[to]) {
			head.To, head.From, head.FromRole = "", from.Name, from.Role
			n.inner.Send(to, transport.ProtocolRelay, head.Class, wire.Encode(head), content)
		}
	case from.Role != fleet.RoleGateway:
	case head.Kind == kindPing:
		n.sendPing(from.Name, header{Kind: kindPong, To: head.From, SentAt: head.SentAt})
	case head.Kind == kindPong:
		n.receivePong(head)
	case !n.inner.GetPath(head.From).IsConnected:
		n.receiveOnCircuit(from.Name, head, content)
	}
}

func (n *Network) handleDisconnect(peer transport.Peer) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.reportDisconnect(peer)
	for _, name := range slices.Sorted(maps.Keys(n.circuits)) {
		if n.circuits[name].relay == peer.Name {
			n.closeCircuit(name)
		}
	}
}

func (n *Network) reportDisconnect(peer transport.Peer) {
	n.mutex.Unlock()
	defer n.mutex.Lock()
	for _, callback := range n.disconnectCallbacks {
		callback(peer)
	}
}
