package edge

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/edge/dialoffer"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialorder"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialpace"
	"github.com/kovarra-orbital/passvpn/internal/edge/lifetime"
	"github.com/kovarra-orbital/passvpn/internal/edge/reassembly"
	"github.com/kovarra-orbital/passvpn/internal/edge/timeouts"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
)

var errStopped = errors.New("the edge has stopped")

// peer is one local IP host: a payload, or a device for as long as this gateway owns it.
type peer struct {
	lifetime.Scope
	endCause error
	// Each packet and step uses the fields from edge through deferredResets.
	edge    *Edge
	timing  *timeouts.Timing
	network *netInterface
	address netip.Addr
	// device and customer are 0 for a payload.
	device   fleet.DeviceID
	customer fleet.CustomerID

	// epoch is 0 for a payload, and before the claim. isListed says that the flows of existing connections are reserved.
	epoch              uint64
	deferredResets     []pendingReset
	isListed           bool
	onClaim, onListing []func()
	// connect, if not nil, starts the peer's WireGuard handshake.
	connect func()

	streams map[fleet.StreamID]*stream
	// latestInboxStreams has, by destination, the last stream to the inbox that a payload has opened.
	latestInboxStreams map[netip.AddrPort]fleet.StreamID
	// flows and probes have the reserved flows.
	flows       map[tcp.Flow]*stream
	probes      map[tcp.Flow]*tcp.Conn
	openings    map[tcp.Record]*opening
	lastOpening uint64
	recovery    recovery

	offers *dialoffer.Queue
	// routeTimer runs routeOffers.
	routeTimer    loop.Timer
	dials         map[dialoffer.Class]*dialQueue
	pacer         dialpace.Pacer
	confirmations map[confirmationClass][]*pump
	// resets has the connections that repeat a RST for no stream.
	resets map[*tcp.Conn]bool

	// fragments are those from the peer, and outputFragments those for it.
	fragments, outputFragments reassembly.Reassembler
	flood                      floodState
	output                     datagramOutput
	// pendingFrames is the peer's part of Edge.pendingFrames.
	pendingFrames int
}

func newPeer(network *netInterface, address netip.Addr, device fleet.DeviceID) *peer {
	e := network.edge
	p := &peer{
		Scope: lifetime.Scope{Loop: e.Loop}, edge: e, timing: e.timing, network: network, address: address, device: device,
		streams: map[fleet.StreamID]*stream{}, flows: map[tcp.Flow]*stream{}, probes: map[tcp.Flow]*tcp.Conn{}, openings: map[tcp.Record]*opening{},
		dials: map[dialoffer.Class]*dialQueue{}, confirmations: map[confirmationClass][]*pump{}, resets: map[*tcp.Conn]bool{},
		latestInboxStreams: map[netip.AddrPort]fleet.StreamID{},
		pacer:              dialpace.Pacer{Loop: e.Loop, IsDistant: device != 0},
		fragments:          reassembly.Reassembler{Loop: e.Loop}, outputFragments: reassembly.Reassembler{Loop: e.Loop, IsOfLink: true},
		recovery: recovery{isLookupRunning: true, deferredFlows: map[tcp.Flow]bool{}}, // by recoverConnections
	}
	p.routeTimer, p.output.timer = e.Loop.NewTimer(p.routeOffers), e.Loop.NewTimer(p.sendOutput)
	p.offers = dialoffer.NewQueue(dialoffer.Config{
		StallTimeout: e.timing.DialStallTimeout, MinSuspension: e.timing.MinSuspension, OnChange: func() { p.routeTimer.Reset(0) }, IsOfDevice: !p.isPayload(),
		FindSilentTargets: func(class dialoffer.Class) map[dialorder.Target]bool {
			return p.getDialQueue(class).FindSilentTargets()
		},
	})
	return p
}

// endPeer frees all that the peer holds, and sends it nothing. Further calls do nothing.
func (p *peer) endPeer(cause error) {
	if p.IsEnded {
		return
	}
	p.endCause, p.onClaim, p.onListing = cause, nil, nil
	p.EndLifetime()
	p.routeTimer.Stop()
	for _, o := range slices.SortedFunc(maps.Values(p.openings), func(a, b *opening) int { return cmp.Compare(a.sequence, b.sequence) }) {
		o.abandonOpening()
	}
	for _, s := range slices.SortedFunc(maps.Values(p.streams), compareStreams) {
		s.abandonStream()
	}
	for _, conn := range p.probes {
		conn.SetObserver(nil)
		conn.Drop()
	}
	for conn := range p.resets {
		conn.SetObserver(nil)
		conn.Drop()
	}
	for _, request := range p.recovery.unknownFlows {
		request.Ignore()
	}
	p.discardOutput(len(p.output.packets))
}

func compareStreams(a, b *stream) int {
	return cmp.Or(cmp.Compare(a.id.Spacecraft, b.id.Spacecraft), cmp.Compare(a.id.Number, b.id.Number))
}

func (p *peer) isPayload() bool { return p.device == 0 }
func (p *peer) isClaimed() bool { return p.epoch != 0 || p.isPayload() }
func (p *peer) isFenced() bool  { return errors.Is(p.endCause, shard.ErrFenced) }

// runAfterClaim calls callback once the epoch is known, unless the peer ends first.
func (p *peer) runAfterClaim(callback func()) { p.runIfOrAfter(p.isClaimed(), &p.onClaim, callback) }

// runAfterListing calls callback once isListed is set, unless the peer ends first.
func (p *peer) runAfterListing(callback func()) { p.runIfOrAfter(p.isListed, &p.onListing, callback) }

func (p *peer) runIfOrAfter(isDue bool, waiting *[]func(), callback func()) {
	switch {
	case p.IsEnded:
	case isDue:
		callback()
	default:
		*waiting = append(*waiting, func() {
			if !p.IsEnded {
				callback()
			}
		})
	}
}

// startHandshake makes a device that has changed its owner roam here, unless that has begun.
func (p *peer) startHandshake() {
	if connect := p.connect; connect != nil {
		p.connect = nil
		connect()
	}
}

// orderAddresses says which of the peer's own address and a remote one is the device's.
func (p *peer) orderAddresses(own, remote netip.AddrPort) (device, payload netip.AddrPort) {
	if p.isPayload() {
		return remote, own
	}
	return own, remote
}

// reserveStream returns nil if the stream is served already.
func (p *peer) reserveStream(id fleet.StreamID) *stream {
	if p.streams[id] != nil {
		return nil
	}
	p.streams[id] = &stream{edge: p.edge, peer: p, id: id}
	return p.streams[id]
}

// reserveFlow replaces the stream's flow. It returns false if another stream or a probe has that flow.
func (s *stream) reserveFlow(flow tcp.Flow) bool {
	p := s.peer
	if p.isReserved(flow) {
		return p.flows[flow] == s
	}
	delete(p.flows, s.flow)
	s.flow, p.flows[flow] = flow, s
	return true
}

func (p *peer) isReserved(flow tcp.Flow) bool { return p.flows[flow] != nil || p.probes[flow] != nil }
